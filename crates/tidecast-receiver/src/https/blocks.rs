//! Turns what a download says to a relay into HTTP requests, and their answers into what a relay
//! says over QUIC. Requests are pipelined, so blocks come in order and the line never waits.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::https::Chunk;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Message, Notice, Request, ToConsole};
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::relay::{
    NamedRelay, RELAY_SERVER_NAME, RelayNotice, RelayRequest, Ticket, relayed_len,
};
use tidecast_wire::time::Time;

use super::{HeadReader, StreamId, Streams};
use crate::blocks::RelayFault;

/// A cache sends as fast as it can, so the console keeps to its rate by asking for this much at a time.
const QUANTUM: Duration = Duration::from_millis(100);
const FEWEST_BYTES: usize = 2560;
/// A request can't be taken back or slowed, so no more is asked for than came in about this long,
/// or than these bytes.
const WINDOW: (Duration, usize) = (Duration::from_millis(300), 32 << 10);
/// Those bytes would fill a very slow line for seconds. So the window grows to them from this many.
const FIRST_WINDOW: usize = 4 << 10;
/// Requests that may be unanswered. They fit in any socket's buffer.
const MAX_PIPELINED: usize = 32;
/// A ticket's rate is a share of a link, so it must cover the packets' headers too.
const PAYLOAD: f64 = 0.95;
const PARTIAL_CONTENT: u16 = 206;

pub(crate) struct BlockRequests {
    pub stream: StreamId,
    host: String,
    layout: Layout,
    ticket: Ticket,
    allowed_bps: u64,
    pacer: Pacer,
    /// Blocks that have not all been asked for, and how many bytes of the first have.
    orders: (VecDeque<BlockIndex>, usize),
    /// What has yet to come of each request. The first asks for one byte, to see if it is served.
    asked: VecDeque<(Chunk, Range<usize>)>,
    /// Bytes that came lately, as of a time.
    recent: (f64, Time),
    is_accepted: bool,
    head: HeadReader,
    is_in_body: bool,
    /// The last block that came whole.
    last: Option<BlockIndex>,
}

impl BlockRequests {
    pub fn new(
        relay: &NamedRelay,
        layout: Layout,
        tls: rustls::ClientConfig,
        streams: &mut Streams,
    ) -> Self {
        let (allowed_bps, pacer, orders, asked, head, last) = Default::default();
        let mut requests = Self {
            stream: streams.open(relay.address, tls, RELAY_SERVER_NAME),
            host: relay.address.to_string(),
            layout,
            ticket: relay.ticket,
            allowed_bps,
            pacer,
            orders,
            asked,
            recent: Default::default(),
            is_accepted: false,
            head,
            is_in_body: false,
            last,
        };
        requests.ask(Chunk::of(layout, 0).0, 0..1, streams);
        requests
    }

    pub fn take(&mut self, request: Request) {
        match request {
            Request::Relay(RelayRequest::Show { ticket, .. }) => self.ticket = ticket,
            Request::Allow(bps) => self.allowed_bps = bps,
            Request::Fetch(blocks) => self.orders.0.extend(blocks),
            Request::CancelFetches => self.orders.0.truncate(usize::from(self.orders.1 > 0)),
            _ => unreachable!("a relay is asked nothing else"),
        }
    }

    /// When it next has a request to send.
    pub fn deadline(&self) -> Option<Time> {
        let has_room = self.asked.len() < MAX_PIPELINED
            && self.asked.iter().map(|(_, left)| left.len()).sum::<usize>() < self.window();
        (has_room && !self.orders.0.is_empty()).then(|| self.pacer.free_at())
    }

    /// Sends the requests that are due.
    pub fn send(&mut self, now: Time, streams: &mut Streams) {
        let rate_bps = self.allowed_bps.min((self.ticket.rate_bps as f64 * PAYLOAD) as u64);
        let most = FEWEST_BYTES.max((rate_bps as f64 * QUANTUM.as_secs_f64() / 8.0) as usize);
        let most = most.min(self.window() / 2);
        while self.deadline().is_some_and(|due| due <= now) {
            let (blocks, offset) = &mut self.orders;
            let (chunk, start) = Chunk::of(self.layout, blocks[0]);
            let mut bytes = start + *offset..start + *offset;
            while let Some(&block) = blocks.front()
                && let (its_chunk, start) = Chunk::of(self.layout, block)
                && (its_chunk, start + *offset) == (chunk, bytes.end)
                && bytes.len() < most
            {
                let length = self.layout.proven_len(block);
                let taken = (length - *offset).min(most - bytes.len());
                (bytes.end, *offset) = (bytes.end + taken, (*offset + taken) % length);
                if *offset == 0 {
                    blocks.pop_front();
                }
            }
            let cost = time_to_send(8 * bytes.len() as u64, rate_bps).min(10 * QUANTUM);
            self.pacer.spend(now, cost, QUANTUM / 4);
            self.ask(chunk, bytes, streams);
        }
    }

    /// Takes in bytes of the stream, and hands over the messages that they stand for.
    pub fn receive(
        &mut self,
        now: Time,
        mut bytes: &[u8],
        each: &mut dyn FnMut(ToConsole<'_>),
    ) -> Result<(), RelayFault> {
        let age = (now - self.recent.1).div_duration_f64(WINDOW.0);
        self.recent = (self.recent.0 * (-age).exp() + bytes.len() as f64, now);
        while !bytes.is_empty() {
            let (chunk, left) = self.asked.front_mut().ok_or(RelayFault::Lied)?;
            if !self.is_in_body {
                let head = self.head.read(&mut bytes).map_err(|_| RelayFault::Lied)?;
                let Some(head) = head else { break };
                if (head.status, head.content_length) != (PARTIAL_CONTENT, Some(left.len())) {
                    return Err(RelayFault::Unavailable);
                }
                self.is_in_body = true;
                continue;
            }
            let (block, range) = chunk.first_piece(left);
            let piece = bytes.split_off(..range.len().min(bytes.len())).unwrap_or_default();
            left.start += piece.len();
            if left.start == left.end {
                self.asked.pop_front();
                self.is_in_body = false;
            }
            if !std::mem::replace(&mut self.is_accepted, true) {
                each(Message::Own(Notice::Relay(RelayNotice::Accepted)));
                continue;
            }
            // The download already has the end of the proof, and expects a relay to leave it out.
            let wanted = relayed_len(&self.layout, block, self.last).saturating_sub(range.start);
            if wanted > 0 {
                let bytes = &piece[..wanted.min(piece.len())];
                each(Message::Block { block, offset: range.start as u32, bytes });
            }
            if range.start + piece.len() == self.layout.proven_len(block) {
                self.last = Some(block);
            }
        }
        Ok(())
    }

    fn window(&self) -> usize {
        let recent = self.recent.0 as usize;
        (FIRST_WINDOW + recent).min(WINDOW.1).max(recent)
    }

    fn ask(&mut self, chunk: Chunk, bytes: Range<usize>, streams: &mut Streams) {
        let (path, host, ticket) = (chunk.path(), &self.host, self.ticket.to_bearer());
        let (first, last) = (bytes.start, bytes.end - 1);
        let fields = format!("Authorization: Bearer {ticket}\r\nRange: bytes={first}-{last}");
        streams
            .send(self.stream, format!("GET {path} HTTP/1.1\r\nHost: {host}\r\n{fields}\r\n\r\n"));
        self.asked.push_back((chunk, bytes));
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::https::Resource;
    use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
    use tidecast_wire::relay::RelayKey;

    use super::*;
    use crate::StreamCommand;

    fn dial() -> (BlockRequests, Streams, Vec<ProvenBlock>) {
        let object = Vec::from_iter((0..70 << 14 | 5).map(|place: u32| (place % 251) as u8));
        let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 14).unwrap();
        let relay = NamedRelay {
            address: ([192, 0, 2, 1], 443).into(),
            key: RelayKey([1; 32]),
            ticket: Ticket { sequence: 1, holder: 1, rate_bps: 800_000, tag: [1; 16] },
            is_cache: false,
            prefers_https: true,
        };
        let tls = rustls::ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty());
        let mut streams = Streams::default();
        let requests = BlockRequests::new(&relay, layout, tls.with_no_client_auth(), &mut streams);
        (requests, streams, prove_all(&layout, &object).unwrap())
    }

    fn answer(request: &[u8], blocks: &[ProvenBlock]) -> Vec<u8> {
        let words = Vec::from_iter(str::from_utf8(request).unwrap().split_whitespace());
        let (first, last) = words[words.len() - 1]["bytes=".len()..].split_once('-').unwrap();
        let Some(Resource::Chunk(chunk)) = Resource::parse(words[1]) else { panic!("{words:?}") };
        let is_in_it = |block: &&ProvenBlock| Chunk::of(chunk.layout, block.index()).0 == chunk;
        let whole =
            Vec::from_iter(blocks.iter().filter(is_in_it).flat_map(|it| it.bytes().to_vec()));
        let body = &whole[first.parse().unwrap()..=last.parse().unwrap()];
        [format!("HTTP/1.1 206 Partial\r\ncontent-length: {}\r\n\r\n", body.len()).as_bytes(), body]
            .concat()
    }

    #[test]
    fn blocks_come_as_over_quic_at_the_tickets_rate_however_the_stream_is_cut() {
        for cut in [1, 7, 100_000] {
            let ((mut requests, mut streams, blocks), orders) = (dial(), [2, 3, 63, 64, 70, 0]);
            requests.take(Request::Allow(u64::MAX));
            requests.take(Request::Fetch(orders.into()));
            let (start, mut got) =
                (Time(Duration::from_secs(1)), Vec::<(BlockIndex, Vec<u8>)>::new());
            let mut now = start;
            while let Some(due) = requests.deadline() {
                now = now.max(due);
                requests.send(now, &mut streams);
                let answers = streams.commands.drain(..).flat_map(|command| match command {
                    StreamCommand::Send(_, request) => answer(&request, &blocks),
                    _ => Vec::new(),
                });
                for bytes in Vec::from_iter(answers).chunks(cut) {
                    let mut each = |message: ToConsole<'_>| match message {
                        Message::Block { block, offset: 0, bytes } => {
                            got.push((block, bytes.into()))
                        }
                        Message::Block { bytes, .. } => got.last_mut().unwrap().1.extend(bytes),
                        _ => assert!(got.is_empty()),
                    };
                    requests.receive(now, bytes, &mut each).unwrap();
                }
            }
            let mut last = None;
            let expected = orders.map(|block| {
                let length = relayed_len(&requests.layout, block, last.replace(block));
                (block, blocks[block as usize].bytes()[..length].to_vec())
            });
            assert!(got == expected, "{cut}");
            assert!((700..830).contains(&(now - start).as_millis()), "{:?}", now - start);
        }
    }

    #[test]
    fn a_line_of_unknown_rate_is_first_asked_for_little() {
        let (mut requests, mut streams, _) = dial();
        requests.take(Request::Allow(u64::MAX));
        requests.take(Request::Fetch(vec![0, 1, 2, 3]));
        (1..10).for_each(|second| requests.send(Time(Duration::from_secs(second)), &mut streams));
        let asked: usize = requests.asked.iter().map(|(_, bytes)| bytes.len()).sum();
        assert!((4000..8000).contains(&asked), "{asked}");
    }

    #[test]
    fn any_other_answer_ends_the_visit() {
        let endless = format!("HTTP/1.1 206 Partial\r\nfield: {}", "x".repeat(10_000));
        for (answer, fault) in [
            ("HTTP/1.1 403 Forbidden\r\ncontent-length: 1\r\n\r\nx", RelayFault::Unavailable),
            ("HTTP/1.1 206 Partial\r\ncontent-length: 2\r\n\r\nxx", RelayFault::Unavailable),
            ("HTTP/1.1 206 Partial\r\ncontent-length: 1\r\n\r\nxx", RelayFault::Lied),
            ("not HTTP\r\n\r\n", RelayFault::Lied),
            (&endless, RelayFault::Lied),
        ] {
            assert_eq!(
                dial().0.receive(Time::default(), answer.as_bytes(), &mut |_| {}),
                Err(fault)
            );
        }
    }
}
