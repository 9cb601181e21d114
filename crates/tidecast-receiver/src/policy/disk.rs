//! How long a console's disk takes over each way of getting a title.
//!
//! Every way ends with the same read-back, so that is left out of them all.

/// A slow disk takes about this share of the time to read a span, to move to another place.
const SEEKING: f64 = 0.5;

/// What an application knows of the disk that a download goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpeed {
    /// The bytes a second that it writes in order, with a sync.
    pub write_rate: u64,
    /// The bytes a second that it reads in order.
    pub read_rate: u64,
    /// Whether it is to be spared a second write, by a relay or a sweep. For a sweep, the application
    /// should keep its latest [`ROWS_IN_MEMORY`](crate::ROWS_IN_MEMORY) rows in memory, and decode them from there.
    pub is_slow: bool,
}

/// Each method gives the seconds for so many bytes.
#[derive(Clone, Copy)]
pub(crate) struct Disk {
    /// Bytes a second.
    write_rate: f64,
    read_rate: f64,
    pub is_slow: bool,
    /// The spans that a decode writes in one piece.
    run_spans: f64,
}

impl Disk {
    /// A fast disk waits for the processor. A console's is taken to decode three times what the
    /// fastest line on sale brings, and a decode passes over its bytes three times.
    pub fn new(speed: Option<DiskSpeed>, fastest_line_bps: f64, run_spans: u8) -> Self {
        let most = 3.0 * 3.0 * fastest_line_bps / 8.0;
        let rate = |rate: Option<u64>| rate.map_or(most, |it| most.min(it.max(1) as f64));
        Self {
            write_rate: rate(speed.map(|it| it.write_rate)),
            read_rate: rate(speed.map(|it| it.read_rate)),
            is_slow: speed.is_some_and(|it| it.is_slow),
            run_spans: run_spans.into(),
        }
    }

    pub fn reading(&self, bytes: f64) -> f64 {
        bytes / self.read_rate
    }

    /// Writing a generation's spans.
    pub fn writing(&self, bytes: f64) -> f64 {
        bytes / self.write_rate + self.seeking(bytes) / self.run_spans
    }

    /// Keeping rows, which land in pieces of half a span.
    pub fn keeping(&self, bytes: f64) -> f64 {
        bytes / self.write_rate + 2.0 * self.seeking(bytes)
    }

    /// Reading rows, solving them and writing their blocks. A fast disk waits about as long for the
    /// processor as for its reads.
    pub fn decoding(&self, bytes: f64) -> f64 {
        self.writing(bytes) + self.reading(bytes) * if self.is_slow { 1.0 } else { 2.0 }
    }

    /// Writing blocks that come in order.
    pub fn streaming(&self, bytes: f64) -> f64 {
        bytes / self.write_rate
    }

    fn seeking(&self, bytes: f64) -> f64 {
        if self.is_slow { SEEKING * self.reading(bytes) } else { 0.0 }
    }
}
