//! One fixed table of lines, homes, disks and links. A change to rate control or storage is judged by all of it.

mod comparison;
mod ledgers;
mod printing;
mod rows;
mod summary;
mod targets;

use std::collections::BTreeMap;
use std::time::Instant;

use serde::{Deserialize, Serialize};

pub use self::comparison::Comparison;
pub use self::ledgers::Ledgers;
pub use self::rows::rows;
pub use self::targets::{Targets, has_target};
use super::{Case, Size, play, scenario};
use crate::in_parallel;

/// Seeds below this are for tuning. Those from it up are only for reporting.
pub const REPORTING_SEED: u64 = 1_000_000;

/// Figures by their names. One that does not apply is left out.
pub type Named = BTreeMap<String, f64>;

/// A case, and how often it is played.
#[derive(Clone, Debug)]
pub struct Row {
    /// Its group and its own name, such as `homes/video`.
    pub name: String,
    /// What is played.
    pub case: Case,
    /// On how many seeds.
    pub seeds: u64,
}

/// What came of some rows. This is the form of the JSON file.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// Each row's seeds count up from this.
    pub first_seed: u64,
    /// In the table's order.
    pub rows: Vec<Summary>,
}

/// What came of one row, over every console of every seed.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    /// The row's name.
    pub name: String,
    /// Its case, as the example `real_length` takes it.
    pub case: String,
    /// Over all the seeds.
    pub figures: Named,
    /// The same for each seed alone.
    pub figures_by_seed: Vec<Named>,
    /// All its downloads, the slowest twentieth of each seed, and each kind of home if there are several.
    pub parts: Vec<Part>,
    /// The geometric mean of the stretches, seed by seed.
    pub by_seed: Vec<f64>,
    /// Broken promises and unfinished downloads, with their seeds.
    pub breaches: Vec<String>,
    /// How long it took to play. Nothing else here depends on the machine.
    pub played_s: f64,
}

/// Some of a row's downloads.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// `all`, `slowest` or a kind of home.
    pub name: String,
    /// Those figures that are of downloads.
    pub figures: Named,
    /// The mean stretch that went to each [`Entry`](crate::Entry).
    pub ledger: Named,
}

impl Table {
    /// Plays every seed of every row.
    pub fn play(rows: &[Row], first_seed: u64, threads: usize) -> Self {
        let seeds = |(place, row): (usize, &Row)| {
            (0..row.seeds).map(move |nth| (place, first_seed.wrapping_add(nth)))
        };
        let mut jobs = Vec::from_iter(rows.iter().enumerate().flat_map(seeds));
        // The longest go first, so that no thread is left alone with one at the end.
        jobs.sort_by_cached_key(|&(row, seed)| {
            let scenario = scenario(&rows[row].case, Size::USUAL, seed);
            std::cmp::Reverse(
                scenario.customers.iter().map(|it| scenario.length_of(it.title)).sum::<u64>(),
            )
        });
        let mut runs = in_parallel(&jobs, threads, |&(row, seed)| {
            let began = Instant::now();
            (row, play(&rows[row].case, Size::USUAL, seed, false), began.elapsed())
        });
        runs.sort_by_key(|(row, figures, _)| (*row, figures.seed));
        let summaries = runs.chunk_by(|one, next| one.0 == next.0).map(|runs| {
            let played_s = runs.iter().map(|run| run.2.as_secs_f64()).sum();
            Summary::new(&rows[runs[0].0], &Vec::from_iter(runs.iter().map(|run| &run.1)), played_s)
        });
        Self { first_seed, rows: summaries.collect() }
    }

    /// Its row that played the same case on as many seeds.
    fn partner_of(&self, row: &Summary) -> Option<&Summary> {
        self.rows.iter().find(|it| it.case == row.case && it.by_seed.len() == row.by_seed.len())
    }

    fn seeds(&self) -> String {
        let purpose = if self.first_seed < REPORTING_SEED { "tuning" } else { "reporting" };
        format!("Seeds count from {}, and are for {purpose}.", self.first_seed)
    }
}

impl Summary {
    fn figure(&self, name: &str) -> f64 {
        self.figures.get(name).copied().unwrap_or_default()
    }

    fn group(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |(group, _)| group)
    }
}
