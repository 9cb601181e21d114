//! `revoke`, `unrevoke` and `revocations`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidecast_edge::admin::{self, BATCH, Client, Edit, MAX_REVOKED};
use tidecast_trust::console_id;
use tidecast_wire::ids::ConsoleId;

use crate::output::counted;
use crate::{FleetOption, console_list, note, print_json, say};

#[derive(Args)]
pub struct Consoles {
    #[command(flatten)]
    fleet: FleetOption,
    /// The identities: PLATFORM/SUBJECT, or just the subject for a key with no platform
    #[arg(required_unless_present = "file", value_name = "CONSOLE_ID", value_parser = console_id)]
    consoles: Vec<ConsoleId>,
    /// A text file with an identity on each line, or - for standard input
    #[arg(long, conflicts_with = "consoles")]
    file: Option<PathBuf>,
    /// Take each identity as it stands, though it has spaces, commas or quotes, looks like a rounded number or a heading, or names no platform
    #[arg(long)]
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
        if !self.literal {
            console_list::check_arguments(&self.consoles)?;
        }
        let consoles = Vec::from_iter(self.named()?);
        let count = counted(consoles.len() as u64, "console");
        ensure!(
            consoles.len() <= MAX_REVOKED,
            "that is {count}, and a fleet can hold {MAX_REVOKED}"
        );
        note!("Confirming this can take up to 25 s");
        let mut client = self.fleet.client()?;
        client.begin_patiently().context("Nothing was changed")?;
        self.lock_out(&client, &consoles)
    }

    fn lock_out(&self, client: &Client, consoles: &[ConsoleId]) -> Result<()> {
        let count = counted(consoles.len() as u64, "console");
        if !self.literal {
            check_platforms(client, consoles).context("Nothing was revoked")?;
        }
        let consoles = &with_trimmed_subjects(client, consoles.to_vec())?;
        warn_of_parts(consoles);
        let unsure =
            "the fleet did not confirm it. Some may be revoked, and it is safe to run this again";
        let ban = client.begin_revoking(consoles).context(unsure)?;
        // The wait takes nearly all of the 15 s, which leaves none for round trips after it.
        let (lockout, witnessed) = thread::scope(|scope| {
            let witness = scope.spawn(|| self.fleet.witness(client, Ok(())));
            (client.await_lockout(ban), witness.join().expect("it does not panic"))
        });
        let (epoch, is_confirmed) = lockout.context(unsure)?;
        if self.file.is_some() {
            say!("Revoked {count}: they have no key for epoch {epoch} or any later one")?;
        }
        for console in &self.consoles {
            say!("Revoked {console}: it has no key for epoch {epoch} or any later one")?;
        }
        witnessed?;
        if is_confirmed { Ok(()) } else { Err(admin::Error::InForce.into()) }
    }

    pub fn unrevoke(self) -> Result<()> {
        let named = Vec::from_iter(self.named()?);
        let count = self.fleet.change(|client| {
            let_in(client, BTreeSet::from_iter(with_trimmed_subjects(client, named)?))
        })?;
        Ok(say!("Let {} back in", counted(count as u64, "console"))?)
    }

    fn named(&self) -> Result<BTreeSet<ConsoleId>> {
        let Some(path) = &self.file else { return Ok(self.consoles.iter().cloned().collect()) };
        let list = console_list::read(path, self.literal);
        list.with_context(|| format!("can't read the identities in {}", path.display()))
    }
}

impl Revocations {
    pub fn run(self) -> Result<()> {
        let revocations = self.fleet.client()?.revocations()?;
        let mut consoles = revocations.iter();
        if self.json {
            return print_json(&Vec::from_iter(consoles));
        }
        let mut output = BufWriter::new(io::stdout().lock());
        consoles.try_for_each(|console| writeln!(output, "{console}"))?;
        Ok(output.flush()?)
    }
}

/// Returns how many of the consoles were revoked.
fn let_in(client: &Client, mut others: BTreeSet<ConsoleId>) -> Result<usize> {
    // Even one that is not revoked is sent, so that a delayed `revoke` can't come after this.
    let named = Vec::from_iter(others.iter().cloned());
    let mut revoked = client.revocations()?;
    revoked.retain(|console| others.remove(console));
    if let Some(first) = others.first() {
        let others = match others.len() - 1 {
            0 => format!("{:?} is not revoked", first.as_str()),
            more => format!("{:?} and {more} more are not revoked", first.as_str()),
        };
        ensure!(
            !revoked.is_empty() || client.has_edited(Edit::Unrevoke(vec![first.clone()]))?,
            "{others}"
        );
        note!("Warning: {others}");
    }
    warn_of_parts(&named);
    client.unrevoke(&named).with_context(|| match named.len() {
        ..=BATCH => "the fleet did not confirm it",
        _ => "the fleet did not confirm it all. Some may be back in",
    })?;
    Ok(revoked.len())
}

/// This is said beforehand, since a command that is killed can say nothing.
fn warn_of_parts(consoles: &[ConsoleId]) {
    if let parts @ 2.. = consoles.len().div_ceil(BATCH) {
        note!(
            "The list goes in {parts} parts. If this is interrupted, only some are done: run it again"
        );
    }
}

/// Edges trim a token's subject before they put its platform in front, so `red/ bob` is known to them as `red/bob`.
/// Both spellings count, since a key with no platform may sign the first as a subject.
fn with_trimmed_subjects(client: &Client, mut consoles: Vec<ConsoleId>) -> Result<Vec<ConsoleId>> {
    let mut trimmed = Vec::from_iter(consoles.iter().filter_map(|id| {
        let (platform, subject) = id.as_str().split_once('/').filter(|it| it.1.starts_with(' '))?;
        Some((platform.to_owned(), console_id(&format!("{platform}/{}", subject.trim())).ok()?))
    }));
    if trimmed.is_empty() {
        return Ok(consoles);
    }
    let keys = client.token_keys_patiently()?;
    if keys.values().any(|key| key.platform.is_none()) {
        // Then a slash means nothing, unless it follows a platform.
        let platforms = keys.values().filter_map(|key| Some(key.platform.as_ref()?.to_string()));
        let platforms = BTreeSet::from_iter(platforms);
        trimmed.retain(|(platform, _)| platforms.contains(platform));
    }
    consoles.extend(trimmed.into_iter().map(|(_, console)| console));
    consoles.sort();
    consoles.dedup();
    Ok(consoles)
}

/// A platform lists its players by their bare subjects, and revoking those locks none of them out.
/// That is an error if no trusted key can sign for such an identity.
fn check_platforms(client: &Client, consoles: &[ConsoleId]) -> Result<()> {
    let keys = client.token_keys_patiently()?;
    let platforms = keys.values().filter_map(|key| Some(format!("{}/", key.platform.as_ref()?)));
    let platforms = BTreeSet::from_iter(platforms);
    let is_bare = |id: &&ConsoleId| !platforms.iter().any(|p| id.as_str().starts_with(p));
    let mut bare = consoles.iter().filter(is_bare);
    let (Some(example), Some(first)) = (platforms.first(), bare.next()) else { return Ok(()) };
    let which = match bare.count() {
        0 => format!("{:?} names", first.as_str()),
        more => format!("{:?} and {more} more name", first.as_str()),
    };
    let doubt = format!(
        "{which} no platform, so no platform's console is locked out by that. \
         Those are named as in \"{example}{first}\""
    );
    ensure!(
        keys.values().any(|key| key.platform.is_none()),
        "{doubt}. Add --literal for a platform whose key is not trusted yet"
    );
    note!("Warning: {doubt}");
    Ok(())
}
