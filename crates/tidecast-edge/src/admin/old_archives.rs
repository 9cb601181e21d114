//! Marking the archives that the fleet has left, so that a fleet which is restored does not start from one.
//!
//! A place that is out of reach at a move may come back, so the fleet's folder lists it until it is marked.

use std::fs;
use std::path::PathBuf;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidecast_archive::{Location, for_admin_at};
use tidecast_fleet::{Archive, ArchiveError, ArchiveId, Move, with_deadlines};
use tidecast_trust::{ArchiveKey, FleetDir, read_text, write_private};

use super::Error;

const LIST: &str = "unmarked-archives.json";

/// A mark that is owed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub place: Location,
    pub moved_to: Location,
    pub id: ArchiveId,
}

pub(super) fn open(
    place: &Location,
    fleet: &FleetDir,
    key: &ArchiveKey,
) -> Result<Archive, ArchiveError> {
    Ok(Archive::new(with_deadlines(for_admin_at(place, fleet)?), key))
}

/// Fails if the folder's archive is marked as moved. One that is down may well be the right one.
pub(super) async fn check_not_moved(fleet: &FleetDir) -> Result<(), Error> {
    let (place, key) = (Location::here(fleet.archive()?), fleet.archive_key()?);
    let moves = async { open(&place, fleet, &key)?.moves().await };
    let last = moves.await.unwrap_or_default().pop();
    last.map_or(Ok(()), |to| Err(Error::Refused(ArchiveError::Moved(to.place).to_string())))
}

pub(super) fn owed(fleet: &FleetDir) -> Result<Vec<Mark>, Error> {
    let unreadable = |cause| Error::Refused(format!("{}: {cause}", list(fleet).display()));
    match list(fleet).exists() {
        true => serde_json::from_str(&read_text(&list(fleet))?).map_err(unreadable),
        false => Ok(Vec::new()),
    }
}

pub(super) fn owe(fleet: &FleetDir, marks: &[Mark]) -> Result<(), Error> {
    if marks.is_empty() {
        // If it stays, its marks are only made again.
        fs::remove_file(list(fleet)).ok();
        return Ok(());
    }
    let text = serde_json::to_string_pretty(marks).expect("a mark has only text and numbers");
    Ok(write_private(&list(fleet), &text)?)
}

/// Makes the marks that the folder lists, and returns a warning for each that is left.
pub(super) async fn settle(fleet: &FleetDir) -> Result<Vec<String>, Error> {
    let marks = owed(fleet)?;
    if marks.is_empty() {
        return Ok(Vec::new());
    }
    let key = fleet.archive_key()?;
    let unless_made =
        async |mark: &Mark| mark.make(fleet, &key).await.is_err().then(|| mark.clone());
    let left = Vec::from_iter(join_all(marks.iter().map(unless_made)).await.into_iter().flatten());
    if left != marks && owed(fleet)? == marks {
        // The folder may be read-only.
        owe(fleet, &left).ok();
    }
    Ok(warnings(fleet, &left))
}

/// The same warnings, with no try at a mark.
pub(super) fn unsettled(fleet: &FleetDir) -> Vec<String> {
    owed(fleet).map_or_else(|error| vec![error.to_string()], |marks| warnings(fleet, &marks))
}

fn warnings(fleet: &FleetDir, left: &[Mark]) -> Vec<String> {
    let warning = |Mark { place, .. }: &Mark| {
        format!(
            "{place} can't be marked as moved, so a fleet that is restored from an older backup could start from it. \
             Run `tidecast status` once it is in reach, or destroy it and delete {}",
            list(fleet).display()
        )
    };
    left.iter().map(warning).collect()
}

impl Mark {
    async fn make(&self, fleet: &FleetDir, key: &ArchiveKey) -> Result<(), ArchiveError> {
        let old = open(&self.place, fleet, key)?;
        if !old.retire(&self.moved_to.seen_from(&self.place), self.id).await? {
            return Ok(());
        }
        // Of two operators who move it at once, one at least finds both marks, and retires the loser's place too.
        let mut moves = old.moves().await?;
        let Some(Move { place: winner, id: Some(id) }) = moves.pop() else { return Ok(()) };
        let winner = self.place.follow(&winner).map_err(ArchiveError::Store)?;
        for loser in moves {
            let loser = self.place.follow(&loser.place).map_err(ArchiveError::Store)?;
            // One that is out of reach was left long ago, or the edges would have named it.
            open(&loser, fleet, key)?.retire(&winner.seen_from(&loser), id).await.ok();
        }
        Ok(())
    }
}

fn list(fleet: &FleetDir) -> PathBuf {
    fleet.path().join(LIST)
}
