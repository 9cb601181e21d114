//! Which layer each multicast group carries.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use tidecast_wire::catalogue::Title;
use tidecast_wire::catalogue::groups::layer_group;
use tidecast_wire::ids::{ChannelIndex, LayerIndex};

use crate::network::v4;

pub(super) struct Layers {
    by_group: BTreeMap<Ipv4Addr, Layer>,
    /// Each title's rates, by layer.
    rates: Vec<Vec<f64>>,
}

#[derive(Clone, Copy)]
pub(super) struct Layer {
    pub channel: Channel,
    pub rate_bps: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Channel {
    pub title: usize,
    pub index: ChannelIndex,
}

impl Layers {
    pub fn new(titles: &[Arc<Title>]) -> Self {
        let (mut by_group, mut rates) = (BTreeMap::new(), Vec::new());
        for (number, title) in titles.iter().enumerate() {
            let layers = 0..title.plan.layers.len() as LayerIndex;
            let own = layers.map(|layer| title.plan.rate_bps(&title.layout, layer) as f64);
            rates.push(Vec::from_iter(own));
            for index in 0..title.plan.channels.len() as ChannelIndex {
                let first = (title.group(index, Ipv4Addr::UNSPECIFIED.into()), 0).into();
                let channel = Channel { title: number, index };
                for (layer, &rate_bps) in (0..).zip(&rates[number]) {
                    by_group
                        .insert(v4(layer_group(first, layer).ip()), Layer { channel, rate_bps });
                }
            }
        }
        Self { by_group, rates }
    }

    pub fn on(&self, group: Ipv4Addr) -> Option<Layer> {
        self.by_group.get(&group).copied()
    }

    /// The rates of some of a title's layers, the fastest first.
    pub fn rates(&self, title: usize, layers: impl Iterator<Item = LayerIndex>) -> Vec<f64> {
        let rates = layers.filter_map(|layer| self.rates[title].get(usize::from(layer)).copied());
        let mut rates = Vec::from_iter(rates);
        rates.sort_by(|one, other| other.total_cmp(one));
        rates
    }
}
