//! An edge's log of the downloads that finished at it, and of its links' peaks. `tidecast report` reads every edge's.
//!
//! Each line is one JSON entry. Nothing rests on it, so it is never synced, and a line that a crash has torn is skipped.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tidecast_fleet::Fleet;
use tidecast_sender::finished::Ended;
use tidecast_sender::links::{LinkStatus, Outcomes};
use tidecast_wire::ids::Name;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Stats;
use crate::shard::cpu_time;

/// The older file, and the one that is being written.
const FILES: [&str; 2] = ["downloads.old.jsonl", "downloads.jsonl"];
/// The peaks of the period that is under way. It is replaced whenever one rises, and outlasts a kill.
const OPEN_PEAKS: &str = "peaks.json";
/// A file of this size becomes the older one. It holds about 400,000 downloads.
const FILE_BYTES: u64 = 128 << 20;
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A large map is sampled less often, so that this takes a hundredth of a core.
const REST_PER_SAMPLE: u32 = 100;
/// Peaks go into the log this often, and when the last download has ended.
const PERIOD: Duration = Duration::from_mins(5);
const LINKS_IN_AN_ENTRY: usize = 100;

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogEntry {
    /// A download that has finished.
    Download {
        /// When, in seconds since 1970.
        at: u64,
        /// Its figures.
        download: Ended,
    },
    /// The most that some links carried in a period, of all titles together.
    Peaks {
        /// The titles that were downloaded in that period. A build stands for its parts.
        titles: BTreeSet<Name>,
        /// Each link's name, the most bits a second that it carried, and its rate in the map.
        links: Vec<(Name, u64, u64)>,
    },
}

pub(crate) struct DownloadLog {
    fleet: Fleet,
    stats: Arc<Stats>,
    writer: Mutex<Writer>,
}

struct Writer {
    folder: PathBuf,
    /// Whether the peaks that the last run left open are in the log.
    has_recovered: bool,
    period: Period,
}

#[derive(Default)]
struct Period {
    began: Option<Instant>,
    titles: BTreeSet<Name>,
    peaks: HashMap<Name, Peak>,
    is_unsaved: bool,
}

#[derive(Default)]
struct Peak {
    most_bps: u64,
    rate_bps: u64,
}

impl DownloadLog {
    pub fn new(folder: &Path, fleet: Fleet, stats: Arc<Stats>) -> Self {
        Self { fleet, stats, writer: Writer::new(folder).into() }
    }

    /// Runs for as long as the edge does.
    pub async fn keep(self: Arc<Self>) {
        let mut is_failing = false;
        loop {
            let log = self.clone();
            let work = move || {
                // A wait for a core or a lock costs nothing, and must not put off the next sample.
                let began = cpu_time();
                log.sample();
                let written = log.write(false);
                (cpu_time().saturating_sub(began), written)
            };
            let (took, written) = spawn_blocking(work).await.expect("it does not panic");
            if let (Err(cause), false) = (&written, is_failing) {
                tracing::warn!("can't write the log of downloads: {cause}");
            }
            is_failing = written.is_err();
            sleep(SAMPLE_EVERY.max(took * REST_PER_SAMPLE).min(PERIOD / 10)).await;
        }
    }

    /// Every entry about a title, up to now. It blocks.
    pub fn about(
        &self,
        title: &Name,
    ) -> io::Result<impl Iterator<Item = io::Result<LogEntry>> + use<>> {
        // A disk that is full can still be read.
        self.write(true).ok();
        read(&self.writer().folder, title)
    }

    fn sample(&self) {
        let catalogue = self.fleet.catalogue().borrow().clone();
        let wanted = catalogue.titles.iter().filter(|(_, it)| self.stats.downloads(it.id()) > 0);
        let wanted = wanted.filter(|(name, _)| !name.is_listing(|it| catalogue.is_build(it)));
        let titles = BTreeSet::from_iter(wanted.map(|(name, _)| whole(name)));
        let period = &mut self.writer().period;
        if titles.is_empty() {
            period.began = None;
        } else {
            period.note(titles, self.stats.link_statuses(&Outcomes::default()));
        }
    }

    fn write(&self, ends_period: bool) -> io::Result<()> {
        let mut writer = self.writer();
        let now = self.fleet.wall_clock().start().duration_since(UNIX_EPOCH).unwrap_or_default();
        let ended = self.stats.take_ended().into_iter();
        let entries = ended.map(|download| LogEntry::Download { at: now.as_secs(), download });
        writer.write(entries.collect(), ends_period)
    }

    fn writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock().expect("no writer panics")
    }
}

impl Writer {
    fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), has_recovered: false, period: Period::default() }
    }

    fn write(&mut self, mut entries: Vec<LogEntry>, ends_period: bool) -> io::Result<()> {
        let open = self.folder.join(OPEN_PEAKS);
        if !self.has_recovered {
            let left = unless_absent(fs::read(&open))?.unwrap_or_default();
            entries.extend(serde_json::from_slice::<Vec<_>>(&left).unwrap_or_default());
        }
        let ends = ends_period || self.period.began.is_none_or(|began| began.elapsed() >= PERIOD);
        if ends {
            entries.extend(self.period.entries());
        }
        if !entries.is_empty() {
            append(&self.folder, &entries, FILE_BYTES)?;
        }
        self.has_recovered = true;
        if ends {
            self.period = Period::default();
            unless_absent(fs::remove_file(open))?;
        } else if self.period.is_unsaved {
            let next = open.with_extension("new");
            fs::write(&next, serde_json::to_vec(&self.period.entries())?)?;
            fs::rename(next, open)?;
            self.period.is_unsaved = false;
        }
        Ok(())
    }
}

impl Period {
    fn note(&mut self, titles: BTreeSet<Name>, links: Vec<LinkStatus>) {
        self.began.get_or_insert_with(Instant::now);
        self.is_unsaved |= !titles.is_subset(&self.titles);
        self.titles.extend(titles);
        for link in links {
            let load_bps = link.load_bps();
            let peak = self.peaks.entry(link.name).or_default();
            self.is_unsaved |= load_bps > peak.most_bps;
            (peak.most_bps, peak.rate_bps) = (peak.most_bps.max(load_bps), link.rate_bps);
        }
    }

    fn entries(&self) -> Vec<LogEntry> {
        let used = self.peaks.iter().filter(|(_, peak)| peak.most_bps > 0);
        let peaks = Vec::from_iter(used.map(|(name, it)| (name.clone(), it.most_bps, it.rate_bps)));
        let entry =
            |links: &[_]| LogEntry::Peaks { titles: self.titles.clone(), links: links.into() };
        peaks.chunks(LINKS_IN_AN_ENTRY).map(entry).collect()
    }
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn whole(title: &Name) -> Name {
    title.owner().unwrap_or_else(|| title.clone())
}

/// Each entry follows a line feed, so that it never joins a torn one.
fn append(folder: &Path, entries: &[LogEntry], file_bytes: u64) -> io::Result<()> {
    let ([old, new], mut text) = (FILES.map(|name| folder.join(name)), Vec::new());
    for entry in entries {
        text.push(b'\n');
        serde_json::to_writer(&mut text, entry)?;
    }
    let mut file = File::options().create(true).append(true).open(&new)?;
    file.write_all(&text)?;
    if file.metadata()?.len() >= file_bytes { fs::rename(new, old) } else { Ok(()) }
}

fn read(
    folder: &Path,
    title: &Name,
) -> io::Result<impl Iterator<Item = io::Result<LogEntry>> + use<>> {
    let opened = FILES.into_iter().map(|name| File::open(folder.join(name)));
    let files = opened.filter_map(|it| unless_absent(it).transpose());
    let files: Vec<_> = files.collect::<io::Result<_>>()?;
    let title = title.clone();
    let is_about = move |entry: &LogEntry| match entry {
        LogEntry::Download { download, .. } => whole(&download.title) == title,
        LogEntry::Peaks { titles, .. } => titles.contains(&title),
    };
    let entry = move |line: Vec<u8>| serde_json::from_slice(&line).ok().filter(&is_about);
    let lines = files.into_iter().flat_map(|file| BufReader::new(file).split(b'\n'));
    Ok(lines.filter_map(move |line| line.map(&entry).transpose()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peaks(title: &str, peak_bps: u64) -> LogEntry {
        let links = vec![("root".parse().unwrap(), peak_bps, 9)];
        LogEntry::Peaks { titles: [title.parse().unwrap()].into(), links }
    }

    fn about_game(folder: &Path) -> Vec<LogEntry> {
        read(folder, &"game".parse().unwrap()).unwrap().map(Result::unwrap).collect()
    }

    #[test]
    fn a_killed_edge_keeps_its_peaks_and_logs_each_period_once() {
        let folder = tempfile::tempdir().unwrap();
        let run_until_killed = |loads_bps: &[u64]| {
            let mut writer = Writer::new(folder.path());
            for &unicast_bps in loads_bps {
                let idle = LinkStatus::idle("root".parse().unwrap(), 9, 0, 0);
                let link = LinkStatus { unicast_bps, ..idle };
                writer.period.note(["game".parse().unwrap()].into(), vec![link]);
                writer.write(Vec::new(), false).unwrap();
            }
        };
        run_until_killed(&[2, 7, 3]);
        run_until_killed(&[1]);
        (0..2).for_each(|_| Writer::new(folder.path()).write(Vec::new(), false).unwrap());
        assert_eq!(about_game(folder.path()), [peaks("game", 7), peaks("game", 1)]);
    }

    #[test]
    fn a_torn_line_costs_only_itself() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, path) = (folder.path(), folder.path().join(FILES[1]));
        append(folder, &[peaks("game", 1), peaks("other", 2), peaks("game", 3)], 1000).unwrap();
        let text = fs::read(&path).unwrap();
        fs::write(&path, &text[..text.len() - 5]).unwrap();
        append(folder, &[peaks("game", 4)], 1000).unwrap();
        assert_eq!(about_game(folder), [peaks("game", 1), peaks("game", 4)]);
    }

    #[test]
    fn the_oldest_entries_go_once_two_files_are_full() {
        let folder = tempfile::tempdir().unwrap();
        (1..=5).for_each(|nth| append(folder.path(), &[peaks("game", nth)], 100).unwrap());
        assert_eq!(about_game(folder.path()), [3, 4, 5].map(|nth| peaks("game", nth)));
    }
}
