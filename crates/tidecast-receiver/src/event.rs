//! What a download tells its application.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use tidecast_wire::allowance::Allowance;
use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::product::Lineage;
use tidecast_wire::reception::{Obstacle, Slowness};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// Something that happened to a download.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Event {
    /// The object became known, or more of it was received or proven.
    Progress(Progress),
    /// The console has connected to this edge, and left any other.
    Connected(SocketAddr),
    /// An edge turned the console away.
    Refused {
        /// Why, unless the edge was too busy to say.
        reason: Option<Refusal>,
        /// How long the edge told the console to wait.
        retry_after: Option<Duration>,
    },
    /// The title is released at this time, and the download starts then. It comes before the
    /// refusal `NotReleased`, and again if the operator changes the time.
    Release {
        /// In seconds since 1970. It is the start of the year 9999 for a build that is held with no time set.
        at: u64,
        /// How long from now that is, by the fleet's clock.
        left: Duration,
    },
    /// No block has come for a few seconds, for this reason. It holds until the next refusal or
    /// progress, and is repeated at least every 5 s until then.
    Waiting(Wait),
    /// The token is about to expire, so the application should renew it. It comes once for each
    /// token, a minute ahead. After a renewal with a shorter life, it waits 15 s or half that life.
    TokenExpiring {
        /// The time that is left, by the fleet's clock, or by the console's if no edge has judged the token.
        left: Duration,
    },
    /// Channels bring nothing, so everything comes by unicast. It comes once in each such spell.
    NoMulticast(NoMulticast),
    /// Channels now come by this route. Until the first such event, they come natively.
    Rerouted(Route),
    /// For some seconds it has brought far less than its line could. It comes again only for another cause.
    Slow(Slowness),
    /// What the fleet says of a build whose index states no product. An install acts on it.
    #[doc(hidden)]
    Lineage(Lineage),
    /// A launcher's install now comes from here. Tokens and refusals are those of the last provider that was named.
    Supplier(Supplier),
    /// An edge has offered the title to a console that has a mirror. A [`Fallback`](crate::Fallback) acts on it.
    #[doc(hidden)]
    Offered,
    /// An edge has said what that console may take from its mirror in an outage.
    Allowance(Allowance),
    /// An edge sent what no correct edge would, so the console is moving to another.
    EdgeMisbehaved(String),
    /// The console changed its mind about its line or its gateway.
    Adapted(PathEstimate),
    /// The console joined a layer of a channel.
    Joined {
        /// The layer's ID.
        channel: ChannelId,
        /// Its multicast group.
        group: SocketAddr,
        /// Its sender and standbys.
        sources: Vec<IpAddr>,
    },
    /// The console left a layer.
    Left {
        /// The layer's ID.
        channel: ChannelId,
        /// Whether it left because it had no key for the next epoch.
        for_want_of_key: bool,
    },
    /// The console was given the key of a layer that it joins. This is for audits, and only an application that
    /// asks for it gets it.
    Key {
        /// The key.
        key: ChannelKey,
        /// When the epoch starts, by the console's clock.
        starts: Time,
        /// When it ends.
        ends: Time,
    },
}

/// Where a launcher's install comes from.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Supplier {
    /// The fleet of the provider with this name.
    Provider(String),
    /// The mirror, as the player is in no provider's network.
    Mirror,
    /// The mirror, as no edge of the provider can serve.
    MirrorInOutage {
        /// The most that the provider allows.
        rate_bps: u64,
    },
    /// Nowhere. No edge can serve, and the provider's last word bars the mirror.
    NoneInOutage(Refusal),
}

impl std::fmt::Display for Supplier {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Provider(name) => write!(out, "this comes from the provider {name:?}"),
            Self::Mirror => {
                write!(out, "this comes from the mirror, as no provider serves this network")
            }
            Self::MirrorInOutage { rate_bps } => {
                let mbit = *rate_bps as f64 / 1e6;
                write!(
                    out,
                    "no edge can serve, so this comes from the mirror at up to {mbit:.2} Mbit/s"
                )
            }
            Self::NoneInOutage(reason) => {
                write!(
                    out,
                    "no edge can serve, and the mirror is not used, as the provider last said that {reason}"
                )
            }
        }
    }
}

/// A way by which a title reaches a console.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Route {
    /// As multicast.
    Native,
    /// As unicast, from a repeater on the home's router.
    HomeRouter(SocketAddr),
    /// As unicast, from a repeater that the edge has named.
    Provider(SocketAddr),
    /// With no channel, as blocks from a relay or the edge, because multicast has proved far slower.
    Unicast,
}

impl Route {
    /// Its repeater's address.
    pub fn repeater(self) -> Option<SocketAddr> {
        match self {
            Self::Native | Self::Unicast => None,
            Self::HomeRouter(address) | Self::Provider(address) => Some(address),
        }
    }
}

impl std::fmt::Display for Route {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Native => write!(out, "native multicast"),
            Self::Unicast => write!(out, "unicast alone, as multicast is slow here"),
            Self::HomeRouter(address) => write!(out, "the home router's repeater at {address}"),
            Self::Provider(address) => write!(out, "the provider's repeater at {address}"),
        }
    }
}

/// Why a download is getting no blocks, when no edge has said why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Wait {
    /// The fleet is down, or the way to it is.
    #[error("no edge answers{}", if *foreign > 0 { ", except some of another fleet or version, or with an expired certificate" } else { "" })]
    NoAnswer {
        /// Edges that did answer, with a certificate or a version that the console can't accept.
        foreign: usize,
    },
    /// The profile has only host names, and none has been resolved.
    #[error("no edge's host name has resolved to an address")]
    NoAddress,
    /// The console has no network, or none in the edges' address family.
    #[error("this system has no route to any edge")]
    NoRoute,
    /// The console's own system fails every send, with this error number.
    #[error(
        "this system refuses to send to the edges, as its firewall may: {}",
        std::io::Error::from_raw_os_error(*.0)
    )]
    SendsRefused(i32),
    /// Small packets get through, and handshakes don't.
    #[error(
        "edges answer, but no handshake ends: they are overloaded, or large packets are dropped"
    )]
    NoHandshake,
    /// The console is looking for another edge.
    #[error("the edge answers, but sends no blocks")]
    NoBlocks,
    /// The edge is heard, but neither a whole block nor a refusal gets through.
    #[error("the connection is too slow, or loses too many packets, to bring a block in time")]
    SlowLink,
    /// The console keeps its connection, as its edge has told it to hold off or to ask again later.
    #[error("nothing comes from the edge: the way to it is jammed or down")]
    NoReply,
    /// The download keeps its progress, and goes on when the application gives it a token.
    #[error("the token was refused, and the download waits for another")]
    Token,
    /// Another title has the line. Wanted ranges still come meanwhile.
    #[error("another title is being downloaded first")]
    Turn,
    /// The console's own disk or processor is what holds it up.
    #[error("the console is decoding, or waiting for its storage")]
    Storage,
    /// What the application's caps leave it is less than an edge can keep to.
    #[error("the cap on its rate leaves it under 1 kbit/s")]
    Cap,
    /// No edge has answered, and the console could not look up a name or try HTTPS.
    #[error("can't start a thread to look for edges, as under a limit on processes")]
    NoThread,
    /// The download is from its mirror, which brings nothing. It keeps trying.
    #[error(transparent)]
    Mirror(MirrorFault),
}

/// Why a mirror brings nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum MirrorFault {
    /// It has not answered, or has stopped sending.
    #[error("the mirror sends nothing")]
    Silent,
    /// Its name has no address, or a connection was refused or has broken.
    #[error("the mirror can't be reached, or has broken the connection")]
    Unreachable,
    /// A network that wants a sign-in causes this too.
    #[error("the mirror's certificate is not trusted")]
    Certificate,
    /// It answered 401, 403 or 410. The application should renew the URL or the headers.
    #[error("the mirror denies access, as it does once a URL or a header has expired")]
    Denied,
    /// It answered 404, as while an export is still being copied to it.
    #[error("the mirror lacks a file of the build")]
    Missing,
    /// It answered with this other status.
    #[error("the mirror answered with the status {0}")]
    Status(u16),
    /// Its redirections don't end, or lead from HTTPS to HTTP.
    #[error("the mirror redirects too often, or to a URL that is not https://")]
    Redirect,
    /// What answers is not an export.
    #[error("the URL gives no mirror's files: it is wrong, or a page asks to sign in")]
    NotAMirror,
    /// A file failed its proof, and none of it was used.
    #[error("the mirror sends wrong bytes")]
    WrongBytes,
    /// The branch file has expired by the console's clock, or is older than one that this process has seen.
    #[error("the mirror's branch file is out of date, or this machine's clock is wrong")]
    Stale,
    /// Its key or the environment's proxy is wrong, and the log says which. With no fleet, that ends the install.
    #[error("the mirror can't be used, as its key or the proxy for it is wrong")]
    Unusable,
}

/// The likeliest reason that multicast does not arrive while unicast does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum NoMulticast {
    /// The console's own system failed the join, with this error.
    #[error("this system refuses to join a multicast group: {0}")]
    JoinRefused(String),
    /// The application chose an interface that does not lead to the edges.
    #[error("groups are joined on {joined_on}, but {toward_edges} leads to the edges")]
    WrongInterface {
        /// The chosen interface.
        joined_on: String,
        /// The one that the routing table has for the edges.
        toward_edges: String,
    },
    /// Joins on this interface name no source, and routers ignore such joins for Tidecast's groups.
    #[error(
        "a router or switch on {0} speaks IGMPv2 or MLDv1, which can't ask for a source: set it to IGMPv3 or MLDv2"
    )]
    OldQuerier(String),
    /// No unicast packet as large as a channel's has arrived either.
    #[error(
        "channel packets of {channel} bytes seem too large for this line, which has carried {largest} at most"
    )]
    PacketSize {
        /// A channel packet's UDP payload.
        channel: usize,
        /// The largest UDP payload that has arrived.
        largest: usize,
    },
    /// Multicast reaches the machine, and not the console's sockets.
    #[error(
        "packets reach this machine, and its firewall seems to drop them: allow UDP port {port}"
    )]
    Firewall {
        /// The channels' port.
        port: u16,
    },
    /// Nothing reaches the machine.
    #[error("the gateway or the provider does not deliver it, or a firewall blocks IGMP or MLD")]
    NotDelivered,
}

impl From<&NoMulticast> for Obstacle {
    fn from(cause: &NoMulticast) -> Self {
        match cause {
            NoMulticast::JoinRefused(_) | NoMulticast::WrongInterface { .. } => Self::Console,
            NoMulticast::OldQuerier(_) => Self::OldQuerier,
            NoMulticast::PacketSize { .. } => Self::PacketSize,
            NoMulticast::Firewall { .. } => Self::Firewall,
            NoMulticast::NotDelivered => Self::NotDelivered,
        }
    }
}

/// What a console has found out about its way to the fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PathEstimate {
    /// The line's rate.
    pub line_bps: u64,
    /// What channels may take of it.
    pub budget_bps: u64,
    /// How many groups the gateway allows, as far as it is known.
    pub max_groups: usize,
    /// How long a leave takes.
    pub leave_delay: Duration,
    /// Whether unicast is filling the line, because channels can't.
    pub falling_back: bool,
}

/// How far a download has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Bytes proven, those from before a resume included.
    pub proven_bytes: u64,
    /// Those, and the bytes that it holds in coded form. This is what a progress bar should show,
    /// since what a channel brings is proven only once nearly all of it has come.
    pub received_bytes: u64,
    /// The object's length, or 0 until an edge has told it.
    pub total_bytes: u64,
    /// Bytes of symbols received on channels since this download started.
    pub multicast_bytes: u64,
    /// Bytes of blocks received by unicast since this download started.
    pub unicast_bytes: u64,
    /// Of those, the bytes that came from a mirror.
    #[serde(default)]
    pub mirror_bytes: u64,
    /// Bytes of the hash list received since this download started.
    #[serde(default)]
    pub hash_bytes: u64,
    /// Layers now joined that have brought something.
    pub channels: usize,
}

impl Progress {
    /// The same, with the bytes that came for an `earlier` download added to those that have come.
    pub fn after(self, earlier: Self) -> Self {
        Self {
            multicast_bytes: earlier.multicast_bytes + self.multicast_bytes,
            unicast_bytes: earlier.unicast_bytes + self.unicast_bytes,
            mirror_bytes: earlier.mirror_bytes + self.mirror_bytes,
            hash_bytes: earlier.hash_bytes + self.hash_bytes,
            ..self
        }
    }
}

/// Where a download's time went, in seconds at the line's measured rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeSpent {
    /// Before an edge first offered the object.
    pub waiting: f64,
    /// On the object's own bytes, by channel or unicast.
    pub bare_bytes: f64,
    /// On packet headers and proofs.
    pub headers: f64,
    /// On decoding, after the last packet.
    pub decoding: f64,
    /// On symbols past the fewest that could rebuild the object.
    pub duplicates: f64,
    /// On channel packets that were lost.
    pub lost: f64,
    /// With the line part empty, before it was first full.
    pub unused_at_start: f64,
    /// With the line part empty, between then and the last time that it was full.
    pub unused_in_the_middle: f64,
    /// With the line part empty, after that.
    pub unused_at_the_end: f64,
}
