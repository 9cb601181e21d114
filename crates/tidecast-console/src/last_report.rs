//! Ends a download's connection. A complete one first waits, on a thread of its own, to hear that
//! the fleet has counted it.

use std::io;
use std::sync::{Condvar, Mutex, PoisonError};

use tidecast_net::{Socket, now};
use tidecast_receiver::{Client, LAST_REPORT_PATIENCE};
use tidecast_threads::{Stack, spawn};

use crate::streams::Streams;

/// How many connections have yet to be closed.
static OPEN: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// Waits until the fleet has counted this process's finished downloads. Call it before exiting, or
/// the operator's figures miss a download whose edge has just died.
///
/// That mostly takes a round trip from a download's last block, and never over 8 s.
pub fn flush_reports() {
    let open = OPEN.0.lock().unwrap_or_else(PoisonError::into_inner);
    drop(OPEN.1.wait_timeout_while(open, LAST_REPORT_PATIENCE, |open| *open > 0));
}

/// Returns at once.
pub(crate) fn close(client: Client, socket: Socket, streams: Streams) {
    *OPEN.0.lock().unwrap_or_else(PoisonError::into_inner) += 1;
    let mut ending = Ending { client, socket, streams, _open: Open };
    if ending.client.is_reporting() {
        // With no thread to be had, the report has still gone once.
        drop(spawn("tidecast-report", Stack::Usual, move || ending.report()));
    }
}

/// Closes the connection when it is dropped.
struct Ending {
    client: Client,
    socket: Socket,
    streams: Streams,
    /// It is last, as the streams send what they have left when they are dropped.
    _open: Open,
}

struct Open;

impl Ending {
    fn report(&mut self) -> io::Result<()> {
        while self.client.is_reporting() {
            let Self { client, socket, streams, .. } = self;
            socket.receive(client.poll_timeout(), &mut |datagram| {
                if !datagram.multicast {
                    client.handle_unicast(datagram.arrived, datagram.from, datagram.bytes);
                }
            })?;
            streams.receive(&mut |stream, bytes| match bytes {
                Some([]) => client.handle_connected(stream),
                _ => client.handle_stream(now(), stream, bytes),
            });
            client.handle_timeout(now());
            self.transmit();
        }
        Ok(())
    }

    fn transmit(&mut self) {
        let mut buffer = Vec::new();
        while let Some(transmit) = self.client.poll_transmit(now(), &mut buffer) {
            self.socket.send(transmit.to, &buffer, transmit.segment_size);
        }
        self.streams.serve(&mut self.client);
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        self.client.close(now());
        self.transmit();
        self.socket.flush();
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        *OPEN.0.lock().unwrap_or_else(PoisonError::into_inner) -= 1;
        OPEN.1.notify_all();
    }
}
