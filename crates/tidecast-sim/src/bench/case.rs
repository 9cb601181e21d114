//! Names a kind of run, such as `steps+wifi` or `swing+consoles=20+link=1200`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use clap::ValueEnum;
use tidecast_fabric::{DriveKind, FolderKind};
use tidecast_wire::layout::MAX_OBJECT_BYTES;

use super::{Size, Word, lab, random_links};

/// The words that also suit a scenario of the lab, and random links.
const GO_WITH_ANY: [&str; 3] = ["lower-effort", "remembers", "misremembers"];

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
    /// `fastest=MBIT`: the fastest line on sale, which decides the layers.
    pub fastest_mbit: Option<f64>,
    /// `gb=GB`: the title's real length, if the case fixes that.
    pub gb: Option<f64>,
    /// `scale=N`: what bytes and rates are divided by, if the case fixes that.
    pub scale: Option<f64>,
    /// `queue=MS`: the line's and the access point's queue.
    pub queue: Option<Duration>,
    /// `basic=MBIT`: the access point's basic rate.
    pub basic_mbit: Option<f64>,
    /// `skew=MS`: how much later every second group arrives.
    pub skew: Duration,
    /// `disk=KIND` or `disk=mixed`: the drives that consoles have, in turn.
    pub drives: Vec<DriveKind>,
    /// `folder=KIND`: what consoles unpack to those drives.
    pub folder: Option<FolderKind>,
    /// `lab=NAME`: a scenario of the lab, which decides all of the above.
    pub lab: Option<Box<tidecast_report::Scenario>>,
    /// `sample=N`: a run has one in so many of that scenario's access links.
    pub sample: usize,
}

impl Case {
    /// Whether it has this feature.
    pub fn has(&self, word: Word) -> bool {
        self.words.contains(&word)
    }

    /// If it has random links, those of one seed, as a scenario file of the lab.
    pub fn scenario_file(&self, seed: u64) -> Option<String> {
        Some(random_links::file(self, self.random_links()?, seed))
    }

    pub(super) fn random_links(&self) -> Option<Word> {
        Word::RANDOM_LINKS.into_iter().find(|word| self.has(*word))
    }

    fn check_random_links(&self) -> Result<(), String> {
        let is_size = |part: &&str| part.starts_with("gb=") || part.starts_with("scale=");
        let others =
            self.name.split('+').filter(|part| !is_size(part) && !GO_WITH_ANY.contains(part));
        if others.count() > 1 {
            return Err(
                "random links go only with `gb`, `scale`, `lower-effort` and a memory".into()
            );
        }
        match (self.gb, self.scale) {
            (Some(gb), _) if !(0.1..=60.0).contains(&gb) => {
                Err("random links take a `gb` from 0.1 to 60".into())
            }
            (_, Some(scale)) if scale > 200.0 => {
                Err("random links take a `scale` of 200 at most".into())
            }
            _ => Ok(()),
        }
    }

    fn check(&self) -> Result<(), String> {
        if self.random_links().is_some() {
            return self.check_random_links();
        }
        let parts = || self.name.split('+');
        let suits_lab = |part: &str| {
            ["lab=", "sample=", "relay"].iter().chain(&GO_WITH_ANY).any(|it| part.starts_with(it))
        };
        let bytes = self.gb.map_or(Size::USUAL.bytes, |gb| gb * 1e9);
        let is_empty = |lab, seed| {
            lab::scenario(lab, self.sample, seed).is_ok_and(|it| it.customers.is_empty())
        };
        let problem = match &self.lab {
            Some(_) if !parts().all(suits_lab) => {
                "`lab` goes only with `sample`, `relay`, `lower-effort` and a memory"
            }
            Some(lab) if (0..self.sample as u64).any(|seed| is_empty(lab, seed)) => {
                "`sample` leaves some seeds no console"
            }
            None if self.sample > 1 => "`sample` needs `lab`",
            _ if bytes > MAX_OBJECT_BYTES as f64 => "`gb` is more than the largest title",
            _ if bytes / self.scale.unwrap_or(Size::USUAL.scale) <= lab::SHORTEST as f64 => {
                "`gb` over `scale` must be more than 1 MiB"
            }
            _ if Word::NEIGHBOURS.iter().any(|it| self.has(*it))
                && !parts().any(|it| it.starts_with("link=")) =>
            {
                "neighbours need `link`"
            }
            _ => return Ok(()),
        };
        Err(problem.into())
    }

    fn set(&mut self, key: &str, value: &str) -> Option<()> {
        let count = || value.parse().ok().filter(|count| *count > 0);
        let rate =
            |text: &str| text.parse().ok().filter(|mbit: &f64| mbit.is_normal() && *mbit > 0.0);
        let time = || value.parse::<u16>().ok().map(|millis| Duration::from_millis(millis.into()));
        match key {
            "consoles" => self.consoles = count()?,
            "edges" => self.edges = count()?,
            "titles" => self.titles = count()?,
            "link" => self.link_mbit = rate(value)?,
            "fastest" => self.fastest_mbit = Some(rate(value)?),
            "gb" => self.gb = Some(rate(value)?),
            "scale" => self.scale = Some(rate(value).filter(|scale| *scale >= 1.0)?),
            "queue" => self.queue = Some(time()?),
            "basic" => self.basic_mbit = Some(rate(value)?),
            "skew" => self.skew = time()?,
            "sample" => self.sample = count()?,
            "disk" if value == "mixed" => self.drives = DriveKind::ALL.into(),
            "disk" => self.drives = vec![DriveKind::ALL.into_iter().find(|it| it.name() == value)?],
            "folder" => {
                self.folder = Some(FolderKind::ALL.into_iter().find(|it| it.name() == value)?)
            }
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
            fastest_mbit: None,
            gb: None,
            scale: None,
            queue: None,
            basic_mbit: None,
            skew: Duration::ZERO,
            drives: Vec::new(),
            folder: None,
            lab: None,
            sample: 1,
        };
        for part in name.split('+') {
            match part.split_once('=') {
                Some(("lab", name)) => {
                    case.lab = Some(lab::load(name).map_err(|why| format!("{name}: {why}"))?.into())
                }
                Some((key, value)) => case.set(key, value).ok_or(format!("bad setting: {part}"))?,
                None => case.words.push(Word::from_str(part, false)?),
            }
        }
        case.check()?;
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
