//! `tidecast paused` and `tidecast discard`: the unfinished downloads on this machine.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use clap::Args;
use indicatif::{DecimalBytes, HumanDuration};
use serde_json::json;
use tidecast_console::{discard, paused, scratch_folder};

use crate::output::{print_json, print_table, say};

#[derive(Args)]
pub struct Paused {
    /// Where to look [default: this folder, and the library's own folder for scratch space]
    #[arg(value_name = "DIR")]
    folders: Vec<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Discard {
    /// A download's path, as `get --output` was given it or `paused` shows it
    #[arg(value_name = "FILE", required = true)]
    paths: Vec<PathBuf>,
}

impl Paused {
    pub fn run(mut self) -> Result<()> {
        if self.folders.is_empty() {
            self.folders = vec![".".into(), scratch_folder()];
        }
        let found = self.folders.iter().map(paused).collect::<Result<Vec<_>, _>>()?.concat();
        if self.json {
            return print_json(&Vec::from_iter(found.iter().map(|it| {
                json!({
                    "path": it.path.to_string_lossy(),
                    "hash": it.hash.to_string(),
                    "length": it.length,
                    "disk_bytes": it.disk_bytes,
                    "changed": it.changed.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs(),
                })
            })));
        }
        let rows = found.iter().map(|it| {
            [
                it.path.to_string_lossy().replace(char::is_control, "?"),
                DecimalBytes(it.disk_bytes).to_string(),
                DecimalBytes(it.length).to_string(),
                HumanDuration(it.changed.elapsed().unwrap_or_default()).to_string(),
                it.hash.to_string(),
            ]
        });
        print_table(["PATH", "ON DISK", "SIZE", "PAUSED FOR", "HASH"], rows)
    }
}

impl Discard {
    pub fn run(self) -> Result<()> {
        for path in &self.paths {
            discard(path)?;
            say!("Discarded the paused download of {}", path.display())?;
        }
        Ok(())
    }
}
