//! `tidecast restore`, and making good the changes that a fleet has lost.
//!
//! Only changes that keep something from consoles are made again. One that lets something out is left
//! to the operator, since someone whose record is elsewhere may have reversed it.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidecast_edge::admin::{
    self, Advice, Client, Fact, Lift, MAX_ADVICE, Showing, Subject, TitleStatus,
};
use tidecast_trust::{Certificate, FleetDir, Role};
use tidecast_wire::ids::EdgeId;

use crate::advice::Wording;
use crate::init::Ports;
use crate::membership::follow_edges;
use crate::output::counted;
use crate::record::{Admins, Change, Entry, Record, is_named_admin, quieten_old_lifts};
use crate::titles::{held_until, seconds};
use crate::{FleetOption, note, say};

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    fleet: FleetOption,
    /// Also take the record in this other admin's folder, as for one whose certificate is revoked
    #[arg(long = "record", value_name = "DIR")]
    records: Vec<PathBuf>,
    /// Let the fleet serve consoles once every admin's folder has been shown, and each lost change that an edge knows of is back
    #[arg(long)]
    resume: bool,
    /// Resume though this admin's folder has not been shown, as in admin-ana. Its lost bans are given up
    #[arg(long, value_name = "ADMIN", requires = "resume")]
    without: Vec<String>,
}

/// If the fleet is to resume, the admins whose records are given up.
type ResumeWithout = Option<Vec<String>>;

impl Restore {
    pub fn run(self) -> Result<()> {
        let (client, folder) = (self.fleet.client()?, self.fleet.open()?);
        if folder.has_stale_peer_list()
            && self.fleet.open_to_change().is_ok_and(|(it, _lock)| it.update_peer_lists().is_ok())
        {
            note!(
                "An edge.toml in this folder lacked some of the edges, and is mended. Install each edge-N again"
            );
        }
        let mut folders = vec![folder.clone()];
        for path in &self.records {
            let other = FleetDir::open(path).context("can't open the other admin's folder")?;
            ensure!(
                other.is_of_same_fleet(&folder),
                "{} is another fleet's folder",
                path.display()
            );
            folders.push(other);
        }
        let mut news = Vec::new();
        if !self.records.is_empty() {
            // This tells the folder of the certificates that are revoked.
            client.status();
        }
        let made = folders.iter().try_for_each(|shown| {
            let record = Record::of(shown.path());
            let lost = record.hold_if_lost(&client).map_err(advise_if_shut_out)?;
            let heir = may_be_retired(shown, &folder)?.then(|| self.fleet.record());
            make_good(&record, heir.as_slice(), &client, &lost, &mut news)
        });
        // This gives each edge the folder's revoked certificates, which the other admins wait for.
        let status = client.status();
        news.iter().try_for_each(|line| say!("{line}"))?;
        made?;
        let client = if follow_edges(&self.fleet, &client) { self.fleet.client()? } else { client };

        // What follows undoes nothing that another admin's restore brings back meanwhile, nor its hold.
        let client = client.stamped(client.seen()?.into());
        let hold = client.hold()?;
        let asked = self.resume.then_some(self.without);
        let (unshown, resume_without) = match hold {
            Some(_) => show(&folders, asked, &client)?,
            None => (Vec::new(), asked),
        };
        let awaited = Vec::from_iter(
            unshown.iter().map(String::as_str).filter(|it| !gives_up(&resume_without, it)),
        );
        let resumes = resume_without.is_some() && awaited.is_empty();
        let wording = Wording {
            now: seconds(client.time_of_day()?.earliest),
            may_be_reversed: !resumes && !unshown.is_empty(),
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
        lines.extend(changed_edges(&folder, &advice, &client)?);
        lines.iter().try_for_each(|line| say!("{line}"))?;
        if news.is_empty() && lines.is_empty() {
            say!("Every change that this folder records is in the fleet")?;
        }
        let unshown = unshown.join(" or ");
        if resumes {
            client.resume()?;
            if !unshown.is_empty() {
                note!("Warning: any lost ban in the record of {unshown} is not in force");
            }
            // If this fails, as in a read-only folder, the next hold only waits for them again.
            hold.inspect(|_| _ = take_over_revoked(&self.fleet, &unshown, &client));
            return Ok(say!("The fleet serves consoles")?);
        }
        if resume_without.is_some() {
            let waits = format!(
                "stays held until it has been shown the record of {}, which may have lost bans. Run \
                 `tidecast restore` with each such folder, and the last will resume the fleet unless one has \
                 a lost change. To give up a folder's lost bans, name it, as in `--resume --without {}`",
                awaited.join(" and "),
                admin_of(awaited[0])
            );
            ensure!(!self.resume, "the fleet {waits}");
            return Ok(say!("The fleet {waits}")?);
        }
        if !unshown.is_empty() {
            say!(
                "The fleet has not been shown the record of {unshown}. Run this with each such folder."
            )?;
        }
        if hold.is_some() {
            say!(
                "The fleet serves no console yet. Make again any change that is in no record, and \
                 then run this with --resume."
            )?;
        }
        Ok(())
    }
}

/// A fleet that has resumed has all the bans of each revoked folder that it was shown.
fn take_over_revoked(fleet: &FleetOption, unshown: &str, client: &Client) -> Result<()> {
    let was_shown = |it: &Certificate| !unshown.contains(&name(it.clone()));
    // An ordinary resume must not wait for a command that has the folder's lock.
    let folder = fleet.open()?;
    if !Admins::of(&folder)?.strike_revoked(&folder, was_shown)? {
        return Ok(());
    }
    let (folder, _lock) = fleet.open_to_change()?;
    let mut admins = Admins::of(&folder)?;
    if admins.strike_revoked(&folder, was_shown)? {
        Record::of(folder.path()).take_over(client)?;
        admins.save()?;
    }
    Ok(())
}

/// Whether no later restore may wait for this folder, as its certificate is revoked or has expired.
fn may_be_retired(other: &FleetDir, own: &FleetDir) -> Result<bool> {
    let revoked = own.revocations()?;
    let works = |it: Certificate| {
        !revoked.contains(&it.serial) && it.time_left(SystemTime::now()).is_some()
    };
    Ok(other.path() != own.path() && !other.admin_certificate().is_ok_and(works))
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
    note!(
        "The fleet may have lost changes, and serves no console until `tidecast restore --resume`"
    );
    let mut news = Vec::new();
    let made = make_good(&record, &[], client, &lost, &mut news);
    news.iter().for_each(|line| note!("  {line}"));
    made.map(|()| true)
}

/// A file that can't be read fails it, but only after the others are in the fleet. The `heirs` get copies.
fn make_good(
    record: &Record,
    heirs: &[Record],
    client: &Client,
    lost: &[Entry],
    news: &mut Vec<String>,
) -> Result<()> {
    let mut unread = Ok(());
    let mut read = |facts: Result<Vec<Fact>>| facts.map_err(|error| unread = Err(error)).ok();
    let (mut marks, mut facts) = (Vec::new(), Vec::new());
    for entry in lost {
        let Some(its) = read(entry.read_lost(client)) else { continue };
        if let Err(error) = heirs.iter().try_for_each(|heir| heir.copy(entry)) {
            note!(
                "Warning: keep the other folder, as this one can't take a copy of its change: {error:#}"
            );
        }
        marks.push(entry.mark);
        facts.extend(its.into_iter().map(|fact| fact.confirmed(entry.seen)));
    }
    let (intents, mut presumed) = (record.interrupted()?, Vec::new());
    let mut settled = Vec::from_iter(intents.iter().filter(|intent| intent.is_made()));
    let made = settled.clone();
    for intent in intents.iter().filter(|intent| !intent.is_made()) {
        let Some(facts) = read(intent.read()) else { continue };
        let rest = unless_overtaken(intent, facts, client, news)?;
        presumed.extend(rest.into_iter().map(|fact| fact.interrupted(intent.mark, intent.seen)));
        settled.push(intent);
    }
    if !settled.is_empty() {
        // These did take effect, and the fleet must not wait for another folder to show them.
        let witnessed = witnessed_marks(client);
        marks.extend(settled.iter().map(|it| it.mark).filter(|mark| witnessed.contains(mark)));
    }
    quieten_old_lifts(&mut facts);
    facts.extend(presumed.clone());
    let banned = facts.iter().filter(|fact| matches!(fact, Fact::Ban(..))).map(Fact::subject);
    let banned = Vec::from_iter(BTreeSet::from_iter(banned));

    // The marks go last, so that an interrupted restore is done again.
    client.restore(facts).context("a change that this folder records can't be made again")?;
    client.mark(&marks)?;
    for intent in made {
        news.extend(left_out(intent, client)?.iter().map(is_given_up));
    }
    if presumed.is_empty() || record.add(heirs, client, &Change::Facts(presumed)).is_ok() {
        settled.into_iter().for_each(Entry::discard);
    }
    news.extend(describe_bans(&banned, client)?);
    unread
}

/// In a fleet that has lost nothing, an interrupted command gives way to any that may have come after it, and
/// does nothing that the fleet would have refused. A held one may have lost its effect, so there it gives
/// way only to an edit that followed it with no gap in the log.
fn unless_overtaken(
    intent: &Entry,
    facts: Vec<Fact>,
    client: &Client,
    news: &mut Vec<String>,
) -> Result<Vec<Fact>> {
    let (is_held, began) = (client.hold()?.is_some(), intent.seen.unwrap_or_default());
    let end = if is_held { client.whole_until(began)?.unwrap_or(0) } else { u64::MAX };
    let since = began.index + 1..end;
    let standings = client.standings(&Vec::from_iter(facts.iter().map(Fact::subject)))?;
    let keys = client.token_keys()?;
    let (mut given_up, mut rest) = (BTreeSet::new(), Vec::new());
    for (fact, standing) in facts.into_iter().zip(standings) {
        let is_in_force = match &fact {
            Fact::Ban(Subject::TokenKey(key), _) if !is_held && keys.keys().eq([key]) => {
                news.push(format!(
                    "An interrupted command is given up, as {key} is the only token key"
                ));
                continue;
            }
            Fact::Ban(Subject::TokenKey(key), _) => !keys.contains_key(key),
            Fact::Ban(..) => standing.is_shut_out,
            Fact::Lift(_) => false,
        };
        match is_in_force || !since.contains(&standing.edited) {
            true => rest.push(fact),
            false => _ = given_up.insert(fact.subject().to_string()),
        }
    }
    news.extend(given_up.iter().map(is_given_up));
    Ok(rest)
}

/// The consoles of an interrupted `revoke` that are not revoked, though the log has its mark.
fn left_out(intent: &Entry, client: &Client) -> Result<Vec<Subject>> {
    let facts = intent.read().unwrap_or_default();
    let bans = facts.iter().filter(|fact| matches!(fact, Fact::Ban(Subject::Console(_), _)));
    let consoles = Vec::from_iter(bans.map(Fact::subject));
    let standings = client.standings(&consoles)?.into_iter().zip(consoles);
    Ok(standings.filter(|(it, _)| !it.is_shut_out).map(|(_, console)| console).collect())
}

fn is_given_up(subject: impl Display) -> String {
    format!(
        "An interrupted command is given up for {subject}, which another may have changed since"
    )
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
            Subject::Network(None) => news.push(
                "Took every relay out of the map, as a record from before 0.4 does not say which were dropped"
                    .into(),
            ),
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

/// A backup has the edges that the fleet had then. Only the fleet's own folder knows those that it has now.
fn changed_edges(folder: &FleetDir, advice: &[Advice], client: &Client) -> Result<Vec<String>> {
    let mut members = client.members()?;
    let (roster, whose) = match is_named_admin(&folder.admin_certificate()?) {
        true => (members.owners_edges.take(), ", with the fleet's own folder"),
        false => (Some(folder.roster()), ""),
    };
    let Some(roster) = roster else { return Ok(Vec::new()) };
    let missing = roster.edges.iter().filter(|edge| !members.knows(edge.id));
    let additions = missing.map(|edge| {
        format!("To do: add-edge {}, which was edge {}", Ports::arguments_for(edge), edge.id)
    });
    // No removal was recorded before 0.4.
    let is_back =
        |id: &&EdgeId| roster.has_left(**id) && !advice.contains(&Advice::RemoveEdge(**id));
    let removals =
        members.edges.keys().filter(is_back).map(|id| format!("To do: remove-edge {id}"));
    Ok(additions.chain(removals).map(|line| line + whose).collect())
}

/// Tells a held fleet that it has these folders' records. Returns the folders that it lacks, and the resume
/// that waits for them, which may be another command's.
fn show(
    folders: &[FleetDir],
    resume_without: ResumeWithout,
    client: &Client,
) -> Result<(Vec<String>, ResumeWithout)> {
    let mut showing =
        Showing { resume_without, lost_marks: witnessed_marks(client), ..Showing::default() };
    for folder in folders {
        // A folder that has lost its key still has a record. A publisher's copy is not the fleet's own folder.
        let own = folder.admin_certificate().ok();
        showing.shown.extend(own.filter(|it| is_named_admin(it) || folder.is_whole()).map(name));
        let Admins { folders: admins, retired, .. } = Admins::of(folder)?;
        showing.retired.extend(retired.into_iter().map(name));
        showing.admins.extend(admins.into_iter().map(name));
    }
    let records = client.show(showing)?;
    let (mut unshown, owner) =
        (Vec::from_iter(records.unshown().map(String::from)), Role::Admin.name());
    if unshown.contains(&owner) && gives_up(&records.resume_without, &owner) {
        unshown.push("others (any admin whom only the fleet's own folder lists)".into());
    }
    // If a folder is given up, the change may be that folder's.
    if unshown.is_empty() && !client.unmarked(&Vec::from_iter(records.lost_marks))?.is_empty() {
        unshown.push(
            "others (an edge knows of a lost change that may be in a copy, or in a newer or revoked folder)"
                .into(),
        );
    }
    Ok((unshown, records.resume_without))
}

/// The lost changes that the edges' witness files and consoles' receipts have shown. They don't say who made them.
fn witnessed_marks(client: &Client) -> Vec<u64> {
    let reports = client.status().edges.into_iter().filter_map(|edge| edge.report);
    reports.flat_map(|report| report.fleet.lost_marks).collect()
}

/// What a folder is called in the log and to the operator.
fn name(certificate: Certificate) -> String {
    match is_named_admin(&certificate) {
        true => format!("{} (certificate {})", certificate.holder, certificate.serial),
        false => certificate.holder,
    }
}

fn gives_up(resume_without: &ResumeWithout, folder: &str) -> bool {
    resume_without.iter().flatten().any(|admin| admin == admin_of(folder))
}

fn admin_of(folder: &str) -> &str {
    folder.split_once(' ').map_or(folder, |(admin, _)| admin)
}
