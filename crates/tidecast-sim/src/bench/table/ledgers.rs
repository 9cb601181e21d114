//! Where each row's time went, by kind of home.

use std::fmt;

use super::printing::brief;
use super::{Part, Table};

/// A smaller entry is not printed.
const LEAST: f64 = 0.015;
/// What a home's other traffic suffered, where it has any.
const OF_OTHERS: [&str; 3] = ["rival_tenth_percent", "game_lost_percent", "unfinished"];

/// The ledgers of a table's rows. It prints as Markdown.
#[derive(Debug)]
pub struct Ledgers<'a>(pub &'a Table);

impl fmt::Display for Ledgers<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "| Row | Homes | Downloads | Stretch: median, p99 | Mean, and the best possible | Unicast % \
             | The mean is 1 and these | Also |\n{}|",
            "|---".repeat(8)
        )?;
        for (row, part) in
            self.0.rows.iter().flat_map(|row| row.parts.iter().map(move |it| (row, it)))
        {
            let [count, p50, p99, mean, best, unicast] =
                ["downloads", "p50", "p99", "mean", "best_mean", "unicast_percent"]
                    .map(|name| part.figures.get(name).copied().unwrap_or_default());
            let others = OF_OTHERS
                .iter()
                .filter_map(|name| Some(format!("{name} {}", brief(*part.figures.get(*name)?))));
            writeln!(
                f,
                "| {:22} | {:14} | {count:4} | {p50:5.2}, {p99:5.2} | {mean:5.2}, {best:4.2} | {unicast:3.0} | {} | {} |",
                row.name,
                part.name,
                largest_entries(part),
                Vec::from_iter(others).join(", ")
            )?;
        }
        Ok(())
    }
}

fn largest_entries(part: &Part) -> String {
    let mut entries = Vec::from_iter(part.ledger.iter().filter(|(_, it)| it.abs() >= LEAST));
    entries.sort_by(|one, other| other.1.total_cmp(one.1));
    Vec::from_iter(entries.iter().map(|(name, stretch)| format!("{name} {stretch:.2}"))).join(", ")
}
