//! One checker for each promise. They see only what crosses the wire or reaches an application.

mod bytes;
mod leftovers;
mod lockout;
mod nonces;
mod overload;
mod refusals;
mod silence;

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use nonces::{Nonces, Sealed};
pub(crate) use overload::Party;
use tidecast_wire::catalogue::Title;
use tidecast_wire::code::ReceivedRow;
use tidecast_wire::frame::Frame;
use tidecast_wire::keys::TAG_LEN;
use tidecast_wire::message::{ChannelStatus, Message, Notice, ToConsole, ToEdge};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::object::Object;
use crate::world::START;
use crate::{Scenario, Trouble};

/// Why a run failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Breach {
    #[error("promise 1: console {console} was handed wrong or repeated bytes at offset {offset}")]
    WrongBytes { console: usize, offset: u64 },
    #[error("promise 1: edge {edge} served a title though its history conflicts with the archive")]
    ServedAtConflict { edge: usize },
    #[error("console {console} passed a row as authentic that no edge sent")]
    WrongRow { console: usize },
    #[error("promise 1: console {console} finished without the whole object")]
    Unfinished { console: usize },
    #[error("promise 2: two packets were sealed with number {number} under one key")]
    ReusedNonce { number: u64 },
    #[error("promise 2: packet {number} has another symbol than the format gives")]
    WrongSymbol { number: u64 },
    #[error("promise 2: a packet opens under no key that its edge declared")]
    UnknownKey,
    #[error("promise 3: console {console} had no block and no refusal for 10 s, up to {at:?}")]
    Silence { console: usize, at: Duration },
    #[error("promise 3: console {console} told its application nothing for 10 s, up to {at:?}")]
    Untold { console: usize, at: Duration },
    #[error("promise 3: console {console} did not complete once the faults had healed")]
    Incomplete { console: usize },
    #[error(
        "promise 3: console {console} told of a refusal that no edge made: {reason}, for {wait:?}"
    )]
    MadeUpRefusal { console: usize, reason: Refusal, wait: Duration },
    #[error("promise 5: console {console} was sent {sent} bytes of blocks, and kept {kept}")]
    Waste { console: usize, sent: u64, kept: u64 },
    #[error("promise 4: revoked console {console} was given the key of epoch {sequence}")]
    KeyAfterRevocation { console: usize, sequence: u64 },
    #[error("promise 4: console {console} could decrypt {after:?} after its revocation or expiry")]
    LateLockout { console: usize, after: Duration },
    #[error("promise 4: console {console} was given a key to a channel that it was not on")]
    KeyAfterLeaving { console: usize },
    #[error(
        "promise 4: console {console}'s application was given a secret that it had not asked for"
    )]
    UnaskedSecret { console: usize },
    #[error("promise 5: edge {edge} went past its limit on {what}")]
    OverLimit { edge: usize, what: &'static str },
    #[error("promise 5: edge {edge} did not answer a request to join")]
    UnansweredJoin { edge: usize },
    #[error("honest console {console} and its edge fell out: {why}")]
    Misunderstood { console: usize, why: String },
    #[error("the edges still count {what} after every console has gone")]
    Leftover { what: &'static str },
    #[error("{who} took {with:?} with hostile members, and {without:?} without")]
    HostileCost { who: String, with: Duration, without: Duration },
    #[error(
        "console {console} did not recover: {channels}% of its line was channels, and {useful}% needed bytes"
    )]
    NoRecovery { console: usize, channels: u32, useful: u32 },
    #[error("something panicked")]
    Panic,
}

pub(crate) struct Checks<'a> {
    objects: &'a [Arc<Object>],
    bytes: bytes::Bytes<'a>,
    pub nonces: nonces::Nonces,
    pub silence: silence::Silence,
    pub refusals: refusals::Refusals,
    /// The bytes of blocks that each console has been sent.
    pub blocks_sent: Vec<u64>,
    /// The last word on its links that each console has been sent.
    pub statuses: Vec<Option<ChannelStatus>>,
    pub lockout: lockout::Lockout,
    pub overload: overload::Overload,
    pub leftovers: leftovers::Leftovers,
    /// The consoles that speak for themselves, and to real edges.
    honest: Range<usize>,
    are_edges_honest: bool,
    breach: Option<Breach>,
    digest: DefaultHasher,
    tracing: bool,
}

impl<'a> Checks<'a> {
    pub fn new(
        scenario: &Scenario,
        objects: &'a [Arc<Object>],
        titles: &[Arc<Title>],
        tracing: bool,
    ) -> Self {
        let honest = scenario.customers.len();
        let asked = || scenario.customers.iter().map(|customer| customer.title);
        let by_all = asked().chain(scenario.hostile.iter().map(|_| 0));
        Self {
            bytes: bytes::Bytes::new(asked().map(|title| &*objects[title])),
            nonces: Default::default(),
            silence: silence::Silence::new(honest),
            refusals: Default::default(),
            blocks_sent: vec![0; honest + scenario.hostile.len()],
            statuses: vec![None; honest + scenario.hostile.len()],
            lockout: Default::default(),
            overload: overload::Overload::new(scenario.limits, by_all.map(|title| &*titles[title])),
            leftovers: Default::default(),
            honest: scenario.meddling.iter().len()..honest,
            objects,
            are_edges_honest: !scenario
                .faults
                .iter()
                .any(|f| matches!(f.trouble, Trouble::WrongRows(..))),
            breach: None,
            digest: DefaultHasher::new(),
            tracing,
        }
    }

    pub fn is_honest(&self, console: usize) -> bool {
        self.honest.contains(&console)
    }

    /// Keeps the first breach.
    pub fn record(&mut self, result: Result<(), Breach>) {
        self.breach = self.breach.take().or(result.err());
    }

    /// The first breach so far. Call it once the edges have answered all that they have heard.
    pub fn verdict(&mut self) -> Result<(), Breach> {
        self.breach.take().map_or_else(|| self.overload.all_answered(), Err)
    }

    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    pub fn trace(&self, now: Time, what: fmt::Arguments<'_>) {
        if self.tracing {
            println!("{:.3} {what}", (now - START).as_secs_f64());
        }
    }

    /// A console's application was handed bytes.
    pub fn delivered(&mut self, now: Time, console: usize, run: Range<u64>, bytes: Option<&[u8]>) {
        (now, console, run.start).hash(&mut self.digest);
        self.silence.answered(console, now);
        let result = self.bytes.delivered(console, run, bytes);
        self.record(result);
    }

    /// A console's application was handed a row to keep.
    pub fn kept(&mut self, now: Time, console: usize, row: &ReceivedRow) {
        (now, console, row.id).hash(&mut self.digest);
        self.silence.answered(console, now);
        if self.is_honest(console) && self.are_edges_honest {
            self.record(self.bytes.kept(console, row));
        }
    }

    /// A console says that it has the whole object.
    pub fn finished(&mut self, console: usize) {
        self.record(self.bytes.finished(console));
    }

    /// An edge sent a channel packet.
    pub fn channel_packet(&mut self, now: Time, packet: &[u8]) -> Option<Sealed> {
        (now, packet.last_chunk::<TAG_LEN>()).hash(&mut self.digest);
        if !self.are_edges_honest {
            return self.nonces.open(packet);
        }
        let sealed = self.nonces.packet(packet).map_err(|breach| self.record(Err(breach))).ok()?;
        let object = self.objects.iter().find(|o| o.layout() == sealed.under.descriptor.layout());
        let symbol =
            self.nonces.symbol(&sealed, object.expect("edges send only what was published"));
        self.record(symbol.and(self.lockout.packet(now, sealed.under.channel_secret)));
        Some(sealed)
    }

    /// An edge sent a QUIC datagram.
    pub fn unicast_packet(&mut self, now: Time, console: usize, datagram: &[u8]) {
        self.refusals.sent(console, datagram);
        (now, datagram.len()).hash(&mut self.digest);
    }

    /// An edge read a console's message.
    pub fn heard(&mut self, now: Time, party: Party, message: &ToEdge<'_>) {
        let Party { edge, console, .. } = party;
        self.trace(now, format_args!("edge {edge} hears console {console}: {message:?}"));
        self.overload.heard(party, message);
    }

    /// An edge put a message in its answer to a console's key pass.
    pub fn answered_pass(
        &mut self,
        now: Time,
        (edge, console): (usize, usize),
        message: &ToConsole<'_>,
    ) {
        self.note_told(console, message);
        if let Message::Draft(Frame::Key(key)) = message {
            self.trace(now, format_args!("edge {edge} answers console {console}'s pass: {key:?}"));
            let result = self.lockout.keyed(console, key);
            self.record(result);
        }
    }

    /// An edge sent a console a message.
    pub fn told(&mut self, now: Time, party: Party, message: &ToConsole<'_>) {
        let Party { edge, console, .. } = party;
        if let Message::Own(notice) = message {
            self.trace(now, format_args!("edge {edge} tells console {console}: {notice:?}"));
        }
        self.note_told(console, message);
        if let Message::Block { bytes, .. } = message {
            self.blocks_sent[console] += bytes.len() as u64;
        }
        let result = match message {
            Message::Draft(Frame::Key(key)) if !self.overload.is_on(party, key.channel) => {
                Err(Breach::KeyAfterLeaving { console })
            }
            Message::Draft(Frame::Key(key)) => self.lockout.keyed(console, key),
            Message::Own(Notice::Refused { reason: reason @ Refusal::Misbehaved, .. })
                if self.is_honest(console) =>
            {
                Err(Breach::Misunderstood { console, why: reason.to_string() })
            }
            _ => Ok(()),
        };
        let within_limits = self.overload.told(party, message);
        self.record(result.and(within_limits));
    }

    fn note_told(&mut self, console: usize, message: &ToConsole<'_>) {
        self.refusals.told(console, message);
        let status = match message {
            Message::Own(Notice::Offer(offer)) => &offer.channel_status,
            Message::Own(Notice::ChannelStatus(status)) => status,
            _ => return,
        };
        self.statuses[console] = Some(status.clone());
    }
}
