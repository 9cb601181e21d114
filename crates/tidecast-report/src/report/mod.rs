//! Merges hosts' records into `consoles.jsonl`, `events.jsonl`, `report.json`, `report.html` and an exit code.

mod breakdown;
mod event_row;
mod figures;
mod html;
mod merged;
mod played;
mod row;
mod summary;
mod verdict;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::Serialize;

pub(crate) use breakdown::is_cause;
pub use breakdown::{Breakdown, TimeAbove};
pub use figures::*;
pub use merged::MergeError;
pub use row::Row;
pub use verdict::{Check, Verdict};

use crate::record::Record;
use crate::scenario::Scenario;
use event_row::EventRow;
use merged::Merged;

/// The version of `report.json`, `consoles.jsonl` and `events.jsonl`.
const FORMAT: u32 = 1;

/// What came of a run.
pub struct Report {
    /// What was played.
    pub scenario: Scenario,
    /// Every console of the cast, in its order.
    pub rows: Vec<Row>,
    /// The numbers in `report.json`.
    pub figures: Figures,
    /// What they come to.
    pub verdict: Verdict,
    merged: Merged,
}

#[derive(Serialize)]
struct ReportFile<'a> {
    format: u32,
    scenario: &'a str,
    seed: u64,
    unicast_only: bool,
    time_zero_unix_s: u64,
    #[serde(flatten)]
    figures: &'a Figures,
    verdict: &'a Verdict,
}

impl Report {
    /// Merges the records of one run. The consoles of a host with no record count as unfinished.
    pub fn merge(records: Vec<Record>) -> Result<Self, MergeError> {
        let (scenario, mut merged) = Merged::new(records)?;
        let rows = row::rows(&scenario, &mut merged);
        let figures = Figures::new(&scenario, &merged, &rows);
        let verdict = Verdict::new(&scenario, &merged, &figures);
        Ok(Self { scenario, rows, figures, verdict, merged })
    }

    /// What the lab exits with.
    pub fn exit_code(&self) -> u8 {
        self.verdict.exit_code
    }

    /// Writes the report's files into the folder `dir`.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        write_lines(&dir.join("consoles.jsonl"), self.rows.iter())?;
        let events = self.scenario.events.iter().enumerate().map(|(index, event)| {
            EventRow::new(index, event, self.merged.played.0.get(&index), &self.rows)
        });
        write_lines(&dir.join("events.jsonl"), events)?;
        write_file(&dir.join("report.json"), |out| {
            let file = ReportFile {
                format: FORMAT,
                scenario: &self.scenario.name,
                seed: self.scenario.seed,
                unicast_only: self.merged.unicast_only,
                time_zero_unix_s: self.merged.time_zero,
                figures: &self.figures,
                verdict: &self.verdict,
            };
            serde_json::to_writer_pretty(&mut *out, &file)?;
            writeln!(out)
        })?;
        write_file(&dir.join("report.html"), |out| out.write_all(html::page(self).as_bytes()))
    }
}

fn write_lines(path: &Path, mut rows: impl Iterator<Item: Serialize>) -> io::Result<()> {
    write_file(path, |out| {
        rows.try_for_each(|row| {
            serde_json::to_writer(&mut *out, &row)?;
            writeln!(out)
        })
    })
}

fn write_file(
    path: &Path,
    fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> io::Result<()> {
    let written = File::create(path).map(BufWriter::new).and_then(|mut out| {
        fill(&mut out)?;
        out.flush()
    });
    written.map_err(|cause| {
        io::Error::new(cause.kind(), format!("can't write {}: {cause}", path.display()))
    })
}
