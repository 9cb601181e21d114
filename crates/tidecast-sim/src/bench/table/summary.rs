//! Sums a row's runs up as named figures. `docs/internals/table.md` says what each means.

use std::collections::BTreeMap;

use tidecast_fabric::DriveKind;

use super::{Row, Summary};
use crate::bench::statistics::{geometric_mean, mean, percentile};
use crate::bench::{Download, Figures, Word};

/// How many values become one.
#[derive(Clone, Copy)]
enum Of {
    Rank(usize),
    Mean,
    Sum,
}

const MEDIAN: Of = Of::Rank(50);
const MOST: Of = Of::Rank(100);

type Figure<T> = (&'static str, Of, fn(&T) -> Option<f64>);

const OF_DOWNLOADS: &[Figure<Download>] = &[
    ("p50", MEDIAN, |it| Some(it.line_stretch)),
    ("p99", Of::Rank(99), |it| Some(it.line_stretch)),
    ("best_p50", MEDIAN, |it| Some(it.best_stretch)),
    ("best_p99", Of::Rank(99), |it| Some(it.best_stretch)),
    ("downloads", Of::Sum, |_| Some(1.0)),
    ("unfinished", Of::Sum, |it| (!it.is_finished).then_some(1.0)),
    ("slowest_s", MOST, |it| Some(it.seconds)),
    ("carried", Of::Mean, |it| Some(it.carried)),
    ("changes_a_minute", MEDIAN, |it| Some(it.changes)),
    ("longest_wait_s", MOST, |it| Some(it.longest_wait)),
    ("rival_percent", Of::Rank(0), |it| it.rival_percent),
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
];

impl Summary {
    pub(super) fn new(row: &Row, runs: &[&Figures], played_s: f64) -> Self {
        let mut figures = BTreeMap::new();
        let mut add = |name: &str, of, values: Vec<f64>| {
            let figure = match of {
                Of::Rank(rank) => percentile(values.iter().copied(), rank),
                Of::Mean => mean(values.iter().copied()),
                Of::Sum => values.iter().sum(),
            };
            if !values.is_empty() && figure.is_finite() {
                figures.insert(name.to_owned(), rounded(figure));
            }
        };
        let downloads = || runs.iter().flat_map(|run| &run.downloads);
        for (name, of, value) in OF_DOWNLOADS {
            add(name, *of, downloads().filter_map(value).collect());
        }
        for (name, of, value) in OF_RUNS {
            add(name, *of, runs.iter().copied().filter_map(value).collect());
        }
        for kind in
            DriveKind::ALL.into_iter().filter(|kind| downloads().any(|it| it.drive != Some(*kind)))
        {
            let own = downloads().filter(|it| it.drive == Some(kind));
            let stretches = Vec::from_iter(own.map(|it| it.line_stretch));
            add(&format!("{}_p50", kind.name()), MEDIAN, stretches.clone());
            add(&format!("{}_p99", kind.name()), Of::Rank(99), stretches);
        }
        if [Word::Swing, Word::Deep, Word::Collapse].into_iter().any(|word| row.case.has(word)) {
            add("worst_of_link", MOST, downloads().map(|it| it.stretch).collect());
        }
        let stretch = |run: &&Figures| {
            rounded(geometric_mean(run.downloads.iter().map(|it| it.line_stretch)))
        };
        let breaches = runs
            .iter()
            .flat_map(|run| run.breaches.iter().map(|it| format!("seed {}: {it}", run.seed)));
        Self {
            name: row.name.clone(),
            case: row.case.to_string(),
            figures,
            by_seed: runs.iter().map(stretch).collect(),
            breaches: breaches.collect(),
            played_s: rounded(played_s),
        }
    }
}

fn rounded(figure: f64) -> f64 {
    (figure * 1e4).round() / 1e4
}
