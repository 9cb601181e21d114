//! `revoke`, `unrevoke` and `revocations`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{
    self, BATCH, Client, Fact, Lift, MAX_REVOKED, Position, Revocation, Subject,
};
use tidecast_trust::console_id;
use tidecast_wire::ids::ConsoleId;

use crate::output::counted;
use crate::record::{Intent, Recording};
use crate::{FleetOption, console_list, note, print_json, say};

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
        let (consoles, mut recording) =
            (Vec::from_iter(self.named()?), Recording::open(&self.fleet)?);
        let count = counted(consoles.len() as u64, "console");
        ensure!(
            consoles.len() <= MAX_REVOKED,
            "that is {count}, and a fleet can hold {MAX_REVOKED}"
        );
        note!("Confirming this can take up to 15 s");
        let bans = |batch: &[ConsoleId], mark| {
            batch.iter().map(|id| Fact::ban(Subject::Console(id.clone()), mark)).collect()
        };
        // The intents come first, so that a restore knows of a command that an outage kept waiting.
        let batches = consoles.chunks(BATCH);
        let mut intents =
            Vec::from_iter(batches.map(|batch| recording.intend(|mark| bans(batch, mark))));
        let unconfirmed =
            "the fleet did not confirm it. Some may be revoked, and it is safe to run this again";
        let client = self.fleet.client()?;
        let check = || if self.literal { Ok(()) } else { check_platforms(&client, &consoles) };
        // Without a majority the revocation is queued all the same, and the check waits.
        let is_too_old = |seen| self.fleet.record().lets_in_after(seen, &consoles);
        let begun = client.seen_at_once(is_too_old).map_err(anyhow::Error::from).and_then(
            |(seen, is_current)| {
                recording.see(seen, &mut intents);
                is_current.then(check).transpose()
            },
        );
        let checked = match begun {
            Ok(checked) => checked,
            Err(error) if matches!(error.downcast_ref(), Some(admin::Error::NoQuorum { .. })) => {
                return Err(error.context(unconfirmed));
            }
            Err(error) => {
                intents.into_iter().for_each(Intent::discard);
                return Err(error.context("Nothing was revoked"));
            }
        };
        let mut position = None::<Position>;
        let logged = make_each(recording, intents, &consoles, |client, batch| {
            position = Some(match position {
                None => client.begin_revoking(batch)?,
                Some(_) => client.revoke_more(batch)?,
            });
            Ok(())
        });
        if let (Err(admin::Error::Overtaken(_)), None) = (&logged, checked) {
            bail!(
                "a console that had been let back in is not revoked, as the fleet had no majority to say \
                 which command began first. Run this again to revoke it"
            );
        }
        logged.context(unconfirmed)?;
        let epoch =
            client.await_lockout(position.context("no console was named")?).context(unconfirmed)?;
        checked.map_or_else(check, Ok).context("those identities are revoked, to no effect")?;
        if self.file.is_some() {
            say!("Revoked {count}: they have no key for epoch {epoch} or any later one")?;
        }
        for console in &self.consoles {
            say!("Revoked {console}: it has no key for epoch {epoch} or any later one")?;
        }
        Ok(())
    }

    pub fn unrevoke(self) -> Result<()> {
        let (mut others, recording) = (self.named()?, Recording::begin_lifting(&self.fleet)?);
        let mut revocations = recording.client.revocations()?;
        revocations.retain(|revocation| others.remove(&revocation.console));
        // To run an interrupted command again is no slip, however far it got.
        for fact in recording.interrupted_facts() {
            if let Fact::Lift(admin::Lifted { lift: Lift::Unrevoke(console), .. }) = fact
                && others.remove(&console)
            {
                revocations.push(Revocation { console, undone: 0 });
            }
        }
        if let Some(first) = others.first() {
            let others = match others.len() - 1 {
                0 => format!("{:?} is not revoked", first.as_str()),
                more => format!("{:?} and {more} more are not revoked", first.as_str()),
            };
            ensure!(!revocations.is_empty(), "{others}");
            note!("Warning: {others}");
        }
        let mut lifts = Vec::new();
        for batch in revocations.chunks(BATCH) {
            let subjects =
                Vec::from_iter(batch.iter().map(|it| Subject::Console(it.console.clone())));
            let standings = batch.iter().zip(recording.client.standings(&subjects)?);
            lifts.push(Vec::from_iter(standings.map(|(revocation, standing)| {
                Fact::lift(Lift::Unrevoke(revocation.console.clone()), &standing.bans)
            })));
        }
        let intents = lifts.into_iter().map(|facts| recording.intend(|_| facts)).collect();
        make_each(recording, intents, &revocations, Client::unrevoke).with_context(|| {
            match revocations.len() {
                ..=BATCH => "the fleet did not confirm it",
                _ => "the fleet did not confirm it all. Some may be back in",
            }
        })?;
        Ok(say!("Let {} back in", counted(revocations.len() as u64, "console"))?)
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
        let mut consoles = revocations.iter().map(|revocation| &revocation.console);
        if self.json {
            return print_json(&Vec::from_iter(consoles));
        }
        let mut output = BufWriter::new(io::stdout().lock());
        consoles.try_for_each(|console| writeln!(output, "{console}"))?;
        Ok(output.flush()?)
    }
}

/// Makes an edit of each batch of a list, and ends the command. One that is overtaken does not stop the rest.
fn make_each<T>(
    mut recording: Recording,
    intents: Vec<Intent>,
    list: &[T],
    mut call: impl FnMut(&Client, &[T]) -> Result<(), admin::Error>,
) -> Result<(), admin::Error> {
    let mut failure = None;
    for (intent, batch) in intents.into_iter().zip(list.chunks(BATCH)) {
        match failure {
            None | Some(admin::Error::Overtaken(_)) => {
                let outcome = call(&recording.client_for(&intent), batch).err();
                recording.conclude(intent, outcome.as_ref());
                failure = outcome.or(failure);
            }
            // The command was cut short, so the intents of the rest stay.
            Some(admin::Error::NoQuorum { .. } | admin::Error::Unreachable(_)) => {}
            Some(_) => intent.discard(),
        }
    }
    recording.end();
    failure.map_or(Ok(()), Err)
}

/// A platform lists its players by their bare subjects, and revoking those locks none of them out.
/// That is an error if no trusted key can sign for such an identity.
fn check_platforms(client: &Client, consoles: &[ConsoleId]) -> Result<()> {
    let keys = client.token_keys()?;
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
