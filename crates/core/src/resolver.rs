//! Resolves the addresses of nodes.
//!
//! A lookup can outlast the timeout of a connection, as it does while the first name server is silent.
//! It therefore continues without its caller, and its answer serves the next attempts.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;

/// A caller waits this long for a new answer before it uses the previous one.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);
/// An older answer is not used, because its address may belong to another machine by then.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(30);
/// The time after which a pending connection is joined by one to the next address, as in RFC 8305.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Default)]
struct LookupState {
    is_pending: bool,
    last_answer: Option<(Instant, LookupResult)>,
}

/// The lookups of one host name. At most one runs at a time.
#[derive(Clone, Default)]
struct Name(watch::Sender<LookupState>);

impl Name {
    async fn resolve(
        &self,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        if self
            .0
            .send_if_modified(|state| !std::mem::replace(&mut state.is_pending, true))
        {
            let name = self.clone();
            // A runtime would wait for a task of its blocking pool at shutdown.
            let thread = std::thread::Builder::new().name("resolver".into());
            if let Err(error) = thread.spawn(move || name.finish_lookup(look_up())) {
                self.finish_lookup(Err(error));
            }
        }
        let mut states = self.0.subscribe();
        let _ =
            tokio::time::timeout(LOOKUP_TIMEOUT, states.wait_for(|state| !state.is_pending)).await;
        let is_usable = |state: &LookupState| {
            !state.is_pending
                || matches!(&state.last_answer, Some((time, Ok(_))) if time.elapsed() < MAX_ANSWER_AGE)
        };
        let state = states.wait_for(is_usable).await.expect("self is a sender");
        let (_, result) = state.last_answer.clone().expect("a lookup has finished");
        result.map_err(|error| io::Error::new(error.kind(), error))
    }

    fn finish_lookup(&self, result: io::Result<Vec<SocketAddr>>) {
        self.0.send_replace(LookupState {
            is_pending: false,
            last_answer: Some((Instant::now(), result.map_err(Arc::new))),
        });
    }
}

/// Returns the socket addresses of `address`, which is `HOST:PORT`.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(socket_address) = address.parse() {
        return Ok(vec![socket_address]);
    }
    let address = address.to_owned();
    let name = NAMES.lock().entry(address.clone()).or_default().clone();
    name.resolve(move || Ok(address.to_socket_addrs()?.collect()))
        .await
}

/// Connects to one of `addresses`, preferring the earlier ones. A silent one does not block the rest.
pub async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        tokio::select! {
            result = attempts.join_next() => match result.transpose()? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(CONNECTION_ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    fn create_addresses(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn a_silent_or_refusing_address_does_not_block_the_next() {
        let [silent, refusing, open] = [(); 3].map(|()| {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(create_addresses(0)[0]).unwrap();
            socket
        });
        let addresses = [&silent, &refusing, &open].map(|socket| socket.local_addr().unwrap());
        let _listeners = [silent.listen(0).unwrap(), open.listen(1).unwrap()];
        // Linux drops the packets of further connections while the backlog is full.
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let connect = connect_to_any(addresses.to_vec());
        let stream = tokio::time::timeout(Duration::from_secs(30), connect).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
        let error = connect_to_any(vec![addresses[1]]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn a_late_answer_serves_the_next_attempt_until_a_lookup_fails() {
        let name = Name::default();
        let wait_for_lookup = async || {
            name.0
                .subscribe()
                .wait_for(|state| !state.is_pending)
                .await
                .unwrap();
        };
        let (sender, answers) = mpsc::channel();
        let abandoned = name.resolve(move || answers.recv().unwrap());
        assert!(abandoned.now_or_never().is_none());
        sender.send(Ok(create_addresses(1))).unwrap();
        wait_for_lookup().await;

        let (sender, answers) = mpsc::channel();
        let addresses = name.resolve(move || answers.recv().unwrap()).await;
        assert_eq!(addresses.unwrap(), create_addresses(1));
        sender.send(Err(io::ErrorKind::NotFound.into())).unwrap();
        wait_for_lookup().await;

        let slow_lookup = || {
            std::thread::sleep(2 * LOOKUP_TIMEOUT);
            Ok(create_addresses(2))
        };
        assert_eq!(
            name.resolve(slow_lookup).await.unwrap(),
            create_addresses(2)
        );
    }
}
