//! A node of release 0.3.0 ignores `tokens`, so every interface of the client sends one merged `token`.

use tidegate_client::proto::{ReadOperation, WriteOperation, request};
use tidegate_client::{Connection, ErrorCode, Route};

use crate::mock::{MockCluster, create_token};
use crate::{LONG_TIMEOUT_MS, create_search, create_write};

#[tokio::test]
async fn token_list_is_sent_as_one_merged_token() {
    let cluster = MockCluster::start(1).await;
    let client = cluster.connect().await;
    let connection = Connection::new(&cluster.urls[0], &Default::default()).unwrap();
    let (mut search, mut write) = (create_search(), create_write(LONG_TIMEOUT_MS));
    search.get_options_mut().tokens = [5, 9, 7].map(create_token).into();
    write.get_options_mut().tokens = [5, 9, 7].map(create_token).into();

    connection.call(search.clone()).await.unwrap();
    connection.call(write.clone()).await.unwrap();
    client.read(search.clone(), &Route::Any).await.unwrap();
    client.write(write.clone(), &Route::Any).await.unwrap();
    client.create_session().read(search.clone()).await.unwrap();
    client.create_session().write(write).await.unwrap();
    search.get_options_mut().tokens.push("corrupt".to_owned());
    let error = connection.call(search).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidToken);

    let get_token_fields = |body| match body {
        request::Body::Search(search) => search.options.map(|sent| (sent.token, sent.tokens)),
        request::Body::Write(write) => write.options.map(|sent| (sent.token, sent.tokens)),
        _ => None,
    };
    let received = cluster.nodes[0].lock().received.clone();
    assert_eq!(
        Vec::from_iter(received.into_iter().filter_map(get_token_fields)),
        vec![(create_token(9), Vec::new()); 6]
    );
}

#[tokio::test]
async fn session_merges_all_tokens_or_none() {
    let session = MockCluster::start(1).await.connect().await.create_session();
    session.merge_tokens([5, 9, 7].map(create_token)).unwrap();
    let result = session.merge_tokens([&create_token(11), "corrupt"]);
    assert_eq!(result.unwrap_err().code, ErrorCode::InvalidToken);
    assert_eq!(session.get_token(), create_token(9));
}
