//! Forges channel packets under the real key, as any member can.

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::{Descriptor, Numbering, USABLE_SYMBOLS};
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Sealer};

use crate::Scenario;
use crate::check::Sealed;
use crate::log::Log;
use crate::object::Object;

pub(crate) struct Forger {
    descriptors: Vec<Descriptor>,
    share: f64,
    rng: SmallRng,
}

impl Forger {
    pub fn new(scenario: &Scenario, title: &Title) -> Self {
        let descriptors =
            (0..title.stripes.len() as u16).map(|c| Descriptor::new(title, c)).collect();
        Self { descriptors, share: scenario.forged_share, rng: scenario.generator("forger") }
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
        let descriptor = self.descriptors.iter().find(|d| d.channel_id() == sealed.key.channel)?;
        let epoch = log.epoch(sealed.key.sequence).expect("only committed epochs are used");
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
        let rng = &mut self.rng;
        reseal(&Sealed { key: sealed.key.clone(), number: model }, &mut packet, number, |frames| {
            let end = if rng.random_bool(0.1) { 16 } else { frames.len() };
            frames[rng.random_range(0..end)] ^= 1 << rng.random_range(0..8);
        });
        packet
    }
}

/// Opens a true packet, and seals it again under `number` once `edit` has had its frames.
pub(crate) fn reseal(
    sealed: &Sealed,
    packet: &mut Vec<u8>,
    number: u64,
    edit: impl FnOnce(&mut Vec<u8>),
) {
    let header_key = HeaderKey::new(CHANNEL_SUITE, &sealed.key.header_secret);
    let packet_key = PacketKey::new(CHANNEL_SUITE, &sealed.key.secret);
    header_key.unprotect(packet, NUMBER_AT).expect("it is a true packet");
    packet_key.open(sealed.number, packet, HEADER_LEN).expect("it is a true packet");
    packet.truncate(packet.len() - TAG_LEN);
    let mut frames = packet.split_off(HEADER_LEN);
    edit(&mut frames);
    packet.extend(frames.into_iter().chain([0; TAG_LEN]));
    packet[NUMBER_AT..HEADER_LEN].copy_from_slice(&(number as u32).to_be_bytes());
    packet_key.seal(number, packet, HEADER_LEN);
    header_key.protect(packet, NUMBER_AT);
}
