//! What a download wants its caller to do.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use crate::event::Event;
use tidecast_wire::code::{Generation, HashList, ReceivedRow};
use tidecast_wire::frame::Frame;
use tidecast_wire::key_pass::KeyPass;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Measurements, Reported, Request, ToEdge};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// How long word of a leave waits for other messages to share its packet.
const SOON: Duration = Duration::from_millis(250);

/// One thing for the caller to do.
#[derive(Debug)]
pub enum Output {
    /// Join a group for these sources, the most needed first. For a group that is already joined,
    /// they replace its sources, and those that stay must not be interrupted.
    Join(SocketAddr, Vec<IpAddr>),
    /// Leave a group.
    Leave(SocketAddr),
    /// The object is known. Call [`crate::Client::resume`] before anything else.
    Opened(Layout),
    /// Hand this block to the application.
    Block(ProvenBlock),
    /// Keep these coded symbols until their generation is decoded. They are an edge's, but only
    /// the decode proves them.
    Row(ReceivedRow),
    /// Keep the list that proves decoded blocks. It comes once, and before any [`Self::Decode`].
    Hashes(Arc<HashList>),
    /// What has been put out so far should rebuild this generation. Decode it on another thread,
    /// hand its missing blocks to the application, and call [`crate::Client::decoded`].
    Decode(Generation),
    /// All of this generation's blocks came otherwise, so its rows can go.
    Discard(Generation),
    /// Tell the application.
    Event(Event),
    /// The download has ended. If it is complete, every block came before this.
    Finished(Result<Layout, Failure>),
}

/// Why a download can't go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The fleet will not serve this download.
    Refused(Refusal),
    /// TLS would not accept the edges' certificates, for this reason.
    Untrusted(String),
    /// The edges speak another major version of the protocol.
    Incompatible,
}

/// One thing that a [`crate::DownloadState`] wants of its connection.
#[derive(Debug)]
pub enum Command {
    /// Send this to the edge, in order.
    Send(ToEdge<'static>),
    /// The fleet has these edges.
    LearnEdges(Vec<SocketAddr>),
    /// Show this to any edge for what its own does not give.
    KeepPass(KeyPass),
    /// The edge has made an offer, and so has a place for the console.
    Admitted,
    /// The edge has asked for a packet, or has shown that it hears the console.
    Answer,
    /// Ask the edge for an acknowledgement.
    Ping,
    /// The edge is congested: send little for this long.
    HoldOff(Duration),
    /// The edge is full, so the next should be asked whether it has room before a handshake.
    Queue,
    /// The edge is out of service, so the next should be asked whether it is too.
    AskFirst,
    /// Close the connection, and make another after this long.
    HangUp(Duration),
}

/// Outputs, commands, and messages that wait to share a packet.
#[derive(Default)]
pub(crate) struct Outbox {
    outputs: VecDeque<Output>,
    pub commands: VecDeque<Command>,
    waiting: Vec<ToEdge<'static>>,
    pub flush_at: Option<Time>,
    pub connected: bool,
    /// Whether its edge has no majority, and is keeping the connection.
    pub is_suspended: bool,
    /// What its last report said. An edge may have counted that, though no acknowledgement came.
    pub reported: Reported,
    /// The last edge that it connected to.
    pub edge: Option<IpAddr>,
    pub reveal_channel_keys: bool,
    /// Whether the last output has been put out.
    pub has_ended: bool,
    /// While a repeater is in use: the groups whose sources it has yet to be told. None is a leave.
    pub tunnelled: Option<Vec<(IpAddr, Vec<IpAddr>)>>,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        if !self.has_ended {
            self.outputs.push_back(output);
        }
    }

    /// Joins a group by the route that is in use.
    pub fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) {
        match &mut self.tunnelled {
            Some(changes) => changes.push((group.ip(), sources.to_vec())),
            None => self.push(Output::Join(group, sources.to_vec())),
        }
    }

    pub fn leave(&mut self, group: SocketAddr) {
        match &mut self.tunnelled {
            Some(changes) => changes.push((group.ip(), Vec::new())),
            None => self.push(Output::Leave(group)),
        }
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn event(&mut self, event: Event) {
        if self.reveal_channel_keys || !matches!(event, Event::Key { .. }) {
            self.push(Output::Event(event));
        }
    }

    /// Whether it has an edge that would answer a request.
    pub fn may_ask(&self) -> bool {
        self.connected && !self.is_suspended
    }

    /// Sends a request now, after all that was waiting.
    pub fn send(&mut self, request: Request) {
        if let Request::Report(Measurements { channel_packets, unicast_bytes, .. }) = request
            && self.connected
        {
            self.reported = Reported { channel_packets, unicast_bytes, ..Reported::default() };
        }
        self.hold(ToEdge::Own(request));
        self.flush();
    }

    pub fn send_soon(&mut self, now: Time, frame: Frame) {
        self.send_with_next(frame);
        self.flush_at.get_or_insert(now + SOON);
    }

    pub fn send_with_next(&mut self, frame: Frame) {
        self.hold(ToEdge::Draft(frame));
    }

    pub fn ask_with_next(&mut self, request: Request) {
        self.hold(ToEdge::Own(request));
    }

    pub fn flush(&mut self) {
        self.flush_at = None;
        self.commands.extend(self.waiting.drain(..).map(Command::Send));
    }

    /// Drops the messages that were meant for a connection that has ended.
    pub fn disconnect(&mut self) {
        (self.connected, self.is_suspended) = (false, false);
        self.waiting.clear();
        self.commands.retain(|command| !matches!(command, Command::Send(_)));
    }

    fn hold(&mut self, message: ToEdge<'static>) {
        if self.connected {
            self.waiting.push(message);
        }
    }
}
