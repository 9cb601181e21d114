//! TLS on the TCP connections that a receiver's program keeps for it.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};
use std::net::SocketAddr;

use rustls::ClientConnection;
use tidecast_receiver::{Client, StreamCommand, StreamId};
use tidecast_wire::time::Time;

use super::action::{Action, ActionKind};

#[derive(Default)]
pub(super) struct Connections {
    open: BTreeMap<StreamId, Connection>,
    /// What the last action points to.
    lent: Vec<u8>,
}

struct Connection {
    server: SocketAddr,
    tls: ClientConnection,
    is_connected: bool,
    /// TLS starts only once there is something to send.
    has_request: bool,
    /// It is closed once what it has to send has gone.
    is_closing: bool,
}

impl Connections {
    /// The next thing for the program to do with a connection.
    pub fn poll(&mut self, now: Time, client: &mut Client) -> Option<Action> {
        let action = |kind, connection| Action { connection, ..Action::of(kind) };
        while let Some(command) = client.poll_stream() {
            match command {
                StreamCommand::Open(id, to, tls, name) => {
                    let name = name.try_into().ok();
                    match name.and_then(|name| ClientConnection::new((*tls).into(), name).ok()) {
                        Some(tls) => {
                            self.open.insert(
                                id,
                                Connection {
                                    server: to,
                                    tls,
                                    is_connected: false,
                                    has_request: false,
                                    is_closing: false,
                                },
                            );
                            return Some(Action {
                                address: to.into(),
                                ..action(ActionKind::TcpConnect, id)
                            });
                        }
                        None => client.handle_stream(now, id, None),
                    }
                }
                // Requests are far smaller than any buffer, so a full one is an error.
                StreamCommand::Send(id, bytes) => {
                    self.open.entry(id).and_modify(|it| it.has_request = true);
                    self.attempt(now, id, client, |tls, _| tls.writer().write_all(&bytes))
                }
                StreamCommand::Close(id) => {
                    _ = self.open.get_mut(&id).map(|it| it.is_closing = true)
                }
            }
        }
        let has_bytes = |it: &Connection| it.is_connected && it.has_request && it.tls.wants_write();
        let (&id, it) = self.open.iter_mut().find(|(_, it)| has_bytes(it) || it.is_closing)?;
        if !has_bytes(it) {
            self.open.remove(&id);
            return Some(action(ActionKind::TcpClose, id));
        }
        self.lent.clear();
        it.tls.write_tls(&mut self.lent).expect("a vector takes any bytes");
        Some(Action { connection: id, ..Action::with_bytes(ActionKind::TcpSend, &self.lent) })
    }

    pub fn connected(&mut self, id: StreamId, client: &mut Client) {
        self.open.get_mut(&id).into_iter().for_each(|it| it.is_connected = true);
        client.handle_connected(id);
    }

    /// Takes in a connection's next bytes. With none, it has ended.
    pub fn receive(&mut self, now: Time, id: StreamId, mut bytes: &[u8], client: &mut Client) {
        self.attempt(now, id, client, |tls, client| {
            loop {
                if tls.read_tls(&mut bytes)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                tls.process_new_packets().map_err(io::Error::other)?;
                while let Ok(plain @ [_, ..]) = tls.reader().into_first_chunk() {
                    client.handle_stream(now, id, Some(plain));
                    let length = plain.len();
                    tls.reader().consume(length);
                }
                if bytes.is_empty() {
                    return Ok(());
                }
            }
        });
    }

    /// Has every connection closed, after what it has to send.
    pub fn close(&mut self) {
        self.open.values_mut().for_each(|it| it.is_closing = true);
    }

    /// Does something with a connection, and ends that if it fails.
    fn attempt(
        &mut self,
        now: Time,
        id: StreamId,
        client: &mut Client,
        step: impl FnOnce(&mut ClientConnection, &mut Client) -> io::Result<()>,
    ) {
        if let Some(it) = self.open.get_mut(&id).filter(|it| !it.is_closing)
            && let Err(error) = step(&mut it.tls, client)
        {
            client.handle_stream_error(it.server, &error);
            (it.is_connected, it.is_closing) = (false, true);
            client.handle_stream(now, id, None);
        }
    }
}
