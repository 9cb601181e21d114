//! The network map in the history: its differences, and what it takes away before it is confirmed.
//!
//! Building a large map takes far longer than any other edit. So a state only collects the changes as it applies them,
//! and judges further ones by the maps' hashes. It builds the map once, when it is settled.
//!
//! A difference names both maps by their hashes. A map that loses its slot returns whole, and takes away only relays'
//! titles and rates.

use std::sync::Arc;

use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::network_map::{MapChange, MapHash, NetworkMap};

use super::edit::Edit;
use super::guard::Subject;
use super::state::State;
use crate::error::Rejection;
use crate::format::Format;

impl State {
    /// The edit that sets a map. It holds only the difference from this state's, if the history can.
    pub fn map_edit(&self, map: Arc<NetworkMap>) -> Edit {
        let present = self.catalogue.network.as_ref().filter(|_| self.format >= Format::V0_7);
        let Some(present) = present else { return Edit::SetNetwork(map) };
        let change = MapChange::between(present, &map);
        // The leader goes by the hashes alone, and no entry can be taken back.
        assert!(present.after([&change]).is_some(), "a change must lead to its map");
        Edit::ChangeNetwork(change.into())
    }

    /// Gives the map the changes that it lacks. If they lead to the `known` map, that is used.
    pub(crate) fn settle_map(&mut self, known: Option<&Arc<NetworkMap>>) {
        let (hash, changes) = (self.map_hash(), std::mem::take(&mut self.map_changes));
        let Some(present) = self.catalogue.network.as_ref().filter(|it| Some(it.hash()) != hash)
        else {
            return;
        };
        let known = known.filter(|map| Some(map.hash()) == hash).cloned();
        match known.or_else(|| present.after(changes.iter().map(|it| &**it)).map(Arc::new)) {
            Some(map) => self.set_map(map),
            None => tracing::error!(?changes, "the history's changes lead to no map"),
        }
    }

    pub(super) fn map_hash(&self) -> Option<MapHash> {
        let settled = || self.catalogue.network.as_ref().map(|map| map.hash());
        self.map_changes.last().map(|change| change.result).or_else(settled)
    }

    pub(super) fn map_links(&self) -> usize {
        let settled = || self.catalogue.network.as_ref().map_or(0, |map| map.indices().len());
        self.map_changes.last().map_or_else(settled, |change| change.link_count as usize)
    }

    pub(super) fn set_map(&mut self, map: Arc<NetworkMap>) {
        self.map_changes.clear();
        self.catalogue().network = Some(map);
    }

    pub(super) fn change_map(&mut self, change: &Arc<MapChange>) {
        if self.map_hash() == Some(change.base) && change.result != change.base {
            self.map_changes.push(change.clone());
        }
    }

    /// A change of another map is refused, unless this is the map that it asks for.
    pub(super) fn fitting_change(&self, change: Arc<MapChange>) -> Result<Edit, Rejection> {
        match self.map_hash() {
            Some(hash) if hash == change.base => Ok(Edit::ChangeNetwork(change)),
            Some(hash) if hash == change.result => {
                Ok(Edit::ChangeNetwork(change.repeated().into()))
            }
            _ => Err(Rejection::Overtaken(Subject::Network.to_string())),
        }
    }

    /// Takes from the map's relays what a map's edit takes, whichever map that was made for.
    pub(super) fn ban_relays(&mut self, edit: &Edit) {
        let limited = self.catalogue.network.as_ref().and_then(|map| match edit {
            Edit::SetNetwork(other) => map.with_relays_limited_by(other),
            Edit::ChangeNetwork(change) => map.with_bans_of(change),
            _ => None,
        });
        limited.into_iter().for_each(|map| self.set_map(map.into()));
    }

    /// The edit that takes from the map's relays and rates whatever `other` does not give them, if that is anything.
    ///
    /// Any later map overtakes its rates. A relay is spared only if one has added or altered that very relay.
    pub(super) fn limited_map(
        &self,
        other: &NetworkMap,
        is_overtaken: impl Fn(&Subject) -> bool,
    ) -> Option<Edit> {
        let present = self.catalogue.network.as_deref()?;
        let fewer = present.with_relays_within(|key| {
            let limit = if is_overtaken(&Subject::Relay(key)) { present } else { other };
            limit.relay_or_cache(key)
        });
        let rates = if is_overtaken(&Subject::Network) { present } else { other };
        let limited = fewer.as_ref().unwrap_or(present).with_rates_limited_by(rates).or(fewer)?;
        Some(Edit::SetNetwork(limited.into()))
    }
}

/// Gives each link the lesser of its confirmed rate and its latest. So a lower rate acts at once, and so does its undoing.
#[derive(Clone, Default)]
pub struct Lowered {
    /// The served map and the latest one, and what they last gave.
    maps: (MapHash, MapHash),
    map: Option<Arc<NetworkMap>>,
    /// The catalogue that it last put that in, and the result.
    catalogues: (Arc<Catalogue>, Arc<Catalogue>),
}

impl Lowered {
    /// It gives the same `Arc` for as long as nothing changes.
    pub fn catalogue(&mut self, served: &Arc<Catalogue>, latest: &State) -> Arc<Catalogue> {
        let maps = served.network.as_ref().zip(latest.catalogue.network.as_ref());
        // Edges with different maps can't share a link, and those of 0.6 would keep the confirmed one.
        let maps = maps.filter(|(own, new)| own != new && latest.format >= Format::V0_7);
        let Some((own, new)) = maps else {
            *self = Self::default();
            return served.clone();
        };
        if self.maps != (own.hash(), new.hash()) {
            let lowered = own.with_rates_limited_by(new);
            let map = lowered.map(|map| if map == **new { new.clone() } else { map.into() });
            *self = Self { maps: (own.hash(), new.hash()), map, ..Self::default() };
        }
        let Some(map) = &self.map else { return served.clone() };
        if !Arc::ptr_eq(&self.catalogues.0, served) {
            let lowered = Catalogue { network: Some(map.clone()), ..Catalogue::clone(served) };
            self.catalogues = (served.clone(), lowered.into());
        }
        self.catalogues.1.clone()
    }
}
