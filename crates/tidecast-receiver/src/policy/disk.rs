//! How long a console's disk takes over each way of getting a title.
//!
//! Each cost is a multiple of the time to write the same bytes in order. They are rough, and lie
//! between those of a hard disk, eMMC and a SATA drive.

/// Keeping rows, which land in many places.
const KEEPING: f64 = 1.5;
/// Reading rows, writing their blocks, and reading those back.
const DECODING: f64 = 3.0;
/// Writing the blocks of a sweep, and reading them back.
const SWEEPING: f64 = 2.0;
/// The same for blocks that come in order.
const STREAMING: f64 = 1.5;

/// What an application knows of the disk that a download goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpeed {
    /// The bytes a second that it writes in order, with a sync.
    pub write_rate: u64,
    /// Whether it is to be spared a second write, by a relay or a sweep. For a sweep, the application
    /// should keep its latest [`ROWS_IN_MEMORY`](crate::ROWS_IN_MEMORY) rows in memory, and decode them from there.
    pub is_slow: bool,
}

/// Each method gives the seconds for so many bytes.
#[derive(Clone, Copy)]
pub(crate) struct Disk {
    /// Bytes a second.
    rate: f64,
    pub is_slow: bool,
}

impl Disk {
    /// A fast disk waits for the processor. A console's is taken to decode three times what the
    /// fastest line on sale brings.
    pub fn new(speed: Option<DiskSpeed>, fastest_line_bps: f64) -> Self {
        let most = 3.0 * DECODING * fastest_line_bps / 8.0;
        Self {
            rate: speed.map_or(most, |it| most.min(it.write_rate.max(1) as f64)),
            is_slow: speed.is_some_and(|it| it.is_slow),
        }
    }

    pub fn keeping(&self, bytes: f64) -> f64 {
        KEEPING * bytes / self.rate
    }

    pub fn decoding(&self, bytes: f64) -> f64 {
        DECODING * bytes / self.rate
    }

    pub fn sweeping(&self, bytes: f64) -> f64 {
        SWEEPING * bytes / self.rate
    }

    pub fn streaming(&self, bytes: f64) -> f64 {
        STREAMING * bytes / self.rate
    }
}
