//! `revoke`, `unrevoke` and `revocations`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{Client, MAX_REVOKED};
use tidecast_trust::console_id;
use tidecast_wire::ids::{ConsoleId, NameError};

use crate::output::counted;
use crate::record::Change;
use crate::{FleetOption, print_json, restore, say};

/// What a spreadsheet puts between columns or around a cell.
const TABLE_MARKS: [char; 4] = [',', ';', '\t', '"'];

#[derive(Args)]
pub struct Consoles {
    #[command(flatten)]
    fleet: FleetOption,
    /// The identities, as their tokens state them
    #[arg(required_unless_present = "file", value_name = "CONSOLE_ID", value_parser = console_id)]
    consoles: Vec<ConsoleId>,
    /// A text file with an identity on each line, or - for standard input
    #[arg(long, conflicts_with = "consoles")]
    file: Option<PathBuf>,
    /// Take commas, semicolons and quotes in the file as parts of identities, and not as a table's
    #[arg(long, requires = "file")]
    literal: bool,
}

#[derive(Args)]
pub struct Revocations {
    #[command(flatten)]
    fleet: FleetOption,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

impl Consoles {
    pub fn revoke(self) -> Result<()> {
        let (consoles, client) = (Vec::from_iter(self.named()?), self.fleet.client()?);
        let count = counted(consoles.len() as u64, "console");
        ensure!(
            consoles.len() <= MAX_REVOKED,
            "that is {count}, and a fleet can hold {MAX_REVOKED}"
        );
        eprintln!("Confirming this can take one key epoch, about 10 s");
        let epoch = client.revoke(consoles.clone()).with_context(|| {
            "the fleet did not confirm it. Some may be revoked, and it is safe to run this again"
        })?;
        warn_of_missing_platform(&client, &consoles);
        self.fleet.record().add(&client, Change::Revoked(consoles));
        if self.file.is_some() {
            say!("Revoked {count}: they have no key for epoch {epoch} or any later one")?;
        }
        for console in &self.consoles {
            say!("Revoked {console}: it has no key for epoch {epoch} or any later one")?;
        }
        Ok(())
    }

    pub fn unrevoke(self) -> Result<()> {
        let (mut others, client) = (self.named()?, self.fleet.client()?);
        restore::before_change(&self.fleet, &client)?;
        let mut revocations = client.revocations()?;
        revocations.retain(|revocation| others.remove(&revocation.console));
        if let Some(first) = others.first() {
            let others = match others.len() - 1 {
                0 => format!("{:?} is not revoked", first.as_str()),
                more => format!("{:?} and {more} more are not revoked", first.as_str()),
            };
            ensure!(!revocations.is_empty(), "{others}");
            eprintln!("Warning: {others}");
        }
        client.unrevoke(&revocations)?;
        let consoles = Vec::from_iter(revocations.into_iter().map(|revocation| revocation.console));
        let count = counted(consoles.len() as u64, "console");
        self.fleet.record().add(&client, Change::Unrevoked(consoles));
        Ok(say!("Let {count} back in")?)
    }

    fn named(&self) -> Result<BTreeSet<ConsoleId>> {
        let Some(path) = &self.file else { return Ok(self.consoles.iter().cloned().collect()) };
        let list = read(path).and_then(|bytes| parse_list(&bytes, self.literal));
        list.with_context(|| format!("can't read the identities in {}", path.display()))
    }
}

impl Revocations {
    pub fn run(self) -> Result<()> {
        let revocations = self.fleet.client()?.revocations()?;
        let mut consoles = revocations.iter().map(|revocation| &revocation.console);
        if self.json {
            return print_json(&Vec::from_iter(consoles));
        }
        let mut output = BufWriter::new(io::stdout().lock());
        consoles.try_for_each(|console| writeln!(output, "{console}"))?;
        Ok(output.flush()?)
    }
}

/// A platform lists its players by their bare subjects, and revoking those locks none of them out.
fn warn_of_missing_platform(client: &Client, consoles: &[ConsoleId]) {
    let keys = client.token_keys().unwrap_or_default().into_values();
    let platforms = BTreeSet::from_iter(keys.filter_map(|key| Some(format!("{}/", key.platform?))));
    let Some(example) = platforms.first() else { return };
    let is_bare = |id: &&ConsoleId| !platforms.iter().any(|p| id.as_str().starts_with(p));
    let mut bare = consoles.iter().filter(is_bare);
    let Some(first) = bare.next() else { return };
    let which = match bare.count() {
        0 => format!("{:?} names", first.as_str()),
        more => format!("{:?} and {more} more name", first.as_str()),
    };
    eprintln!(
        "Warning: {which} no platform, so no platform's console is locked out by that. \
         Those are named as in \"{example}{first}\""
    );
}

fn read(path: &Path) -> Result<Vec<u8>> {
    if path != Path::new("-") {
        return Ok(fs::read(path)?);
    }
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Any text would pass for an identity, and revoking the wrong one leaves the right one in. So a
/// line that may be a row of a table is an error.
fn parse_list(bytes: &[u8], literal: bool) -> Result<BTreeSet<ConsoleId>> {
    let (text, _, malformed) = encoding_rs::UTF_8.decode(bytes);
    ensure!(!malformed, "it is not UTF-8, or UTF-16 with a byte order mark: save it as UTF-8");
    let mut consoles = BTreeSet::new();
    for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let cell = if literal { line } else { only_cell(line) };
        if let Some(mark) = cell.chars().find(|c| TABLE_MARKS.contains(c) && !literal) {
            bail!(
                "line {number}, {line:?}, has a {mark:?}, like a row of a table. Save one plain column, \
                 or add --literal if it is part of the identity"
            );
        }
        match console_id(cell) {
            Err(NameError::Length(0)) => {}
            console => _ = consoles.insert(console.with_context(|| format!("line {number}"))?),
        }
    }
    ensure!(!consoles.is_empty(), "it names no console");
    Ok(consoles)
}

/// A line without the quotes and empty columns that a spreadsheet puts around one cell.
fn only_cell(line: &str) -> &str {
    let cell = line.trim().trim_end_matches([',', ';']);
    cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(cell)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(bytes: &[u8], literal: bool) -> Result<String, String> {
        let list = parse_list(bytes, literal).map_err(|error| format!("{error:#}"))?;
        Ok(Vec::from_iter(list.iter().map(ConsoleId::as_str)).join("|"))
    }

    #[test]
    fn a_list_reads_the_same_however_it_was_saved() {
        let utf_16 = "\u{feff}a 1\r\nzoé".encode_utf16().flat_map(u16::to_le_bytes).collect();
        let texts = [
            "a 1\nzoé",
            "\"a 1\"\nzoé;;",
            "\u{feff}zoé\r\n\r\n a\u{a0}1\t\r\n",
            "a 1\rzoe\u{301}\ra 1\r",
        ];
        for bytes in texts.map(Vec::from).into_iter().chain([utf_16]) {
            assert_eq!(parsed(&bytes, false).unwrap(), "a 1|zoé");
        }
        assert_eq!(parsed(b"CN=a,O=b", true).unwrap(), "CN=a,O=b");
    }

    #[test]
    fn what_may_name_the_wrong_console_is_an_error() {
        let cases: [(&[u8], _); _] = [
            (b"a\r\nb,stolen\r\n", "line 2"),
            (b"\"a\",\"b\"", "row of a table"),
            (b"a\n\nb\0", "line 3: a name can't contain"),
            (b"zo\xe9", "not UTF-8"),
            (b"\r\n", "no console"),
        ];
        for (bytes, cause) in cases {
            let error = parsed(bytes, false).unwrap_err();
            assert!(error.contains(cause), "{error}");
        }
    }
}
