//! `tidecast restore`, and making good the changes that a fleet has lost.
//!
//! Only changes that keep something from consoles are made again. One that lets something out is left
//! to the operator, since someone whose record is elsewhere may have reversed it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use clap::Args;
use jiff::Timestamp;
use tidecast_edge::admin::{self, Client, TitleStatus};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::token::Fingerprint;

use crate::output::counted;
use crate::record::{Change, Entry, Record};
use crate::{FleetOption, say};

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    fleet: FleetOption,
    /// Then let the fleet serve consoles. Every change that is in no record is given up
    #[arg(long)]
    resume: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let client = self.fleet.client()?;
        let record = self.fleet.record();
        let (lost, interrupted) = (record.hold_if_lost(&client)?, Interrupted::find(&record)?);
        let news = make_good(&self.fleet, &client, &lost, interrupted)?;
        news.iter().try_for_each(|line| say!("{line}"))?;
        if news.is_empty() {
            say!(
                "Every change that this folder records is in the fleet, or was listed before as to do"
            )?;
        }
        if self.resume {
            client.resume()?;
            say!("The fleet serves consoles")?;
        } else if client.status().hold.is_some() {
            say!(
                "The fleet serves no console yet. Run this with each other admin's folder, and make again \
                 any change that is in no record. Then run it with --resume."
            )?;
        }
        Ok(())
    }
}

/// Makes good what the fleet has lost, ahead of a change that lets something out.
pub fn before_change(fleet: &FleetOption, client: &Client) -> Result<()> {
    let record = fleet.record();
    let (lost, interrupted) = (record.hold_if_lost(client)?, Interrupted::find(&record)?);
    if lost.is_empty() && (interrupted.intents.is_empty() || client.status().hold.is_none()) {
        return Ok(());
    }
    let news = make_good(fleet, client, &lost, interrupted)?;
    eprintln!(
        "The fleet may have lost changes, and serves no console until `tidecast restore --resume`"
    );
    news.iter().for_each(|line| eprintln!("  {line}"));
    Ok(())
}

/// Returns what it did, and what it has left to the operator.
fn make_good(
    fleet: &FleetOption,
    client: &Client,
    lost: &[Entry],
    interrupted: Interrupted,
) -> Result<Vec<String>> {
    let (mut outcome, mut news) = (Outcome::default(), Vec::new());
    for entry in lost {
        outcome.add(entry.read()?);
    }
    (outcome.bring_about(fleet, client, &mut news))
        .and_then(|()| interrupted.outcome.bring_about(fleet, client, &mut news))
        .context("a change that this folder records can't be made again")?;
    client.mark(&Vec::from_iter(lost.iter().map(|entry| entry.mark)))?;
    if !interrupted.intents.is_empty() {
        let changes = interrupted.outcome.into_changes(&client.list()?);
        changes.into_iter().for_each(|change| fleet.record().add(client, change));
    }
    interrupted.intents.iter().for_each(Entry::discard);
    Ok(news)
}

/// The commands that ended without learning whether they took effect, and that no later one has settled.
pub struct Interrupted {
    pub intents: Vec<Entry>,
    outcome: Outcome,
}

impl Interrupted {
    pub fn find(record: &Record) -> Result<Self> {
        let (mut intents, mut outcome) = (Vec::new(), Outcome::default());
        for entry in record.entries()?.into_iter().skip_while(|entry| !entry.is_intent) {
            if entry.is_intent {
                outcome.add_intent(entry.read()?);
                intents.push(entry);
            } else {
                outcome.forget(entry.read()?);
            }
        }
        if outcome == Outcome::default() {
            intents.drain(..).for_each(|intent| intent.discard());
        }
        Ok(Self { intents, outcome })
    }
}

/// How some changes left each thing that they touched.
#[derive(Default, PartialEq)]
struct Outcome {
    is_revoked: BTreeMap<ConsoleId, bool>,
    /// Each title's object and release time, which it keeps when it is withdrawn.
    listings: BTreeMap<Name, (String, Option<u64>)>,
    withdrawn: BTreeSet<Name>,
    is_trusted: BTreeMap<Fingerprint, bool>,
    network_set: bool,
}

impl Outcome {
    fn add(&mut self, change: Change) {
        match change {
            Change::Revoked(list) => self.is_revoked.extend(list.into_iter().map(|id| (id, true))),
            Change::Unrevoked(list) => {
                self.is_revoked.extend(list.into_iter().map(|id| (id, false)))
            }
            Change::Listed { name, object, release_at } => {
                self.withdrawn.remove(&name);
                self.listings.insert(name, (object, release_at));
            }
            Change::Withdrawn(name) => _ = self.withdrawn.insert(name),
            Change::TokenKeysAdded(keys) => self.is_trusted.extend(keys.iter().map(|k| (*k, true))),
            Change::TokenKeyRemoved(key) => _ = self.is_trusted.insert(key, false),
            Change::NetworkSet => self.network_set = true,
            Change::AdminAdded(_) => {}
        }
    }

    /// Adds a change that may not have been made, and so takes away nothing that an earlier one did.
    fn add_intent(&mut self, change: Change) {
        let Change::Listed { name, object, release_at } = change else { return self.add(change) };
        let earlier = self.listings.get(&name).and_then(|(_, at)| *at);
        self.listings.insert(name, (object, release_at.max(earlier)));
    }

    /// Leaves out what a later change has settled.
    fn forget(&mut self, change: Change) {
        match change {
            Change::Revoked(list) | Change::Unrevoked(list) => {
                list.iter().for_each(|console| _ = self.is_revoked.remove(console))
            }
            Change::Listed { name, .. } => {
                self.withdrawn.remove(&name);
                self.listings.remove(&name);
            }
            Change::Withdrawn(name) => _ = self.withdrawn.remove(&name),
            Change::TokenKeysAdded(keys) => self.is_trusted.retain(|key, _| !keys.contains(key)),
            Change::TokenKeyRemoved(key) => _ = self.is_trusted.remove(&key),
            Change::NetworkSet | Change::AdminAdded(_) => {}
        }
    }

    /// What to record once an outcome of intents has been brought about, and has left these titles.
    fn into_changes(mut self, titles: &[TitleStatus]) -> Vec<Change> {
        for title in titles {
            if let Some(listing) = self.listings.get_mut(&title.name) {
                *listing = (title.object.clone(), title.release_at);
                self.withdrawn.extend(title.withdrawn.then(|| title.name.clone()));
            }
        }
        let consoles = Vec::from_iter(self.is_revoked.into_keys());
        let listed = |(name, (object, release_at))| Change::Listed { name, object, release_at };
        ((!consoles.is_empty()).then_some(Change::Revoked(consoles)).into_iter())
            .chain(self.listings.into_iter().map(listed))
            .chain(self.withdrawn.into_iter().map(Change::Withdrawn))
            .chain(self.is_trusted.into_keys().map(Change::TokenKeyRemoved))
            .collect()
    }

    fn bring_about(
        &self,
        fleet: &FleetOption,
        client: &Client,
        news: &mut Vec<String>,
    ) -> Result<()> {
        if *self != Self::default() {
            self.consoles(client, news)?;
            self.titles(client, news)?;
            self.token_keys(fleet, client, news)?;
            news.extend(self.network_set.then(|| "To do: set the network map again".into()));
        }
        Ok(())
    }

    fn consoles(&self, client: &Client, news: &mut Vec<String>) -> Result<()> {
        let in_force = BTreeSet::from_iter(client.revocations()?.into_iter().map(|r| r.console));
        let mut missing = Vec::new();
        for (console, &is_revoked) in &self.is_revoked {
            match (is_revoked, in_force.contains(console)) {
                (true, false) => missing.push(console.clone()),
                (false, true) => news.push(format!("To do: unrevoke {console}")),
                _ => {}
            }
        }
        if !missing.is_empty() {
            news.push(format!("Revoked {} again", counted(missing.len() as u64, "console")));
            client.revoke(missing)?;
        }
        Ok(())
    }

    fn titles(&self, client: &Client, news: &mut Vec<String>) -> Result<()> {
        let titles = BTreeMap::from_iter(client.list()?.into_iter().map(|t| (t.name.clone(), t)));
        let now = Some(Timestamp::now().as_second().max(0) as u64);
        let when = |release_at: Option<u64>| {
            let time = release_at.filter(|_| release_at > now).and_then(|at| at.try_into().ok());
            let time = time.and_then(|seconds| Timestamp::from_second(seconds).ok());
            time.map_or("released".into(), |time| format!("held until {time}"))
        };
        for name in &self.withdrawn {
            if titles.get(name).is_some_and(|title| !title.withdrawn) {
                client.withdraw(name.clone())?;
                news.push(format!("Withdrew {name} again"));
            }
        }
        for (name, (object, at)) in &self.listings {
            let title = titles.get(name);
            let bound = title.map_or(object, |title| &title.object);
            let is_put_off = *at > now.max(title.and_then(|title| title.release_at));
            // The log binds the name, so that it holds for every admin who publishes it again.
            let reserved = match title.is_none() || is_put_off {
                true => client.reserve(
                    name.clone(),
                    bound.parse().map_err(anyhow::Error::msg)?,
                    at.filter(|_| is_put_off),
                ),
                false => Ok(()),
            };
            match reserved {
                // Another record has bound the name to other bytes.
                Err(taken @ admin::Error::NameTaken { .. }) => {
                    news.push(format!("Warning: {taken}"))
                }
                other => other?,
            }
            if bound != object {
                news.push(format!("Warning: {name} was {object}, and is now {bound}"));
            }
            match title.filter(|title| !title.withdrawn) {
                _ if self.withdrawn.contains(name) => {}
                None => {
                    news.push(format!("To do: publish {name}, which was {object}, {}", when(*at)))
                }
                Some(_) if is_put_off => news.push(format!("{name} is {} again", when(*at))),
                Some(title) if title.release_at > now.max(*at) => {
                    news.push(format!("To do: reschedule {name}, which was {}", when(*at)));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    fn token_keys(
        &self,
        fleet: &FleetOption,
        client: &Client,
        news: &mut Vec<String>,
    ) -> Result<()> {
        let (trusted, folder) = (client.token_keys()?, fleet.open()?);
        let lost = |wanted: bool| {
            let keys = self.is_trusted.iter().filter(move |(_, is)| **is == wanted);
            let trusted = &trusted;
            keys.map(|(key, _)| *key).filter(move |key| trusted.contains_key(key) != wanted)
        };
        for key in lost(true) {
            // After a rotation, the old key can't be removed until the fleet has its successor.
            if key == folder.token_public_key().fingerprint() {
                client.add_token_keys(vec![folder.token_public_key().clone().into()])?;
                news.push(format!("Added this folder's token key {key} again"));
            } else {
                news.push(format!("To do: add the token key {key}"));
            }
        }
        for key in lost(false) {
            client
                .remove_token_key(key)
                .with_context(|| format!("can't remove the token key {key}"))?;
            news.push(format!("Removed the token key {key} again"));
        }
        Ok(())
    }
}
