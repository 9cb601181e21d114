//! Names a kind of run, such as `steps+wifi` or `swing+consoles=20+link=1200`.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;

/// A kind of home, crowd and shared link. Rates are real ones, before they are scaled.
#[derive(Clone, Debug, PartialEq)]
pub struct Case {
    name: String,
    /// What is special about it.
    pub words: Vec<Word>,
    /// `consoles=N`: the size of the crowd.
    pub consoles: usize,
    /// `edges=N`: the size of the fleet.
    pub edges: usize,
    /// `titles=N`: how many titles the crowd is spread over.
    pub titles: usize,
    /// `link=MBIT`: the shared link's rate.
    pub link_mbit: f64,
    /// `line=MBIT` or `line=LEAST-MOST`: the range from which each line's rate is drawn.
    pub lines_mbit: (f64, f64),
}

/// One feature of every home, or of the shared link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Word {
    /// A shaped line that loses 0.05%, with its delay, bucket and queue drawn from the seed.
    Calm,
    /// The line has 100, 70, 50 or 30% of its rate, each for 10 to 300 s.
    Steps,
    /// The line's rate moves by up to a fifth every 10 s, between a third and all.
    Wander,
    /// The line falls to 2% for 1 to 5 s, about every 100 s.
    Dips,
    /// The application pauses four times, for 10 to 300 s.
    Pauses,
    /// Wi-Fi, which loses 2.5% in spells of 20 ms.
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
    /// Each of three or more edges in turn is dead for 20 s, about every 100 s.
    Killed,
    /// The shared link has 100, 85, 70 or 50% of its rate, each for 10 to 300 s.
    Swing,
    /// The same with 100, 60, 35 or 20%.
    Deep,
    /// The shared link falls to 2% for 20 s, about every 300 s.
    Collapse,
}

impl Case {
    /// Whether it has this feature.
    pub fn has(&self, word: Word) -> bool {
        self.words.contains(&word)
    }

    fn set(&mut self, key: &str, value: &str) -> Option<()> {
        let count = || value.parse().ok().filter(|count| *count > 0);
        let rate =
            |text: &str| text.parse().ok().filter(|mbit: &f64| mbit.is_normal() && *mbit > 0.0);
        match key {
            "consoles" => self.consoles = count()?,
            "edges" => self.edges = count()?,
            "titles" => self.titles = count()?,
            "link" => self.link_mbit = rate(value)?,
            "line" => {
                let (least, most) = value.split_once('-').unwrap_or((value, value));
                self.lines_mbit = (rate(least)?, rate(most)?);
            }
            _ => return None,
        }
        Some(())
    }
}

impl FromStr for Case {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let mut case = Self {
            name: name.into(),
            words: Vec::new(),
            consoles: 1,
            edges: 1,
            titles: 1,
            link_mbit: 100_000.0,
            lines_mbit: (100.0, 1000.0),
        };
        for part in name.split('+') {
            match part.split_once('=') {
                Some((key, value)) => case.set(key, value).ok_or(format!("bad setting: {part}"))?,
                None => case.words.push(Word::from_str(part, false)?),
            }
        }
        if case.has(Word::Killed) {
            case.edges = case.edges.max(3);
        }
        Ok(case)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.name)
    }
}
