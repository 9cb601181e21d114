//! `tidecast demo`: a small lab run, sized to the file.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use tidecast_lab::RunOptions;
use tidecast_report::{Report, Scenario};
use tidecast_trust::units::{Rate, Size};

use crate::meter::Meter;
use crate::say;
use crate::watch::Page;

const SAMPLE_BYTES: u64 = 24 << 20;
/// What two cores deliver with ease in the demo's time. A larger file gets fewer consoles.
const BYTES_IN_ALL: u64 = 2400 << 20;
/// How long the slowest line needs for the file, where the limits on lines allow.
const SECONDS: u64 = 16;
const MBIT: u64 = 1_000_000;

#[derive(Args)]
pub struct Demo {
    /// The file to deliver [default: 24 MiB of random bytes]
    file: Option<PathBuf>,
    /// Keep the scenario, the logs and report.html in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl Demo {
    pub fn run(self) -> Result<ExitCode> {
        let scratch = tempfile::tempdir()?;
        let out = self.out.as_deref().unwrap_or(scratch.path());
        let (bytes, source) = match &self.file {
            Some(file) => {
                describe(file).with_context(|| format!("can't send {}", file.display()))?
            }
            None => (SAMPLE_BYTES, format!("size = \"{}\"", Size(SAMPLE_BYTES))),
        };
        let consoles = (BYTES_IN_ALL / bytes).clamp(3, 50);
        let slowest = (8 * bytes / SECONDS / MBIT).clamp(5, 250) * MBIT;
        let [slowest, fastest, backbone] = [1, 2, 16].map(|times| Rate(times * slowest));
        let seconds = 8 * bytes / slowest.0;
        let time_limit = 20 + 2 * seconds;

        let path = out.join("demo.toml");
        let text = format!(
            r#"name = "demo"
seed = 1
time_limit = "{time_limit}s"

[fleet]
edges = 3

[[object]]
name = "patch"
{source}

[[link]]
name = "backbone"
rate = "{backbone}"
delay = "2ms"

[[crowd]]
name = "homes"
under = "backbone"
consoles = {consoles}
wants = {{ patch = 1.0 }}
arrive = {{ from = "0s", over = "5s", shape = "even" }}
line = {{ min = "{slowest}", max = "{fastest}" }}
loss = 0.002
"#
        );
        fs::create_dir_all(out)
            .and_then(|()| fs::write(&path, text))
            .with_context(|| format!("can't write {}", path.display()))?;
        say!(
            "3 edges send {} to {consoles} consoles, each a process of its own.",
            DecimalBytes(bytes)
        )?;
        say!(
            "Lines carry {slowest} to {fastest} and lose 0.2%. They share a backbone of {backbone}."
        )?;
        say!(
            "Consoles arrive over 5 s, and the slowest line needs {seconds} s for the bare bytes."
        )?;

        let report = play(Scenario::load(&path)?, out)?;
        say!("{report}")?;
        say!(
            "\nStretch is a console's time to a verified copy, over the least that its line allows."
        )?;
        if self.out.is_some() {
            say!("The plots are in {}", out.join("report.html").display())?;
        }
        Ok(report.exit_code().into())
    }
}

/// The file's length, and the scenario's line for it.
fn describe(file: &Path) -> Result<(u64, String)> {
    let found = file.metadata()?;
    ensure!(found.is_file(), "it is not a regular file");
    ensure!(found.len() > 0, "it is empty");
    Ok((found.len(), format!("file = {}", toml::Value::try_from(std::path::absolute(file)?)?)))
}

fn play(scenario: Scenario, out: &Path) -> Result<Report> {
    let page = Page::local(RunOptions::fleet_in(out))?;
    say!("Watch it at {}\n", page.url)?;
    let mut meter = Meter::new();
    let record = tidecast_lab::run(
        &RunOptions::new(scenario, out.to_owned()),
        Some(&mut |now| {
            page.start_asking();
            let remark = format!(
                "{} on channels, {} done, {} on the backbone",
                now.members,
                now.complete,
                DecimalBytes(now.backbone_bytes)
            );
            meter.show(now.delivered_bytes, now.wanted_bytes, remark);
        }),
    )?;
    Ok(tidecast_lab::report(vec![record], out)?)
}
