//! What a download shares its line, its air and its links with, and how those are shared out.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The congestion control of a TCP download, as Linux has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rival {
    /// Cubic.
    Cubic,
    /// BBR version 1.
    Bbr,
    /// Reno.
    Reno,
}

/// How a downlink queues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Queuing {
    /// One queue, which drops what finds it full.
    #[default]
    Fifo,
    /// One queue, with CoDel (RFC 8289).
    Codel,
    /// A queue for each flow, with equal shares. Each multicast group is a flow.
    Fq,
    /// The same, with CoDel in each (RFC 8290).
    FqCodel,
}

/// An access point between the line and every device of the home.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wifi {
    /// What the air carries of unicast, at its best.
    pub rate_bps: u64,
    /// The rate at which multicast is sent, in the same air. Without it, multicast is converted to unicast.
    pub basic_rate_bps: Option<u64>,
    /// Whether each device and multicast get equal air time. If not, there is one queue.
    pub fair: bool,
    /// The room of all queues together, in time at `rate_bps`.
    pub buffer: Duration,
    /// Multicast that is not converted is held for beacons this far apart, as it is while any device dozes.
    pub dtim: Option<Duration>,
    /// The share of it that is lost, since nothing acknowledges it.
    pub multicast_loss: f64,
    /// The most of `rate_bps` that a poor signal takes away. The loss is drawn anew about once a second.
    pub fading: f64,
}

impl Wifi {
    /// A steady access point with one queue, which converts multicast.
    pub fn new(rate_bps: u64) -> Self {
        Self {
            rate_bps,
            basic_rate_bps: None,
            fair: false,
            buffer: Duration::from_millis(100),
            dtim: None,
            multicast_loss: 0.0,
            fading: 0.0,
        }
    }

    /// What the air carries of unicast, on average.
    pub fn mean_rate_bps(&self) -> f64 {
        self.rate_bps as f64 * (1.0 - self.fading / 2.0)
    }

    /// What is wrong with these settings, if anything is.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.rate_bps == 0 || self.basic_rate_bps == Some(0) {
            Err("Wi-Fi's rates must be above 0")
        } else if !(0.0..=1.0).contains(&self.multicast_loss) || !(0.0..1.0).contains(&self.fading)
        {
            Err("Wi-Fi's `multicast_loss` is from 0 to 1, and its `fading` from 0 to under 1")
        } else if self.dtim.is_some_and(|dtim| dtim.is_zero()) {
            Err("Wi-Fi's `dtim` must be above 0")
        } else {
            Ok(())
        }
    }
}

/// Like homes whose own traffic crosses a shared link downstream, and reacts to what it meets there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbours {
    /// How many homes.
    pub count: u32,
    /// Each one's own line.
    pub line_bps: u64,
    /// Their servers' congestion control.
    pub control: Rival,
    /// What they do.
    pub activity: Activity,
}

/// What a neighbour does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Activity {
    /// It downloads without end.
    Endless,
    /// It downloads and rests in turn, for random times.
    Spells {
        /// The mean length of a download.
        on: Duration,
        /// The mean length of a rest.
        off: Duration,
    },
    /// It watches an adaptive video.
    Video {
        /// The rate of the best quality.
        best_bps: u64,
    },
}

impl Neighbours {
    /// What is wrong with these settings, if anything is.
    pub fn check(&self) -> Result<(), &'static str> {
        let spell = Duration::from_millis(100)..=Duration::from_secs(24 * 3600);
        match self.activity {
            _ if !(1..=1000).contains(&self.count) => Err("neighbours' `count` is 1 to 1000"),
            _ if self.line_bps == 0 => Err("neighbours' `line` must be above 0"),
            Activity::Video { best_bps: 0 } => Err("neighbours' `video` must be above 0"),
            Activity::Spells { on, off } if !(spell.contains(&on) && spell.contains(&off)) => {
                Err("neighbours' `on` and `off` are 100 ms to 24 hours")
            }
            _ => Ok(()),
        }
    }
}
