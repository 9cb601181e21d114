//! The figures by which links and rate control are judged, and what each should be.

use std::fmt;

use self::Goal::{AtLeast, AtMost, Higher, Lower};
use super::printing::brief;
use super::{Summary, Table};
use crate::bench::statistics::mean_and_margin;

#[derive(Clone, Copy)]
enum Goal {
    AtMost(f64),
    AtLeast(f64),
    /// It has no target, and this way is better.
    Lower,
    Higher,
}

/// A row, one of its figures, and the goal for that.
const TARGETS: &[(&str, &str, Goal)] = &[
    ("random/crowded", "tail_over_best", AtMost(1.10)),
    ("random/crowded", "p99", Lower),
    ("random/crowded", "over_best_p99", AtMost(1.35)),
    ("random/crowded", "dropped_percent", AtMost(2.0)),
    ("random/crowded", "rival_tenth_percent", AtLeast(40.0)),
    ("random/crowded", "gain_over_cache", Higher),
    ("random/titles", "tail_over_best", AtMost(1.15)),
    ("random/titles", "p99", Lower),
    ("random/titles", "over_best_p99", AtMost(1.35)),
    ("random/titles", "gain_over_cache", Higher),
    ("random/titles", "slower_than_cache_percent", AtMost(5.0)),
    ("random/full", "tail_over_best", AtMost(1.10)),
    ("random/full", "dropped_percent", AtMost(2.0)),
    ("random/wide", "tail_over_best", Lower),
    ("random/wide", "control_packets", Lower),
    ("random/neighbours", "p99", Lower),
    ("random/neighbours", "neighbours_percent", AtLeast(100.0)),
    ("random/videos-at-a-fifth", "neighbours_percent", AtLeast(100.0)),
    ("random/cubic-at-a-fifth", "neighbours_percent", AtLeast(100.0)),
    ("random/collapse", "regained_p50_s", AtMost(5.0)),
    ("random/collapse", "regained_slowest_s", AtMost(5.0)),
    ("random/any-home", "p50", Lower),
    ("random/any-home", "tail_over_best", Lower),
    ("lone/calm", "p50", AtMost(1.08)),
    ("lone/changing", "p50", AtMost(1.12)),
    ("lone/changing", "mean", Lower),
    ("lone/converting-air", "p50", AtMost(1.15)),
    ("lone/converting-air", "mean", Lower),
    ("lone/policed", "p50", Lower),
    ("lone/batching", "p50", Lower),
    ("lone/television", "game_lost_percent", Lower),
    ("lone/housemates", "p50", Lower),
    ("lone/few-groups", "p50", Lower),
    ("lone/reordering", "p50", Lower),
    ("lone/reordering-unicast", "p50", AtMost(1.6)),
    ("lone/doubled", "p50", AtMost(1.5)),
    ("lone/slow-joins", "unicast_percent", AtMost(20.0)),
    ("lone/stuck-leaves", "p50", AtMost(1.5)),
    ("lone/poor-family", "p50", AtMost(3.0)),
];

/// Whether some target is of this row.
pub fn has_target(row: &str) -> bool {
    TARGETS.iter().any(|target| target.0 == row)
}

/// The targets whose rows a table has. It prints as Markdown.
#[derive(Debug)]
pub struct Targets<'a> {
    /// The run that is judged.
    pub table: &'a Table,
    /// An earlier run from the same first seed, to compare with seed by seed.
    pub old: Option<&'a Table>,
}

impl fmt::Display for Targets<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (more, columns) = match self.old {
            Some(_) => (" Old | Change in a seed | Verdict |", 9),
            None => ("", 6),
        };
        let rule = "|---".repeat(columns);
        writeln!(f, "| Row | Figure | Value | Mean of the seeds | Target | Met |{more}\n{rule}|")?;
        for &(name, figure, goal) in TARGETS {
            let Some(row) = self.table.rows.iter().find(|row| row.name == name) else { continue };
            let value = row.figures.get(figure).copied().unwrap_or(f64::NAN);
            let (mean, margin) = mean_and_margin(&Vec::from_iter(by_seed(row, figure).flatten()));
            let (target, met) = goal.judge(value, margin);
            let [value, mean, margin] = [value, mean, margin].map(brief);
            write!(f, "| {name:24} | {figure:25} | {value:>5} | {mean:>5} ± {margin:4} ")?;
            write!(f, "| {target:>6} | {met:6} |")?;
            if let Some(old) = self.old.and_then(|old| old.partner_of(row)) {
                let (change, margin) = change(old, row, figure);
                let (was, verdict) = (brief(old.figure(figure)), goal.verdict(change, margin));
                write!(f, " {was:>5} | {change:+.3} ± {margin:.3} | {verdict} |")?;
            }
            writeln!(f)?;
        }
        let played_s: f64 = self.table.rows.iter().map(|row| row.played_s).sum();
        writeln!(f, "\n{} The runs took {played_s:.0} s in all.", self.table.seeds())
    }
}

impl Goal {
    /// The target, and whether `value` meets it by more than other seeds might take away.
    fn judge(self, value: f64, margin: f64) -> (String, &'static str) {
        let answer = |spare: f64| match spare {
            _ if spare >= margin => "yes",
            0.0.. => "unsure",
            _ => "NO",
        };
        match self {
            AtMost(most) => (format!("≤ {}", brief(most)), answer(most - value)),
            AtLeast(least) => (format!("≥ {}", brief(least)), answer(value - least)),
            Lower | Higher => Default::default(),
        }
    }

    fn verdict(self, change: f64, margin: f64) -> &'static str {
        let gain = if matches!(self, AtLeast(_) | Higher) { change } else { -change };
        match gain {
            0.0 if margin == 0.0 => "same",
            _ if gain > margin => "better",
            _ if gain < -margin => "WORSE",
            _ => "unclear",
        }
    }
}

fn by_seed(row: &Summary, figure: &str) -> impl Iterator<Item = Option<f64>> {
    row.figures_by_seed.iter().map(move |figures| figures.get(figure).copied())
}

/// The mean change of a figure from each seed to itself, and how much of that chance could explain.
fn change(old: &Summary, new: &Summary, figure: &str) -> (f64, f64) {
    let pairs = by_seed(old, figure).zip(by_seed(new, figure));
    mean_and_margin(&Vec::from_iter(pairs.filter_map(|(old, new)| Some(new? - old?))))
}

#[cfg(test)]
mod tests {
    use super::super::{Named, rows};
    use super::*;

    #[test]
    fn every_target_is_of_a_row() {
        let rows = rows();
        for (name, ..) in TARGETS {
            assert!(rows.iter().any(|row| row.name == *name), "{name}");
        }
    }

    #[test]
    fn a_target_is_met_only_by_more_than_the_margin() {
        let values = [1.0, 1.9, 2.1, f64::NAN];
        assert_eq!(values.map(|it| AtMost(2.0).judge(it, 0.5).1), ["yes", "unsure", "NO", "NO"]);
        assert_eq!(values.map(|it| AtLeast(1.5).judge(it, 0.5).1), ["NO", "unsure", "yes", "NO"]);
    }

    #[test]
    fn a_change_is_judged_seed_by_seed_and_in_the_direction_of_its_goal() {
        let table = |values: [f64; 3]| {
            let named = |value| {
                Named::from(["p99", "rival_tenth_percent"].map(|name| (name.to_owned(), value)))
            };
            let row = Summary {
                name: "random/crowded".into(),
                figures: named(values[1]),
                figures_by_seed: values.map(named).into(),
                ..Summary::default()
            };
            Table { first_seed: 0, rows: vec![row] }
        };
        let old = table([20.0, 39.0, 60.0]);
        for (new, p99, kept) in [
            ([21.0, 40.2, 61.0], "WORSE", "unsure |    39 | +1.067 ± 0.195 | better"),
            ([19.0, 38.0, 59.1], "better", "NO     |    39 | -0.967 ± 0.097 | WORSE"),
            ([30.0, 39.0, 55.0], "unclear", "unclear"),
            ([20.0, 39.0, 60.0], "same", "same"),
        ] {
            let printed = Targets { table: &table(new), old: Some(&old) }.to_string();
            let line = |figure| printed.lines().find(|line| line.contains(figure)).unwrap();
            assert!(line("| p99").contains(p99) && line("rival_tenth").contains(kept), "{printed}");
        }
    }
}
