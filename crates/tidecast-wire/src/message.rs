//! What a console and its edge say to each other inside their QUIC connection.
//!
//! A message is a varint length, a varint kind and a body. The draft's `MC_*` frames keep their
//! own types and layouts. Tidecast's additions are [`tagged`], so they can grow.

mod encoding;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::allowance::Allowance;
use crate::catalogue::{MAX_CHANNELS, Plan};
use crate::crowding::{LinkAdvice, PathReport, Sample, is_default};
use crate::frame::Frame;
use crate::grace::GraceProof;
use crate::ids::{BlockIndex, ChannelId, ChannelIndex, Name};
use crate::key_pass::KeyPass;
use crate::layer_set::LayerSet;
use crate::layout::Layout;
use crate::product::Lineage;
use crate::reception::{Obstacle, RepeaterInUse, Slowness};
use crate::refusal::Refusal;
use crate::relay::{RelayNotice, RelayRequest};
use crate::tagged;
use crate::tesla::Anchor;
use crate::time::FleetTime;

/// The application protocol, with the major version. That rises only with a change that an older
/// peer can't skip.
pub const ALPN: &[u8] = b"tidecast/3";
/// The longest message from a console.
pub const MAX_REQUEST_LEN: usize = 16 << 10;
/// The longest token. HTTP servers commonly allow a header as much.
pub const MAX_TOKEN_LEN: usize = 8 << 10;
/// The longest message from an edge.
pub const MAX_NOTICE_LEN: usize = 80 << 10;
/// The most fetches that a console may have waiting at its edge.
pub const MAX_FETCHES: usize = 512;
/// The least rate that a console can ask for. Pieces then come 22 s apart, so it keeps its edge.
pub const LEAST_ALLOWED_BPS: u64 = 1000;
/// About a packet a second. Only an application's cap makes unicast slower.
pub const TRICKLE_BPS: u64 = 16_000;
/// The least rate, each way, of a connection that promise 3 counts as live.
pub const LIVE_BPS: u64 = 64_000;
/// The most channels whose keys a console may hold at once.
pub const MAX_GRANTS: usize = MAX_CHANNELS;
/// How many of a channel's sources a console joins for: the sender and one standby.
pub const JOINED_SOURCES: usize = 2;
/// The most sources that an edge names for a channel. One is left when any four edges fail.
pub const MAX_SOURCES: usize = 5;
/// The most repeaters that an edge names to a console.
pub const NAMED_REPEATERS: usize = 3;
/// A console that has waited this long for a block is told to wait, rather than left in silence.
pub const TOO_LONG: Duration = Duration::from_millis(5500);
/// The time between reports of a console that no channel or relay brings anything.
pub const PROMPT_REPORTS: Duration = Duration::from_secs(2);
/// The time between any other's. An edge must notice a silent console in time to keep promise 3.
pub const CALM_REPORTS: Duration = Duration::from_secs(5);
/// The time between the packets of a console that waits for a release. Some gateways forget a
/// connection after 30 s.
pub const WAITING_REPORTS: Duration = Duration::from_secs(25);

const KIND_OWN: u64 = 1;
const KIND_BLOCK: u64 = 2;
const KIND_COASTING: u64 = 4;
const KIND_HASHES: u64 = 5;
const KIND_RESEQUENCING: u64 = 6;

/// One message, in the direction that `Own` belongs to.
#[derive(Clone, Debug, PartialEq)]
pub enum Message<'a, Own> {
    /// One of the draft's frames.
    Draft(Frame),
    /// One of Tidecast's additions.
    Own(Own),
    /// A piece of a block's data and proof, in answer to a fetch. Pieces come in order.
    Block {
        /// The block.
        block: BlockIndex,
        /// Where the piece starts in the data and proof.
        offset: u32,
        /// The piece.
        bytes: &'a [u8],
    },
    /// A piece of the hash list, or of its outline if that was asked for. Pieces come in order.
    Hashes {
        /// The place there of the first hash.
        first: u32,
        /// A whole number of hashes.
        bytes: &'a [u8],
    },
    /// Lets the console acknowledge data less often for so many milliseconds. It goes in a QUIC
    /// datagram. The console's connection acts on it, and does not pass it on.
    Coasting(u16),
    /// Says that the console holds packets for up to so many milliseconds, to put them in order.
    /// It goes the other way, and is handled likewise.
    Resequencing(u8),
}

/// A message from a console.
pub type ToEdge<'a> = Message<'a, Request>;
/// A message from an edge.
pub type ToConsole<'a> = Message<'a, Notice>;

/// What a console says beyond the draft.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub enum Request {
    /// The first message.
    #[n(0)]
    Hello {
        /// The console's signed identity.
        #[n(0)]
        token: String,
        /// The title that it wants.
        #[n(1)]
        name: Name,
        /// What an edge gave it in [`Notice::Grace`] for this title.
        #[n(3)]
        grace: Option<GraceProof>,
        /// The most channels that it can follow, or 3 if absent. Of a title with more, it is offered the first.
        #[n(4)]
        max_channels: Option<u8>,
        /// Set if it wants only the offer, so that its leaving is no failed download.
        #[n(20)]
        only_looks: Option<bool>,
        /// Set if it wants [`Notice::Grace`] with the offer. A gateway's client may read what another's download brings.
        #[n(21)]
        wants_proof: Option<bool>,
        /// A part of the build that it has, or else that build's hash in hex, if it wants to know whether the offered
        /// build is a version of that.
        #[n(22)]
        installed: Option<Name>,
        /// Set if it knows [runs](Layout::run_spans). Version 0.6 would skip their length, and fail every proof.
        #[n(24)]
        knows_runs: Option<bool>,
    },
    /// Asks for a channel's announcement, keys and `MC_JOIN`.
    #[n(1)]
    Join(#[n(0)] ChannelIndex),
    /// Confirms that the console holds this epoch's key for each of its channels.
    #[n(2)]
    HasKeys(#[n(0)] u64),
    /// The periodic report, which is also the console's heartbeat. It goes once more at completion.
    #[n(3)]
    Report(#[n(0)] Measurements),
    /// Asks for blocks by unicast.
    #[n(4)]
    Fetch(#[n(0)] Vec<BlockIndex>),
    /// Sets how fast the edge may answer fetches, in bits a second.
    #[n(5)]
    Allow(#[n(0)] u64),
    /// Says that no block has been proven for this long, with any time that an answer will lose in a tunnel.
    #[n(6)]
    Stalled(#[n(0)] Duration),
    /// Asks for the hash list.
    #[n(7)]
    Hashes {
        /// The first span whose hash it lacks.
        #[n(0)]
        from: u32,
    },
    /// Takes back every fetch that has not been answered yet.
    #[n(10)]
    CancelFetches,
    /// Says about how far apart its reports will be from now on.
    #[n(11)]
    ReportInterval(#[n(0)] Duration),
    /// Sets the most at which the edge may send the hash list, in bits a second.
    #[n(12)]
    CapHashes(#[n(0)] u64),
    /// Asks for the hash list's outline, in place of the list.
    #[n(15)]
    Outline {
        /// The first of its nodes that it lacks.
        #[n(0)]
        from: u32,
    },
    /// Comes before the first report to any edge but the download's first.
    #[n(14)]
    Moved(#[n(0)] Reported),
    /// Tells of trouble, if the edge has made it a witness.
    #[n(23)]
    Sample(#[n(0)] Sample),
    /// Replaces the hello's token with another for the same identity.
    #[n(20)]
    RenewToken(#[n(0)] String),
    /// Concerns relays.
    #[n(30)]
    Relay(#[n(0)] RelayRequest),
    /// Asks what it may take from its mirror in an outage.
    #[n(40)]
    Allowance,
}

/// How a download is going. Counts are totals since it began, on any connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Measurements {
    /// Milliseconds since it began.
    #[n(0)]
    pub elapsed_ms: u64,
    /// Blocks' worth still to receive. It is 0 only when the download is complete.
    #[n(1)]
    pub missing_blocks: u32,
    /// Packets received on channels.
    #[n(2)]
    pub channel_packets: u64,
    /// Bytes received by unicast.
    #[n(3)]
    pub unicast_bytes: u64,
    /// The best rate that the console has seen on its line, or 0 if unknown.
    #[n(4)]
    pub line_bps: u64,
    /// The rate of the layers that it has joined now.
    #[n(5)]
    pub channel_bps: u64,
    /// It will join only layers below this index until it says otherwise.
    #[n(6)]
    pub layers: u8,
    /// Whether it has been joined for over a second, and hears no channel packet.
    #[n(7)]
    pub silent: bool,
    /// Whether its circuit breaker is open. The edge answers with `Congested` or a [`ChannelStatus`].
    #[cbor(n(8), default)]
    pub jammed: bool,
    /// Set while its channels come through a repeater.
    #[n(9)]
    pub repeater: Option<RepeaterInUse>,
    /// Why multicast last failed to reach it, if it has found that out.
    #[n(10)]
    pub obstacle: Option<Obstacle>,
    /// What it has seen that bears on its links.
    #[cbor(n(11), default, skip_if = "is_default")]
    pub path: PathReport,
    /// Whether it is about to leave because it needs nothing for now, and so has not failed.
    #[cbor(n(20), default, skip_if = "is_default")]
    pub is_idle: bool,
    /// Whether it only fetches again some blocks of a download that it has reported as complete.
    #[cbor(n(21), default, skip_if = "is_default")]
    pub is_repair: bool,
    /// What has most held it back. Only the last report of a slow download has this.
    #[n(30)]
    pub cause: Option<Slowness>,
}

/// What a download's earlier edges have been told, so that the next counts the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Reported {
    /// The channel packets in its last report.
    #[n(0)]
    pub channel_packets: u64,
    /// The unicast bytes in that report.
    #[n(1)]
    pub unicast_bytes: u64,
    /// Whether its unicast has come from a relay since then.
    #[n(2)]
    pub relayed: bool,
    /// How often it has reported its completion, with no [`Notice::Counted`] in return.
    #[n(3)]
    pub completions: u8,
    /// Whether it has sent no later report. A console of 0.6 names the last that was acknowledged.
    #[cbor(n(6), default, skip_if = "is_default")]
    pub is_latest: bool,
}

/// What an edge says beyond the draft.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub enum Notice {
    /// The answer to a hello.
    #[n(0)]
    Offer(#[n(0)] Box<Offer>),
    /// Which layers are open.
    #[n(1)]
    ChannelStatus(#[n(0)] ChannelStatus),
    /// Follows an `MC_ANNOUNCE`.
    #[n(2)]
    Announced {
        /// The ID in the announcement.
        #[n(0)]
        id: ChannelId,
        /// The channel that it belongs to.
        #[n(1)]
        channel: ChannelIndex,
        /// The edges that would take over from the source in the announcement, in order.
        #[n(2)]
        standbys: Vec<IpAddr>,
    },
    /// Comes before an epoch's first `MC_KEY`.
    #[n(3)]
    Epoch {
        /// The key sequence number.
        #[n(0)]
        sequence: u64,
        /// When its keys come into use.
        #[n(1)]
        start: FleetTime,
        /// When they go out of use.
        #[n(2)]
        end: FleetTime,
    },
    /// The console should use unicast, and ask for channels again later.
    #[n(4)]
    JoinRefused {
        /// The channel asked for.
        #[n(0)]
        channel: ChannelIndex,
        /// How long to wait before asking for any more.
        #[n(1)]
        retry_after: Duration,
    },
    /// The edge dropped a fetch of this block, because it can't read it just now.
    #[n(5)]
    Unavailable(#[n(0)] BlockIndex),
    /// Ends the connection, unless the reason [keeps it](Refusal::keeps_connection).
    #[n(6)]
    Refused {
        /// Why.
        #[cbor(n(0), decode_with = "tagged::known_or_default")]
        reason: Refusal,
        /// When to ask again.
        #[n(1)]
        retry_after: Duration,
        /// The fleet's other edges.
        #[n(2)]
        edges: Vec<SocketAddr>,
        /// Set in a hold that is for the edge's want of CPU, while it knows of no jam on the console's links.
        #[n(3)]
        lacks_cpu: Option<bool>,
    },
    /// Replaces the sources of a channel that has been announced.
    #[n(7)]
    Sources {
        /// The channel.
        #[n(0)]
        channel: ChannelIndex,
        /// The edge that sends it.
        #[n(1)]
        sender: IpAddr,
        /// The edges that would take over, in order.
        #[n(2)]
        standbys: Vec<IpAddr>,
    },
    /// Invites the console to move to the edge that serves its link. It may stay where it is.
    #[n(8)]
    HomeEdge(#[n(0)] SocketAddr),
    /// Comes before each `MC_KEY`.
    #[n(10)]
    Anchor {
        /// The channel.
        #[n(0)]
        channel: ChannelIndex,
        /// The key sequence number.
        #[n(1)]
        sequence: u64,
        /// What the keys that the channel discloses in that epoch must lead to.
        #[cbor(n(2), with = "minicbor::bytes")]
        anchor: Anchor,
    },
    /// Answers a hello for a title that has not been released, or, with no time, not even published.
    /// The console keeps its connection. It is told again of any change, and then gets the offer.
    #[n(11)]
    Wait(#[n(0)] Option<Release>),
    /// Answers a report of completion, and ends the session.
    #[n(14)]
    Counted,
    /// Offers a member each key this long before its epoch, or ends that offer. The member takes it by
    /// naming an epoch as its [`Request::ReportInterval`], and then reports when a key comes.
    #[n(16)]
    KeySlot(#[n(0)] Option<Duration>),
    /// With it, any edge serves the download without a connection. It comes with the first keys or tickets, and is renewed.
    #[n(17)]
    KeyPass(#[n(0)] KeyPass),
    /// Comes before a refusal for want of a majority, if the edge keeps the connection and its place. The console
    /// then asks for nothing, and may move to an edge that can serve.
    #[n(18)]
    Suspended,
    /// Ends that, with the fleet's clock, which may have jumped. The console asks again for whatever it lacks.
    #[n(19)]
    Resumed(#[n(0)] FleetTime),
    /// Says that the console's token expires this long from now, by the fleet's time of day.
    #[n(20)]
    TokenExpiring(#[n(0)] Duration),
    /// Answers a hello or a renewal whose token is good. It comes before any other answer.
    #[n(22)]
    TokenAccepted {
        /// The first 8 bytes of the token's BLAKE3 hash, big-endian.
        #[n(0)]
        mark: u64,
        /// How long from now it expires, by the fleet's time of day.
        #[n(1)]
        left: Duration,
        /// The platform of the key that signed it. A token's own claims don't say.
        #[n(2)]
        platform: Option<Name>,
    },
    /// Comes once the console has acted on its offer, or with that if it asked, and after each renewal, if the token's key has a grace. The console shows it in its later hellos.
    #[n(25)]
    Grace(#[n(0)] GraceProof),
    /// Answers a renewal whose token is not good. The connection goes on with the token that it had.
    #[n(23)]
    RenewalRefused {
        /// The same mark of the refused token.
        #[n(0)]
        mark: u64,
        /// Why.
        #[cbor(n(1), decode_with = "tagged::known_or_default")]
        reason: Refusal,
    },
    /// Answers a pass that brought a piece of a token, with how many of that token's bytes the edge has.
    #[n(26)]
    HasTokenBytes(#[n(0)] u16),
    /// Concerns relays.
    #[n(30)]
    Relay(#[n(0)] RelayNotice),
    /// Answers [`Request::Allowance`], unless the edge may be cut off.
    #[n(40)]
    Allowance(#[n(0)] Allowance),
}

/// When a title is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Release {
    /// In seconds since 1970.
    #[n(0)]
    pub at: u64,
    /// How long from now that is, by the fleet's time of day.
    #[n(1)]
    pub left: Duration,
}

/// A title and its channels.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Offer {
    /// The object, whose hash every block must prove.
    #[n(0)]
    pub layout: Layout,
    /// Its channels and their layers.
    #[n(1)]
    pub plan: Plan,
    /// The slowest line on sale, at whose rate a console starts.
    #[n(2)]
    pub slowest_line_bps: u64,
    /// The fastest, above which it believes no measurement.
    #[n(3)]
    pub fastest_line_bps: u64,
    /// The fleet's edges.
    #[n(4)]
    pub edges: Vec<SocketAddr>,
    /// The fleet's clock when this was sent.
    #[n(5)]
    pub now: FleetTime,
    /// Which layers are open.
    #[n(6)]
    pub channel_status: ChannelStatus,
    /// For a build's index or preview, what that can't say itself.
    #[n(7)]
    pub lineage: Option<Lineage>,
}

impl Offer {
    /// Whether the console is served over IPv6. Its edges, groups and sources are all of one family.
    pub fn is_ipv6(&self) -> bool {
        self.edges.first().is_some_and(SocketAddr::is_ipv6)
    }
}

/// What a console's links had room for at one moment.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct ChannelStatus {
    /// That moment.
    #[n(0)]
    pub at: FleetTime,
    /// For each channel, how many of its first layers may be joined. With 0, it is closed.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub open_layers: Vec<u8>,
    /// Whether the edge and its links to the console have room for bulk unicast.
    #[n(2)]
    pub spare_unicast: bool,
    /// Whether a relay near the console holds the title.
    #[cbor(n(3), default)]
    pub has_relays: bool,
    /// Whether a link between the edge and the console is jammed.
    #[cbor(n(4), default)]
    pub jammed: bool,
    /// Up to [`NAMED_REPEATERS`] repeaters that the console may use, the nearest first.
    #[cbor(n(5), default, skip_if = "Vec::is_empty")]
    pub repeaters: Vec<SocketAddr>,
    /// What it is to do about its links.
    #[cbor(n(6), default, skip_if = "is_default")]
    pub advice: LinkAdvice,
}

impl ChannelStatus {
    /// Whether the edge or a relay would send bulk unicast.
    pub fn allows_bulk_unicast(&self) -> bool {
        self.spare_unicast || self.has_relays
    }

    /// The layers of a channel that may be joined.
    pub fn open(&self, channel: ChannelIndex) -> LayerSet {
        let first = LayerSet::first(self.open_layers[usize::from(channel)]);
        if channel == 0 { first.without(self.advice.gaps) } else { first }
    }
}

/// Tidecast's additions in one direction.
pub trait Addition: Encode<()> + for<'b> Decode<'b, ()> {
    /// See [`Message::is_urgent`].
    fn is_urgent(&self) -> bool;
}

impl Addition for Request {
    fn is_urgent(&self) -> bool {
        matches!(self, Self::Stalled(_))
    }
}

impl Addition for Notice {
    fn is_urgent(&self) -> bool {
        matches!(self, Self::Refused { reason, .. } if reason.keeps_connection())
    }
}

#[cfg(test)]
mod tests;
