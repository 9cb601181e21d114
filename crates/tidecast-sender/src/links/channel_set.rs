//! A set of one title's channels.

use minicbor::{Decode, Encode};
use tidecast_wire::catalogue::MAX_CHANNELS;
use tidecast_wire::ids::ChannelIndex;

const WORDS: usize = MAX_CHANNELS / 64;

/// Some of a title's channels, as a bitmap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct ChannelSet([u64; WORDS]);

impl ChannelSet {
    /// Whether the channel is in the set.
    pub fn contains(&self, channel: ChannelIndex) -> bool {
        self.0.get(usize::from(channel / 64)).is_some_and(|word| word >> (channel % 64) & 1 == 1)
    }

    /// Adds a channel of a title, which has at most [`MAX_CHANNELS`].
    pub fn insert(&mut self, channel: ChannelIndex) {
        self.0[usize::from(channel / 64)] |= 1 << (channel % 64);
    }

    /// Whether it has no channel.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The channels in either set.
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    /// The channels that are not in the other set.
    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    /// The channels, lowest first.
    pub fn iter(self) -> impl Iterator<Item = ChannelIndex> {
        (0..).step_by(64).zip(self.0).flat_map(|(first, mut word): (ChannelIndex, u64)| {
            std::iter::from_fn(move || {
                let bit = (word != 0).then(|| word.trailing_zeros())?;
                word &= word - 1;
                Some(first + bit as ChannelIndex)
            })
        })
    }
}

impl FromIterator<ChannelIndex> for ChannelSet {
    fn from_iter<I: IntoIterator<Item = ChannelIndex>>(channels: I) -> Self {
        let mut set = Self::default();
        channels.into_iter().for_each(|channel| set.insert(channel));
        set
    }
}
