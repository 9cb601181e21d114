//! The files of a report.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::Serialize;

use super::event_row::EventRow;
use super::figures::Figures;
use super::html;
use super::results::Report;
use super::verdict::Verdict;

/// The version of `report.json`, `consoles.jsonl` and `events.jsonl`.
const FORMAT: u32 = 1;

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
    not_proved: &'a [&'a str],
}

impl Report {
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
                not_proved: &self.not_proved(),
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
