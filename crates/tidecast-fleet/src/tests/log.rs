//! A log with no edges around it, and operators' commands as they reach it.

use std::collections::BTreeSet;

use openraft::EntryPayload;
use tidecast_wire::catalogue::{Provider, Title};
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::network_map::{NetworkMap, Relay};
use tidecast_wire::relay::RelayKey;
use tidecast_wire::token::{PublicKey, TokenKey};

use super::cluster::{name, title_of};
use crate::log::command::Command;
use crate::log::snapshot;
use crate::log::state::State;
use crate::log::types::{DiskId, Entry, LogId, NodeId, Vote};
use crate::{Edit, Fact, HoldReason, Lift, Rejection, Seen, Stamp, Subject};

#[derive(Clone)]
pub struct Log(pub State);

/// What an operator asks for.
#[derive(Clone, Debug)]
pub enum Wish {
    Revoke(Name),
    Unrevoke(Name),
    Publish(Name, Option<u64>),
    Reschedule(Name, u64),
    Withdraw(Name),
    AddKey(TokenKey),
    RemoveKey(u8),
    /// A map with these relays.
    SetNetwork(Vec<u8>),
}

/// A command that has read what it needs and written its intent.
#[derive(Clone, Debug)]
pub struct Call {
    pub mark: u64,
    pub facts: Vec<Fact>,
    pub stamp: Stamp,
    pub edit: Edit,
}

pub fn key(number: u8, title_prefix: Option<&str>) -> TokenKey {
    TokenKey { title_prefix: title_prefix.map(name), ..PublicKey::EdDSA(vec![number; 32]).into() }
}

fn map_with(relays: Vec<u8>) -> NetworkMap {
    let bps = 100_000_000;
    let provider = Provider {
        slowest_line_bps: bps,
        fastest_line_bps: bps,
        backbone_bps: bps,
        narrowest_link_bps: bps,
    };
    let map = NetworkMap::simplest(&provider).unwrap();
    let relays = Vec::from_iter(relays.into_iter().map(|number| Relay {
        name: name(&number.to_string()),
        link: map.indices().start,
        address: ([192, 0, 2, number], 443).into(),
        rate_bps: bps,
        key: RelayKey([number; 32]),
        title_prefix: None,
        ipv6_address: None,
        origin: None,
    }));
    map.with_relays(relays).unwrap()
}

impl Log {
    pub fn new() -> Self {
        let mut log = Self(State::default());
        log.apply(Command::SeedTokenKeys([(key(0, None).id(), key(0, None))].into())).unwrap();
        log
    }

    pub fn apply(&mut self, command: Command) -> Result<(), Rejection> {
        let term = self.0.applied.map_or(1, |id| id.leader_id.term);
        let leader = Vote::new(term, NodeId { edge: EdgeId(0), disk: DiskId(1) }).leader_id;
        let log_id = LogId::new(leader, self.0.position().index + 1);
        let entry = Entry { log_id, payload: EntryPayload::Normal(command.encode()) };
        self.0.apply(entry).unwrap().map(drop)
    }

    /// What a backup of it comes back as.
    pub fn restored(&self) -> Self {
        let mut log = Self(snapshot::decode(&snapshot::encode(&self.0)).unwrap());
        log.apply(Command::HoldFor(HoldReason::LostDisks)).unwrap();
        log
    }

    /// An edit that is in no record.
    pub fn edit(&mut self, edit: Edit) -> Result<(), Rejection> {
        self.apply(Command::Stamped(vec![(Seen(self.0.position().index).into(), edit)]))
    }

    pub fn begin(&self, wish: Wish, mark: u64) -> Call {
        let bans = |subject| self.0.standing(&subject).bans;
        let lift = |lift: Lift| Fact::lift(lift.clone(), &bans(lift.subject()));
        let ban = |subject| vec![Fact::ban(subject, mark)];
        let release = |name: &Name, time| {
            Fact::release(name, time, mark, &bans(Subject::Release(name.clone())))
        };
        let (facts, edit) = match wish {
            Wish::Revoke(id) => (ban(Subject::Console(id.clone())), Edit::Revoke(vec![id])),
            Wish::Unrevoke(id) => (
                vec![lift(Lift::Unrevoke(id.clone()))],
                Edit::Unrevoke(vec![self.0.revocation(id)]),
            ),
            Wish::Publish(name, release_at) => {
                let title = Title { release_at, ..title_of(1) };
                let listing = lift(Lift::Publish(name.clone(), title.layout.object(), None));
                ([release(&name, release_at), vec![listing]].concat(), Edit::Publish(name, title))
            }
            Wish::Reschedule(name, time) => {
                (release(&name, Some(time)), Edit::Reschedule(name, time))
            }
            Wish::Withdraw(name) => (ban(Subject::Title(name.clone())), Edit::Withdraw(name)),
            Wish::AddKey(key) => {
                let addition = lift(Lift::AddTokenKey(key.id(), Some(key.clone().into())));
                (vec![addition], Edit::AddTokenKeys(vec![key]))
            }
            Wish::RemoveKey(number) => {
                let id = key(number, None).id();
                (ban(Subject::TokenKey(id)), Edit::RemoveTokenKey(id))
            }
            Wish::SetNetwork(relays) => {
                let (map, present) = (map_with(relays), &self.0.catalogue.network);
                let dropped = present.iter().flat_map(|present| present.relays_narrowed_by(&map));
                let bans = dropped.flat_map(|key| ban(Subject::Network(Some(key))));
                let facts = bans.chain([Fact::lift(Lift::SetNetwork, &[])]).collect();
                (facts, Edit::SetNetwork(map.into()))
            }
        };
        let undoes = facts.iter().flat_map(|fact| match fact {
            Fact::Lift(lifted) => lifted.undoes.clone(),
            Fact::Ban(..) => BTreeSet::new(),
        });
        let seen = Seen(self.0.position().index);
        Call {
            mark,
            stamp: Stamp { seen, mark: Some(mark), undoes: undoes.collect() },
            facts,
            edit,
        }
    }

    pub fn send(&mut self, call: &Call) -> Result<(), Rejection> {
        self.apply(Command::Stamped(vec![(call.stamp.clone(), call.edit.clone())]))
    }

    /// Runs a command from start to end, and returns what its record has.
    pub fn run(&mut self, wish: Wish) -> Result<Vec<Fact>, Rejection> {
        let call = self.begin(wish, rand::random());
        self.send(&call).map(|()| call.facts)
    }

    /// Takes up to `most` of a record's facts, as an interrupted restore sends only the first.
    pub fn take_back(&mut self, mut facts: Vec<Fact>, most: usize) {
        facts.sort_by_key(Fact::precedence);
        facts.truncate(most);
        self.edit(Edit::Restore(facts)).unwrap();
    }
}
