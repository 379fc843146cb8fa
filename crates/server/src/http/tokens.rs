//! The `token` option, which is one session token or a list of them.

use std::fmt;

use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tidegate_core::limits::{MAX_TOKEN_BYTES, MAX_TOKENS_PER_REQUEST};
use utoipa::openapi::{ArrayBuilder, ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use super::json::BoundedList;

/// The fields `token` and `tokens` of the protobuf options.
#[derive(Default)]
pub(super) struct Token {
    pub single: String,
    pub list: Vec<String>,
}

impl Token {
    /// Returns the `token` parameters of `query`, and the query string without them.
    pub(super) fn split_query(query: &str) -> (Self, String) {
        let mut token = Self::default();
        let mut other_parameters = form_urlencoded::Serializer::new(String::new());
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            if name == "token" {
                token.list.push(value.into_owned());
            } else {
                other_parameters.append_pair(&name, &value);
            }
        }
        (token, other_parameters.finish())
    }
}

/// An untagged enum would buffer the value, and hide the cause of each error.
impl<'de> Deserialize<'de> for Token {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct TokenVisitor;

        impl<'de> Visitor<'de> for TokenVisitor {
            type Value = Token;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a string or an array of strings")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Token, E> {
                Ok(Token {
                    single: text.to_owned(),
                    list: Vec::new(),
                })
            }

            fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Token, A::Error> {
                let deserializer = SeqAccessDeserializer::new(sequence);
                Ok(Token {
                    single: String::new(),
                    list: BoundedList::<_, MAX_TOKENS_PER_REQUEST>::deserialize(deserializer)?.0,
                })
            }
        }

        deserializer.deserialize_any(TokenVisitor)
    }
}

impl ToSchema for Token {}

impl PartialSchema for Token {
    fn schema() -> RefOr<Schema> {
        let single = ObjectBuilder::new()
            .schema_type(Type::String)
            .max_length(Some(MAX_TOKEN_BYTES))
            .pattern(Some("^[A-Za-z0-9_-]*$"))
            .build();
        let list = ArrayBuilder::new()
            .items(single.clone())
            .max_items(Some(MAX_TOKENS_PER_REQUEST));
        let description = "The session token of the latest response, or a list of the tokens of \
                           overlapping requests. A read covers all of them, and so does the \
                           returned token.";
        OneOfBuilder::new()
            .item(single)
            .item(list)
            .description(Some(description))
            .into()
    }
}
