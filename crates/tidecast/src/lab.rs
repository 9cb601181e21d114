//! `tidecast lab`: rehearsals on real processes.

use std::io::{IsTerminal, Write, stderr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use tidecast_lab::{HostList, Part, Place, Progress, RunOptions};
use tidecast_report::{Record, Scenario};

use crate::logging::LogOptions;
use crate::note;
use crate::output::say;

/// The exit code of a wrong scenario or a void run.
const VOID: u8 = 2;

#[derive(Args)]
pub struct Lab {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: LogOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Play a scenario. Exits 0 if all held, 1 if a promise broke, 2 if void, 3 if it fell short
    Run(Run),
    /// Make the credentials that the hosts of a run share
    Prepare {
        /// The scenario file
        scenario: PathBuf,
        /// A new folder, to be copied to every host. It holds private keys
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Merge what the hosts of a run wrote. Exits as `run` does on one machine
    Report {
        /// Each host's `--out` folder
        #[arg(required = true, value_name = "DIR")]
        folders: Vec<PathBuf>,
        /// Where the report goes [default: the first DIR]
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// One of the lab's own children
    #[command(hide = true)]
    Process { part: Part, parent: i32, file: PathBuf },
}

#[derive(Args)]
struct Run {
    /// The scenario file
    scenario: PathBuf,
    /// Where the results go. Those of an earlier run are replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Use this in place of the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Keep every console off the channels
    #[arg(long)]
    unicast_only: bool,
    /// Add channels.pcap and keys.jsonl
    #[arg(long)]
    capture: bool,
    /// Leave each object and each console's copy
    #[arg(long)]
    keep_files: bool,
    /// Give each console a detailed log in logs/consoles/
    #[arg(long)]
    console_logs: bool,
    /// Keep working files here during the run, and not in --out
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// On many machines: the host list
    #[arg(long, value_name = "FILE", requires_all = ["index", "bundle"])]
    hosts: Option<PathBuf>,
    /// On many machines: this one's place in the host list, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    index: Option<usize>,
    /// On many machines: the folder that `lab prepare` made
    #[arg(long, value_name = "DIR", requires = "hosts")]
    bundle: Option<PathBuf>,
}

impl Lab {
    /// Any error is a void run: exit code 1 is kept for a broken promise.
    pub fn run(self) -> ExitCode {
        ExitCode::from(self.exit_code().unwrap_or_else(|error| {
            note!("error: {error:#}");
            VOID
        }))
    }

    fn exit_code(self) -> Result<u8> {
        self.log.start()?;
        match self.command {
            Command::Run(run) => return run.exit_code(),
            Command::Prepare { scenario, out } => tidecast_lab::prepare(&load(&scenario)?, &out)?,
            Command::Report { folders, out } => {
                // A lost host leaves no record, and spoils only its own rows.
                let load = |folder: &PathBuf| {
                    Record::load(folder).inspect_err(|error| note!("warning: {error}")).ok()
                };
                return report(
                    folders.iter().filter_map(load).collect(),
                    out.as_ref().unwrap_or(&folders[0]),
                );
            }
            Command::Process { part, parent, file } => {
                tidecast_lab::child_main(part, parent, &file)?
            }
        }
        Ok(0)
    }
}

impl Run {
    fn exit_code(self) -> Result<u8> {
        let Self { out, unicast_only, capture, keep_files, console_logs, scratch, .. } = self;
        let mut scenario = load(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        let place = match (self.hosts, self.index, self.bundle) {
            (Some(hosts), Some(index), Some(bundle)) => {
                Some(Place { hosts: HostList::load(&hosts)?, index, bundle })
            }
            _ => None,
        };
        let options = RunOptions {
            scenario,
            out,
            unicast_only,
            capture,
            keep_files,
            console_logs,
            scratch,
            place,
        };
        let record = if stderr().is_terminal() {
            let record = tidecast_lab::run(&options, Some(&mut show));
            _ = write!(stderr(), "\r\x1b[K");
            record
        } else {
            tidecast_lab::run(&options, None)
        }?;
        if options.place.is_none() {
            return report(vec![record], &options.out);
        }
        let _ = say!(
            "Host {} ran {} consoles and {} edges.",
            record.host,
            record.consoles.len() + record.summary_consoles.count(),
            record.edges.len()
        );
        Ok(if record.void.is_empty() { 0 } else { VOID })
    }
}

fn load(path: &Path) -> Result<Scenario> {
    Scenario::load(path).with_context(|| format!("the scenario {} is wrong", path.display()))
}

fn report(records: Vec<Record>, out: &Path) -> Result<u8> {
    let report = tidecast_lab::report(records, out)?;
    // The exit code is the result, whether or not anyone reads this.
    let _ = say!("{report}");
    Ok(report.exit_code())
}

fn show(progress: Progress) {
    let Progress { consoles, started, members, complete, .. } = progress;
    let seconds = progress.elapsed.as_secs();
    _ = write!(
        stderr(),
        "\r\x1b[K{seconds} s: {started} of {consoles} started, {members} on channels, {complete} complete"
    );
}
