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
    /// Joins and leaves both take 2 to 3 s.
    SlowJoins,
    /// An old querier makes the router ignore joins and leaves. The line then falls to between 50 and 70%.
    StuckLeaves,
    /// From early in the download, the line carries each channel packet twice.
    Doubled,
    /// From 20 to 30% of packets come 10 ms late, as over two bonded paths.
    Reordering,
    /// Wi-Fi that hands packets over in batches, 100 to 300 ms apart.
    Batching,
    /// The console dials by IPv6 first, which comes through a tunnel with 4% of the line's rate and no multicast.
    PoorFamily,
    /// Each two consoles have another of the kinds of home that the rows under `lone/` have.
    AnyHome,
    /// Each console remembers an earlier download, when its line and links were idle.
    Remembers,
    /// The same, but the line then had between a third and three times its rate.
    Misremembers,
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
    /// Random links: two with 14 to 40 homes each, whose room swings between a fifth and nine tenths.
    CrowdedLinks,
    /// Random links: the same two, with a fifth to a half of their room from before the first console comes.
    FullLinks,
    /// Random links: eight with 4 to 9 homes each, which want 4 to 10 titles.
    SeveralTitles,
    /// Random links: two with 6 to 16 homes each, and neighbours' TCP and video.
    BusyNeighbours,
    /// Random links: one with 24 homes, and room for six of the fastest lines.
    WideLink,
    /// Random links: one with 14 to 40 homes, which falls to between 0.3 and 5% for 25 s.
    CollapsingLink,
}

impl Word {
    pub(super) const NEIGHBOURS: [Self; 3] =
        [Self::CubicNeighbours, Self::BbrNeighbours, Self::VideoNeighbours];
    /// Each of these decides the links, the titles and the homes.
    pub(super) const RANDOM_LINKS: [Self; 6] = [
        Self::CrowdedLinks,
        Self::FullLinks,
        Self::SeveralTitles,
        Self::BusyNeighbours,
        Self::WideLink,
        Self::CollapsingLink,
    ];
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
  folder=KIND       packs or loose-files: what consoles that have a disk unpack the title to
  scale=N           What bytes and rates are divided by
  queue=MS          The line's and the access point's queue
  basic=MBIT        The access point's basic rate
  skew=MS           Every second group arrives this much later
  disk=KIND         hard-disk, emmc, sata, nvme, or mixed for each in turn
  lab=FILE.toml     A scenario of the lab. It goes only with sample, relay, lower-effort and the words for memory
  sample=N          One in N of that scenario's access links, which the seed picks

A word for random links goes only with gb, scale, lower-effort and those. It has gb=4 and scale=50 by default.
";
