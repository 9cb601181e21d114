//! Sums a row's runs up as named figures. `docs/internals/table.md` has the main ones, and these are the others:
//!
//! - `over_best_p99` is of a console's stretch over its own best, and `worst_of_link` is the worst stretch against
//!   what line and link allowed.
//! - `regained_*` are the seconds after a link's collapse until a console holds 90% of its earlier rate for 5 s.
//! - `carried` and `written` are what the line delivered and the drive wrote, in titles.
//! - `longest_wait_s` is the longest that a console got nothing that it needed, and `last_wait_s` the median wait
//!   from its last packet to a verified copy.
//! - `rival_percent` and `rival_tenth_percent` are the share of a line that another download kept, at worst and in
//!   the worst tenth.
//! - `control_packets` are the small packets that edges sent and received, for each console in a minute.
//! - `unheard_s` are the seconds of a stopped console's line that channels went on taking.

use std::collections::BTreeSet;

use tidecast_fabric::DriveKind;

use super::{Named, Part, Row, Summary};
use crate::Entry;
use crate::bench::statistics::{geometric_mean, mean, percentile};
use crate::bench::{Download, Figures, Word};

/// How many values become one.
#[derive(Clone, Copy)]
enum Of {
    Rank(usize),
    Mean,
    GeometricMean,
    Sum,
}

const MEDIAN: Of = Of::Rank(50);
const MOST: Of = Of::Rank(100);
/// A console is slower than with a cache if it takes this many times as long.
const SLOWER: f64 = 1.1;

type Figure<T> = (&'static str, Of, fn(&T) -> Option<f64>);

const OF_DOWNLOADS: &[Figure<Download>] = &[
    ("p50", MEDIAN, |it| Some(it.line_stretch)),
    ("p99", Of::Rank(99), |it| Some(it.line_stretch)),
    ("best_p50", MEDIAN, |it| Some(it.best_stretch)),
    ("best_p99", Of::Rank(99), |it| Some(it.best_stretch)),
    ("mean", Of::Mean, |it| Some(it.line_stretch)),
    ("best_mean", Of::Mean, |it| Some(it.best_stretch)),
    ("over_best_p99", Of::Rank(99), |it| Some(it.line_stretch / it.best_stretch)),
    ("cache_p50", MEDIAN, |it| Some(it.cache_stretch)),
    ("cache_p99", Of::Rank(99), |it| Some(it.cache_stretch)),
    ("gain_over_cache", MEDIAN, |it| Some(it.cache_stretch / it.line_stretch)),
    ("slower_than_cache_percent", Of::Mean, |it| {
        Some(if it.line_stretch > SLOWER * it.cache_stretch { 100.0 } else { 0.0 })
    }),
    ("regained_p50_s", MEDIAN, |it| it.regained),
    ("downloads", Of::Sum, |_| Some(1.0)),
    ("unfinished", Of::Sum, |it| (!it.is_finished).then_some(1.0)),
    ("slowest_s", MOST, |it| Some(it.seconds)),
    ("carried", Of::Mean, |it| Some(it.carried)),
    ("changes_a_minute", MEDIAN, |it| Some(it.changes)),
    ("longest_wait_s", MOST, |it| Some(it.longest_wait)),
    ("rival_percent", Of::Rank(0), |it| it.rival_percent),
    ("rival_tenth_percent", Of::Rank(10), |it| it.rival_percent),
    ("game_p50_ms", MEDIAN, |it| Some(1e3 * it.game?.median_lag.as_secs_f64())),
    ("game_worst_ms", MOST, |it| Some(1e3 * it.game?.worst_lag.as_secs_f64())),
    ("game_late_percent", Of::Mean, |it| Some(100.0 * it.game?.late_share)),
    ("game_lost_percent", Of::Mean, |it| Some(100.0 * it.game?.loss)),
    ("video_quality_percent", Of::Mean, |it| Some(100.0 * it.video?.quality)),
    ("video_stalled_s", MOST, |it| Some(it.video?.stalled.as_secs_f64())),
    ("video_segment_s", MOST, |it| Some(it.video?.slowest_segment.as_secs_f64())),
    ("video_lost_percent", Of::Mean, |it| Some(100.0 * it.video?.loss)),
    ("unheard_s", MOST, |it| Some(it.unheard_seconds).filter(|it| *it > 0.0)),
    ("written", Of::Mean, |it| it.drive.map(|_| it.written)),
    ("last_wait_s", MEDIAN, |it| it.drive.map(|_| it.last_wait)),
];

const OF_RUNS: &[Figure<Figures>] = &[
    ("unicast_percent", Of::Mean, |it| Some(it.unicast_percent)),
    ("relayed_percent", Of::Mean, |it| it.relayed_percent),
    ("dropped_percent", Of::Mean, |it| Some(it.drop_percent)),
    ("control_packets", Of::Mean, |it| (it.downloads.len() > 2).then_some(it.control_packets)),
    ("refusals", Of::Sum, |it| (it.refusals > 0).then_some(it.refusals as f64)),
    ("neighbours_keep", Of::Rank(0), |it| it.neighbours_keep),
    ("neighbours_percent", Of::Mean, |it| Some(100.0 * it.neighbours_keep?)),
    ("tail_over_best", Of::GeometricMean, |it| {
        (it.downloads.len() > 2).then(|| it.tail_over_best())
    }),
    ("regained_slowest_s", Of::Mean, |it| {
        it.downloads.iter().filter_map(|it| it.regained).max_by(f64::total_cmp)
    }),
];

impl Summary {
    pub(super) fn new(row: &Row, runs: &[&Figures], played_s: f64) -> Self {
        let stretch = |run: &&Figures| {
            rounded(geometric_mean(run.downloads.iter().map(|it| it.line_stretch)))
        };
        let breaches = runs
            .iter()
            .flat_map(|run| run.breaches.iter().map(|it| format!("seed {}: {it}", run.seed)));
        Self {
            name: row.name.clone(),
            case: row.case.to_string(),
            figures: figures(row, runs),
            figures_by_seed: runs.chunks(1).map(|run| figures(row, run)).collect(),
            parts: parts(runs),
            by_seed: runs.iter().map(stretch).collect(),
            breaches: breaches.collect(),
            played_s: rounded(played_s),
        }
    }
}

fn figures(row: &Row, runs: &[&Figures]) -> Named {
    let downloads = Vec::from_iter(runs.iter().flat_map(|run| &run.downloads));
    let mut figures =
        Named::from_iter(all_of(OF_DOWNLOADS, &downloads).chain(all_of(OF_RUNS, runs)));
    let is_one_of_several = |kind: &DriveKind| downloads.iter().any(|it| it.drive != Some(*kind));
    for kind in DriveKind::ALL.into_iter().filter(is_one_of_several) {
        for rank in [50, 99] {
            let own = downloads.iter().filter(|it| it.drive == Some(kind));
            let name = format!("{}_p{rank}", kind.name());
            figures.extend(figure(&name, Of::Rank(rank), own.map(|it| it.line_stretch)));
        }
    }
    if [Word::Swing, Word::Deep, Word::Collapse].into_iter().any(|word| row.case.has(word)) {
        figures.extend(figure("worst_of_link", MOST, downloads.iter().map(|it| it.stretch)));
    }
    figures
}

fn parts(runs: &[&Figures]) -> Vec<Part> {
    let downloads = || runs.iter().flat_map(|run| &run.downloads);
    let mut parts = vec![part("all", downloads().collect())];
    if runs.iter().any(|run| run.downloads.len() > 2) {
        let slowest = runs.iter().flat_map(|run| run.slowest(|it| it.line_stretch));
        parts.push(part("slowest", slowest.collect()));
    }
    let kinds = BTreeSet::from_iter(downloads().map(|it| it.home));
    for kind in kinds.iter().filter(|_| kinds.len() > 1) {
        parts.push(part(kind, downloads().filter(|it| it.home == *kind).collect()));
    }
    parts
}

fn part(name: &str, downloads: Vec<&Download>) -> Part {
    let entry =
        |entry: Entry| figure(&entry.name(), Of::Mean, downloads.iter().map(|it| it.ledger[entry]));
    let mut figures = Named::from_iter(all_of(OF_DOWNLOADS, &downloads));
    let by_unicast = downloads.iter().map(|it| it.unicast_percent);
    figures.extend(figure("unicast_percent", Of::Mean, by_unicast));
    Part { name: name.into(), figures, ledger: Entry::all().filter_map(entry).collect() }
}

fn all_of<T>(figures: &[Figure<T>], items: &[&T]) -> impl Iterator<Item = (String, f64)> {
    let values = |value: fn(&T) -> Option<f64>| items.iter().copied().filter_map(value);
    figures.iter().filter_map(move |(name, of, value)| figure(name, *of, values(*value)))
}

/// There is none if there are no values.
fn figure(name: &str, of: Of, values: impl Iterator<Item = f64>) -> Option<(String, f64)> {
    let mut values = values.peekable();
    values.peek()?;
    let figure = match of {
        Of::Rank(rank) => percentile(values, rank),
        Of::Mean => mean(values),
        Of::GeometricMean => geometric_mean(values),
        Of::Sum => values.sum(),
    };
    figure.is_finite().then(|| (name.to_owned(), rounded(figure)))
}

fn rounded(figure: f64) -> f64 {
    (figure * 1e4).round() / 1e4
}
