//! The words from which cases are made.

use clap::ValueEnum;

/// One feature of every home, or of the shared link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Word {
    /// A shaped line that loses 0.05%, with its delay, bucket and queue drawn from the seed.
    Calm,
    /// Nothing is drawn: the line has 10 ms of delay and no loss or bucket, and all else is typical.
    Bare,
    /// The line has 100, 70, 50 or 30% of its rate, each for 10 to 300 s.
    Steps,
    /// The line has 100, 80, 40 or 20% of its rate, each for 3 to 10 s.
    QuickSteps,
    /// The line's rate moves by up to a fifth every 10 s, between a third and all.
    Wander,
    /// The line falls to 2% for 1 to 5 s, about every 100 s.
    Dips,
    /// The application pauses four times, for 10 to 300 s.
    Pauses,
    /// Wi-Fi's loss, of 2.5% in spells of 20 ms, with its batching and jitter but no air time.
    Wifi,
    /// Wi-Fi that loses 0.5%.
    GoodWifi,
    /// Wi-Fi that loses 5%.
    BadWifi,
    /// The line loses 8% at random.
    Lossy,
    /// An old gateway, with 4 groups and leaves that take 2 s.
    Old,
    /// Leaves take 2 s.
    SlowLeave,
    /// A gateway that takes 16 multicast entries, of which a group and each of its sources take one.
    FewEntries,
    /// A gateway that loses 2% of joins and leaves.
    LossyIgmp,
    /// Multicast does not reach the home.
    NoMulticast,
    /// A policer, which has no queue.
    Policed,
    /// A queue of 10 ms.
    Shallow,
    /// A queue of 500 ms.
    Bloated,
    /// Multicast gets only a third of the line.
    Capped,
    /// A Cubic download comes and goes, for 10 to 300 s at a time.
    Cubic,
    /// A BBR download comes and goes.
    Bbr,
    /// A Reno download comes and goes.
    Reno,
    /// The other download stays throughout.
    Stays,
    /// An access point with one queue, which sends multicast at a basic rate. Its air, beacons and fading are drawn.
    PlainAir,
    /// One that gives each device and multicast equal air time.
    FairAir,
    /// One that converts multicast to unicast.
    ConvertingAir,
    /// Any of those three.
    AnyAir,
    /// The line's queue has CoDel.
    Codel,
    /// The line has a queue for each flow.
    Fq,
    /// Each of those has CoDel.
    FqCodel,
    /// Someone plays a game.
    Game,
    /// Someone plays one that comes as an even stream of 8 to 25 Mbit/s.
    CloudGame,
    /// Someone watches an adaptive video of 8 to 25 Mbit/s.
    Video,
    /// Every second console is in the home of the one before, and starts while that one downloads.
    Housemates,
    /// Every second console stops for 400 s, and its watchdog leaves its groups.
    Stopped,
    /// The same, but its whole machine sleeps, so its gateway forgets it after 135 to 260 s.
    Asleep,
    /// Consoles don't try channels.
    UnicastOnly,
    /// Each of three or more edges in turn is dead for 20 s, about every 100 s.
    Killed,
    /// Every edge is without a core for 20 to 700 ms at a time, and a third of the time in all.
    Stuttering,
    /// The shared link has 100, 85, 70 or 50% of its rate, each for 10 to 300 s.
    Swing,
    /// The same with 100, 60, 35 or 20%.
    Deep,
    /// The shared link falls to 2% for 20 s, about every 300 s.
    Collapse,
    /// Neighbours on the shared link download with Cubic, now and then.
    CubicNeighbours,
    /// The same with BBR.
    BbrNeighbours,
    /// Neighbours watch adaptive videos.
    VideoNeighbours,
    /// Shared links carry multicast in a lower-effort class.
    LowerEffort,
    /// A relay with a port of 100 Gbit/s stands above the shared link, and has every title.
    Relay,
}

impl Word {
    pub(super) const NEIGHBOURS: [Self; 3] =
        [Self::CubicNeighbours, Self::BbrNeighbours, Self::VideoNeighbours];
}

/// Every word and setting with its meaning, for a command's help.
pub fn vocabulary() -> String {
    let words = Word::value_variants().iter().filter_map(Word::to_possible_value);
    let words =
        words.map(|w| format!("  {:18}{}\n", w.get_name(), w.get_help().unwrap_or_default()));
    format!(
        "A case is words and settings joined by `+`.\n\nWords:\n{}\n{SETTINGS}",
        words.collect::<String>()
    )
}

const SETTINGS: &str = "\
Settings:
  consoles=N, edges=N, titles=N
  link=MBIT, line=MBIT or line=LEAST-MOST
  fastest=MBIT      The fastest line on sale, which decides the layers
  gb=GB             The title's real length
  scale=N           What bytes and rates are divided by
  queue=MS          The line's and the access point's queue
  basic=MBIT        The access point's basic rate
  skew=MS           Every second group arrives this much later
  disk=KIND         hard-disk, emmc, sata, nvme, or mixed for each in turn
  lab=FILE.toml     A scenario of the lab. It goes only with sample and lower-effort
  sample=N          One in N of that scenario's access links, which the seed picks
";
