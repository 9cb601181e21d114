//! Reads what a fleet of Tidecast 0.1 to 0.4 stored, so that an archive can begin with it.
//!
//! Those releases kept a Raft log on each edge's disk, and from 0.2 a *record* of changes in each
//! admin's folder. A change has a random *mark* in both, so a log that lacks a recorded mark has
//! been rolled back. Only the command line depends on this crate.

mod configs;
mod log;
mod outline;
mod record;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use tidecast_trust::{FleetDir, Role};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;

use crate::configs::LOG_NAME;
pub use crate::configs::{drop_old_keys, logs_here};
use crate::log::Log;
pub use crate::outline::{Migrated, Outline, check_edge};
use crate::state::{HoldReason, State};

/// The old releases numbered epochs by the seconds since this moment, or higher.
const EPOCH_ORIGIN: u64 = 1_767_225_600;
/// After a rollback they skipped up to this many numbers, which a lost log may have done too.
const LEAP: u64 = 4 << 20;
const RESTORE: &str =
    "Start the fleet with the old program, and finish `tidecast restore --resume`";

/// What an old fleet had agreed on.
#[derive(Debug)]
pub struct OldFleet {
    /// Its titles, revoked consoles, map and token keys.
    pub catalogue: Catalogue,
    /// The edges that have left it.
    pub removed: BTreeSet<EdgeId>,
    /// It used no key epoch with this number or a higher one.
    pub unused_epoch: u64,
    /// The edges that voted, starting with those whose logs were read.
    pub voters: Vec<EdgeId>,
    /// What each edge is to know of the log that was taken.
    pub migrated: Migrated,
    /// Why each log that was passed over could not be read.
    pub unread: Vec<String>,
}

/// Reads the `logs` of most of a stopped fleet's edges, and checks them against its own record and
/// those in other `admins`' folders. It changes nothing.
pub fn read(fleet: &FleetDir, logs: &[PathBuf], admins: &[PathBuf]) -> Result<OldFleet> {
    let Chosen { state, present, files, next_epoch, unread } = choose(fleet, logs, admins)?;
    let listed = BTreeSet::from_iter(fleet.edges().iter().map(|edge| edge.id));
    if let Some(node) = state.membership.nodes.keys().find(|node| !listed.contains(&node.edge)) {
        bail!(
            "the fleet has edge {}, and this fleet.toml lacks it: use the current one",
            node.edge
        );
    }
    if let Some(edge) = listed.intersection(&state.removed).next() {
        bail!(
            "edge {edge} has left the fleet: run the old program's `remove-edge {edge}` with this folder"
        );
    }
    let ever = (0..fleet.next_edge_id().0).map(EdgeId).chain(state.removed.iter().copied());
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let voters = state.membership.configs.last().into_iter().flatten();
    let voters = BTreeSet::from_iter(voters.map(|node| (!present.contains(&node.edge), node.edge)));
    let (old, titles) = (&state.catalogue, state.titles());
    let (revoked, network, token_keys) =
        (old.revoked.clone(), old.network.clone(), old.token_keys.clone());
    Ok(OldFleet {
        removed: ever.filter(|edge| !listed.contains(edge)).collect(),
        unused_epoch: next_epoch.max(now.saturating_sub(EPOCH_ORIGIN)) + LEAP,
        voters: voters.into_iter().map(|(_, edge)| edge).collect(),
        migrated: Migrated::new(&state, files),
        catalogue: Catalogue { titles, revoked, network, token_keys, ..Catalogue::default() },
        unread,
    })
}

/// What the same inputs add up to, for a fleet that was migrated before and may have changed since.
pub fn outline(fleet: &FleetDir, logs: &[PathBuf], admins: &[PathBuf]) -> Result<Outline> {
    choose(fleet, logs, admins).map(|chosen| Outline::of(&chosen.state))
}

struct Chosen {
    state: State,
    /// The edges whose logs were read.
    present: BTreeSet<EdgeId>,
    /// The hashes of those logs.
    files: BTreeSet<String>,
    next_epoch: u64,
    unread: Vec<String>,
}

fn choose(fleet: &FleetDir, logs: &[PathBuf], admins: &[PathBuf]) -> Result<Chosen> {
    let (mut read, mut files, mut unread) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    for path in logs {
        match outline::hash_file(path).and_then(|hash| Ok((hash, Log::read(path)?))) {
            Ok((hash, log)) => {
                files.insert(hash);
                read.insert(path.display().to_string(), log);
            }
            Err(cause) => unread.push(format!("can't read {}: {cause:#}", path.display())),
        }
    }
    let next_epoch = read.values().map(|log| log.state.next_epoch()).max().unwrap_or(0);
    let present = read.values().map(|log| log.node.edge).collect();
    let state = newest(&read)
        .map_err(|error| unread.iter().cloned().fold(error, anyhow::Error::context))?;
    check_is_whole(fleet, &state, admins)?;
    Ok(Chosen { state, present, files, next_epoch, unread })
}

/// The state that Raft would go on from: that of the newest log among a majority.
fn newest(logs: &BTreeMap<String, Log>) -> Result<State> {
    let fleets = BTreeSet::from_iter(logs.values().filter_map(|log| log.fleet));
    ensure!(fleets.len() <= 1, "the logs are those of separate fleets. {RESTORE}");
    let present = BTreeSet::from_iter(logs.values().map(|log| log.node));
    let newest = logs.iter().max_by_key(|(_, log)| log.state.applied);
    let advice = format!("Name a copy of each edge's {LOG_NAME}, from its data_dir");
    let newest = newest.filter(|(_, log)| log.state.applied.is_some());
    let (path, newest) = newest.with_context(|| format!("no edge's log is here. {advice}"))?;
    let others = logs.iter().filter(|(_, log)| !newest.covers(log));
    let others = Vec::from_iter(others.map(|(path, _)| path.as_str())).join(" and ");
    ensure!(
        others.is_empty(),
        "{path} lacks changes that are confirmed in {others}, so some edges were restored without \
         the rest. Name only the logs of the edges that served last"
    );
    let state = newest.state.clone();
    for voters in &state.membership.configs {
        let lacking = Vec::from_iter(voters.difference(&present).map(|node| node.edge.0));
        ensure!(
            2 * lacking.len() < voters.len(),
            "it takes the logs of most edges, and those of {lacking:?} are missing. {advice}"
        );
    }
    Ok(state)
}

fn check_is_whole(fleet: &FleetDir, state: &State, admins: &[PathBuf]) -> Result<()> {
    let mut marks = record::witnessed(fleet);
    for folder in admins.iter().map(PathBuf::as_path).chain([fleet.path()]) {
        marks.extend(record::marks(folder, fleet)?);
    }
    let lost = state.unmarked(marks).len();
    ensure!(lost == 0, "the edges' logs lack {lost} of the recorded changes. {RESTORE}");

    let record = fleet.record()?;
    let holders = record.all().map(|certificate| certificate.holder.as_str());
    let mut admins = holders.filter(|holder| Role::of_holder(holder) == Some(Role::Admin));
    match state.hold() {
        None => {}
        // A lone admin's record has just shown that the outage lost nothing.
        Some(HoldReason::LongOutage) if admins.all(|admin| admin == Role::Admin.name()) => {}
        Some(_) => bail!("the fleet is held, as it may have lost changes. {RESTORE}"),
    }
    Ok(())
}
