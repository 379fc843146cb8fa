//! A node behind a proxy, which lets a test act at a chosen request of a command.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::thread;

use super::*;

/// Sees each piece of a client's bytes before the node does.
pub type UploadHook = Arc<OnceLock<Box<dyn Fn(&[u8]) + Send + Sync>>>;

/// Returns a server whose URL, also the advertised one, is that of the proxy.
pub fn start_proxied_server(directory: &Path) -> (Server<'_>, UploadHook) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut server = Server::spawn(directory, &[("TIDEGATE_ADVERTISE_URL", &url)]);
    let address = std::mem::replace(&mut server.url, url).replace("http://", "");
    let hook = UploadHook::default();
    let listener_hook = Arc::clone(&hook);
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (address, hook) = (address.clone(), Arc::clone(&listener_hook));
            thread::spawn(move || forward_connection(&client, &address, &hook));
        }
    });
    wait_until_ready(&server.url);
    (server, hook)
}

fn forward_connection(mut client: &TcpStream, address: &str, hook: &UploadHook) -> io::Result<()> {
    let mut node = &TcpStream::connect(address)?;
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    thread::scope(|scope| {
        scope.spawn(move || io::copy(&mut node, &mut client));
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = client.read(&mut buffer) {
            if let Some(hook) = hook.get() {
                hook(&buffer[..length]);
            }
            node.write_all(&buffer[..length])?;
        }
        node.shutdown(Shutdown::Both)
    })
}

pub fn contains_bytes(bytes: &[u8], pattern: &[u8]) -> bool {
    bytes.windows(pattern.len()).any(|window| window == pattern)
}
