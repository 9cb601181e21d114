//! Forges channel packets under the real key, as any member can.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::{Descriptor, Numbering, USABLE_SYMBOLS};
use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, ChannelKey, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Sealer};

use crate::Scenario;
use crate::check::Sealed;
use crate::log::Log;
use crate::object::Object;

pub(crate) struct Forger {
    descriptors: Vec<Descriptor>,
    /// By channel and sequence number.
    keys: BTreeMap<(ChannelId, u64), ChannelKey>,
    share: f64,
    rng: SmallRng,
}

impl Forger {
    pub fn new(scenario: &Scenario, title: &Title) -> Self {
        let descriptors =
            (0..title.stripes.len() as u16).map(|c| Descriptor::new(title, c)).collect();
        Self {
            descriptors,
            keys: BTreeMap::new(),
            share: scenario.forged_share,
            rng: scenario.generator("forger"),
        }
    }

    pub fn key_in_use(&mut self, key: ChannelKey) {
        self.keys.insert((key.channel, key.sequence), key);
    }

    /// What to send just before a true packet, and just after it.
    pub fn around(
        &mut self,
        (sealed, packet): (&Sealed, &[u8]),
        log: &Log,
        object: &Object,
    ) -> (Option<Vec<u8>>, Option<Vec<u8>>) {
        if !self.rng.random_bool(self.share) {
            return (None, None);
        }
        let (slot, symbol) = (Numbering::slot(sealed.number), Numbering::symbol(sealed.number));
        let number = match self.rng.random_range(0..6) {
            0 | 1 => sealed.number,
            2 => sealed.number + self.rng.random_range(1..8),
            3 => {
                self.rng.random_range(Numbering::in_slot(slot, 0)..Numbering::in_slot(slot + 4, 0))
            }
            4 => Numbering::in_slot(slot + self.rng.random_range(1..1 << 16), symbol),
            _ => self.rng.random::<u32>().into(),
        };
        let forged = Some(self.forge((sealed, packet), number, log, object));
        if self.rng.random() { (forged, None) } else { (None, forged) }
    }

    /// Another packet with the same key and number.
    pub fn twin(
        &mut self,
        (sealed, packet): (&Sealed, &[u8]),
        log: &Log,
        object: &Object,
    ) -> Vec<u8> {
        self.forge((sealed, packet), sealed.number, log, object)
    }

    /// A true packet of the channel with the frames that `number` should have, and its own number.
    /// There is none for a companion channel, whose forgeries copy the packet beside them.
    fn model(
        &self,
        sealed: &Sealed,
        number: u64,
        log: &Log,
        object: &Object,
    ) -> Option<(u64, Vec<u8>)> {
        let descriptor = self.descriptors.iter().find(|d| d.channel_id() == sealed.channel)?;
        let epoch = log.epoch(sealed.sequence).expect("only committed epochs are used");
        let numbering = descriptor.numbering();
        let (block, symbol) = numbering.locate(number);
        let model = numbering.number(
            numbering.first_lap(epoch.sequence),
            block,
            symbol % USABLE_SYMBOLS as u8,
        );
        let mut packet = vec![0; descriptor.layout().packet_len()];
        Sealer::new(descriptor, epoch).seal(model, &object.block(block), &mut packet);
        Some((model, packet))
    }

    /// A plausible packet with this number, and a bit changed.
    fn forge(
        &mut self,
        (sealed, beside): (&Sealed, &[u8]),
        number: u64,
        log: &Log,
        object: &Object,
    ) -> Vec<u8> {
        let (model, mut packet) = self
            .model(sealed, number, log, object)
            .unwrap_or_else(|| (sealed.number, beside.to_vec()));
        let key = &self.keys[&(sealed.channel, sealed.sequence)];
        let header_key = HeaderKey::new(CHANNEL_SUITE, &key.header_secret);
        let packet_key = PacketKey::new(CHANNEL_SUITE, &key.secret);
        header_key.unprotect(&mut packet, NUMBER_AT).expect("it was just sealed");
        packet_key.open(model, &mut packet, HEADER_LEN).expect("it was just sealed");
        packet[NUMBER_AT..HEADER_LEN].copy_from_slice(&(number as u32).to_be_bytes());
        let end = if self.rng.random_bool(0.1) { HEADER_LEN + 16 } else { packet.len() - TAG_LEN };
        packet[self.rng.random_range(HEADER_LEN..end)] ^= 1 << self.rng.random_range(0..8);
        packet_key.seal(number, &mut packet, HEADER_LEN);
        header_key.protect(&mut packet, NUMBER_AT);
        packet
    }
}
