use std::fmt::Debug;

use super::*;
use crate::{
    Operation, ReadReceipt, Request, RequestFrame, Response, ResponseFrame, SearchResponse,
    StatusRequest,
};

fn create_search() -> SearchRequest {
    SearchRequest {
        text: Some(crate::TextQuery {
            query: "refund".to_owned(),
            weight: Some(0.5),
        }),
        collection: "items".into(),
        vector: vec![1.0, -2.5, 3.0],
        k: 300,
        filter: "{}".into(),
        exact: true,
        include_attributes: Some(false),
        group_by: "ticket".into(),
        group_size: Some(2),
        attribute_names: Some(crate::AttributeNames {
            names: vec!["title".into()],
        }),
        id: "row".into(),
        tenant: "acme".into(),
        score_threshold: Some(0.5),
        min_vector_score: Some(0.25),
        options: Some(ReadOptions {
            token: "token".into(),
            timeout_ms: Some(7),
            ..Default::default()
        }),
    }
}

/// Decodes `full` and then `empty`, and every truncation and one-byte change of `full`.
fn check_decoding<M: ReusableMessage + PartialEq + Debug>(full: &M, empty: &M) {
    let (bytes, mut reused) = (full.encode_to_vec(), M::default());
    let truncated = (0..=bytes.len()).map(|length| bytes[..length].to_vec());
    let changed = (0..bytes.len() * 256).map(|case| {
        let mut bytes = bytes.clone();
        bytes[case / 256] = case as u8;
        bytes
    });
    for input in truncated.chain(changed).chain([bytes.repeat(2)]) {
        reused.decode_in_place(&bytes).unwrap();
        assert_eq!(&reused, full);
        // `empty` has the nested messages that stay present.
        let expected = M::decode(&*[empty.encode_to_vec(), input.clone()].concat());
        let actual = reused.decode_in_place(&input);
        assert_eq!(
            actual.ok().map(|()| reused.encode_to_vec()),
            expected.ok().map(|message| message.encode_to_vec()),
            "{input:?}"
        );
    }
}

#[test]
fn decoding_in_place_agrees_with_the_generated_code() {
    let mut empty_search = SearchRequest::default();
    empty_search.options.get_or_insert_default();
    check_decoding(&create_search(), &empty_search);

    let upsert = Upsert {
        id: "row".into(),
        vector: vec![1.0, 2.0],
        attributes: "{}".into(),
    };
    let mut empty_write = WriteRequest::default();
    empty_write.options.get_or_insert_default();
    let write = WriteRequest {
        collection: "items".into(),
        upserts: vec![upsert; 2],
        deletes: vec!["other".into()],
        options: Some(WriteOptions {
            tokens: vec!["other".into()],
            token: "token".into(),
            request_id: "request".into(),
            at_least_once: true,
            is_restore_limited: true,
            timeout_ms: Some(1),
            scope: "{}".into(),
        }),
        ..Default::default()
    };
    check_decoding(&write, &empty_write);

    let query = PartialQuery {
        vector: vec![1.0, 2.0],
        own_rows: vec![3],
        ..Default::default()
    };
    let queries = [Some(query), Some(PartialQuery::default())];
    let [full, empty] = queries.clone().map(|query| ScoreRowsRequest { query });
    check_decoding(&full, &empty);
    let [full, empty] = queries.map(|query| ShardSearchRequest {
        query,
        ..Default::default()
    });
    check_decoding(&full, &empty);
}

#[test]
fn a_frame_splits_into_its_requests() {
    let bodies = [
        Some(create_search().into_body()),
        Some(WriteRequest::default().into_body()),
        Some(ShardSearchRequest::default().into_body()),
        Some(ScoreRowsRequest::default().into_body()),
        Some(StatusRequest {}.into_body()),
        None,
    ];
    let requests = Vec::from_iter((0..).zip(bodies).map(|(id, body)| Request { id, body }));
    let two_bodies = [requests[0].encode_to_vec(), requests[4].encode_to_vec()].concat();
    let mut frame = RequestFrame { requests }.encode_to_vec();
    prost::encoding::bytes::encode(1, &two_bodies, &mut frame);
    let (frame, mut split) = (Bytes::from(frame), Vec::new());
    split_frame(&frame, |request| split.push(request)).unwrap();

    use BatchKind::*;
    let kinds = [Search, Write, ShardSearch, ScoreRows].map(Some);
    let expected = (0..).zip(kinds).chain([(4, None), (5, None), (4, None)]);
    assert!(expected.eq(split.iter().map(|request| (request.id, request.kind))));
    assert_eq!(split[0].get_body(), create_search().encode_to_vec());
    assert_eq!(split[6].message, two_bodies);
    assert!(split_frame(&frame.slice(..frame.len() - 1), drop).is_err());
}

#[test]
fn the_origin_of_a_request_is_found_without_decoding() {
    let query = Some(PartialQuery {
        collection: "notes".into(),
        vector: vec![1.0; 100],
        key_hash: 7,
        tenant: "other".into(),
        ..Default::default()
    });
    let search = SearchRequest {
        collection: "notes".into(),
        ..create_search()
    };
    let shard_search = ShardSearchRequest {
        query: query.clone(),
        ..Default::default()
    };
    let bodies = [
        search.into_body(),
        shard_search.into_body(),
        ScoreRowsRequest { query }.into_body(),
        ScoreRowsRequest::default().into_body(),
    ];
    let requests = Vec::from_iter(bodies.map(Some).map(|body| Request { id: 1, body }));
    let (frame, mut split) = (RequestFrame { requests }.encode_to_vec(), Vec::new());
    split_frame(&frame.into(), |request| split.push(request)).unwrap();
    let expected = [
        ("notes", None),
        ("notes", Some(7)),
        ("notes", Some(7)),
        ("", Some(0)),
    ];
    assert_eq!(
        Vec::from_iter(split.iter().map(EncodedRequest::find_origin)),
        expected.map(|(name, key_hash)| (name.as_bytes(), key_hash))
    );
    assert_eq!(
        Vec::from_iter(split.iter().map(EncodedRequest::find_tenant)),
        ["acme", "other", "other", ""].map(str::as_bytes)
    );
}

#[test]
fn borrowed_responses_encode_like_the_generated_messages() {
    for length in (0..140).chain(8150..8200).chain([20_000, 3 << 20]) {
        let attributes = "x".repeat(length);
        let hits = [(0.0, None), (1e-50, Some(0.0))].map(|(tiny_score, text_score)| HitRef {
            id: "row",
            score: 0.5,
            commit_timestamp: 9,
            attributes: attributes.as_str().into(),
            tiny_score,
            vector_score: text_score.map(|_| 0.25),
            text_score,
            tenant: text_score.map_or("", |_| "acme"),
        });
        let mut partial = PartialResult {
            collection_id: 4,
            ..Default::default()
        };
        let (id, frame) = (300, &mut Vec::new());
        ResponseWriter { id, frame }.write_search(&hits, 11, "token", "node");
        assert_eq!(measure_first_response(frame), frame.len());
        ResponseWriter { id, frame }.write_partial_result(&hits, &partial);
        ResponseWriter { id, frame }.write_body(response::Body::Count(Default::default()));
        ResponseWriter { id, frame }.write_commit(12, &attributes, Some(0));

        partial.hits = hits.iter().map(Into::into).collect();
        let search = SearchResponse {
            hits: partial.hits.clone(),
            receipt: Some(ReadReceipt {
                watermark: 11,
                token: "token".into(),
                served_by: "node".into(),
            }),
        };
        let bodies = [
            response::Body::Search(search),
            response::Body::PartialResult(partial),
            response::Body::Count(Default::default()),
            response::Body::Write(crate::WriteResponse {
                commit_timestamp: 12,
                token: attributes.clone(),
                deleted_count: Some(0),
                key: String::new(),
            }),
        ];
        let expected = ResponseFrame {
            received_bytes: None,
            responses: bodies.map(Some).map(|body| Response { id, body }).into(),
            state: None,
        };
        assert!(*frame == expected.encode_to_vec(), "length {length}");
    }
}
