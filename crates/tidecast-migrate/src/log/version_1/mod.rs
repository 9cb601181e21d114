//! Format version 1, which Tidecast 0.1 wrote in postcard.

mod types;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::de::IgnoredAny;
use tidecast_trust::console_id;
use tidecast_wire::catalogue::{Plan, Title};
use tidecast_wire::ids::{ConsoleId, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::secret::Secret;

use self::types as old;
use super::rows::Rows;
use crate::state::catalogue::Epoch;
use crate::state::raft::{Entry, LogId};
use crate::state::{Command, MAX_TITLES, State};

type Titles = BTreeMap<String, old::Title>;

const MAX_STRIPES: usize = 256;

/// `note` is given the state of the snapshot, and then that after each entry.
pub fn replay(rows: &Rows, mut note: impl FnMut(&State, Option<(LogId, &[u8])>)) -> Result<State> {
    let snapshot = rows.fact("snapshot").map(postcard::from_bytes::<old::State>).transpose()?;
    let mut titles = snapshot.as_ref().map(|old| old.titles.clone()).unwrap_or_default();
    let mut state = snapshot.map(state).transpose()?.unwrap_or_default();
    note(&state, None);
    for bytes in rows.entries.values() {
        let entry: Entry<_> = postcard::from_bytes(bytes)?;
        let id = entry.log_id;
        state.apply(entry, |old| command(old, &mut titles))?;
        note(&state, Some((id, bytes)));
    }
    Ok(state)
}

fn state(old: old::State) -> Result<State> {
    let mut state = State::default();
    (state.applied, state.membership) = (old.applied, old.membership.membership);
    state.removed = old.removed;
    let catalogue = Arc::make_mut(&mut state.catalogue);
    catalogue.epochs = old.epochs.iter().map(|old| Epoch { sequence: old.sequence }).collect();
    catalogue.revoked = consoles(old.revoked)?;
    for (name, old) in old.titles {
        catalogue.titles.insert(name.try_into()?, Arc::new(title(old)?));
    }
    Ok(state)
}

/// The later command that has the effect which this one had, or `None` if it changed nothing.
fn command(old: old::Command, titles: &mut Titles) -> Result<Option<Command>> {
    Ok(Some(match old {
        old::Command::Epoch(_era, old) => {
            Command::Epoch(IgnoredAny, Epoch { sequence: old.sequence })
        }
        old::Command::Revoke(ids) => Command::Revoke(consoles(ids)?),
        old::Command::Withdraw(name) => {
            titles.entry(name.clone()).and_modify(|title| title.withdrawn = true);
            Command::Withdraw(name.try_into()?)
        }
        old::Command::Publish(name, new) => {
            let listed = match titles.get(&name) {
                Some(held) if held.withdrawn && held.object == new.object => {
                    old::Title { withdrawn: false, release_at: new.release_at, ..held.clone() }
                }
                None if titles.len() < MAX_TITLES && new.stripes.len() <= MAX_STRIPES => {
                    old::Title { number: titles.len() as u32, withdrawn: false, ..new }
                }
                _ => return Ok(None),
            };
            titles.insert(name.clone(), listed.clone());
            Command::Publish(name.try_into()?, title(listed)?.into())
        }
    }))
}

fn title(old: old::Title) -> Result<Title> {
    // The packet format goes into a descriptor's hash, so the title gets new channels, which share
    // no key with its old ones.
    let layout = Layout::new(ObjectId(old.object), old.length, old.block_log2)?;
    let rates_bps: Vec<_> = old.stripes.iter().map(|stripe| stripe.rate_bps).collect();
    let plan = Plan::in_place_of_stripes(&layout, &rates_bps);
    Ok(Title {
        number: old.number.into(),
        release_at: old.release_at,
        withdrawn: old.withdrawn,
        ..Title::new(layout, plan, Secret::new(old.incarnation))
    })
}

/// Version 1 kept invisible characters, which tokens now lose.
fn consoles<C: FromIterator<ConsoleId>>(ids: Vec<String>) -> Result<C> {
    Ok(ids.iter().map(|id| console_id(id).or_else(|_| id.parse())).collect::<Result<_, _>>()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::log::Log;

    /// The rows that a one-edge fleet of 0.1 left, but for the one named.
    fn rows_without(name: &str) -> Rows {
        let mut rows = Rows::default();
        for (key, value) in include_str!("rows.txt").lines().filter_map(|row| row.split_once(' ')) {
            let value = hex::decode(value).unwrap();
            match key.parse() {
                Ok(index) => rows.entries.insert(index, value),
                Err(_) => rows.facts.insert(key.into(), value),
            };
        }
        rows.facts.remove(name);
        rows
    }

    fn replay_without(name: &str) -> State {
        Log::of(rows_without(name)).unwrap().state
    }

    #[test]
    fn a_log_does_not_cover_one_that_committed_another_ban_in_the_same_place() {
        let with_other_ban = |index, name: &[u8]| {
            let mut rows = rows_without("snapshot");
            let entry = rows.entries.get_mut(&index).unwrap();
            let at = entry.windows(name.len()).position(|it| it == name).unwrap();
            entry[at] = b'x';
            Log::of(rows).unwrap()
        };
        let mut purged = rows_without("");
        purged.entries.retain(|index, _| *index > 6);
        let log = Log::of(purged).unwrap();
        assert!(log.covers(&Log::of(rows_without("snapshot")).unwrap()));
        assert!(!log.covers(&with_other_ban(6, b"thief")));
        assert!(!log.covers(&with_other_ban(14, b"cheat")));
    }

    #[test]
    fn a_log_gives_the_same_catalogue_with_or_without_its_snapshot() {
        let (state, from_entries) = (replay_without(""), replay_without("snapshot").catalogue);
        let from_snapshot = &state.catalogue;
        assert_eq!(from_snapshot.titles, from_entries.titles);
        assert_eq!(from_snapshot.revoked, from_entries.revoked);
        let titles: Vec<_> = (from_snapshot.titles.iter())
            .map(|(name, t)| {
                (
                    name.as_str(),
                    t.number.on_the_wire(),
                    t.layout.object(),
                    t.release_at,
                    t.withdrawn,
                )
            })
            .collect();
        // "in snapshot" and "in log" were each published again with another time, which had no effect.
        let expected = [
            ("brought back", 1, ObjectId([2; 32]), Some(4000), false),
            ("in log", 2, ObjectId([3; 32]), Some(3000), false),
            ("in snapshot", 0, ObjectId([1; 32]), Some(1000), false),
            ("withdrawn", 3, ObjectId([4; 32]), None, true),
        ];
        assert_eq!(titles, expected);
        assert!(from_snapshot.titles.values().all(|title| !title.plan.layers.is_empty()));
        // "marked" was stored with a byte order mark before it.
        assert_eq!(
            from_snapshot.revoked,
            ["cheat", "marked", "thief"].map(|id| id.parse().unwrap()).into_iter().collect()
        );
        assert!(state.next_epoch() > 1, "key numbers must not start again");
    }
}
