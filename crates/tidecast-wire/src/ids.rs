//! The names of objects, edges, consoles and channels.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Decoder, Encode, decode};
use serde::{Deserialize, Serialize};

/// An object's identity: the BLAKE3 hash of its bytes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct ObjectId(#[cbor(with = "minicbor::bytes")] pub [u8; 32]);

impl ObjectId {
    /// The hash of no bytes.
    pub fn of_nothing() -> Self {
        Self(blake3::hash(&[]).into())
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for ObjectId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| "a BLAKE3 hash is 64 hex digits")
    }
}

/// An edge's place in the fleet. A machine that replaces it takes the same one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct EdgeId(pub u16);

impl fmt::Display for EdgeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a channel packet carries in place of a connection ID.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct ChannelId(#[cbor(with = "minicbor::bytes")] pub [u8; 8]);

/// The bits of an ID's last byte that hold the layer's index. They are zero in a channel's ID.
const LAYER_BITS: u8 = 0x0f;

/// The ID in the packets of one of a channel's layers. Layer 0 has the channel's own.
pub fn layer_id(mut channel: ChannelId, layer: LayerIndex) -> ChannelId {
    channel.0[7] = channel.0[7] & !LAYER_BITS | layer & LAYER_BITS;
    channel
}

/// The channel and layer that the ID in a packet stands for.
pub fn split_layer_id(id: ChannelId) -> (ChannelId, LayerIndex) {
    (layer_id(id, 0), id.0[7] & LAYER_BITS)
}

/// A channel's place in its title's plan.
pub type ChannelIndex = u16;

/// A layer's place in its channel.
pub type LayerIndex = u8;

/// A block's place in its object.
pub type BlockIndex = u32;

/// The name of a title or a console: 1 to 128 bytes of UTF-8 with no control characters.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, Encode)]
#[cbor(transparent)]
#[serde(try_from = "String")]
pub struct Name(String);

/// A part's name is its build's, this mark, and so many digits of its own hash.
const PART_MARK: &str = "/@";
const PART_DIGITS: usize = 16;

/// A console's identity, as its token states it.
pub type ConsoleId = Name;

/// Why a text is not a [`Name`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// It is empty or too long.
    #[error("a name takes 1 to {max} bytes, and this one has {0}", max = Name::MAX_BYTES)]
    Length(usize),
    /// It has a control character.
    #[error("a name can't contain the control character {0:?}")]
    Control(char),
}

impl Name {
    /// The longest name.
    pub const MAX_BYTES: usize = 128;

    /// What [`Self::part`] adds to a name.
    pub const PART_SUFFIX_BYTES: usize = PART_MARK.len() + PART_DIGITS;

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The name of a title that carries some of this build, unless that would be too long.
    pub fn part(&self, object: ObjectId) -> Option<Self> {
        format!("{self}{PART_MARK}{:.PART_DIGITS$}", object.to_string()).try_into().ok()
    }

    /// Whether this is such a name.
    pub fn is_part(&self) -> bool {
        self.whole() != self.0
    }

    /// The build that this is a part of.
    pub fn owner(&self) -> Option<Self> {
        self.is_part().then(|| self.whole().parse().ok())?
    }

    /// The name of the part that lists what to preload, for this build or this branch's next.
    pub fn preview(&self) -> Option<Self> {
        self.part(ObjectId([0; 32]))
    }

    /// Whether this is such a name.
    pub fn is_preview(&self) -> bool {
        self.is_part() && self.0.bytes().rev().take(PART_DIGITS).all(|digit| digit == b'0')
    }

    /// Whether this title only lists a build's parts, as its index and its preview do. Every check for an update
    /// fetches one, so that is no download of the build.
    pub fn is_listing(&self, is_build: impl FnOnce(&Self) -> bool) -> bool {
        self.is_preview() || is_build(self)
    }

    /// The name of the build that this is a part of, or else this name.
    pub fn whole(&self) -> &str {
        let is_hash =
            |it: &str| it.len() == PART_DIGITS && it.bytes().all(|b| b.is_ascii_hexdigit());
        self.0.rsplit_once(PART_MARK).filter(|(_, end)| is_hash(end)).map_or(&self.0, |it| it.0)
    }

    /// The name up to its first digit. Versions up to 0.6 took builds with the same one for versions of one game.
    pub fn stem(&self) -> &str {
        self.0.split(|letter: char| letter.is_ascii_digit()).next().unwrap_or_default()
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        if text.is_empty() || text.len() > Self::MAX_BYTES {
            return Err(NameError::Length(text.len()));
        }
        match text.chars().find(|c| c.is_control()) {
            Some(control) => Err(NameError::Control(control)),
            None => Ok(Self(text)),
        }
    }
}

impl<C> Decode<'_, C> for Name {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        decoder.str()?.parse().map_err(decode::Error::custom)
    }
}

impl FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
