//! Prints the table of stretch. `docs/performance.md` describes the method.

mod crowd;
mod drive;
mod game;
mod home;
mod line;
mod meter;
mod process;
mod provider;
mod results;
mod schedule;
mod table;
mod title;

use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tidecast_trust::units::Size;
use xshell::{Shell, cmd};

use crate::schedule::Schedule;
use crate::table::{Client, Table};

/// Print the stretch of each kind of home and crowd, beside nginx and curl. Run it as root, in the project's folder
#[derive(Parser)]
struct Arguments {
    /// Only the rows whose names start with one of these
    rows: Vec<String>,
    /// The build to measure. Several take turns
    #[arg(long, value_name = "PROGRAM", default_value = "target/release/tidecast")]
    tidecast: Vec<PathBuf>,
    /// What downloads in each home
    #[arg(long, value_delimiter = ',', default_value = "get,curl")]
    clients: Vec<Client>,
    /// How often to measure each
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// How many measurements may share a core. More than one suits only slow lines
    #[arg(long, default_value = "1")]
    per_core: NonZeroUsize,
    /// The size in every home that gets a file, such as 48GB [default: each row's own]
    #[arg(long)]
    size: Option<Size>,
    /// Add the crowds that take long or need many cores
    #[arg(long)]
    slow: bool,
    /// The first run's seed for crowds [default: each scenario's own]
    #[arg(long)]
    seed: Option<u64>,
    /// The rows
    #[arg(long, value_name = "FILE", default_value = "crates/tidecast-bench/table.toml")]
    table: PathBuf,
    /// Where `scripts/games` has put the games
    #[arg(long, value_name = "FOLDER", default_value = "target/games")]
    games: PathBuf,
    /// Also write every measurement here
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[arg(long, hide = true)]
    isolated: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.isolated {
        return isolate();
    }
    let table = chosen_rows(&arguments)?;
    let find =
        |path: &PathBuf| fs::canonicalize(path).with_context(|| format!("{}", path.display()));
    let builds = arguments.tidecast.iter().map(find).collect::<Result<Vec<_>>>()?;

    // Shared, so that a disk which is unmounted here also leaves the other consoles' namespaces.
    let sh = Shell::new()?;
    cmd!(sh, "mount --make-shared -t tmpfs none /mnt").read()?;
    let Arguments { clients, runs, per_core, seed, json, games, .. } = arguments;
    let (games, folder) = (std::path::absolute(games)?, "/mnt".into());
    let [homes, crowds] =
        Schedule { builds, clients, runs, per_core, seed, games, folder }.run(&table)?;

    for (heading, measurements) in [("Home", &homes), ("Crowd", &crowds)] {
        if !measurements.is_empty() {
            println!("{}", results::markdown(heading, measurements));
        }
    }
    let all: Vec<_> = homes.iter().chain(&crowds).collect();
    if let Some(path) = json {
        fs::write(path, serde_json::to_string_pretty(&all)?)?;
    }
    ensure!(all.iter().all(|run| run.outcome.is_ok()), "some runs failed");
    Ok(())
}

/// Starts again in namespaces of its own, so that every mount, link and process goes when this ends.
fn isolate() -> Result<()> {
    // The shell is there because a namespace's first process ignores Ctrl-C.
    let failure = Command::new("unshare")
        .args(["--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", r#""$@"; exit"#, "-"])
        .arg(env::current_exe()?)
        .arg("--isolated")
        .args(env::args_os().skip(1))
        .exec();
    Err(failure).context("cannot run unshare")
}

fn chosen_rows(arguments: &Arguments) -> Result<Table> {
    let Arguments { table: path, rows, size, slow, .. } = arguments;
    let read = || anyhow::Ok(toml::from_str::<Table>(&fs::read_to_string(path)?)?);
    let mut table = read().with_context(|| format!("{}", path.display()))?;
    let is_named = |name: &str| rows.iter().any(|start| name.starts_with(start));
    table.homes.retain(|home| rows.is_empty() || is_named(&home.name));
    table.crowds.retain(|crowd| rows.is_empty() && (*slow || !crowd.slow) || is_named(&crowd.name));
    ensure!(
        table.homes.len() + table.crowds.len() > 0,
        "no row's name starts with any of {rows:?}"
    );
    table.homes.iter_mut().for_each(|home| home.size = home.size.and(size.or(home.size)));
    Ok(table)
}
