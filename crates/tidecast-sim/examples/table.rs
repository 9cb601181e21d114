//! The fixed table of lines, homes, disks and links, on the virtual clock.
//!
//!     cargo run --release -p tidecast-sim --example table -- [--help]

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;
use tidecast_sim::bench::table::{Comparison, Row, Table, rows};
use tidecast_sim::bench::{Case, vocabulary};

/// Plays the table, and prints each row's stretch beside the best possible.
#[derive(Parser)]
#[command(after_long_help = vocabulary())]
struct Options {
    /// Play only the rows whose names contain one of these, such as `homes/` or `air`.
    filters: Vec<String>,
    /// Play this case on one seed, in place of the whole table. It may be repeated.
    #[arg(long)]
    case: Vec<Case>,
    /// Print the rows, and play nothing.
    #[arg(long)]
    list: bool,
    /// Each row's seeds count up from this. The default is 0, or that of the run `--against`.
    #[arg(long, conflicts_with = "against")]
    first_seed: Option<u64>,
    /// Take a random first seed, to check a gain on seeds that it was not tuned to.
    #[arg(long, conflicts_with_all = ["first_seed", "against"])]
    fresh: bool,
    /// Play this many times each row's usual seeds.
    #[arg(long, default_value = "1")]
    times: NonZero<u16>,
    /// Save the results in this file.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Read saved results, and play nothing.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["case", "first_seed", "fresh", "times"])]
    show: Option<PathBuf>,
    /// Compare the results with these older ones.
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    /// How many runs to play at once. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

impl Options {
    fn picks(&self, name: &str) -> bool {
        (self.filters.is_empty() && self.case.is_empty())
            || self.filters.iter().any(|it| name.contains(it))
    }

    fn rows(&self) -> Result<Vec<Row>, String> {
        let mut rows = rows();
        if let Some(filter) =
            self.filters.iter().find(|it| !rows.iter().any(|row| row.name.contains(*it)))
        {
            return Err(format!("no row's name contains {filter:?}; --list prints them"));
        }
        rows.retain(|row| self.picks(&row.name));
        rows.extend(self.case.iter().map(|it| Row {
            name: format!("case/{it}"),
            case: it.clone(),
            seeds: 1,
        }));
        rows.iter_mut().for_each(|row| row.seeds *= u64::from(self.times.get()));
        Ok(rows)
    }

    fn run(&self) -> Result<(), String> {
        if self.list {
            self.rows()?
                .iter()
                .for_each(|row| println!("{:26} {:2}  {}", row.name, row.seeds, row.case));
            return Ok(());
        }
        let old = self.against.as_deref().map(read).transpose()?;
        let table = if let Some(path) = &self.show {
            let mut table = read(path)?;
            table.rows.retain(|row| self.picks(&row.name));
            table
        } else {
            let fresh = self.fresh.then(|| rand::random::<u32>().into());
            let first_seed = self.first_seed.or(fresh).or(old.as_ref().map(|old| old.first_seed));
            let threads = self.threads.or(std::thread::available_parallelism().ok());
            Table::play(&self.rows()?, first_seed.unwrap_or(0), threads.map_or(1, NonZero::get))
        };
        print!("{table}");
        if let Some(path) = &self.json {
            let json = serde_json::to_string_pretty(&table).expect("it is plain data");
            fs::write(path, json)
                .map_err(|why| format!("can't write {}: {why}", path.display()))?;
        }
        if let Some(old) = &old {
            print!("\n{}", Comparison::new(old, &table)?);
        }
        Ok(())
    }
}

fn read(path: &Path) -> Result<Table, String> {
    let table = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    table.map_err(|why| format!("can't read {}: {why}", path.display()))
}

fn main() -> ExitCode {
    let Err(why) = Options::parse().run() else { return ExitCode::SUCCESS };
    eprintln!("error: {why}");
    ExitCode::from(2)
}
