//! What a shard keeps for the holders of key passes: their channels' layers, and a limit on answers.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::Arc;

use tidecast_wire::catalogue::{LayerIndex, Title};
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;
use tidecast_wire::title_id::TitleId;

use crate::base::tuning::{PASS_COST, PASS_PACERS};
use crate::channels::shared::SharedState;

/// It does not grow with their number.
pub(super) struct PassHolders {
    /// Until when some holder may use so many layers of a channel.
    wanted: BTreeMap<(TitleId, ChannelIndex, LayerIndex), (Arc<Title>, Time)>,
    pacers: Vec<Pacer>,
    /// Makes passes that share a pacer here unlikely to share one at another edge.
    salt: u64,
}

impl PassHolders {
    pub fn new(seed: u64) -> Self {
        Self { wanted: BTreeMap::new(), pacers: Vec::new(), salt: seed }
    }

    /// Stops counting holders whose keys have run out.
    pub fn expire(&mut self, now: Time, shared: &SharedState) {
        for ((_, channel, layers), (title, _)) in self.wanted.extract_if(.., |_, it| it.1 <= now) {
            let mut demand = shared.demand();
            demand.move_member((&title, channel), Some(layers), None);
            demand.title(&title).receivers -= 1;
        }
    }

    /// Has the channel's sender keep layers up, as it would for one member.
    pub fn want(
        &mut self,
        (title, channel, layers): (&Arc<Title>, ChannelIndex, LayerIndex),
        until: Time,
        shared: &SharedState,
    ) {
        let (_, end) = self.wanted.entry((title.id(), channel, layers)).or_insert_with(|| {
            let mut demand = shared.demand();
            demand.title(title).receivers += 1;
            demand.move_member((title, channel), None, Some(layers));
            (title.clone(), until)
        });
        *end = until.max(*end);
    }

    /// Each home has its own allowance, or an onlooker's copies could use up the holder's.
    pub fn afford(&mut self, now: Time, mark: u64, from: IpAddr) -> bool {
        self.pacers.resize(PASS_PACERS, Pacer::default());
        let mut digest = DefaultHasher::new();
        let home = match from.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits() >> 64,
        };
        (self.salt, mark, home).hash(&mut digest);
        let index = digest.finish() as usize % PASS_PACERS;
        self.pacers[index].try_spend(now, PASS_COST.0, PASS_COST.1)
    }
}
