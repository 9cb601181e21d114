//! Two runs of the table, row by row and as a whole.

use std::collections::BTreeSet;
use std::fmt;

use super::printing::{brief, is_printed};
use super::{Summary, Table};
use crate::bench::statistics::{geometric_mean, mean_and_margin};

/// A smaller change of the mean stretch is no change.
const LEAST_CHANGE: f64 = 0.005;
/// Another figure is shown if it has changed by this share, and by this much.
const NOTABLE: (f64, f64) = (0.1, 0.05);

/// The rows that two runs played alike. It prints as Markdown.
#[derive(Debug)]
pub struct Comparison<'a> {
    pairs: Vec<(&'a Summary, &'a Summary)>,
    left_out: usize,
}

impl<'a> Comparison<'a> {
    /// Seeds differ far more than most changes do, so both runs must have the same.
    pub fn new(old: &'a Table, new: &'a Table) -> Result<Self, String> {
        if old.first_seed != new.first_seed {
            let (old, new) = (old.first_seed, new.first_seed);
            return Err(format!("one run's seeds count from {old}, and the other's from {new}"));
        }
        let partner = |row| Some((old.partner_of(row)?, row));
        let pairs = Vec::from_iter(new.rows.iter().filter_map(partner));
        if pairs.is_empty() {
            return Err("no row has the same case and seeds in both runs".into());
        }
        Ok(Self { left_out: new.rows.len() - pairs.len(), pairs })
    }
}

/// The change in the logarithm of the mean stretch, and how much of that chance could explain.
fn change(old: &Summary, new: &Summary) -> (f64, f64) {
    let changes =
        Vec::from_iter(old.by_seed.iter().zip(&new.by_seed).map(|(old, new)| (new / old).ln()));
    mean_and_margin(&changes)
}

fn verdict(old: &Summary, new: &Summary) -> &'static str {
    match change(old, new) {
        _ if new.breaches.len() > old.breaches.len() => "BREACH",
        (change, _) if change.abs() < LEAST_CHANGE => "same",
        (change, chance) if change.abs() <= chance => "unclear",
        (..0.0, _) => "better",
        _ => "WORSE",
    }
}

fn other_changes(old: &Summary, new: &Summary) -> Vec<String> {
    let names = BTreeSet::from_iter(old.figures.keys().chain(new.figures.keys()));
    let changed = |name: &String| {
        let (old, new) = (old.figure(name), new.figure(name));
        let is_notable = (new - old).abs() > NOTABLE.1.max(NOTABLE.0 * old.min(new));
        (is_notable && is_printed(name) && name != "p50" && name != "p99")
            .then(|| format!("{name} {} to {}", brief(old), brief(new)))
    };
    names.into_iter().filter_map(changed).collect()
}

impl fmt::Display for Comparison<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "| Row | Old: median, p99 | New | Mean stretch, % | Verdict | Also |\n{}|",
            "|---".repeat(6)
        )?;
        for (old, new) in &self.pairs {
            let [before, after] =
                [old, new].map(|it| format!("{:5.2}, {:5.2}", it.figure("p50"), it.figure("p99")));
            let (change, chance) = change(old, new);
            writeln!(
                f,
                "| {:26} | {before} | {after} | {:+5.1} ± {:4.1} | {:7} | {} |",
                new.name,
                100.0 * change.exp_m1(),
                100.0 * chance,
                verdict(old, new),
                other_changes(old, new).join(", ")
            )?;
        }
        writeln!(f)?;
        let groups = self.pairs.chunk_by(|one, next| one.1.group() == next.1.group());
        for (name, pairs) in
            groups.map(|it| (it[0].1.group(), it)).chain([("all", &self.pairs[..])])
        {
            let [p50, p99] = ["p50", "p99"].map(|figure| {
                100.0
                    * (geometric_mean(
                        pairs.iter().map(|(old, new)| new.figure(figure) / old.figure(figure)),
                    ) - 1.0)
            });
            writeln!(f, "{name}: median {p50:+.1}%, p99 {p99:+.1}%")?;
        }
        if self.left_out > 0 {
            writeln!(f, "Rows left out, which the old run did not play alike: {}", self.left_out)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary(by_seed: &[f64]) -> Summary {
        Summary { by_seed: by_seed.to_vec(), ..Summary::default() }
    }

    #[test]
    fn a_change_counts_only_if_the_seeds_agree_on_it() {
        let old = summary(&[1.2, 2.0, 1.5]);
        let new = [[1.2, 2.0, 1.501], [1.17, 1.95, 1.46], [1.0, 2.1, 1.5], [1.3, 2.2, 1.6]];
        assert_eq!(
            new.map(|it| verdict(&old, &summary(&it))),
            ["same", "better", "unclear", "WORSE"]
        );
        let broken = Summary { breaches: vec!["silence".into()], ..summary(&new[1]) };
        assert_eq!(verdict(&old, &broken), "BREACH");
    }

    #[test]
    fn runs_on_other_seeds_are_not_compared() {
        let table =
            |first_seed, by_seed: &[f64]| Table { first_seed, rows: vec![summary(by_seed)] };
        assert!(Comparison::new(&table(0, &[1.0]), &table(0, &[1.1])).is_ok());
        assert!(Comparison::new(&table(0, &[1.0]), &table(7, &[1.1])).is_err());
        assert!(Comparison::new(&table(0, &[1.0]), &table(0, &[1.1, 1.1])).is_err());
    }
}
