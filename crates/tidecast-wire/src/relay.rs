//! What relays, their consoles and the edges say to each other.
//!
//! A relay is known by its public key, which the operator's map lists. For each key epoch, edges
//! derive a [`TicketKey`] that is that relay's alone. They sign consoles' [`Ticket`]s with it, and
//! lend it to the relay until the epoch ends.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::catalogue::{Catalogue, Epoch, Title};
use crate::ids::{BlockIndex, ConsoleId, Name};
use crate::layout::Layout;
use crate::proof::Node;
use crate::refusal::Refusal;
use crate::secret::Secret;
use crate::studio::{CopyId, StudioId};
use crate::time::Time;
use crate::title_id::TitleNumber;

/// The most titles that a relay is offered, and so holds. They are the newest.
pub const MAX_RELAY_TITLES: usize = 128;
/// The most relays that an edge names to a console.
pub const MAX_NAMED_RELAYS: usize = 4;
/// A ticket is for the epoch that will be in use this long after it is issued. So it lasts that
/// long at least, and its relay has had some seconds to learn the key.
pub const TICKET_LEAD: Duration = Duration::from_secs(11);
/// How often a console asks its edge for fresh tickets, while it wants a relay.
pub const TICKET_RENEWAL: Duration = Duration::from_secs(5);
/// The time between a relay's reports to its edge.
pub const RELAY_REPORTS: Duration = Duration::from_secs(1);
/// The name that TLS needs, though a relay is known by its key alone.
pub const RELAY_SERVER_NAME: &str = "relay";
/// What a relay signs to make its credential.
pub const CREDENTIAL_TEXT: &[u8] = b"tidecast relay credential 1";

const CREDENTIAL_PREFIX: &str = "relay-1:";
/// What comes before an Ed25519 key in a `SubjectPublicKeyInfo` (RFC 8410, section 4).
const KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// A relay's Ed25519 public key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
#[serde(transparent)]
pub struct RelayKey(
    #[cbor(with = "minicbor::bytes")]
    #[serde(with = "hex")]
    pub [u8; 32],
);

impl RelayKey {
    /// What its relay shows to edges in place of a token, given its signature of [`CREDENTIAL_TEXT`].
    pub fn credential(&self, signature: &[u8]) -> String {
        format!("{CREDENTIAL_PREFIX}{self}:{}", hex::encode(signature))
    }

    /// The key whose holder made a credential.
    pub fn of_credential(credential: &str) -> Option<Self> {
        let (key, signature) = credential.strip_prefix(CREDENTIAL_PREFIX)?.split_once(':')?;
        let (key, signature) = (key.parse::<Self>().ok()?, hex::decode(signature).ok()?);
        UnparsedPublicKey::new(&ED25519, key.0).verify(CREDENTIAL_TEXT, &signature).ok()?;
        Some(key)
    }

    /// What its relay begins a handshake with, so that an edge can put that ahead of consoles'.
    pub fn mark(&self) -> [u8; 8] {
        *self.0.first_chunk().expect("a key is longer")
    }

    /// The key as its relay shows it in TLS (RFC 7250).
    pub fn key_info(&self) -> Vec<u8> {
        [KEY_INFO_PREFIX, &self.0].concat()
    }
}

impl fmt::Display for RelayKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for RelayKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| "a relay's key is 64 hex digits")
    }
}

/// Lets one console fetch one object from one relay, until a key epoch ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Ticket {
    /// The epoch's sequence number.
    #[n(0)]
    pub sequence: u64,
    /// Stands for the console's identity, which the relay is not told. It stays the same from epoch
    /// to epoch, so that a console takes one place there.
    #[n(1)]
    pub holder: u64,
    /// The edge's signature.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub tag: [u8; 16],
    /// The console's share of the links between the relay and it.
    #[n(3)]
    pub rate_bps: u64,
}

/// Signs and checks one relay's tickets for one epoch.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct TicketKey {
    /// The epoch's sequence number.
    #[n(0)]
    pub sequence: u64,
    #[cbor(n(1), with = "secret_bytes")]
    secret: Secret,
}

impl TicketKey {
    /// A relay's key for an epoch. It tells nothing of the epoch's secret or of any other key.
    pub fn new(epoch: &Epoch, relay: RelayKey) -> Self {
        let secret = Secret::derive("tidecast ticket key 1", &[epoch.secret.expose(), &relay.0]);
        Self { sequence: epoch.sequence, secret }
    }

    /// A console's ticket for a title.
    pub fn issue(&self, console: &ConsoleId, title: &Title, rate_bps: u64) -> Ticket {
        let parts = [title.incarnation.expose(), console.as_str().as_bytes()];
        let hash = Secret::derive("tidecast ticket holder 1", &parts);
        let holder = u64::from_le_bytes(*hash.expose().first_chunk().expect("it has 32 bytes"));
        Ticket {
            sequence: self.sequence,
            holder,
            tag: self.tag([holder, rate_bps], &title.copy()),
            rate_bps,
        }
    }

    /// Whether it has signed this ticket for this copy.
    pub fn has_signed(&self, ticket: &Ticket, copy: &CopyId) -> bool {
        let tag = self.tag([ticket.holder, ticket.rate_bps], copy);
        ticket.sequence == self.sequence
            && aws_lc_rs::constant_time::verify_slices_are_equal(&tag, &ticket.tag).is_ok()
    }

    fn tag(&self, terms: [u64; 2], copy: &CopyId) -> [u8; 16] {
        let (terms, object) = (terms.map(u64::to_le_bytes), copy.layout.object());
        let studio = copy.studio.unwrap_or(StudioId([0; 8]));
        let parts: [&[u8]; 4] = [self.secret.expose(), terms.as_flattened(), &object.0, &studio.0];
        let used = if copy.studio.is_some() { &parts[..] } else { &parts[..3] };
        *Secret::derive("tidecast ticket 1", used).expose().first_chunk().expect("it has 32 bytes")
    }
}

/// What a console or a relay says about relays.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub enum RelayRequest {
    /// A console asks its edge for its relays and fresh tickets.
    #[n(0)]
    Name {
        /// The relay that serves it now. That is named too, for as long as the map allows.
        #[n(0)]
        current: Option<RelayKey>,
        /// Whether it can use HTTPS, and so a cache.
        #[cbor(n(1), default)]
        https: bool,
        /// Whether it could use channels instead. It then gets only room that others don't need.
        #[cbor(n(2), default)]
        by_choice: bool,
    },
    /// A console's first message to a relay, and each renewal.
    #[n(1)]
    Show {
        /// The object.
        #[n(0)]
        layout: Layout,
        /// Its ticket for that.
        #[n(1)]
        ticket: Ticket,
    },
    /// A relay's first message to its edge, with its credential.
    #[n(2)]
    Hello(#[n(0)] String),
    /// A relay's periodic report, which is answered with a lease.
    #[n(3)]
    Report {
        /// The relay's own clock.
        #[n(0)]
        sent: Time,
        /// How it fares.
        #[n(1)]
        state: RelayState,
        /// Those of its caches that are up, and how many consoles each has.
        #[cbor(n(2), default)]
        caches: Vec<(RelayKey, u32)>,
    },
}

/// What an edge or a relay says about relays.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub enum RelayNotice {
    /// A console's relays, the best first.
    #[n(0)]
    Named(#[n(0)] Vec<NamedRelay>),
    /// The relay has accepted the console's first ticket, and will answer fetches.
    #[n(1)]
    Accepted,
    /// The titles that a relay should hold, the newest first. It is sent whenever they change.
    #[n(2)]
    Titles(#[n(0)] Vec<ListedTitle>),
    /// The answer to a relay's report.
    #[n(3)]
    Lease(#[n(0)] Box<Lease>),
    /// The console's share of a link has fallen, so it should ask for fresh tickets now.
    #[n(4)]
    Renew,
}

/// A relay, as a console is told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct NamedRelay {
    /// Where it serves.
    #[n(0)]
    pub address: SocketAddr,
    /// The key that it must show.
    #[n(1)]
    pub key: RelayKey,
    /// What the console must show.
    #[n(2)]
    pub ticket: Ticket,
    /// Whether it is a cache, which serves only HTTPS.
    #[cbor(n(3), default)]
    pub is_cache: bool,
    /// Whether to try HTTPS before QUIC.
    #[cbor(n(4), default)]
    pub prefers_https: bool,
}

/// A title, as a relay is told of it.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(map)]
pub struct ListedTitle {
    /// Its number in the catalogue.
    #[n(0)]
    pub number: TitleNumber,
    /// Its name.
    #[n(1)]
    pub name: Name,
    /// Its object.
    #[n(2)]
    pub layout: Layout,
    /// Whether its release, or a branch's move to its build, is still to come.
    #[cbor(n(3), default)]
    pub is_unreleased: bool,
    /// The studio whose copy it is served from.
    #[n(4)]
    pub studio: Option<StudioId>,
}

impl ListedTitle {
    /// The copy that a relay serves it from.
    pub fn copy(&self) -> CopyId {
        CopyId { studio: self.studio, layout: self.layout }
    }
}

impl PartialEq for ListedTitle {
    fn eq(&self, other: &Self) -> bool {
        let Self { number: _, name, layout, is_unreleased, studio } = self;
        self.id() == other.id()
            && (name, layout, studio) == (&other.name, &other.layout, &other.studio)
            && *is_unreleased == other.is_unreleased
    }
}

/// What lets a relay serve for the next few seconds.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Lease {
    /// Each key, and when its epoch ends by the relay's clock. That is counted from the time in the
    /// report, so no delay on the way can make a key last longer.
    #[n(0)]
    pub keys: Vec<(TicketKey, Time)>,
    /// What the map says that the relay's port carries.
    #[n(1)]
    pub port_bps: u64,
    /// The slowest line on sale.
    #[n(2)]
    pub slowest_line_bps: u64,
    /// The fastest.
    #[n(3)]
    pub fastest_line_bps: u64,
    /// The fleet's edges.
    #[n(4)]
    pub edges: Vec<SocketAddr>,
    /// The caches that have the relay as their origin.
    #[cbor(n(5), default)]
    pub caches: Vec<(RelayKey, SocketAddr)>,
    /// Titles' numbers, each with how many consoles below the relay's link take it by unicast.
    #[cbor(n(6), default)]
    pub demand: Vec<(u32, u32)>,
    /// The studios of its titles.
    #[cbor(n(7), default)]
    pub studios: Vec<StudioId>,
}

/// What a good ticket allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The copy to read.
    pub copy: CopyId,
    /// When the ticket ends.
    pub until: Time,
}

impl Lease {
    /// What a ticket allows, if it is good for an object now. `None` if the lease lacks its key.
    ///
    /// A console names only the object, so the tag says whose copy is meant. Every studio is tried, whatever it has
    /// published, so the time that this takes does not show who else has the object.
    pub fn check(
        &self,
        now: Time,
        ticket: &Ticket,
        layout: &Layout,
    ) -> Option<Result<Grant, Refusal>> {
        let (key, end) = self.keys.iter().find(|(key, _)| key.sequence == ticket.sequence)?;
        let studios = [None].into_iter().chain(self.studios.iter().copied().map(Some));
        let mut copies = studios.map(|studio| CopyId { studio, layout: *layout });
        Some(match copies.find(|copy| key.has_signed(ticket, copy)) {
            Some(copy) if now < *end => Ok(Grant { copy, until: *end }),
            Some(_) => Err(Refusal::TokenExpired),
            None => Err(Refusal::BadToken),
        })
    }

    /// Whether it has the key of a ticket that is issued now.
    pub fn covers_new_tickets(&self, now: Time) -> bool {
        self.keys.iter().any(|(_, end)| *end > now + TICKET_LEAD)
    }

    /// A relay takes as many consoles as its port can give the slowest line's rate.
    pub fn most_consoles(&self) -> u64 {
        self.port_bps.div_ceil(self.slowest_line_bps.max(1))
    }
}

/// How a relay fares, by its own word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct RelayState {
    /// The numbers of the titles that it has whole.
    #[n(0)]
    pub titles: Vec<u32>,
    /// How many more it is to fetch.
    #[n(1)]
    pub titles_lacking: u32,
    /// How many more it has no room for.
    #[n(2)]
    pub titles_left_out: u32,
    /// The consoles that it is serving.
    #[n(3)]
    pub consoles: u32,
    /// The rate of the blocks that it has sent since its last report.
    #[n(4)]
    pub sent_bps: u64,
    /// The room that its copies take.
    #[n(5)]
    pub stored_bytes: u64,
    /// Blocks that are known to be bad, and are not yet mended.
    #[n(6)]
    pub damaged_blocks: u64,
    /// Whether its last try to store a title failed.
    #[n(7)]
    pub disk_failing: bool,
    /// Whether its TCP has BBR, without which a lossy line is far faster by QUIC.
    #[cbor(n(8), default)]
    pub prefers_https: bool,
    /// The numbers of the titles that it serves while it fetches them.
    #[serde(default)]
    #[cbor(n(9), default)]
    pub filling: Vec<u32>,
    /// The [`holding`] that each of those numbers stands for. Edges don't pass it on.
    #[serde(skip)]
    #[n(10)]
    pub holdings: Option<Vec<(u32, u64)>>,
}

impl RelayState {
    /// Leaves out the numbers that stand for other objects in this catalogue, as after a publish that was lost.
    pub fn checked(mut self, catalogue: &Catalogue) -> Self {
        if let Some(holdings) = self.holdings.take() {
            let holdings = BTreeSet::from_iter(holdings);
            let listed = catalogue.titles.values().map(|it| holding(it.number, &it.copy()));
            let right =
                BTreeSet::from_iter(listed.filter(|it| holdings.contains(it)).map(|it| it.0));
            self.titles.retain(|number| right.contains(number));
            self.filling.retain(|number| right.contains(number));
        }
        self
    }
}

/// A title's number with the [mark](CopyId::mark) of its copy.
pub fn holding(number: TitleNumber, copy: &CopyId) -> (u32, u64) {
    (number.on_the_wire(), copy.mark())
}

/// How much of a block and its proof a relay sends, after the `last` whole block on a connection.
/// It leaves out the end of the proof, which is the same from where the two blocks' paths meet.
pub fn relayed_len(layout: &Layout, block: BlockIndex, last: Option<BlockIndex>) -> usize {
    let levels = |last: BlockIndex| (BlockIndex::BITS - (block ^ last).leading_zeros()) as usize;
    last.map_or(layout.proven_len(block), |last| {
        layout.block_len(block) + levels(last) * size_of::<Node>()
    })
}

mod secret_bytes {
    use minicbor::decode::Error as DecodeError;
    use minicbor::encode::{Error as EncodeError, Write};
    use minicbor::{Decoder, Encoder, bytes};

    use crate::secret::Secret;

    pub fn encode<C, W: Write>(
        secret: &Secret,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        bytes::encode(secret.expose(), encoder, context)
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, context: &mut C) -> Result<Secret, DecodeError> {
        bytes::decode(decoder, context).map(Secret::new)
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

    use super::*;
    use crate::catalogue::Plan;
    use crate::ids::ObjectId;
    use crate::proof::{lone_block_hash, prove_all};
    use crate::studio::Studio;

    fn key(sequence: u8, relay: u8) -> TicketKey {
        let ((start, end), secret) = (Default::default(), Secret::new([sequence; 32]));
        let epoch = Epoch { sequence: sequence.into(), start, end, secret };
        TicketKey::new(&epoch, RelayKey([relay; 32]))
    }

    #[test]
    fn a_ticket_is_good_for_one_epoch_relay_object_holder_and_rate() {
        let layout = |object| Layout::new(ObjectId([object; 32]), 1 << 20, 14).unwrap();
        let title = Title::new(layout(1), Plan::default(), Secret::new([7; 32]));
        let issue =
            |epoch, console: &str| key(epoch, 1).issue(&console.parse().unwrap(), &title, 1);
        let ticket = issue(1, "console");
        assert!(
            issue(2, "console").holder == ticket.holder
                && issue(1, "other").holder != ticket.holder
        );
        assert!(
            !key(1, 1).has_signed(&Ticket { rate_bps: 2, ..ticket }, &CopyId::common(layout(1)))
        );
        assert!(key(1, 1).has_signed(&ticket, &CopyId::common(layout(1))));
        assert!(
            !key(2, 1).has_signed(&Ticket { sequence: 2, ..ticket }, &CopyId::common(layout(1)))
        );
        assert!(!key(1, 2).has_signed(&ticket, &CopyId::common(layout(1))));
        assert!(!key(1, 1).has_signed(&ticket, &CopyId::common(layout(2))));
        assert!(
            !key(1, 1).has_signed(
                &Ticket { holder: !ticket.holder, ..ticket },
                &CopyId::common(layout(1))
            )
        );
    }

    #[test]
    fn a_ticket_opens_only_the_copy_of_its_titles_studio() {
        let layout = Layout::new(ObjectId([1; 32]), 1 << 20, 14).unwrap();
        let [hawk, kite, wren] = ["hawk", "kite", "wren"].map(Studio::without_id);
        let (keys, studios) = (vec![(key(1, 1), Time(TICKET_LEAD))], vec![hawk.id, kite.id]);
        let lease = Lease { keys, studios, ..Lease::default() };
        let opened = [None, Some(&hawk), Some(&kite), Some(&wren)].map(|studio| {
            let title = Title::new(layout, Plan::default(), Secret::new([7; 32]));
            let title = Title { studio: studio.cloned().map(Into::into), ..title };
            let ticket = key(1, 1).issue(&"console".parse().unwrap(), &title, 1);
            lease.check(Time::default(), &ticket, &layout).unwrap().map(|it| it.copy.studio)
        });
        let refused = Err(Refusal::BadToken);
        assert_eq!(opened, [Ok(None), Ok(Some(hawk.id)), Ok(Some(kite.id)), refused]);
    }

    #[test]
    fn what_a_relay_leaves_out_of_a_proof_is_in_the_last() {
        let object = Vec::from_iter((0..21 << 14 | 5).map(|place: u32| (place >> 14) as u8));
        let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 14).unwrap();
        let blocks = prove_all(&layout, &object).unwrap();
        for (block, last) in
            blocks.iter().flat_map(|block| blocks.iter().map(move |it| (block, it)))
        {
            let left_out =
                &block.bytes()[relayed_len(&layout, block.index(), Some(last.index()))..];
            assert!(last.proof().as_flattened().ends_with(left_out), "{block:?} after {last:?}");
        }
        assert_eq!(relayed_len(&layout, 1, Some(0)), (1 << 14) + 32);
    }

    #[test]
    fn only_a_keys_holder_can_make_its_credential() {
        let [own, other] =
            [1, 2].map(|seed| Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap());
        let key = RelayKey(own.public_key().as_ref().try_into().unwrap());
        let signed_by = |pair: &Ed25519KeyPair| key.credential(pair.sign(CREDENTIAL_TEXT).as_ref());
        assert_eq!(RelayKey::of_credential(&signed_by(&own)), Some(key));
        assert_eq!(RelayKey::of_credential(&signed_by(&other)), None);
    }
}
