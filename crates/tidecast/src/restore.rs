//! `tidecast restore`, and making good the changes that a fleet has lost.
//!
//! Only changes that keep something from consoles are made again. One that lets something out is left
//! to the operator, since someone whose record is elsewhere may have reversed it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use clap::Args;
use jiff::Timestamp;
use tidecast_edge::admin::Client;
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::token::Fingerprint;

use crate::output::counted;
use crate::record::Change;
use crate::{FleetOption, say};

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    fleet: FleetOption,
    /// Then let the fleet serve consoles. Every change that is not in this folder's record is given up
    #[arg(long)]
    resume: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let client = self.fleet.client()?;
        let news = make_good(&self.fleet, &client)?;
        news.iter().try_for_each(|line| say!("{line}"))?;
        if news.is_empty() {
            say!(
                "Every change that this folder records is in the fleet, or was listed before as to do"
            )?;
        }
        if self.resume {
            client.resume()?;
            say!("The fleet serves consoles")?;
        } else if client.status().is_held() {
            say!(
                "The fleet serves no console yet. If changes were made from another copy of this folder, \
                 or this one is from a backup too, make them again. Then run this with --resume."
            )?;
        }
        Ok(())
    }
}

/// Makes good what the fleet has lost, ahead of a change that lets something out.
pub fn before_change(fleet: &FleetOption, client: &Client) -> Result<()> {
    let news = make_good(fleet, client)?;
    if !news.is_empty() {
        eprintln!("The fleet had lost changes that this folder records:\n  {}", news.join("\n  "));
    }
    Ok(())
}

/// Returns what it did, and what it has left to the operator.
fn make_good(fleet: &FleetOption, client: &Client) -> Result<Vec<String>> {
    let lost = fleet.record().lost(client)?;
    if lost.is_empty() {
        return Ok(Vec::new());
    }
    let mut outcome = Outcome::default();
    for entry in &lost {
        outcome.add(entry.read()?);
    }
    let mut news = Vec::new();
    (outcome.consoles(client, &mut news))
        .and_then(|()| outcome.titles(client, &mut news))
        .and_then(|()| outcome.token_keys(fleet, client, &mut news))
        .context(
            "the fleet has lost changes that this folder records, and one can't be made again",
        )?;
    news.extend(outcome.network_set.then(|| "To do: set the network map again".into()));
    client.mark(&Vec::from_iter(lost.iter().map(|entry| entry.mark)))?;
    Ok(news)
}

/// How the lost changes left each thing that they touched.
#[derive(Default)]
struct Outcome {
    is_revoked: BTreeMap<ConsoleId, bool>,
    /// A title's object and release time, or none if it is withdrawn.
    titles: BTreeMap<Name, Option<(String, Option<u64>)>>,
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
                self.titles.insert(name, Some((object, release_at)));
            }
            Change::Withdrawn(name) => _ = self.titles.insert(name, None),
            Change::TokenKeysAdded(keys) => self.is_trusted.extend(keys.iter().map(|k| (*k, true))),
            Change::TokenKeyRemoved(key) => _ = self.is_trusted.insert(key, false),
            Change::NetworkSet => self.network_set = true,
        }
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
        let up = client.list()?.into_iter().filter(|title| !title.withdrawn);
        let up = BTreeMap::from_iter(up.map(|title| (title.name.clone(), title)));
        let now = Some(Timestamp::now().as_second().max(0) as u64);
        let when = |release_at: Option<u64>| {
            let time = release_at.filter(|_| release_at > now).and_then(|at| at.try_into().ok());
            let time = time.and_then(|seconds| Timestamp::from_second(seconds).ok());
            time.map_or("released".into(), |time| format!("held until {time}"))
        };
        for (name, recorded) in &self.titles {
            match (recorded, up.get(name)) {
                (None, None) => {}
                (None, Some(_)) => {
                    client.withdraw(name.clone())?;
                    news.push(format!("Withdrew {name} again"));
                }
                (Some((object, at)), None) => {
                    news.push(format!("To do: publish {name}, which was {object}, {}", when(*at)));
                }
                (Some((_, Some(at))), Some(title)) if Some(*at) > title.release_at.max(now) => {
                    client.reschedule(name.clone(), *at)?;
                    news.push(format!("{name} is {} again", when(Some(*at))));
                }
                (Some((_, at)), Some(title)) if title.release_at > now.max(*at) => {
                    news.push(format!("To do: reschedule {name}, which was {}", when(*at)));
                }
                (Some(_), Some(_)) => {}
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
