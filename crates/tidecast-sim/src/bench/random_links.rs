//! Draws links, titles and homes from a seed, as a scenario file that the lab can play too.
//!
//! The numbers here are a fiftieth of real ones, with titles of about 4 GB. `scale` and `gb` change those.

use std::fmt::Write;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use super::{Case, Word};
use crate::Scenario;
use crate::scenario::{between, pick};

/// What bytes and rates are divided by, unless the case says.
const USUAL_SCALE: f64 = 50.0;
/// The first title's mean length before scaling, unless the case says.
const USUAL_GB: f64 = 4.0;
/// When links collapse, and for how many seconds. Every console has its rate by then.
const COLLAPSE: (u32, u32) = (35, 25);

/// The homes of one of a scenario's eight crowds.
#[derive(Clone, Copy, PartialEq)]
enum Homes {
    Wired,
    /// Wired, on nearly the fastest line on sale.
    Fast,
    Wifi,
    Policed,
    /// Beside another download, by this congestion control.
    Beside(&'static str),
}

const CROWDS: [Homes; 8] = [
    Homes::Wired,
    Homes::Fast,
    Homes::Wired,
    Homes::Wired,
    Homes::Wifi,
    Homes::Policed,
    Homes::Beside("cubic"),
    Homes::Beside("bbr"),
];

struct Draw {
    kind: Word,
    rng: SmallRng,
    /// What rates and sizes are multiplied by.
    finer: f64,
    /// What sizes and the arrivals' times are multiplied by.
    longer: f64,
    links: u32,
    fastest_mbit: f64,
    /// How many consoles want each title, in proportion.
    popularity: Vec<f64>,
    file: String,
}

macro_rules! put {
    ($draw:ident, $($line:tt)*) => {{
        let line = format!($($line)*);
        writeln!($draw.file, "{line}").expect("a string takes any text")
    }};
}

/// The scenario file of one seed, where `kind` is one of [`Word::RANDOM_LINKS`].
pub(super) fn file(case: &Case, kind: Word, seed: u64) -> String {
    let mut rng = Scenario::calm(seed).generator(&format!("{kind:?}"));
    let (links, homes_on_each, titles) = match kind {
        Word::SeveralTitles => (8, 4..=9, rng.random_range(4..=10)),
        Word::BusyNeighbours => (2, 6..=16, pick(&mut rng, &[1, 2, 2])),
        Word::WideLink => (1, 24..=24, pick(&mut rng, &[1, 2, 2])),
        Word::CollapsingLink => (1, 14..=40, 1),
        _ => (2, 14..=40, pick(&mut rng, &[1, 2, 2])),
    };
    let zipf = if kind == Word::SeveralTitles { 0.8 } else { 3.3 };
    let homes = links * rng.random_range(homes_on_each);
    let mut draw = Draw {
        kind,
        finer: USUAL_SCALE / case.scale.unwrap_or(USUAL_SCALE),
        longer: case.gb.unwrap_or(USUAL_GB) / USUAL_GB,
        links,
        fastest_mbit: pick(&mut rng, &[16.0, 20.0, 25.0]),
        popularity: (1..=titles).map(|rank| f64::from(rank).powf(-zipf)).collect(),
        file: String::new(),
        rng,
    };
    // TOML's integers are signed.
    put!(draw, "name = \"random-{seed}\"\nseed = {}", seed % (1 << 63));
    put!(draw, "time_limit = \"{:.0}s\"", (600.0 * draw.longer).clamp(600.0, 86_400.0));
    draw.fleet();
    draw.titles();
    draw.access_links(case.has(Word::LowerEffort));
    draw.crowds(homes);
    draw.link_events();
    draw.line_events();
    draw.file
}

impl Draw {
    fn fleet(&mut self) {
        let [slowest, fastest] = [1.0, self.fastest_mbit].map(|mbit| self.rate(mbit));
        put!(self, "\n[fleet]\nedges = 3\nslowest_line = {slowest}\nfastest_line = {fastest}");
    }

    fn titles(&mut self) {
        for title in 0..self.popularity.len() {
            let megabytes = match title {
                // The fastest line is still downloading 45 s after the collapse.
                _ if self.kind == Word::CollapsingLink => self.fastest_mbit * 10.0,
                0 => self.rng.random_range(60.0..100.0),
                _ => self.rng.random_range(35.0..90.0),
            };
            let size = (megabytes * self.longer * self.finer).round().max(2.0);
            put!(self, "\n[[object]]\nname = \"title-{title}\"\nsize = \"{size}MB\"");
        }
    }

    fn access_links(&mut self, lower_effort: bool) {
        let fastest_lines = match self.kind {
            Word::WideLink => 6.0,
            Word::SeveralTitles => self.rng.random_range(1.4..2.6),
            _ => self.rng.random_range(1.4..2.4),
        };
        let [backbone, access] =
            [1000.0, (fastest_lines * self.fastest_mbit).round()].map(|mbit| self.rate(mbit));
        put!(self, "\n[[link]]\nname = \"backbone\"\nrate = {backbone}");
        put!(self, "\n[[link]]\nname = \"node\"\nparent = \"backbone\"\ncount = {}", self.links);
        put!(self, "rate = {access}\ndelay = \"2ms\"\nlower_effort = {lower_effort}");
        put!(self, "buffer = \"{}ms\"", pick(&mut self.rng, &[15, 30, 50, 80]));
        if self.kind != Word::BusyNeighbours {
            return;
        }
        let spells = "on = \"20s\", off = \"40s\"";
        put!(self, "neighbours = [");
        for (counts, line_mbit, activity) in [
            (10..=30, 4.0, format!("video = {}", self.rate(0.4))),
            (4..=10, 5.0, spells.to_owned()),
            (1..=3, 7.0, format!("tcp = \"bbr\", {spells}")),
        ] {
            let (count, line) = (self.rng.random_range(counts), self.rate(line_mbit));
            put!(self, "  {{ count = {count}, line = {line}, {activity} }},");
        }
        put!(self, "]");
    }

    fn crowds(&mut self, homes: u32) {
        let shares = CROWDS.map(|kind| {
            let usual = if matches!(kind, Homes::Wired | Homes::Fast) { 1.0 } else { 0.45 };
            usual * self.rng.random_range(0.7..1.3)
        });
        let slow_leaves = match self.kind {
            Word::CollapsingLink => 1.0,
            _ => pick(&mut self.rng, &[0.2, 0.6, 1.0]),
        };
        // Another download in the home would hide what these two kinds are drawn to show.
        let has_rivals = !matches!(self.kind, Word::SeveralTitles | Word::CollapsingLink);
        for (number, (kind, share)) in CROWDS.into_iter().zip(shares).enumerate() {
            let consoles = (f64::from(homes) * share / shares.iter().sum::<f64>()).round().max(1.0);
            put!(self, "\n[[crowd]]\nname = \"homes-{number}\"\nunder = \"node\"");
            put!(self, "consoles = {consoles}");
            self.wishes(consoles as usize);
            self.line(match kind {
                Homes::Beside(_) if !has_rivals => Homes::Wired,
                kind => kind,
            });
            if self.rng.random_bool(slow_leaves) {
                put!(self, "leave_delay = \"2s\"");
            }
        }
    }

    /// What a crowd wants, and when.
    fn wishes(&mut self, consoles: usize) {
        let mut weights = self.popularity.clone();
        // Shares would give every small crowd the same few titles, so each console draws its own.
        if self.kind == Word::SeveralTitles || consoles < weights.len() {
            let titles = WeightedIndex::new(&weights).expect("every title has a weight");
            weights.fill(0.0);
            (0..consoles).for_each(|_| weights[self.rng.sample(&titles)] += 1.0);
        }
        let total: f64 = weights.iter().sum();
        let wanted = weights.iter().enumerate().filter(|(_, weight)| **weight > 0.0);
        let shares = wanted.map(|(title, weight)| format!("title-{title} = {:?}", weight / total));
        put!(self, "wants = {{ {} }}", Vec::from_iter(shares).join(", "));
        let over = match self.kind {
            Word::CollapsingLink => 10.0,
            _ => self.longer * self.rng.random_range(30.0..100.0),
        };
        let shape = pick(&mut self.rng, &["even", "front-loaded"]);
        put!(self, "arrive = {{ over = \"{over:.0}s\", shape = \"{shape}\" }}");
    }

    fn line(&mut self, kind: Homes) {
        let of_fastest = if kind == Homes::Fast { 0.8..0.95 } else { 0.25..0.8 };
        let least = self.fastest_mbit * self.rng.random_range(of_fastest);
        let most = self.fastest_mbit.min(least * self.rng.random_range(1.0..2.2));
        put!(self, "line = {{ min = {}, max = {} }}", self.rate(least), self.rate(most));
        let rng = &mut self.rng;
        let (bucket, buffer) = match kind {
            Homes::Policed => (60, 0),
            _ => (pick(rng, &[10, 25, 50, 100]), pick(rng, &[20, 50, 100, 250])),
        };
        for (key, millis) in [
            ("delay", rng.random_range(3..=12)),
            ("batch", pick(rng, &[1, 2, 4])),
            ("jitter", pick(rng, &[1, 2, 3])),
            ("bucket", bucket),
            ("buffer", buffer),
        ] {
            put!(self, "{key} = \"{millis}ms\"");
        }
        match kind {
            Homes::Wifi => {
                put!(self, "loss = 0.015\nburst_time = \"25ms\"\njoin_delay = \"100ms\"")
            }
            // The usual loss would hold TCP far below its share.
            Homes::Beside(control) => put!(self, "loss = 0.00001\nrival = \"{control}\""),
            _ => put!(self, "loss = 0.0005"),
        }
    }

    fn link_events(&mut self) {
        match self.kind {
            Word::CrowdedLinks => self.swings(),
            Word::FullLinks => (0..self.links).for_each(|link| {
                let room = self.rng.random_range(0.2..0.5);
                self.link_event(link, 0, 86_400, room);
            }),
            Word::CollapsingLink => {
                let room = between((0.003, 0.05), self.rng.random());
                self.link_event(0, COLLAPSE.0, COLLAPSE.1, room);
            }
            _ => {}
        }
    }

    /// Each link's room changes in spells, and keeps some memory of the last.
    fn swings(&mut self) {
        let (least, spell) = (self.rng.random_range(0.2..0.35), self.rng.random_range(8.0..25.0));
        for link in 0..self.links {
            let (mut at, mut room) = (1, self.rng.random_range(least..0.9_f64));
            while f64::from(at) < 220.0 * self.longer {
                let lasts = (spell * self.rng.random_range(0.5..1.5_f64)).round() as u32;
                // It overlaps the next, so that the link is never empty between them.
                self.link_event(link, at, lasts + 1, room);
                at += lasts;
                room = 0.4 * room + 0.6 * self.rng.random_range(least..0.85);
            }
        }
    }

    fn link_event(&mut self, link: u32, at: u32, lasts: u32, room: f64) {
        put!(self, "\n[[event]]\nat = \"{at}s\"\nfor = \"{lasts}s\"\ndo = \"rate\"");
        put!(self, "link = \"node.{link}\"\nfactor = {room:.4}");
    }

    /// Some lines of the first crowd slow down for a while.
    fn line_events(&mut self) {
        let most = if self.kind == Word::CollapsingLink { 0 } else { 12 };
        for _ in 0..self.rng.random_range(0..=most) {
            let at = self.longer * self.rng.random_range(5.0..90.0);
            let (lasts, factor) =
                (self.rng.random_range(4..=25), self.rng.random_range(0.45..0.85));
            put!(self, "\n[[event]]\nat = \"{at:.0}s\"\nfor = \"{lasts}s\"\ndo = \"rate\"");
            put!(self, "crowd = \"homes-0\"\nshare = 0.4\nfactor = {factor:.2}");
        }
    }

    fn rate(&self, mbit: f64) -> String {
        format!("\"{:.0}kbit\"", 1000.0 * mbit * self.finer)
    }
}
