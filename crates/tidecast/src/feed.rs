//! `tidecast network feed`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{self, Client, Fed, FeedKind};
use tidecast_trust::{FeedReader, decode_text};
use tidecast_wire::network_map::AddressTable;

use crate::output::note;
use crate::{FleetOption, say};

/// Changes are sent at most this often, since each update is synced on every edge.
const SEND_EVERY: Duration = Duration::from_secs(1);
/// So many lines of changes go in one update at most, and may wait for the next.
const LINES_AT_ONCE: usize = 500_000;
/// No line of a feed is nearly so long.
const LONGEST_LINE: u64 = 4096;

#[derive(Args)]
pub struct Feed {
    #[command(flatten)]
    fleet: FleetOption,
    /// Lines of "PREFIX, LINK", or - for standard input
    #[arg(required_unless_present = "clear")]
    file: Option<PathBuf>,
    /// Keep the rest of the feed, and send each line as it comes. The link - removes a prefix
    #[arg(long)]
    changes: bool,
    /// Only check the lines
    #[arg(long, conflicts_with = "changes")]
    dry_run: bool,
    /// Empty the feed
    #[arg(long, conflicts_with_all = ["file", "changes", "dry_run"])]
    clear: bool,
}

impl Feed {
    pub fn run(self) -> Result<()> {
        let mut client = self.fleet.client()?;
        let Some(file) = self.file else {
            client.begin()?;
            return report(client.feed(FeedKind::Whole, &AddressTable::default())?);
        };
        let in_file = || format!("can't read {}", file.display());
        let mut input = open(&file).with_context(in_file)?;
        client.begin()?;
        if self.changes {
            return follow(&mut client, input, &file);
        }
        let reader = FeedReader::new(&*client.committed_network()?);
        let mut bytes = Vec::new();
        let text = input.read_to_end(&mut bytes).and_then(|_| decode_text(&bytes));
        drop(bytes);
        let table = reader.whole(&text.with_context(in_file)?);
        let table =
            table.map_err(|bad| anyhow!("{}, {bad}\nNothing was changed", file.display()))?;
        ensure!(
            table.prefixes() > 0,
            "{} names no prefix, so nothing was changed. To empty the feed, use --clear",
            file.display()
        );
        match self.dry_run {
            true => Ok(say!(
                "Prefixes: {}. This was a dry run, so nothing has changed.",
                table.prefixes()
            )?),
            false => report(client.feed(FeedKind::Whole, &table)?),
        }
    }
}

/// Sends changes until the input ends. It outlasts any outage of the fleet, and reads no further meanwhile.
fn follow(client: &mut Client, input: impl Read + Send + 'static, file: &Path) -> Result<()> {
    let lines = lines_of(input);
    let mut reader = FeedReader::new(&*client.committed_network()?);
    let (mut next_line, mut has_bad_lines, mut last) = (1, false, None);
    let mut due = Instant::now();
    while let Ok(first) = lines.recv() {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let batch = [first].into_iter().chain(lines.try_iter()).take(LINES_AT_ONCE);
        let batch = batch.collect::<io::Result<Vec<_>>>();
        let batch = batch.with_context(|| format!("can't read {}", file.display()))?;
        let text = batch.concat();
        let (mut table, mut bad) = reader.changes(&text, next_line);
        // The map may have gained links.
        if !bad.is_empty()
            && let Ok(map) = client.committed_network()
        {
            reader = FeedReader::new(&map);
            (table, bad) = reader.changes(&text, next_line);
        }
        if !bad.is_empty() {
            note!("Warning: skipping {}, {bad}", file.display());
            has_bad_lines = true;
        }
        (next_line, due) = (next_line + batch.len() as u64, Instant::now() + SEND_EVERY);
        while table.prefixes() > 0 {
            match client.feed(FeedKind::Changes, &table) {
                Ok(fed) => (last, table) = (Some(fed), AddressTable::default()),
                Err(error @ admin::Error::NoQuorum { .. }) => {
                    note!("Warning: {error}. Trying again");
                    // Its edges may have changed.
                    client.begin().ok();
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
    last.map_or_else(|| Ok(say!("No line changed the feed.")?), report)?;
    if has_bad_lines {
        bail!("some lines were skipped");
    }
    Ok(())
}

/// Each line with its end. One that is not text is left for the reader to name.
fn lines_of(input: impl Read + Send + 'static) -> mpsc::Receiver<io::Result<String>> {
    let (sender, lines) = mpsc::sync_channel(LINES_AT_ONCE);
    let mut input = BufReader::new(input);
    let mut next = move || {
        let mut line = Vec::new();
        if input.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut line)? == 0 {
            return Ok(None);
        }
        if line.len() as u64 == LONGEST_LINE && !line.ends_with(b"\n") {
            return Err(io::Error::other(format!("a line has over {LONGEST_LINE} bytes")));
        }
        Ok(Some(String::from_utf8_lossy(&line).trim_start_matches('\u{feff}').to_owned()))
    };
    thread::spawn(move || {
        std::iter::from_fn(|| next().transpose()).try_for_each(|it| sender.send(it)).ok()
    });
    lines
}

fn open(file: &Path) -> io::Result<Box<dyn Read + Send>> {
    Ok(if file == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(file)?) })
}

fn report(Fed { prefixes, lacking }: Fed) -> Result<()> {
    for edge in lacking {
        note!(
            "Warning: edge {edge} has not stored the feed yet. It keeps asking the others for it."
        );
    }
    Ok(say!("The feed is in effect. Prefixes: {prefixes}.")?)
}
