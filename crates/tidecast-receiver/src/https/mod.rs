//! The console's side of HTTPS, for relays and for a home that blocks UDP.
//!
//! The caller keeps the TCP connections and their TLS, and passes on their bytes.

mod blocks;
mod tunnel_search;
mod tunnels;

use std::collections::VecDeque;
use std::net::SocketAddr;

use tidecast_wire::https::ALPN;

pub(crate) use self::blocks::BlockRequests;
pub(crate) use self::tunnels::Tunnels;

/// The longest head of a response, and the most fields in it.
const MAX_HEAD: (usize, usize) = (8 << 10, 32);

/// Tells a client's streams apart.
pub type StreamId = u32;

/// What a [`Client`](crate::Client) wants done with a stream, which is TLS on a TCP connection.
#[derive(Debug)]
pub enum StreamCommand {
    /// Connect by TCP to a server that has this name in its certificate, and then call
    /// [`Client::handle_connected`](crate::Client::handle_connected). Start TLS only at the first `Send`.
    Open(StreamId, SocketAddr, Box<rustls::ClientConfig>, String),
    /// Send these bytes, once it is connected.
    Send(StreamId, Vec<u8>),
    /// Close it, after what has been sent.
    Close(StreamId),
}

/// Commands that the caller has yet to take.
#[derive(Default)]
pub(crate) struct Streams {
    /// Whether the caller takes any.
    pub are_allowed: bool,
    pub commands: VecDeque<StreamCommand>,
    opened: StreamId,
}

impl Streams {
    fn open(&mut self, to: SocketAddr, mut tls: rustls::ClientConfig, name: &str) -> StreamId {
        self.opened += 1;
        tls.alpn_protocols = vec![ALPN.to_vec()];
        self.commands.push_back(StreamCommand::Open(self.opened, to, tls.into(), name.into()));
        self.opened
    }

    fn send(&mut self, id: StreamId, bytes: impl Into<Vec<u8>>) {
        self.commands.push_back(StreamCommand::Send(id, bytes.into()));
    }

    pub fn close(&mut self, id: StreamId) {
        self.commands.push_back(StreamCommand::Close(id));
    }
}

/// The head of a response, as it arrives.
#[derive(Default)]
struct HeadReader(Vec<u8>);

struct Head {
    status: u16,
    content_length: Option<usize>,
}

struct NotHttp;

impl HeadReader {
    /// Takes the head's bytes off `stream`, and returns it once they have all come.
    fn read(&mut self, stream: &mut &[u8]) -> Result<Option<Head>, NotHttp> {
        let (had, taken) = (self.0.len(), stream.len().min(MAX_HEAD.0 - self.0.len()));
        self.0.extend_from_slice(&stream[..taken]);
        let mut fields = [httparse::EMPTY_HEADER; MAX_HEAD.1];
        let mut response = httparse::Response::new(&mut fields);
        let httparse::Status::Complete(end) = response.parse(&self.0).map_err(|_| NotHttp)? else {
            *stream = &stream[taken..];
            return if self.0.len() < MAX_HEAD.0 { Ok(None) } else { Err(NotHttp) };
        };
        let length =
            response.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
        let head = Head {
            status: response.code.ok_or(NotHttp)?,
            content_length: length.and_then(|it| str::from_utf8(it.value).ok()?.parse().ok()),
        };
        *stream = &stream[end - had..];
        self.0.clear();
        Ok(Some(head))
    }
}
