//! Some of a channel's layers.

use std::ops::{BitAnd, BitOr};

use minicbor::{Decode, Encode};

use crate::catalogue::{LayerIndex, MAX_LAYERS};

/// A bit for each layer, of which the lowest is layer 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct LayerSet(#[n(0)] u16);

impl LayerSet {
    /// No layer.
    pub const NONE: Self = Self(0);

    /// So many of the first layers.
    #[inline]
    pub fn first(layers: LayerIndex) -> Self {
        Self(((1_u32 << layers.min(MAX_LAYERS as LayerIndex)) - 1) as u16)
    }

    /// How many of the first layers it takes to have all of these.
    #[inline]
    pub fn height(self) -> u8 {
        (u16::BITS - self.0.leading_zeros()) as u8
    }

    /// Whether it has this layer.
    #[inline]
    pub fn contains(self, layer: LayerIndex) -> bool {
        self.0 >> layer & 1 == 1
    }

    /// Whether it has none.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Lowest first.
    pub fn iter(self) -> impl DoubleEndedIterator<Item = LayerIndex> {
        (0..MAX_LAYERS as LayerIndex).filter(move |layer| self.contains(*layer))
    }

    /// The joins and leaves that it takes to hold `other` instead.
    pub fn changes_to(self, other: Self) -> u32 {
        (self.0 ^ other.0).count_ones()
    }

    /// Its bits, those of the first eight layers first.
    #[inline]
    pub fn to_bytes(self) -> [u8; 2] {
        self.0.to_le_bytes()
    }

    /// How many it has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// These and one more.
    #[inline]
    pub fn with(self, layer: LayerIndex) -> Self {
        Self(self.0 | 1 << layer)
    }

    /// Those of these that `other` lacks.
    #[inline]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOr for LayerSet {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for LayerSet {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}
