//! The four strengths of companion channel. Their figures are wire format, and
//! journal/companion-channels.md has the measurements behind them.

use std::time::Duration;

use minicbor::{Decode, Encode};

/// How much parity a companion carries, and over how long a run of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Protection {
    /// For loss of up to about 1.5%, in short bursts at worst.
    #[n(1)]
    Light = 1,
    /// For loss of up to about 4%, even in spells, as on Wi-Fi.
    #[n(2)]
    Medium = 2,
    /// For scattered loss of up to about 10%, as in a full queue.
    #[n(3)]
    Heavy = 3,
    /// For loss of up to about 20%, as beside a download that does not yield to loss.
    #[n(4)]
    Heaviest = 4,
}

impl Protection {
    /// From the weakest to the strongest.
    pub const ALL: [Self; 4] = [Self::Light, Self::Medium, Self::Heavy, Self::Heaviest];

    /// Its place in [`Self::ALL`].
    pub fn index(self) -> usize {
        self as usize - 1
    }

    /// Parity symbols for each source symbol.
    pub fn share(self) -> f64 {
        f64::from(self.percent()) / 100.0
    }

    /// The longest that a window takes on its channel, unless one block takes longer.
    pub fn window_time(self) -> Duration {
        Duration::from_secs(if self >= Self::Heavy { 2 } else { 4 })
    }

    /// The most bytes in a window. Scattered loss damages every block, and a console must hold
    /// them all until the window ends. So only the companion for spells has long windows on fast channels.
    pub fn window_bytes(self) -> u64 {
        match self {
            Self::Light => 2 << 20,
            Self::Medium => 64 << 20,
            Self::Heavy | Self::Heaviest => 4 << 20,
        }
    }

    pub(super) fn percent(self) -> u32 {
        match self {
            Self::Light => 2,
            Self::Medium => 5,
            Self::Heavy => 13,
            Self::Heaviest => 28,
        }
    }
}
