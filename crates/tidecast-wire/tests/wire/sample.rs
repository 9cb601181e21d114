//! A small title, and its packets as any edge seals them.

use tidecast_wire::catalogue::{Epoch, Plan, Title};
use tidecast_wire::code::Precoded;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::LayerIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::{Opener, Sealer, tagged_symbol};
use tidecast_wire::secret::Secret;
use tidecast_wire::tesla::Tag;

use crate::{noise, object};

/// A plan with one channel, which covers `generations`.
pub fn plan(layers: &[u32], generations: u32) -> Plan {
    Plan {
        layers: layers.into(),
        channels: std::iter::once(0..generations).collect(),
        dwell_ms: None,
        short_dwell: None,
    }
}

pub fn epoch(sequence: u64) -> Epoch {
    let (start, end) = Default::default();
    Epoch { sequence, start, end, secret: Secret::new([2; 32]) }
}

/// Layer 0 sends one packet in a second, and layer 1 four in each interval.
pub fn title(layout: Layout) -> Title {
    Title::new(layout, plan(&[10, 800], 1), Secret::new([1; 32]))
}

pub struct Channel {
    pub descriptor: Descriptor,
    pub precoded: Precoded,
}

impl Channel {
    pub fn new(length: usize, mtu: i64) -> Self {
        let layout = object(length, 14).0.with_mtu(mtu.try_into().unwrap());
        let precoded = Precoded::of(&layout, &noise(length));
        Self { descriptor: Descriptor::new(&title(layout), 0), precoded }
    }

    /// Seals a packet with a new sealer, into a buffer that was full of `leftover`.
    pub fn seal_in(&self, epoch: &Epoch, layer: LayerIndex, number: u64, leftover: u8) -> Vec<u8> {
        let place = self.descriptor.schedule(layer).place(number);
        let row = self.precoded.row(place.generation, place.row);
        let mut packet = vec![leftover; self.descriptor.layout().packet_len()];
        Sealer::new(&self.descriptor, epoch).seal(layer, number, &row, &mut packet);
        packet
    }

    pub fn seal(&self, layer: LayerIndex, number: u64) -> Vec<u8> {
        self.seal_in(&epoch(self.descriptor.schedule(layer).sequence(number)), layer, number, 0)
    }

    pub fn opener(&self, layer: LayerIndex, sequences: &[u64]) -> Opener {
        let key = |sequence| {
            self.descriptor.key(&epoch(sequence)).for_layer(self.descriptor.plan(), layer)
        };
        let mut opener = Opener::with_key(&key(sequences[0]));
        for key in sequences.iter().copied().map(key) {
            opener.add_key(key.sequence, key.from_packet_number, &key.secret);
        }
        opener
    }

    pub fn payload(&self, layer: LayerIndex, number: u64) -> Vec<u8> {
        let opener = self.opener(layer, &[self.descriptor.schedule(layer).sequence(number)]);
        opener.open(&mut self.seal(layer, number)).unwrap().payload.to_vec()
    }

    pub fn symbol(&self, layer: LayerIndex, number: u64) -> (Vec<u8>, Tag) {
        let id = tidecast_wire::ids::layer_id(self.descriptor.channel_id(), layer);
        let payload = self.payload(layer, number);
        let tagged = tagged_symbol(self.descriptor.layout(), id, number, &payload).unwrap();
        (tagged.symbol.to_vec(), tagged.tag)
    }
}
