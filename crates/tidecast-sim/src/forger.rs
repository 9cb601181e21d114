//! Forges channel packets under the real key, as any member can.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT};
use tidecast_wire::tesla::{self, ChainKey, DISCLOSURE_LAG, INTERVAL, INTERVALS, Tag, Tagger};

use crate::Scenario;
use crate::check::Sealed;

/// Where a payload's stream offset is. It is a varint of eight bytes, and the symbol follows it.
const OFFSET_AT: usize = 3;
const SYMBOL_AT: usize = OFFSET_AT + 8;
const EIGHT_BYTE_VARINT: u64 = 3 << 62;

pub(crate) struct Forger {
    /// The last key that each channel has disclosed, and its interval.
    disclosed: BTreeMap<ChannelId, (u64, ChainKey)>,
    share: f64,
    rng: SmallRng,
}

impl Forger {
    pub fn new(scenario: &Scenario) -> Self {
        let rng = scenario.generator("forger");
        Self { disclosed: BTreeMap::new(), share: scenario.forged_share, rng }
    }

    /// What to send just before a true packet, and just after it.
    pub fn around(&mut self, sealed: &Sealed, packet: &[u8]) -> (Option<Vec<u8>>, Option<Vec<u8>>) {
        if self.share == 0.0 {
            return (None, None);
        }
        let forged = self.rng.random_bool(self.share).then(|| self.forge(sealed, packet));
        self.overhear(sealed);
        if self.rng.random() { (forged, None) } else { (None, forged) }
    }

    /// Another packet with the same key and number.
    pub fn twin(&mut self, sealed: &Sealed, packet: &[u8]) -> Vec<u8> {
        seal(sealed, packet, sealed.number, &self.payload(sealed, sealed.number))
    }

    fn overhear(&mut self, Sealed { under, number, payload }: &Sealed) {
        let (layout, column) = (under.descriptor.layout(), under.schedule.place(*number).column);
        if let Some(key) = tesla::disclosed(layout, column, &payload[SYMBOL_AT..])
            && let Some(interval) = under.schedule.interval(*number).checked_sub(DISCLOSURE_LAG)
        {
            self.disclosed.insert(under.descriptor.channel_id(), (interval, key));
        }
    }

    fn forge(&mut self, sealed: &Sealed, packet: &[u8]) -> Vec<u8> {
        let numbers = sealed.under.schedule.numbers(sealed.under.key.sequence);
        let number = match self.rng.random_range(0..8) {
            0 | 1 => sealed.number,
            2 => sealed.number + self.rng.random_range(1..8),
            3 => sealed.number + self.rng.random_range(1..1 << 16),
            4 => self.rng.random_range(numbers),
            5 => self.rng.random::<u32>().into(),
            _ => {
                return self
                    .with_true_tag(sealed, packet)
                    .unwrap_or_else(|| self.twin(sealed, packet));
            }
        };
        seal(sealed, packet, number, &self.payload(sealed, number))
    }

    /// A wrong symbol under the newest key that is public. Only its lateness gives it away.
    fn with_true_tag(&mut self, sealed: &Sealed, packet: &[u8]) -> Option<Vec<u8>> {
        let (under, channel) = (&sealed.under, sealed.under.descriptor.channel_id());
        let (interval, key) = *self.disclosed.get(&channel)?;
        let begins = INTERVAL * (interval % INTERVALS) as u32;
        let number = under
            .schedule
            .first_due(under.key.sequence, begins + INTERVAL.mul_f64(self.rng.random()));
        (under.schedule.interval(number) == interval).then(|| {
            let mut payload = self.payload(sealed, number);
            let (symbol, tag) = payload[SYMBOL_AT..].split_last_chunk_mut().expect("it has a tag");
            *tag = Tagger::new(channel).tag(interval, key, under.layer, number, symbol);
            seal(sealed, packet, number, &payload)
        })
    }

    /// A true payload with the frame that `number` should have, and a bit changed.
    fn payload(&mut self, sealed: &Sealed, number: u64) -> Vec<u8> {
        let mut payload = renumbered(sealed, number);
        let end = if self.rng.random_bool(0.1) { 16 } else { payload.len() };
        payload[self.rng.random_range(0..end)] ^= 1 << self.rng.random_range(0..8);
        payload
    }
}

/// A true packet's payload, with the stream offset of packet `number`.
pub(crate) fn renumbered(sealed: &Sealed, number: u64) -> Vec<u8> {
    let size = sealed.under.descriptor.layout().symbol_size() + size_of::<Tag>();
    let offset = number.wrapping_mul(size as u64) | EIGHT_BYTE_VARINT;
    [&sealed.payload[..OFFSET_AT], &offset.to_be_bytes(), &sealed.payload[SYMBOL_AT..]].concat()
}

/// A packet with the header and key of a true one, and this number and payload.
pub(crate) fn seal(sealed: &Sealed, like: &[u8], number: u64, payload: &[u8]) -> Vec<u8> {
    let key = &sealed.under.key;
    let header_key = HeaderKey::new(CHANNEL_SUITE, &key.header_secret);
    let mut packet = like.to_vec();
    header_key.unprotect(&mut packet, NUMBER_AT).expect("it is a true packet");
    packet.truncate(NUMBER_AT);
    packet.extend((number as u32).to_be_bytes().iter().chain(payload).chain(&[0; TAG_LEN]));
    PacketKey::new(CHANNEL_SUITE, &key.secret).seal(number, &mut packet, HEADER_LEN);
    header_key.protect(&mut packet, NUMBER_AT);
    packet
}
