//! Tells an edge's packets from a member's forgeries, by keys that are disclosed late (RFC 4082).
//!
//! Every member holds the packet keys, so those prove nothing of a packet's sender. Each symbol
//! therefore has a tag under the key of its interval, which only edges know until the channel
//! discloses it. An epoch's keys form a hash chain: each gives all the earlier ones, and leads to
//! the anchor, which a console has from its own edge.
//!
//! A true tag means something only if its packet arrived before the key was public. The receiver
//! checks that.

#[cfg(target_arch = "x86_64")]
mod wide_gmac;

use std::time::Duration;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::code::ROW_BYTES;
use crate::ids::{ChannelId, LayerIndex};
use crate::layout::Layout;
use crate::packet::Opener;
use crate::secret::Secret;

/// Intervals in an epoch.
pub const INTERVALS: u64 = 200;
/// The length of an interval.
pub const INTERVAL: Duration = Duration::from_millis(50);
/// A row's last packet discloses the key of this many intervals before its own.
pub const DISCLOSURE_LAG: u64 = 3;

const LAST: usize = INTERVALS as usize - 1;

/// The key of one interval. It need only stay secret for the 20 s after its anchor is given out.
pub type ChainKey = [u8; 8];
/// What shows that a symbol is an edge's.
pub type Tag = [u8; 4];
/// The hash of an epoch's first key, then the last key of the epoch before, masked by that first key.
///
/// Few packets disclose an epoch's last key, and a slow console may get none of them. With the
/// second half, any key of the next epoch gives it.
pub type Anchor = [u8; 16];

/// The key that a packet discloses, if it is the last of its row. It is not yet known to be true.
pub fn disclosed(layout: &Layout, column: u8, symbol: &[u8]) -> Option<ChainKey> {
    let at = ROW_BYTES.checked_sub(usize::from(column) * layout.symbol_size())?;
    symbol.get(at..)?.first_chunk().copied()
}

/// Checks one channel's disclosed keys, and then its tags.
pub struct Verifier {
    tagger: Tagger,
    /// Newest first.
    epochs: Vec<KnownKeys>,
}

/// The start of an epoch's chain, as far as it has been disclosed.
struct KnownKeys {
    sequence: u64,
    anchor: Anchor,
    keys: Vec<ChainKey>,
}

impl Verifier {
    /// Starts with no anchors.
    pub fn new(channel: ChannelId) -> Self {
        Self { tagger: Tagger::new(channel), epochs: Vec::new() }
    }

    /// Takes an epoch's anchor. It keeps as many as an [`Opener`] keeps keys.
    pub fn anchor(&mut self, sequence: u64, anchor: Anchor) {
        if self.epochs.iter().any(|held| (held.sequence, held.anchor) == (sequence, anchor)) {
            return;
        }
        self.epochs.retain(|held| held.sequence != sequence);
        let place = self.epochs.partition_point(|held| held.sequence > sequence);
        self.epochs.insert(place, KnownKeys { sequence, anchor, keys: Vec::new() });
        self.epochs.truncate(Opener::MAX_KEYS);
    }

    /// Takes a disclosed key, and says whether it was true and new. That costs a hash for each
    /// interval since the last known key of its epoch.
    pub fn disclose(&mut self, interval: u64, key: ChainKey) -> bool {
        let (channel, (sequence, index)) = (self.tagger.channel, split(interval));
        let Some(epoch) = self.epochs.iter_mut().find(|held| held.sequence == sequence) else {
            return false;
        };
        let known = epoch.keys.len();
        if index < known {
            return false;
        }
        let (commitment, masked) = halves(epoch.anchor);
        let expected = epoch.keys.last().copied().unwrap_or(commitment);
        epoch.keys.resize(index + 1, key);
        let first_new = interval - (index - known) as u64;
        if fill_back(channel, first_new, &mut epoch.keys[known..]) != expected {
            epoch.keys.truncate(known);
            return false;
        }
        if known == 0 && sequence > 0 {
            let last_before = mask(channel, first_new, epoch.keys[0], masked);
            self.disclose(first_new - 1, last_before);
        }
        true
    }

    /// Whether a packet's tag is true, or `None` while its interval's key is not known.
    pub fn verify(
        &mut self,
        interval: u64,
        layer: LayerIndex,
        number: u64,
        symbol: &[u8],
        tag: Tag,
    ) -> Option<bool> {
        let (sequence, index) = split(interval);
        let key = *self.epochs.iter().find(|held| held.sequence == sequence)?.keys.get(index)?;
        Some(self.tagger.tag(interval, key, layer, number, symbol) == tag)
    }
}

/// All the keys that one channel uses or discloses in one epoch. Only edges have it.
pub(crate) struct Chain {
    first_interval: u64,
    /// The last keys of the epoch before, then this epoch's.
    keys: Vec<ChainKey>,
    anchor: Anchor,
}

impl Chain {
    /// The keys follow from `descriptor_hash` and not from an epoch's secret. A packet may disclose
    /// a key of the epoch before, whose secret differs between a fleet and its restored copy.
    pub fn new(descriptor_hash: &Secret, channel: ChannelId, sequence: u64) -> Self {
        const LAG: usize = DISCLOSURE_LAG as usize;
        let last_key = |sequence: u64| {
            let parts: [&[u8]; _] = [descriptor_hash.expose(), &sequence.to_be_bytes()];
            prefix(Secret::derive("tidecast 2 chain", &parts).expose())
        };
        let start = sequence.wrapping_mul(INTERVALS);
        let first_interval = start.wrapping_sub(DISCLOSURE_LAG);
        let mut keys = vec![last_key(sequence.wrapping_sub(1)); LAG];
        fill_back(channel, first_interval, &mut keys);
        keys.resize(LAG + LAST + 1, last_key(sequence));
        let commitment = fill_back(channel, start, &mut keys[LAG..]);
        let masked = mask(channel, start, keys[LAG], keys[LAG - 1]);
        Self { first_interval, keys, anchor: prefix([commitment, masked].as_flattened()) }
    }

    pub fn key(&self, interval: u64) -> ChainKey {
        self.keys[interval.wrapping_sub(self.first_interval) as usize]
    }

    pub fn into_keys(self) -> Vec<ChainKey> {
        self.keys
    }

    pub fn anchor(&self) -> Anchor {
        self.anchor
    }
}

/// Makes tags. It keeps the cipher of the latest interval, since packets come in order of interval.
pub struct Tagger {
    channel: ChannelId,
    latest: Option<((u64, ChainKey), LessSafeKey)>,
    /// For the latest interval, key and length of symbol.
    #[cfg(target_arch = "x86_64")]
    wide: Option<((u64, ChainKey, usize), Option<wide_gmac::WideGmac>)>,
}

impl Tagger {
    /// A tagger for all of a channel's layers.
    pub fn new(channel: ChannelId) -> Self {
        Self {
            channel,
            latest: None,
            #[cfg(target_arch = "x86_64")]
            wide: None,
        }
    }

    /// The start of the symbol's AES-GMAC.
    pub fn tag(
        &mut self,
        interval: u64,
        key: ChainKey,
        layer: LayerIndex,
        number: u64,
        symbol: &[u8],
    ) -> Tag {
        #[cfg(target_arch = "x86_64")]
        {
            let wanted = (interval, key, symbol.len());
            self.wide.take_if(|(made_for, _)| *made_for != wanted);
            let bytes = || hash(Purpose::Tag, self.channel, interval, key);
            let make = || (wanted, wide_gmac::WideGmac::new(&bytes(), symbol.len()));
            if let (_, Some(wide)) = self.wide.get_or_insert_with(make) {
                return wide.tag(nonce(layer, number), symbol);
            }
        }
        self.tag_by_library((interval, key), nonce(layer, number), symbol)
    }

    fn tag_by_library(
        &mut self,
        (interval, key): (u64, ChainKey),
        nonce: [u8; NONCE_LEN],
        symbol: &[u8],
    ) -> Tag {
        self.latest.take_if(|(made_for, _)| *made_for != (interval, key));
        let (_, cipher) = self.latest.get_or_insert_with(|| {
            let bytes: [u8; 16] = hash(Purpose::Tag, self.channel, interval, key);
            let cipher = UnboundKey::new(&AES_128_GCM, &bytes).expect("it has the right length");
            ((interval, key), LessSafeKey::new(cipher))
        });
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = cipher.seal_in_place_separate_tag(nonce, Aad::from(symbol), &mut []);
        prefix(tag.expect("a symbol is far below the cipher's limit").as_ref())
    }
}

fn nonce(layer: LayerIndex, number: u64) -> [u8; NONCE_LEN] {
    let mut nonce = [0; NONCE_LEN];
    nonce[3] = layer;
    nonce[4..].copy_from_slice(&number.to_be_bytes());
    nonce
}

/// What a hash of a key is for.
#[derive(Clone, Copy)]
enum Purpose {
    Step = 0,
    Tag = 1,
    Mask = 2,
}

/// The salt makes a guess at one key useless against any other channel or interval.
fn hash<const N: usize>(
    purpose: Purpose,
    channel: ChannelId,
    interval: u64,
    key: ChainKey,
) -> [u8; N] {
    let input = [(purpose as u64).to_be_bytes(), channel.0, interval.to_be_bytes(), key];
    prefix(blake3::hash(input.as_flattened()).as_bytes())
}

/// Works out `keys`, which start at `first_interval`, from the last of them. It gives the step
/// before the first.
fn fill_back(channel: ChannelId, first_interval: u64, keys: &mut [ChainKey]) -> ChainKey {
    let mut key = *keys.last().expect("there is a key to start from");
    for (index, place) in keys.iter_mut().enumerate().rev() {
        *place = key;
        key = hash(Purpose::Step, channel, first_interval.wrapping_add(index as u64), key);
    }
    key
}

/// Hides `other` from all who lack the `key` of `interval`, or reveals it again.
fn mask(channel: ChannelId, interval: u64, key: ChainKey, other: ChainKey) -> ChainKey {
    let pad = hash(Purpose::Mask, channel, interval, key);
    (u64::from_be_bytes(pad) ^ u64::from_be_bytes(other)).to_be_bytes()
}

/// An interval's epoch, and its place in that epoch.
fn split(interval: u64) -> (u64, usize) {
    (interval / INTERVALS, (interval % INTERVALS) as usize)
}

fn halves(anchor: Anchor) -> (ChainKey, ChainKey) {
    (prefix(&anchor), prefix(&anchor[size_of::<ChainKey>()..]))
}

fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the input is longer")
}
