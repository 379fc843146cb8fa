//! Turns response bodies into history entries. Whatever does not parse is a malformed response.

use serde_json::Value;

use crate::history::{Answer, AnswerBody, Failure, Hit, Query, Row, Timestamp};
use crate::rows::{compute_vector_checksum, identify_attributes, parse_id};

/// A response in the JSON form of the HTTP interface.
#[derive(Clone, Debug)]
pub enum Reply {
    /// The body of a success.
    Success(Value),
    /// The `error` object of a failure.
    Error(Value),
}

impl Reply {
    /// Returns the token, which errors may also carry.
    pub fn get_token(&self) -> Option<&str> {
        let (Self::Success(body) | Self::Error(body)) = self;
        body["token"].as_str()
    }

    /// Returns the code of an error.
    pub fn get_error_code(&self) -> Option<&str> {
        match self {
            Self::Success(_) => None,
            Self::Error(error) => error["code"].as_str(),
        }
    }
}

/// Parses a timestamp in its JSON form, a decimal string.
pub fn parse_timestamp(value: &Value) -> Option<Timestamp> {
    value.as_str()?.parse().ok()
}

/// Returns the commit timestamp in the reply to a write.
pub fn decode_commit(reply: &Reply) -> Result<Timestamp, Failure> {
    match reply {
        Reply::Success(body) => parse_timestamp(&body["commit_timestamp"])
            .ok_or_else(|| Failure::Malformed(body.to_string())),
        Reply::Error(error) => Err(decode_error(error)),
    }
}

/// Returns the answer in the reply to `query`.
pub fn decode_answer(query: &Query, reply: &Reply) -> Result<Answer, Failure> {
    let (fields, body) = match reply {
        Reply::Success(fields) => {
            let body = decode_body(query, fields);
            (
                fields,
                body.ok_or_else(|| Failure::Malformed(fields.to_string()))?,
            )
        }
        Reply::Error(error) => match decode_error(error) {
            Failure::NotFound => (error, AnswerBody::NotFound),
            failure => return Err(failure),
        },
    };
    let served_by = fields["served_by"].as_str().map(str::to_owned);
    Ok(Answer {
        watermark: parse_timestamp(&fields["watermark"]),
        served_by,
        body,
    })
}

fn decode_error(error: &Value) -> Failure {
    let has_retry_hint = error["retry_after_ms"].is_u64();
    let has_watermark = parse_timestamp(&error["watermark"]).is_some();
    match error["code"].as_str().unwrap_or_default() {
        "OUTCOME_UNKNOWN" => Failure::OutcomeUnknown,
        "UNAVAILABLE" => Failure::Unavailable,
        "OVERLOADED" if has_retry_hint => Failure::Overloaded,
        "NOT_READY" if has_retry_hint && has_watermark => Failure::NotReady,
        "REQUEST_EXPIRED" => Failure::RequestExpired,
        "NOT_FOUND" => Failure::NotFound,
        "FAILED_PRECONDITION" => Failure::FailedPrecondition,
        "ALREADY_EXISTS" => Failure::AlreadyExists,
        "INVALID_ARGUMENT" => Failure::InvalidArgument(error["message"].to_string()),
        _ => Failure::Malformed(error.to_string()),
    }
}

fn decode_body(query: &Query, fields: &Value) -> Option<AnswerBody> {
    if !matches!(query, Query::Describe | Query::List(_) | Query::Dump) {
        fields["served_by"].as_str()?;
    }
    Some(match query {
        Query::Describe => decode_settings(fields)?,
        Query::List(name) => {
            let mut collections = fields["collections"].as_array()?.iter();
            let collection = collections.find(|collection| collection["name"] == *name);
            collection.map_or(Some(AnswerBody::NotFound), decode_settings)?
        }
        Query::Get(_) | Query::Dump => AnswerBody::Rows(decode_array(&fields["rows"], decode_row)?),
        Query::Search(_) => AnswerBody::Hits(vec![decode_hits(fields)?]),
        Query::BatchSearch(_) => AnswerBody::Hits(decode_array(&fields["results"], decode_hits)?),
        Query::Count(_) => AnswerBody::Count(fields["count"].as_u64()?),
        Query::Scan(_) => {
            let next_cursor = fields["next_cursor"].as_str().map(str::to_owned);
            AnswerBody::Page(decode_array(&fields["rows"], decode_row)?, next_cursor)
        }
    })
}

fn decode_settings(collection: &Value) -> Option<AnswerBody> {
    let metric = serde_json::from_value(collection["metric"].clone());
    metric.ok().map(AnswerBody::Settings)
}

fn decode_array<T>(array: &Value, decode: impl Fn(&Value) -> Option<T>) -> Option<Vec<T>> {
    array.as_array()?.iter().map(decode).collect()
}

fn decode_float(value: &Value) -> Option<f32> {
    Some(value.as_f64()? as f32)
}

fn decode_row(row: &Value) -> Option<Row> {
    Some(Row {
        key: parse_id(row["id"].as_str()?)?,
        commit_timestamp: parse_timestamp(&row["commit_timestamp"])?,
        attributes: identify_attributes(&row["attributes"])?,
        vector_checksum: compute_vector_checksum(&decode_array(&row["vector"], decode_float)?),
    })
}

fn decode_hits(result: &Value) -> Option<Vec<Hit>> {
    decode_array(&result["hits"], decode_hit)
}

fn decode_hit(hit: &Value) -> Option<Hit> {
    Some(Hit {
        key: parse_id(hit["id"].as_str()?)?,
        commit_timestamp: parse_timestamp(&hit["commit_timestamp"])?,
        attributes: match &hit["attributes"] {
            Value::Null => None,
            attributes => Some(identify_attributes(attributes)?),
        },
        score: decode_float(&hit["score"])?,
    })
}
