//! The fixed table of lines, homes, disks and links, on the virtual clock.
//!
//!     cargo run -p tidecast-sim --example table -- [--help]

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use tidecast_sim::Entry;
use tidecast_sim::bench::table::{
    Comparison, Ledgers, REPORTING_SEED, Row, Table, Targets, has_target, rows,
};
use tidecast_sim::bench::{Case, vocabulary};

/// Plays the table, and prints each row's stretch beside the best possible.
#[derive(Parser)]
#[command(after_long_help = format!("{}\n{}", vocabulary(), entries()))]
struct Options {
    /// Play only the rows whose names contain one of these, such as `homes/` or `air`.
    filters: Vec<String>,
    /// Play this case on one seed, in place of the whole table. It may be repeated.
    #[arg(long)]
    case: Vec<Case>,
    /// Play the rows that have targets, and print those and the ledgers.
    #[arg(long)]
    targets: bool,
    /// Add this word to each row's case, such as `remembers`.
    #[arg(long, value_name = "WORD", conflicts_with = "show")]
    with: Option<String>,
    /// Print where each row's time went, by kind of home.
    #[arg(long)]
    ledgers: bool,
    /// Print the random links of the first seed of one row or case as a scenario for the lab, and play nothing.
    #[arg(long, conflicts_with = "show")]
    scenario: bool,
    /// Print the rows, and play nothing.
    #[arg(long)]
    list: bool,
    /// Each row's seeds count up from this. The default is 0, or that of the run `--against`.
    #[arg(long, conflicts_with = "against")]
    first_seed: Option<u64>,
    /// Take the fixed seeds that are kept for reporting. Tune nothing on them.
    #[arg(long, conflicts_with_all = ["first_seed", "against", "fresh", "show"])]
    report: bool,
    /// Take a random first seed among those, to check a gain on seeds that nobody has seen.
    #[arg(long, conflicts_with_all = ["first_seed", "against"])]
    fresh: bool,
    /// Play this many times each row's usual seeds.
    #[arg(long, default_value = "1")]
    times: NonZero<u16>,
    /// Play at most this many seeds of each row, for a quick look.
    #[arg(long, conflicts_with_all = ["times", "show"])]
    seeds: Option<NonZero<u64>>,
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
        let is_named = (self.filters.is_empty() && self.case.is_empty())
            || self.filters.iter().any(|it| name.contains(it));
        is_named && (!self.targets || has_target(name))
    }

    fn first_seed(&self, old: Option<&Table>) -> u64 {
        let fresh = self.fresh.then(|| REPORTING_SEED + u64::from(rand::random::<u32>()));
        let chosen = self.first_seed.or(fresh).or(self.report.then_some(REPORTING_SEED));
        chosen.or(old.map(|old| old.first_seed)).unwrap_or(0)
    }

    fn print_scenario(&self) -> Result<(), String> {
        let [row] = &self.rows()?[..] else {
            return Err("--scenario needs one row or case".into());
        };
        let file = row.case.scenario_file(self.first_seed(None));
        print!("{}", file.ok_or_else(|| format!("{} has no random links", row.name))?);
        Ok(())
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
        if rows.is_empty() {
            return Err("none of those rows has a target".into());
        }
        let most = self.seeds.map_or(u64::MAX, NonZero::get);
        for row in &mut rows {
            if let Some(word) = &self.with {
                row.case = format!("{}+{word}", row.case).parse()?;
            }
            row.seeds = most.min(row.seeds * u64::from(self.times.get()));
        }
        Ok(rows)
    }

    fn run(&self) -> Result<(), String> {
        if self.list {
            self.rows()?
                .iter()
                .for_each(|row| println!("{:26} {:2}  {}", row.name, row.seeds, row.case));
            return Ok(());
        }
        if self.scenario {
            return self.print_scenario();
        }
        let old = self.against.as_deref().map(read).transpose()?;
        let table = if let Some(path) = &self.show {
            let mut table = read(path)?;
            table.rows.retain(|row| self.picks(&row.name));
            table
        } else {
            let first_seed = self.first_seed(old.as_ref());
            let threads = self.threads.or(std::thread::available_parallelism().ok());
            Table::play(&self.rows()?, first_seed, threads.map_or(1, NonZero::get))
        };
        print!("{table}");
        if self.ledgers || self.targets {
            print!("\n{}", Ledgers(&table));
        }
        if let Some(path) = &self.json {
            let json = serde_json::to_string_pretty(&table).expect("it is plain data");
            fs::write(path, json)
                .map_err(|why| format!("can't write {}: {why}", path.display()))?;
        }
        if let Some(old) = &old {
            print!("\n{}", Comparison::new(old, &table)?);
        }
        if self.targets {
            print!("\n{}", Targets { table: &table, old: old.as_ref() });
        }
        Ok(())
    }
}

fn entries() -> String {
    let line = |entry: Entry| {
        let help = entry.to_possible_value().and_then(|it| it.get_help().cloned());
        format!("  {:18}{}\n", entry.name(), help.unwrap_or_default())
    };
    format!("Entries of a ledger:\n{}", String::from_iter(Entry::all().map(line)))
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
