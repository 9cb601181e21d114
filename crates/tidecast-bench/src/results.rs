//! Measurements, and the Markdown tables that show them.

use std::fmt::Write;

use serde::Serialize;

/// Values under their columns' headings.
pub type Figures = Vec<(&'static str, f64)>;

#[derive(Serialize)]
pub struct Measurement {
    pub row: String,
    pub program: String,
    pub outcome: Result<Figures, String>,
}

/// A line for each row and program, in the order given. A cell has every run's range, and failures are counted.
pub fn markdown(heading: &str, measurements: &[Measurement]) -> String {
    let figures = || measurements.iter().flat_map(|run| run.outcome.iter().flatten());
    let columns = distinct(figures().map(|(column, _)| *column));
    let mut text = format!(
        "| {heading} | Program | {} |\n|{}\n",
        columns.join(" | "),
        "---|".repeat(columns.len() + 2)
    );
    for (row, program) in distinct(measurements.iter().map(|run| (&run.row, &run.program))) {
        let runs = || measurements.iter().filter(|run| (&run.row, &run.program) == (row, program));
        write!(text, "| {row} | {program}").unwrap();
        if let failed @ 1.. = runs().filter(|run| run.outcome.is_err()).count() {
            write!(text, ": **{failed} of {} failed**", runs().count()).unwrap();
        }
        for column in &columns {
            let figures = runs().flat_map(|run| run.outcome.iter().flatten());
            let values: Vec<_> =
                figures.filter(|(name, _)| name == column).map(|(_, value)| *value).collect();
            let ends =
                [f64::min, f64::max].map(|end| values.iter().copied().reduce(end).map(spell));
            write!(text, " | {}", distinct(ends.into_iter().flatten()).join(" to ")).unwrap();
        }
        text += " |\n";
    }
    text
}

fn spell(value: f64) -> String {
    let decimals = if value >= 20.0 || value.fract() == 0.0 { 0 } else { 2 };
    format!("{value:.decimals$}")
}

fn distinct<T: PartialEq>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut seen = Vec::new();
    for item in items {
        if !seen.contains(&item) {
            seen.push(item);
        }
    }
    seen
}

#[test]
fn a_table_shows_the_worst_run_and_counts_failures() {
    let run = |program: &str, stretch: Option<f64>| Measurement {
        row: "hdd".into(),
        program: program.into(),
        outcome: stretch.map(|stretch| vec![("Stretch", stretch)]).ok_or("late".into()),
    };
    let runs =
        [run("get", Some(1.5)), run("curl", Some(1.051)), run("get", None), run("get", Some(1.2))];
    assert_eq!(
        markdown("Home", &runs),
        "| Home | Program | Stretch |\n|---|---|---|\n\
         | hdd | get: **1 of 3 failed** | 1.20 to 1.50 |\n| hdd | curl | 1.05 |\n"
    );
}
