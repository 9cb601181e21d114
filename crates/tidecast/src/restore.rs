//! `tidecast restore`, and making good the changes that a fleet has lost.
//!
//! Only changes that keep something from consoles are made again. One that lets something out is left
//! to the operator, since someone whose record is elsewhere may have reversed it.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidecast_edge::admin::{self, Advice, Client, Fact, Lift, MAX_ADVICE, Subject, TitleStatus};
use tidecast_trust::{FleetDir, Peer, Role};
use tidecast_wire::ids::EdgeId;

use crate::advice::Wording;
use crate::output::counted;
use crate::record::{Change, Entry, Record, quieten_old_lifts};
use crate::titles::{held_until, seconds};
use crate::{FleetOption, say};

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    fleet: FleetOption,
    /// Also take the record in this other admin's folder, as for one whose certificate is revoked
    #[arg(long = "record", value_name = "DIR")]
    records: Vec<PathBuf>,
    /// Then let the fleet serve consoles. Every change that is in no record is given up
    #[arg(long)]
    resume: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let (client, folder) = (self.fleet.client()?, self.fleet.open()?);
        for path in &self.records {
            let other = FleetDir::open(path).context("can't open the other admin's folder")?;
            ensure!(
                other.is_of_same_fleet(&folder),
                "{} is another fleet's folder",
                path.display()
            );
        }
        let mut news = Vec::new();
        let others = self.records.iter().map(|path| Record::of(path));
        let made = [self.fleet.record()].into_iter().chain(others).try_for_each(|record| {
            let lost = record.hold_if_lost(&client).map_err(advise_if_shut_out)?;
            make_good(&record, &client, &lost, &mut news)
        });
        // This gives each edge the folder's revoked certificates, which the other admins wait for.
        let status = client.status();
        news.iter().try_for_each(|line| say!("{line}"))?;
        made?;

        // What follows undoes nothing that another admin's restore brings back meanwhile, nor its hold.
        let client = client.stamped(client.seen()?.into());
        let is_held = client.hold()?.is_some();
        let wording = Wording {
            now: seconds(client.time_of_day()?.earliest),
            may_be_reversed: is_held && !self.resume && has_other_admins(&folder),
        };
        let mut advice = client.advice()?;
        // Titles are planned for the map that the fleet has when they are published.
        advice.sort_by_key(|it| !matches!(it, Advice::Redo { lift: Lift::SetNetwork, .. }));
        let mut lines = Vec::new();
        for advice in &advice {
            lines.extend(follow(advice, &folder, &client, &status)?.or_else(|| wording.of(advice)));
        }
        lines.extend(
            (advice.len() == MAX_ADVICE).then(|| "The rest is listed once that is done".into()),
        );
        lines.extend(missing_edges(&folder, &client)?);
        lines.iter().try_for_each(|line| say!("{line}"))?;
        if news.is_empty() && lines.is_empty() {
            say!("Every change that this folder records is in the fleet")?;
        }
        if self.resume {
            client.resume()?;
            say!("The fleet serves consoles")?;
        } else if is_held {
            say!(
                "The fleet serves no console yet. Run this with each other admin's folder, and make again \
                 any change that is in no record. Then run it with --resume."
            )?;
        }
        Ok(())
    }
}

/// A record outlasts its admin's right to make changes.
fn advise_if_shut_out(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(admin::Error::Refused(_)) => error.context(
            "this folder's record is not in the fleet. Another admin can show it with `tidecast restore --record`",
        ),
        _ => error,
    }
}

/// Makes good what the fleet has lost, ahead of a change that lets something out. Returns whether it had to.
pub fn before_change(fleet: &FleetOption, client: &Client) -> Result<bool> {
    let record = fleet.record();
    let lost = record.hold_if_lost(client)?;
    let is_in_doubt = record.interrupted()?.iter().any(|intent| !intent.is_made());
    if lost.is_empty() && !(is_in_doubt && client.hold()?.is_some()) {
        return Ok(false);
    }
    eprintln!(
        "The fleet may have lost changes, and serves no console until `tidecast restore --resume`"
    );
    let mut news = Vec::new();
    let made = make_good(&record, client, &lost, &mut news);
    news.iter().for_each(|line| eprintln!("  {line}"));
    made.map(|()| true)
}

/// A file that can't be read fails it, but only after the others are in the fleet.
fn make_good(
    record: &Record,
    client: &Client,
    lost: &[Entry],
    news: &mut Vec<String>,
) -> Result<()> {
    let mut unread = Ok(());
    let mut read = |entry: &Entry| entry.read().map_err(|error| unread = Err(error)).ok();
    let (marks, facts): (Vec<_>, Vec<_>) =
        lost.iter().filter_map(|entry| Some((entry.mark, read(entry)?))).unzip();
    let (intents, mut presumed) = (record.interrupted()?, Vec::new());
    let mut settled = Vec::from_iter(intents.iter().filter(|intent| intent.is_made()));
    for intent in intents.iter().filter(|intent| !intent.is_made()) {
        let Some(facts) = read(intent) else { continue };
        presumed
            .extend(unless_overtaken(intent, facts, client, news)?.into_iter().map(Fact::unsure));
        settled.push(intent);
    }
    let mut facts = facts.concat();
    quieten_old_lifts(&mut facts);
    facts.extend(presumed.clone());
    let banned = facts.iter().filter(|fact| matches!(fact, Fact::Ban(..))).map(Fact::subject);
    let banned = Vec::from_iter(BTreeSet::from_iter(banned));

    // The marks go last, so that an interrupted restore is done again.
    client.restore(facts).context("a change that this folder records can't be made again")?;
    client.mark(&marks)?;
    if presumed.is_empty() || record.add(&[], client, &Change::Facts(presumed)).is_ok() {
        settled.into_iter().for_each(Entry::discard);
    }
    news.extend(describe_bans(&banned, client)?);
    unread
}

/// In a fleet that has lost nothing, an interrupted command gives way to any that may have come after it, and
/// does nothing that the fleet would have refused. In a held one, nobody can tell which those are.
fn unless_overtaken(
    intent: &Entry,
    facts: Vec<Fact>,
    client: &Client,
    news: &mut Vec<String>,
) -> Result<Vec<Fact>> {
    if client.hold()?.is_some() {
        return Ok(facts);
    }
    let standings = client.standings(&Vec::from_iter(facts.iter().map(Fact::subject)))?;
    let (keys, seen) = (client.token_keys()?, intent.seen.unwrap_or_default());
    let (mut given_up, mut rest) = (BTreeSet::new(), Vec::new());
    for (fact, standing) in facts.into_iter().zip(standings) {
        let is_in_force = match &fact {
            Fact::Ban(Subject::TokenKey(key), _) if keys.keys().eq([key]) => {
                news.push(format!(
                    "An interrupted command is given up, as {key} is the only token key"
                ));
                continue;
            }
            Fact::Ban(Subject::TokenKey(key), _) => !keys.contains_key(key),
            Fact::Ban(..) => standing.is_shut_out,
            Fact::Lift(_) => false,
        };
        match is_in_force || standing.edited <= seen.0 {
            true => rest.push(fact),
            false => _ = given_up.insert(fact.subject().to_string()),
        }
    }
    news.extend(given_up.iter().map(|subject| {
        format!(
            "An interrupted command is given up for {subject}, which another may have changed since"
        )
    }));
    Ok(rest)
}

/// Says which of these are under a ban now. A lift in the record may have cancelled it.
fn describe_bans(subjects: &[Subject], client: &Client) -> Result<Vec<String>> {
    let now = seconds(client.time_of_day()?.earliest);
    let (mut news, mut consoles) = (Vec::new(), 0);
    for (subject, admin::Standing { bans, .. }) in subjects.iter().zip(client.standings(subjects)?)
    {
        let until = held_until(bans.iter().filter_map(|ban| ban.until).max(), now);
        match subject {
            Subject::Console(_) => consoles += u64::from(!bans.is_empty()),
            Subject::Title(name) if !bans.is_empty() => news.push(format!("Withdrew {name} again")),
            Subject::Release(name) => {
                news.extend(until.map(|held| format!("{name} is {held} again")))
            }
            Subject::TokenKey(key) => news.push(format!("Removed the token key {key} again")),
            Subject::Network(Some(key)) => {
                news.push(format!("Took the relay {key} out of the map again"))
            }
            _ => {}
        }
    }
    news.extend((consoles > 0).then(|| format!("Revoked {} again", counted(consoles, "console"))));
    Ok(news)
}

/// Follows a piece of advice that needs no operator, and says so.
fn follow(
    advice: &Advice,
    folder: &FleetDir,
    client: &Client,
    status: &admin::Status,
) -> Result<Option<String>> {
    let own = folder.token_public_key();
    Ok(match advice {
        // Any record that has its removal removes it again.
        Advice::Redo { lift: Lift::AddTokenKey(id, key), .. } if *id == own.fingerprint() => {
            client.add_token_keys(vec![key.as_deref().cloned().unwrap_or_else(|| own.into())])?;
            Some(format!("Added this folder's token key {id} again"))
        }
        Advice::RemoveEdge(edge) if !may_have_last_copy(*edge, status) => {
            client.remove_edge(*edge).ok().map(|()| format!("Removed edge {edge} again"))
        }
        _ => None,
    })
}

/// As when the backup came from that edge, and the others are still filling.
fn may_have_last_copy(edge: EdgeId, status: &admin::Status) -> bool {
    let mut reports = status.edges.iter().filter_map(|it| it.report.as_ref());
    let is_nowhere_else =
        |title: &TitleStatus| !title.withdrawn && title.sound_on().all(|holder| *holder == edge);
    reports.any(|report| report.fleet.reachable.contains(&edge))
        && status.titles.iter().any(is_nowhere_else)
}

/// A backup has the edges that the fleet had then. Only the fleet's own folder adds any.
fn missing_edges(folder: &FleetDir, client: &Client) -> Result<Vec<String>> {
    if folder.admin_certificate()?.holder != Role::Admin.name() {
        return Ok(Vec::new());
    }
    let members = client.members()?;
    let missing = folder.edges().iter().filter(|edge| !members.knows(edge.id));
    let line = |edge: &Peer| {
        format!("To do: add-edge {}, which was edge {}", edge.console_address.ip(), edge.id)
    };
    Ok(missing.map(line).collect())
}

fn has_other_admins(folder: &FleetDir) -> bool {
    let known = folder.certificates(&[]).unwrap_or_default().into_iter();
    let mut all = known.chain(folder.admin_certificate());
    all.any(|it| it.role() == Some(Role::Admin) && it.holder != Role::Admin.name())
}
