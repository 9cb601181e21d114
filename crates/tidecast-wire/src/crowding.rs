//! What consoles and edges tell each other of a shared link that may carry less than the map says.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::layer_set::LayerSet;

/// A link is clear this long after edges close layers. Word takes up to a second to reach the
/// consoles, and their leaves may take two more.
pub const SETTLING: Duration = Duration::from_millis(3200);

/// Trouble is news again once what gets through falls to this share of what did.
pub const WORSE: f64 = 0.75;

/// What a console has seen of its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct PathReport {
    /// The layers that it makes its links carry.
    #[cbor(n(0), default, skip_if = "is_default")]
    pub held: LayerSet,
    /// Whether it has met the limit of its own line.
    #[cbor(n(1), default, skip_if = "is_default")]
    pub has_found_line: bool,
    /// Whether its leaves may be slow.
    #[cbor(n(2), default, skip_if = "is_default")]
    pub leaves_slowly: bool,
    /// Only a witness gives this, and only if it can tell.
    #[n(3)]
    pub testimony: Option<Testimony>,
    /// Its latest trial, if it has not told of that yet.
    #[n(4)]
    pub trial: Option<Trial>,
}

impl PathReport {
    /// The share that gets through, if its testimony is not [`Testimony::Calm`].
    pub fn trouble(&self) -> Option<f64> {
        match self.testimony? {
            Testimony::Calm => None,
            Testimony::Trouble { carried, .. } => Some(f64::from(carried) / 1e3),
        }
    }
}

/// Whether a console's path carries a rate that it has carried before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub enum Testimony {
    /// It does.
    #[n(0)]
    Calm,
    /// It meets a standing queue, or loses much.
    #[n(1)]
    Trouble {
        /// The thousandths that get through.
        #[n(0)]
        carried: u16,
        /// How long the queue is, or 0 if none shows clearly.
        #[n(1)]
        queue_ms: u16,
    },
}

/// What came of a moment for which a console held layers that its links have closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub enum Trial {
    /// It got no more than before, though its line has carried more.
    #[n(0)]
    NoRoom,
    /// It got more.
    #[n(1)]
    Gained {
        /// All that it held.
        #[n(0)]
        layers: LayerSet,
        /// The thousandths that got through.
        #[n(1)]
        carried: u16,
        /// Whether its line has carried more, so that the rest was lost on a link.
        #[n(2)]
        met_link: bool,
    },
}

/// What an edge knows of a console's links, and asks it to find out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct LinkAdvice {
    /// Layers of the first channel that are closed, though higher ones are open.
    #[cbor(n(0), default, skip_if = "is_default")]
    pub gaps: LayerSet,
    /// For so many milliseconds, congestion is a link's, and the edges are dealing with it.
    #[cbor(n(1), default, skip_if = "is_default")]
    pub full_ms: u16,
    /// Whether the console is to report a new queue at once.
    #[cbor(n(2), default, skip_if = "is_default")]
    pub is_witness: bool,
    /// Whether a link is too short for all its titles, so that the edge needs to know the console's line soon.
    #[cbor(n(3), default, skip_if = "is_default")]
    pub is_short: bool,
    /// The closed layers that it may hold in a [`Trial`].
    #[cbor(n(4), default, skip_if = "is_default")]
    pub on_trial: LayerSet,
    /// The mean time between its trials, in milliseconds.
    #[cbor(n(5), default, skip_if = "is_default")]
    pub trial_gap_ms: u32,
    /// Whether a link has lately been full, so that new congestion is likely to be its too.
    #[cbor(n(6), default, skip_if = "is_default")]
    pub is_crowded: bool,
    /// Whether a link carries channels in a lower-effort class.
    #[cbor(n(7), default, skip_if = "is_default")]
    pub lower_effort: bool,
    /// While a link is full, the thousandths that it was last found to lose.
    #[cbor(n(8), default, skip_if = "is_default")]
    pub lost: u16,
    /// The queue that it was last found to have, in milliseconds.
    #[cbor(n(9), default, skip_if = "is_default")]
    pub queue_ms: u16,
    /// For how many milliseconds it has had that loss or queue already.
    #[cbor(n(10), default, skip_if = "is_default")]
    pub age_ms: u16,
}

/// Whether a field need not be sent.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
