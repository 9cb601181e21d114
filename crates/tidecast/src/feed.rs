//! `tidecast network feed`.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use encoding_rs_io::DecodeReaderBytesBuilder;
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
const LONGEST_LINE: usize = 4096;
/// It ends what is kept of a longer one, so that this can't pass for a good line.
const CUT_SHORT: &str = " and so on";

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
            return report(client.feed(
                client.begin_feed()?,
                FeedKind::Whole,
                &AddressTable::default(),
            )?);
        };
        let in_file = || format!("can't read {}", file.display());
        let mut input = open(&file).with_context(in_file)?;
        client.begin()?;
        if self.changes {
            return follow(&self.fleet, &mut client, input, &file);
        }
        let ticket = if self.dry_run { None } else { client.begin_feed()? };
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
            false => report(client.feed(ticket, FeedKind::Whole, &table)?),
        }
    }
}

/// Sends changes until the input ends. It outlasts any outage of the fleet, and reads no further meanwhile.
fn follow(
    fleet: &FleetOption,
    client: &mut Client,
    input: impl Read + Send + 'static,
    file: &Path,
) -> Result<()> {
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
        if !bad.is_empty() {
            reader =
                FeedReader::new(&*through_outages(fleet, client, |it| it.committed_network())?);
            (table, bad) = reader.changes(&text, next_line);
        }
        if !bad.is_empty() {
            note!("Warning: skipping {}, {bad}", file.display());
            has_bad_lines = true;
        }
        let numbers = next_line..next_line + batch.len() as u64;
        (next_line, due) = (numbers.end, Instant::now() + SEND_EVERY);
        if table.prefixes() == 0 {
            continue;
        }
        let ticket = through_outages(fleet, client, |client| {
            // This learns of new edges while an old one can still name them.
            client.begin()?;
            client.begin_feed()
        })?;
        let send = |client: &mut Client| match client.feed(ticket, FeedKind::Changes, &table) {
            Err(admin::Error::Overtaken(cause)) => Ok(Err(cause)),
            other => other.map(Ok),
        };
        match through_outages(fleet, client, send)? {
            Ok(fed) => last = Some(fed),
            Err(cause) => {
                let (file, first, last) = (file.display(), numbers.start, numbers.end - 1);
                note!("Warning: skipping {file}, lines {first} to {last}: {cause}");
                has_bad_lines = true;
            }
        }
    }
    last.map_or_else(|| Ok(say!("No line changed the feed.")?), report)?;
    if has_bad_lines {
        bail!("some lines were skipped");
    }
    Ok(())
}

fn through_outages<T>(
    fleet: &FleetOption,
    client: &mut Client,
    call: impl Fn(&mut Client) -> Result<T, admin::Error>,
) -> Result<T> {
    loop {
        match call(client) {
            Err(error @ (admin::Error::NoQuorum { .. } | admin::Error::Unreachable(_))) => {
                note!("Warning: {error}. Trying again")
            }
            other => return Ok(other?),
        }
        // The fleet may have other edges by now, which only the folder knows.
        let known = std::mem::replace(client, fleet.client()?);
        if known.has_majority() {
            *client = known;
        }
    }
}

/// Each line as it comes, ending in a line feed. One that is too long, or is not text, is left for the reader to name.
fn lines_of(input: impl Read + Send + 'static) -> mpsc::Receiver<io::Result<String>> {
    let (sender, lines) = mpsc::sync_channel(LINES_AT_ONCE);
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let (mut bytes, mut last) = (BufReader::new(text).bytes(), 0);
    let mut next = move || {
        let mut line = Vec::new();
        while let Some(byte) = bytes.next().transpose()? {
            match (std::mem::replace(&mut last, byte), byte) {
                (b'\r', b'\n') => {}
                (_, b'\r' | b'\n') => return Ok(Some(line)),
                _ if line.len() < LONGEST_LINE => line.push(byte),
                _ if line.len() == LONGEST_LINE => line.extend(CUT_SHORT.bytes()),
                _ => {}
            }
        }
        Ok(Some(line).filter(|line| !line.is_empty()))
    };
    let as_text = |line: Vec<u8>| String::from_utf8_lossy(&line).into_owned() + "\n";
    thread::spawn(move || {
        std::iter::from_fn(|| next().transpose()).try_for_each(|it| sender.send(it.map(as_text)))
    });
    lines
}

fn open(file: &Path) -> io::Result<Box<dyn Read + Send>> {
    Ok(if file == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(file)?) })
}

fn report(Fed { prefixes, lacking, .. }: Fed) -> Result<()> {
    for edge in lacking {
        note!(
            "Warning: edge {edge} has not stored the feed yet. It keeps asking the others for it."
        );
    }
    Ok(say!("The feed is in effect. Prefixes: {prefixes}.")?)
}
