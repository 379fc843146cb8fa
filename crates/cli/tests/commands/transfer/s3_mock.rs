//! An in-memory S3 server with one bucket on loopback, whose responses a test can replace.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

const MIN_PART_BYTES: usize = 5 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Head,
    Get,
    Put,
    Delete,
    CreateUpload,
    UploadPart,
    CompleteUpload,
    AbortUpload,
}

pub struct Request {
    pub operation: Operation,
    pub key: String,
    /// Counts the requests with this operation since the hook was set, from 1.
    pub number: usize,
    pub headers: HashMap<String, String>,
    query: HashMap<String, String>,
    body: Vec<u8>,
}

/// The bytes of an HTTP response. Without any, the server closes the connection.
pub type Response = Vec<u8>;
type Hook = dyn Fn(&Request, &Bucket) -> Response + Send + Sync;

fn create_response(status: u16, headers: &str, body: &[u8]) -> Response {
    let length = body.len();
    let head = format!(
        "HTTP/1.1 {status} Status\r\nConnection: close\r\nContent-Length: {length}\r\n\
         ETag: \"{length}\"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n{headers}\r\n"
    );
    [head.as_bytes(), body].concat()
}

pub fn create_error(status: u16, code: &str) -> Response {
    let body = format!("<Error><Code>{code}</Code></Error>");
    create_response(status, "", body.as_bytes())
}

#[derive(Default)]
pub struct Content {
    pub objects: HashMap<String, Vec<u8>>,
    /// The parts of each open upload, by their numbers.
    pub uploads: HashMap<String, BTreeMap<usize, Vec<u8>>>,
    created_count: usize,
}

#[derive(Default)]
pub struct Bucket(pub Mutex<Content>);

impl Bucket {
    /// Like Cloudflare R2, it requires that all parts but the last have one size.
    pub fn execute_request(&self, request: &Request) -> Response {
        let content = &mut *self.0.lock().unwrap();
        let upload_id = request.query.get("uploadId");
        if upload_id.is_some_and(|id| !content.uploads.contains_key(id)) {
            return create_error(404, "NoSuchUpload");
        }
        let (key, object) = (request.key.clone(), content.objects.get(&request.key));
        if request.headers.contains_key("if-none-match") && object.is_some() {
            return create_error(412, "PreconditionFailed");
        }
        let mut body = String::new();
        match request.operation {
            Operation::Head | Operation::Get => {
                return match object {
                    Some(object) => read_object(request, object),
                    None => create_error(404, "NoSuchKey"),
                };
            }
            Operation::Put => drop(content.objects.insert(key, request.body.clone())),
            Operation::Delete => {
                let text = str::from_utf8(&request.body).unwrap();
                let key = text
                    .split_once("<Key>")
                    .unwrap()
                    .1
                    .split_once('<')
                    .unwrap()
                    .0;
                content.objects.remove(key);
                body = format!("<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>");
            }
            Operation::CreateUpload => {
                content.created_count += 1;
                let id = content.created_count;
                content.uploads.insert(id.to_string(), BTreeMap::new());
                body = format!("<Result><UploadId>{id}</UploadId></Result>");
            }
            Operation::UploadPart => {
                let parts = content.uploads.get_mut(upload_id.unwrap()).unwrap();
                let number = request.query["partNumber"].parse().unwrap();
                parts.insert(number, request.body.clone());
            }
            Operation::CompleteUpload => {
                let text = str::from_utf8(&request.body).unwrap();
                let parts = content.uploads[upload_id.unwrap()].values();
                let parts = Vec::from_iter(parts.take(text.matches("<PartNumber>").count()));
                let (last, others) = parts.split_last().unwrap();
                let part_bytes = parts[0].len().max(last.len()).max(MIN_PART_BYTES);
                if others.iter().any(|part| part.len() != part_bytes) {
                    return create_error(400, "InvalidPart");
                }
                let object = Vec::from_iter(parts.into_iter().map(Vec::as_slice)).concat();
                content.objects.insert(key, object);
                content.uploads.remove(upload_id.unwrap());
                body = "<Result><ETag>1</ETag></Result>".to_owned();
            }
            Operation::AbortUpload => drop(content.uploads.remove(upload_id.unwrap())),
        }
        create_response(200, "", body.as_bytes())
    }
}

fn read_object(request: &Request, object: &[u8]) -> Response {
    let Some(range) = request.headers.get("range") else {
        return create_response(200, "", object);
    };
    let (start, last) = range["bytes=".len()..].split_once('-').unwrap();
    let [start, last] = [start, last].map(|offset| offset.parse::<usize>().unwrap());
    let header = format!("Content-Range: bytes {start}-{last}/{}\r\n", object.len());
    create_response(206, &header, &object[start..=last])
}

fn read_request(stream: &TcpStream) -> io::Result<Request> {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let (first_line, headers) = lines.split_first().ok_or(io::ErrorKind::UnexpectedEof)?;
    let split_pair = |pair: &str, separator| {
        let (name, value) = pair.split_once(separator).unwrap_or((pair, ""));
        (name.to_owned(), value.to_owned())
    };
    let headers = HashMap::from_iter(headers.iter().map(|line| split_pair(line, ": ")));
    let mut body = vec![
        0;
        headers
            .get("content-length")
            .map_or(0, |text| text.parse().unwrap())
    ];
    reader.read_exact(&mut body)?;
    let words = Vec::from_iter(first_line.split(' '));
    let (path, query) = split_pair(words[1], "?");
    let query = HashMap::from_iter(query.split('&').map(|pair| split_pair(pair, "=")));
    let operation = match (words[0], query.contains_key("uploadId")) {
        ("PUT", true) => Operation::UploadPart,
        ("POST", true) => Operation::CompleteUpload,
        ("DELETE", true) => Operation::AbortUpload,
        ("POST", _) if query.contains_key("uploads") => Operation::CreateUpload,
        ("POST", _) => Operation::Delete,
        ("PUT", _) => Operation::Put,
        ("HEAD", _) => Operation::Head,
        _ => Operation::Get,
    };
    Ok(Request {
        operation,
        key: split_pair(&path[1..], "/").1,
        number: 0,
        headers,
        query,
        body,
    })
}

struct HookState {
    hook: Arc<Hook>,
    request_counts: HashMap<Operation, usize>,
}

pub struct S3Mock {
    pub url: String,
    pub bucket: Bucket,
    state: Mutex<HookState>,
}

impl S3Mock {
    pub fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mock = Arc::new(Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            bucket: Bucket::default(),
            state: Mutex::new(HookState {
                hook: Arc::new(|request, bucket| bucket.execute_request(request)),
                request_counts: HashMap::new(),
            }),
        });
        let server = Arc::clone(&mock);
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let server = Arc::clone(&server);
                thread::spawn(move || server.serve_request(&stream));
            }
        });
        mock
    }

    /// `hook` answers all later requests, and may block. If it returns `None`, the bucket answers.
    pub fn set_hook(
        &self,
        hook: impl Fn(&Request, &Bucket) -> Option<Response> + Send + Sync + 'static,
    ) {
        *self.state.lock().unwrap() = HookState {
            hook: Arc::new(move |request, bucket| {
                hook(request, bucket).unwrap_or_else(|| bucket.execute_request(request))
            }),
            request_counts: HashMap::new(),
        };
    }

    /// Returns the number of requests with `operation` since the hook was set.
    pub fn count_requests(&self, operation: Operation) -> usize {
        let state = self.state.lock().unwrap();
        state.request_counts.get(&operation).copied().unwrap_or(0)
    }

    fn serve_request(&self, mut stream: &TcpStream) -> io::Result<()> {
        let mut request = read_request(stream)?;
        let hook = {
            let mut state = self.state.lock().unwrap();
            let count = state.request_counts.entry(request.operation).or_default();
            *count += 1;
            request.number = *count;
            Arc::clone(&state.hook)
        };
        stream.write_all(&hook(&request, &self.bucket))
    }
}
