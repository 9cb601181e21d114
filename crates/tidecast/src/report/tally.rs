//! Adds the edges' entries up to the figures of a report.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use tidecast_edge::admin::LogEntry;
use tidecast_sender::finished::Ended;
use tidecast_wire::ids::Name;

use crate::spread::{Histogram, Spread};

/// A download with a greater stretch is slow.
pub const SLOW: f64 = 1.5;
/// One whose line needs fewer seconds has no stretch, as its handshake would be most of that.
const SHORTEST_S: f64 = 1.0;
const NO_CAUSE: &str = "the console named no cause";

#[derive(Default)]
pub struct Tally {
    /// Each report that has been counted, and whether its first try was among the entries.
    seen: HashMap<u64, bool>,
    all: Downloads,
    routes: BTreeMap<&'static str, Downloads>,
    links: HashMap<Name, Link>,
}

#[derive(Default)]
struct Downloads {
    count: u64,
    bytes: u64,
    stretches: Histogram,
    causes: BTreeMap<String, u64>,
}

#[derive(Default)]
struct Link {
    downloads: Downloads,
    /// The greatest load that an edge saw, and the link's rate.
    peak: Option<(u64, u64)>,
    /// The greatest load of one download. A short one can end before it has told an edge its layers.
    least_peak_bps: u64,
    /// By how much the sum of its downloads' mean rates changes in each second.
    steps_bps: BTreeMap<u64, f64>,
}

/// Some downloads.
#[derive(Serialize)]
pub struct Group {
    pub downloads: u64,
    pub bytes: u64,
    /// It is absent if all were too short, or knew no line.
    pub stretch: Option<Spread>,
    pub slow: u64,
    /// The commonest first.
    pub causes: Vec<Cause>,
}

#[derive(Serialize)]
pub struct Cause {
    pub cause: String,
    pub downloads: u64,
}

#[derive(Serialize)]
pub struct LinkRow {
    pub name: Name,
    /// It is absent if no edge looked while the link was in use.
    pub rate_bps: Option<u64>,
    /// It is absent if, besides, relays and repeaters sent all of each download.
    pub peak_bps: Option<u64>,
    pub unicast_peak_bps: u64,
    #[serde(flatten)]
    pub group: Group,
}

#[derive(Serialize)]
pub struct Figures {
    #[serde(flatten)]
    pub all: Group,
    pub routes: BTreeMap<&'static str, Group>,
    /// Those with the most slow downloads first.
    pub links: Vec<LinkRow>,
}

impl Tally {
    pub fn add(&mut self, entry: LogEntry) {
        match entry {
            LogEntry::Download { at, download } if self.is_new(&download) => {
                self.add_download(at, &download)
            }
            LogEntry::Download { .. } => {}
            LogEntry::Peaks { links, .. } => {
                for (name, peak_bps, rate_bps) in links {
                    let link = self.links.entry(name).or_default();
                    link.peak = link.peak.max(Some((peak_bps, rate_bps)));
                }
            }
        }
    }

    /// Each download has one first try, as in the edges' own count, and its repeats may have reached other edges.
    fn is_new(&mut self, download: &Ended) -> bool {
        let before = self.seen.get(&download.id).copied();
        self.seen.insert(download.id, download.is_first_try || before == Some(true));
        before.is_none_or(|had_first_try| had_first_try && download.is_first_try)
    }

    fn add_download(&mut self, at: u64, download: &Ended) {
        let routes = download.bytes.named().into_iter();
        let (route, _) = routes.max_by_key(|(_, bytes)| *bytes).expect("there are four");
        self.all.add(download);
        self.routes.entry(route).or_default().add(download);
        let seconds = download.took_ms.div_ceil(1000).clamp(1, at.max(1));
        let mean_bps = 8.0 * download.bare_bytes as f64 / seconds as f64;
        for name in &download.links {
            let link = self.links.entry(name.clone()).or_default();
            link.downloads.add(download);
            link.least_peak_bps = link.least_peak_bps.max(download.load_bps);
            *link.steps_bps.entry(at.saturating_sub(seconds)).or_default() += mean_bps;
            *link.steps_bps.entry(at).or_default() -= mean_bps;
        }
    }

    pub fn figures(self) -> Figures {
        let used = self.links.into_iter().filter(|(_, link)| link.downloads.count > 0);
        let mut links = Vec::from_iter(used.map(|(name, link)| link.row(name)));
        links.sort_by(|a, b| {
            let key = |it: &LinkRow| (it.group.slow, it.group.downloads);
            key(b).cmp(&key(a)).then(a.name.cmp(&b.name))
        });
        let routes = self.routes.into_iter().map(|(route, it)| (route, it.group())).collect();
        Figures { all: self.all.group(), routes, links }
    }
}

impl Link {
    fn row(self, name: Name) -> LinkRow {
        let (mut load_bps, mut unicast_peak_bps) = (0.0, 0.0_f64);
        for step in self.steps_bps.into_values() {
            load_bps += step;
            unicast_peak_bps = unicast_peak_bps.max(load_bps);
        }
        let ((peak_bps, rate_bps), group) = (self.peak.unzip(), self.downloads.group());
        let peak_bps = peak_bps.max(Some(self.least_peak_bps).filter(|bps| *bps > 0));
        LinkRow { name, rate_bps, peak_bps, unicast_peak_bps: unicast_peak_bps as u64, group }
    }
}

impl Downloads {
    fn add(&mut self, download: &Ended) {
        self.count += 1;
        self.bytes = self.bytes.saturating_add(download.bare_bytes);
        let Some(stretch) = stretch(download) else { return };
        self.stretches.add(stretch, 1.0);
        if stretch > SLOW {
            let cause = download.cause.map_or(NO_CAUSE.into(), |it| it.to_string());
            *self.causes.entry(cause).or_default() += 1;
        }
    }

    fn group(self) -> Group {
        let causes = self.causes.into_iter().map(|(cause, downloads)| Cause { cause, downloads });
        let mut causes = Vec::from_iter(causes);
        causes.sort_by_key(|it| std::cmp::Reverse(it.downloads));
        Group {
            downloads: self.count,
            bytes: self.bytes,
            stretch: Some(self.stretches.spread()).filter(|spread| spread.max > 0.0),
            slow: causes.iter().map(|it| it.downloads).sum(),
            causes,
        }
    }
}

/// No download is faster than its line, whatever its console believes of that.
fn stretch(download: &Ended) -> Option<f64> {
    let need_s = 8.0 * download.bare_bytes as f64 / download.line_bps as f64;
    let is_known = download.line_bps > 0 && need_s >= SHORTEST_S;
    is_known.then(|| (download.took_ms as f64 / 1e3 / need_s).max(1.0))
}

#[cfg(test)]
mod tests {
    use tidecast_sender::census::ByRoute;
    use tidecast_wire::reception::Slowness;

    use super::*;

    /// Its line of 8 Mbit/s needs 10 s.
    fn download(id: u64, link: &str, at: u64, seconds: u64, bytes: ByRoute) -> LogEntry {
        let download = Ended {
            id,
            is_first_try: false,
            title: "game".parse().unwrap(),
            links: [link, "root"].map(|it| it.parse().unwrap()).into(),
            took_ms: seconds * 1000,
            bytes,
            bare_bytes: 10_000_000,
            line_bps: 8_000_000,
            load_bps: 0,
            cause: (bytes.relay > 0).then_some(Slowness::Unicast),
        };
        LogEntry::Download { at, download }
    }

    #[test]
    fn equal_reports_are_as_many_downloads_as_they_have_first_tries() {
        let count = |tries: &[bool]| {
            let mut tally = Tally::default();
            for &is_first_try in tries {
                let mut entry = download(1, "east", 9, 2, ByRoute::default());
                let LogEntry::Download { download, .. } = &mut entry else { unreachable!() };
                download.is_first_try = is_first_try;
                tally.add(entry);
            }
            tally.figures().all.downloads
        };
        assert_eq!(
            [&[true, false][..], &[false, true], &[true, false, true]].map(count),
            [1, 1, 2]
        );
    }

    #[test]
    fn a_peak_is_no_lower_than_the_load_of_one_download() {
        let (mut tally, mut entry) =
            (Tally::default(), download(1, "east", 9, 2, ByRoute::default()));
        let LogEntry::Download { download, .. } = &mut entry else { unreachable!() };
        download.load_bps = 40;
        tally.add(entry);
        let links = [("east", 1), ("root", 70)].map(|(it, bps)| (it.parse().unwrap(), bps, 99));
        tally.add(LogEntry::Peaks { titles: Default::default(), links: links.into() });
        let peaks = tally.figures().links.into_iter().map(|link| link.peak_bps);
        assert_eq!(Vec::from_iter(peaks), [Some(40), Some(70)]);
    }

    #[test]
    fn each_download_counts_once_on_its_route_and_its_links() {
        let none = ByRoute::default();
        let (channel, relay) =
            (ByRoute { channel: 9, edge: 1, ..none }, ByRoute { relay: 9, ..none });
        let peak = |bps| LogEntry::Peaks {
            titles: Default::default(),
            links: ["root", "unused"].map(|it| (it.parse().unwrap(), bps, 99)).into(),
        };
        let mut tally = Tally::default();
        for entry in [
            download(1, "east", 110, 10, channel),
            download(1, "east", 112, 10, channel),
            download(2, "east", 120, 10, channel),
            download(3, "west", 125, 20, relay),
            peak(7),
            peak(5),
        ] {
            tally.add(entry);
        }
        let Figures { all, routes, links } = tally.figures();
        assert_eq!((all.downloads, all.slow, routes["channel"].downloads), (3, 1, 2));
        assert_eq!(all.causes[0].cause, Slowness::Unicast.to_string());
        assert!((routes["relay"].stretch.as_ref().unwrap().p50 - 2.0).abs() < 0.01);
        let rows = links.iter().map(|it| (it.name.as_str(), it.peak_bps, it.unicast_peak_bps));
        let expected =
            [("root", Some(7), 12_000_000), ("west", None, 4_000_000), ("east", None, 8_000_000)];
        assert_eq!(Vec::from_iter(rows), expected);
    }
}
