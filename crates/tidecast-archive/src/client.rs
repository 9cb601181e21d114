//! The store that `tidecast archive` serves, as its callers see it.

use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use rustls::ClientConfig;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tidecast_trust::{ARCHIVE_SERVER_NAME, EdgeAddress};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::protocol::{ALPN, Call, IDLE, Verb, receive, send};
use crate::store::{Answer, Created, Error, Store};

type Connection = tokio_rustls::client::TlsStream<TcpStream>;

/// A server whose machine restarts under a call sends nothing until it is probed.
const PROBE_EVERY: Duration = Duration::from_secs(2);

/// Who calls the server.
pub struct Caller {
    pub tls: ClientConfig,
    /// The revoked certificates that it knows of now, in PEM.
    pub revoked: Box<dyn Fn() -> String + Send + Sync>,
}

pub struct Client {
    address: EdgeAddress,
    caller: Caller,
    /// A call owns its connection, so one that is dropped leaves no reply for the next to read.
    idle: Mutex<Vec<(Connection, Instant)>>,
}

impl Client {
    pub fn new(address: EdgeAddress, mut caller: Caller) -> Self {
        caller.tls.alpn_protocols = vec![ALPN.to_vec()];
        Self { address, caller, idle: Mutex::default() }
    }

    fn call<T: DeserializeOwned + Send>(&self, key: &str, verb: Verb) -> Answer<'_, T> {
        let call = Call { revoked: (self.caller.revoked)(), key: key.to_owned(), verb };
        Box::pin(async move {
            let reply = self.ask(&call).await.map_err(|cause| Error::of(self, cause))?;
            reply.map_err(|cause| Error::of(self, cause))
        })
    }

    async fn ask<T: DeserializeOwned>(&self, call: &Call) -> io::Result<Result<T, String>> {
        // The server may have restarted since this connection was used, or the certificate that opened
        // it may have been replaced.
        if let Some(kept) = self.take_idle()
            && let Ok(reply @ Ok(_)) = self.exchange(kept, call).await
        {
            return Ok(reply);
        }
        self.exchange(self.connect().await?, call).await
    }

    fn take_idle(&self) -> Option<Connection> {
        let mut idle = self.idle.lock().unwrap();
        idle.retain(|(_, since)| since.elapsed() < IDLE);
        idle.pop().map(|(connection, _)| connection)
    }

    async fn connect(&self) -> io::Result<Connection> {
        let socket = TcpStream::connect(self.address.to_string()).await?;
        socket.set_nodelay(true)?;
        let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
        SockRef::from(&socket).set_tcp_keepalive(&probes)?;
        let name = ARCHIVE_SERVER_NAME.try_into().expect("a word is a DNS name");
        TlsConnector::from(Arc::new(self.caller.tls.clone())).connect(name, socket).await
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        mut connection: Connection,
        call: &Call,
    ) -> io::Result<Result<T, String>> {
        send(&mut connection, call).await?;
        let reply: Result<T, String> = receive(&mut connection).await?;
        if reply.is_ok() {
            self.idle.lock().unwrap().push((connection, Instant::now()));
        }
        Ok(reply)
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "tidecast://{}", self.address)
    }
}

impl Store for Client {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        self.call(key, Verb::Create(bytes))
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        self.call(key, Verb::Get)
    }

    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>> {
        self.call(folder, Verb::List)
    }
}
