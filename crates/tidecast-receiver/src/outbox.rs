//! What a download wants its caller to do.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::Event;
use tidecast_wire::frame::Frame;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Request, ToEdge};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// How long word of a leave waits for other messages to share its packet.
const SOON: Duration = Duration::from_millis(250);

/// One thing for the caller to do.
#[derive(Debug)]
pub enum Output {
    /// Send this to the edge, in order.
    Send(ToEdge<'static>),
    /// Join a group for these sources, the most needed first. For a group that is already joined,
    /// they replace its sources, and those that stay must not be interrupted.
    Join(SocketAddr, Vec<IpAddr>),
    /// Leave a group.
    Leave(SocketAddr),
    /// The object is known. Call [`super::Download::resume`] before anything else.
    Opened(Layout),
    /// Hand this block to the application.
    Block(ProvenBlock),
    /// Tell the application.
    Event(Event),
    /// The fleet has these edges.
    Edges(Vec<SocketAddr>),
    /// Close the connection, and make another after this long.
    HangUp(Duration),
    /// Stop: the fleet will not serve this download.
    Refused(Refusal),
}

/// Outputs, and messages that wait to share a packet.
#[derive(Default)]
pub(super) struct Outbox {
    outputs: VecDeque<Output>,
    waiting: Vec<ToEdge<'static>>,
    pub flush_at: Option<Time>,
    pub connected: bool,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn take_newest_block(&mut self) -> Option<ProvenBlock> {
        // A block is followed only by its progress event.
        let place = self
            .outputs
            .len()
            .checked_sub(2)
            .filter(|at| matches!(self.outputs[*at], Output::Block(_)))?;
        match self.outputs.remove(place) {
            Some(Output::Block(block)) => Some(block),
            _ => None,
        }
    }

    pub fn event(&mut self, event: Event) {
        self.push(Output::Event(event));
    }

    /// Sends a request now, after all that was waiting.
    pub fn send(&mut self, request: Request) {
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

    pub fn flush(&mut self) {
        self.flush_at = None;
        self.outputs.extend(self.waiting.drain(..).map(Output::Send));
    }

    /// Drops the messages that were meant for a connection that has ended.
    pub fn disconnect(&mut self) {
        self.connected = false;
        self.waiting.clear();
        self.outputs.retain(|output| !matches!(output, Output::Send(_)));
    }

    fn hold(&mut self, message: ToEdge<'static>) {
        if self.connected {
            self.waiting.push(message);
        }
    }
}
