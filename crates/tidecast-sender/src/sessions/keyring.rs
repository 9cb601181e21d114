//! The messages that describe a title's channels and give their keys.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use tidecast_wire::title_id::TitleId;

use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH, Epoch, LayerIndex, Title};
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::{ChannelId, ChannelIndex};
use tidecast_wire::keys::CHANNEL_SUITE;
use tidecast_wire::message::{CALM_REPORTS, Notice, ToConsole};
use tidecast_wire::tesla::{Anchor, DISCLOSURE_LAG, INTERVAL};
use tidecast_wire::time::FleetTime;

use super::connections::Tell;
use crate::base::lock::lock;
use crate::base::tuning::OVERDUE;
use crate::channels::channel_map::ChannelMap;

/// One session table's sessions of a title share it.
pub(super) struct Keyring {
    channel_map: ChannelMap,
    /// By channel and sequence number, each with its epoch's end. One takes 200 hashes to make.
    anchors: Mutex<BTreeMap<(ChannelIndex, u64), (FleetTime, Anchor)>>,
}

impl Keyring {
    pub fn new(title: &Arc<Title>) -> Self {
        Self { channel_map: ChannelMap::new(title), anchors: Mutex::default() }
    }

    pub fn title(&self) -> &Title {
        &self.channel_map.title
    }

    pub fn channel_id(&self, channel: ChannelIndex) -> ChannelId {
        self.channel_map.descriptor(channel).channel_id()
    }

    pub fn announce(&self, channel: ChannelIndex, sources: &[IpAddr], tell: Tell<'_>) {
        let (descriptor, Title { plan, layout, .. }) =
            (self.channel_map.descriptor(channel), self.title());
        let id = descriptor.channel_id();
        tell(ToConsole::Draft(Frame::Announce(frame::Announce {
            channel: id,
            source: sources[0],
            group: self.channel_map.group(channel, sources[0]),
            cipher_suite: CHANNEL_SUITE.tls_number(),
            header_secret: descriptor.header_secret(),
            max_rate_kibps: plan.prefix_bps(layout, plan.layers.len() as LayerIndex).div_ceil(1024),
            max_authentication_delay: INTERVAL * (DISCLOSURE_LAG as u32 + 1),
            // Acknowledgements ride with reports, and only time brings one forward.
            max_ack_delay: EPOCH_LENGTH + CALM_REPORTS / OVERDUE.0,
            ack_eliciting_threshold: u32::MAX.into(),
            reordering_threshold: 0,
        })));
        tell(ToConsole::Own(Notice::Announced { id, channel, standbys: sources[1..].into() }));
    }

    /// Every key that leaves an edge leaves here.
    pub fn send_key(&self, channel: ChannelIndex, epoch: &Epoch, tell: Tell<'_>) {
        let (descriptor, sequence) = (self.channel_map.descriptor(channel), epoch.sequence);
        let anchor = {
            let mut anchors = lock(&self.anchors);
            anchors.retain(|_, (end, _)| *end + EPOCH_LEAD >= epoch.start);
            let make = || (epoch.end, descriptor.anchor(sequence));
            anchors.entry((channel, sequence)).or_insert_with(make).1
        };
        tell(ToConsole::Own(Notice::Anchor { channel, sequence, anchor }));
        tell(ToConsole::Draft(Frame::Key(frame::Key {
            channel: descriptor.channel_id(),
            sequence,
            from_packet_number: 0,
            secret: descriptor.secret(epoch),
        })));
    }
}

pub type Keyrings = BTreeMap<TitleId, Arc<Keyring>>;

/// A title that returns from a withdrawal keeps its ID, but has the copy of whoever published it again.
pub fn keyring<'a>(keyrings: &'a mut Keyrings, title: &Arc<Title>) -> &'a Arc<Keyring> {
    let keyring = keyrings.entry(title.id()).or_insert_with(|| Keyring::new(title).into());
    if keyring.title().copy() != title.copy() {
        *keyring = Keyring::new(title).into();
    }
    keyring
}
