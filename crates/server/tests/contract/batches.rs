//! The requests of one frame run as a batch, and each still gets the answer that it would get alone.

use std::collections::BTreeMap;

use prost::Message;
use tidegate_core::SessionToken;
use tidegate_proto::wire::{BatchKind, split_frame};
use tidegate_proto::*;

use crate::grpc::{create_frame, create_search, create_write, open_stream};
use crate::harness::TestNode;

/// Sends `requests` in one frame, and returns their results in the same order.
async fn exchange_frame<O: Operation>(
    node: &TestNode,
    requests: &[O],
) -> Vec<tidegate_core::Result<O::Response>> {
    let (sender, mut frames) = open_stream(node).await;
    let bodies = requests
        .iter()
        .map(|request| Some(request.clone().into_body()));
    sender.unbounded_send(create_frame(bodies)).unwrap();
    drop(sender);
    let mut responses = BTreeMap::new();
    while let Some(frame) = frames.message().await.unwrap() {
        for response in frame.responses {
            assert!(
                responses
                    .insert(response.id, response.body.unwrap())
                    .is_none()
            );
        }
    }
    assert_eq!(responses.len(), requests.len());
    responses.into_values().map(O::unwrap_response).collect()
}

/// Writes `row_count` rows in one frame, and returns a token that covers them.
async fn write_rows(node: &TestNode, row_count: usize, attribute_bytes: usize) -> String {
    let writes = Vec::from_iter((0..row_count).map(|index| {
        let mut write = create_write(&index.to_string(), &[1.0, index as f32]);
        write.upserts[0].attributes = format!(r#"{{"a":"{}"}}"#, "x".repeat(attribute_bytes));
        write
    }));
    let responses = exchange_frame(node, &writes)
        .await
        .into_iter()
        .map(Result::unwrap);
    responses
        .max_by_key(|response| response.commit_timestamp)
        .unwrap()
        .token
}

#[tokio::test]
async fn each_write_of_a_frame_has_its_own_result() {
    let node = TestNode::start().await;
    let writes = Vec::from_iter((0..60).map(|index| {
        let mut write = create_write(&index.to_string(), &[1.0; 2]);
        write.options.get_or_insert_default().timeout_ms = Some(50_000 + index % 4);
        match index % 6 {
            0 => write.upserts[0].vector.push(1.0),
            1 => write.upserts[0].attributes = "{".to_owned(),
            2 => write.collection = "missing".to_owned(),
            3 => write.deletes.push(format!("other{index}")),
            _ => {}
        }
        write
    }));
    let mut client = node.connect_unary();
    for (index, result) in exchange_frame(&node, &writes).await.into_iter().enumerate() {
        assert_eq!(result.is_ok(), index % 6 >= 3, "{index}: {result:?}");
        let request = GetRequest {
            collection: "notes".to_owned(),
            ids: vec![index.to_string()],
            options: Some(ReadOptions {
                consistency: Consistency::Strong.into(),
                ..Default::default()
            }),
            ..Default::default()
        };
        let rows = client.get(request).await.unwrap().into_inner().rows;
        let expected = result.ok().map(|response| response.commit_timestamp);
        assert_eq!(rows.first().map(|row| row.commit_timestamp), expected);
    }
}

#[tokio::test]
async fn each_search_of_a_frame_has_the_result_of_a_unary_call() {
    let node = TestNode::start().await;
    let token = write_rows(&node, 40, 30_000).await;
    let searches = Vec::from_iter((0..40).map(|index| {
        let mut search = create_search(&[1.0, index as f32 + 0.3], &token);
        match index % 10 {
            0 => search.filter = r#"{"a": 1}"#.to_owned(),
            1 => search.collection = "missing".to_owned(),
            2 => search.include_attributes = Some(false),
            3 => (search.id, search.vector) = ("7".to_owned(), Vec::new()),
            4 => search.vector.push(1.0),
            // Over 1 MiB, so it leaves the batch.
            5 => search.k = 40,
            6 => (search.k, search.exact) = (20, true),
            7 => search.get_options_mut().consistency = Consistency::Strong.into(),
            8 => search.get_options_mut().token.push('x'),
            _ => {}
        }
        search
    }));
    let mut client = node.connect_unary();
    for (result, search) in exchange_frame(&node, &searches)
        .await
        .into_iter()
        .zip(searches)
    {
        match (result, client.search(search).await) {
            (Ok(response), Ok(expected)) => {
                assert!(response.hits == expected.into_inner().hits);
                let receipt = response.receipt.unwrap();
                let [sent, received] =
                    [&token, &receipt.token].map(|text| text.parse::<SessionToken>().unwrap());
                assert!(receipt.watermark >= sent.get_timestamp().0);
                assert_eq!(received.get_timestamp().0, receipt.watermark);
                assert!(received.iter_own_rows().eq(sent.iter_own_rows()));
            }
            (result, expected) => {
                let error = result.unwrap_err();
                let expected =
                    convert_status_to_error(&expected.expect_err(&error.message)).unwrap();
                assert_eq!(error.token.is_some(), expected.token.is_some());
                assert_eq!(
                    (error.code, error.message),
                    (expected.code, expected.message)
                );
            }
        }
    }
}

#[tokio::test]
async fn a_stream_reports_the_searches_that_wait_for_the_watermark() {
    let (node, written) = TestNode::start_lagging().await;
    let mut search = create_search(&[1.0; 2], written["token"].as_str().unwrap());
    search.get_options_mut().on_lag = OnLag::Wait.into();
    let (sender, mut frames) = open_stream(&node).await;
    sender
        .unbounded_send(create_frame(vec![Some(search.into_body()); 256]))
        .unwrap();
    loop {
        let frame = frames.message().await.unwrap().unwrap();
        assert_eq!(frame.responses, []);
        if frame.state.unwrap().pending_reads == 256 {
            break;
        }
    }
}

#[tokio::test]
async fn a_further_search_in_a_frame_makes_few_allocations() {
    /// The query vector, its copy for calibration, the heap of hits and the set of their slots.
    const MAX_ALLOCATION_COUNT: u64 = 4;
    let test_node = TestNode::start().await;
    let mut search = create_search(&[1.0; 2], &write_rows(&test_node, 40, 10).await);
    search.k = 10;
    // Waits for the watermark.
    test_node
        .connect_unary()
        .search(search.clone())
        .await
        .unwrap();

    let node = test_node.server.get_node().clone();
    let count_allocations = move |search_count| {
        let frame = create_frame(vec![Some(search.clone().into_body()); search_count]);
        let mut requests = Vec::new();
        split_frame(&frame.encode_to_vec().into(), |request| {
            requests.push(request)
        })
        .unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap();
        let mut counts = Vec::new();
        for _ in 0..21 {
            let mut output = Default::default();
            let allocations = allocation_counter::measure(|| {
                let start = || node.start_batch(BatchKind::Search, requests.clone(), None);
                output = runtime.block_on(async { start().remove(0).await });
            });
            assert_eq!(output.error_codes, []);
            // A search is deferred if the thread loses its core for a time slice.
            if output.response_count == search_count {
                counts.push(allocations.count_total);
            }
        }
        counts.sort_unstable();
        counts[counts.len() / 2]
    };
    let measure = move || [1, 16].map(count_allocations);
    let [single_count, batch_count] = tokio::task::spawn_blocking(measure).await.unwrap();
    assert!(single_count <= 20, "{single_count}");
    assert!(
        batch_count - single_count <= 15 * MAX_ALLOCATION_COUNT,
        "{single_count}, {batch_count}"
    );
}
