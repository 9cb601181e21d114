//! What an edge's transmitter has sent.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use tidecast_sender::{ChannelOutput, Unsent};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{ChannelId, LayerIndex};
use tidecast_wire::packet::{Opener, SkipNotice, channel_id_of};
use tidecast_wire::time::Time;

#[derive(Default)]
pub struct Recorder {
    pub now: Time,
    pub refuses: bool,
    pub groups: BTreeSet<SocketAddr>,
    /// The first title's packets.
    pub packets: Vec<Sent>,
    /// The layer of each notice, and how many of those packets went before it.
    pub notices: Vec<(ChannelId, usize)>,
    /// When each title last had a packet.
    pub last_sent: BTreeMap<usize, Time>,
    openers: BTreeMap<ChannelId, Opener>,
}

pub struct Sent {
    pub at: Time,
    pub layer: LayerIndex,
    pub number: u64,
    pub bytes: Vec<u8>,
}

impl Recorder {
    /// The layers that have had packets since the last call.
    pub fn take_layers(&mut self) -> Vec<LayerIndex> {
        BTreeSet::from_iter(self.packets.drain(..).map(|sent| sent.layer)).into_iter().collect()
    }
}

impl ChannelOutput for Recorder {
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) -> Result<(), Unsent> {
        if self.refuses {
            return Err(Unsent { packets: packets.len() / packet_len, cause: "no route".into() });
        }
        // These titles have their groups by their numbers, 2,048 apart.
        let IpAddr::V4(address) = group.ip() else { unreachable!() };
        let [.., run, layer] = address.octets();
        let title = usize::from(run / 8 - 1);
        self.groups.insert(group);
        self.last_sent.insert(title, self.now);
        for packet in packets.chunks(packet_len).filter(|_| title == 0) {
            let opener = &self.openers[&channel_id_of(packet).unwrap()];
            let number = opener.open(&mut packet.to_vec()).unwrap().number;
            self.packets.push(Sent { at: self.now, layer, number, bytes: packet.to_vec() });
        }
        Ok(())
    }

    fn send_notice(&mut self, _: SocketAddr, notice: SkipNotice) {
        self.notices.push((ChannelId(notice.layer), self.packets.len()));
    }

    fn key_in_use(&mut self, descriptor: &Descriptor, epoch: &Epoch) {
        for layer in descriptor.layers() {
            let key = descriptor.key(epoch).for_layer(descriptor.plan(), layer);
            self.openers.insert(key.channel, Opener::with_key(&key));
        }
    }
}
