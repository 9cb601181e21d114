//! A hostile member, who has the channel's key and sends wrong bytes under it.
//!
//! A forgery is a real packet under another number and offset, so it is well formed. Most take the
//! next number, and arrive just before the true packet, with a tag that is wrong. One that is made from
//! a packet that discloses a key takes an earlier number, and has a true tag under that key. Only its
//! lateness gives it away to a console that lost the true packet.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};

use tidecast_report::checker::{KeyLogs, KeyRow};
use tidecast_wire::ids::{ChannelId, split_layer_id};
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey};
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Opener, channel_id_of};
use tidecast_wire::schedule::Schedule;
use tidecast_wire::secret::Secret;
use tidecast_wire::tesla::{self, ChainKey, DISCLOSURE_LAG, INTERVAL, Tagger};

/// The eight-byte offset follows the frame's type and its two-byte stream ID.
const OFFSET_AT: usize = 3;

/// The `forge` events in force, oldest first: each with its links and its share.
#[derive(Default)]
pub(super) struct Forgeries(RwLock<Vec<(usize, Vec<usize>, f64)>>);

impl Forgeries {
    pub fn begin(&self, event: usize, links: Vec<usize>, share: f64) {
        self.0.write().expect("no holder panics").push((event, links, share));
    }

    pub fn end(&self, event: usize) {
        self.0.write().expect("no holder panics").retain(|forgery| forgery.0 != event);
    }

    /// The share on each link. The latest event applies.
    fn shares(&self) -> BTreeMap<usize, f64> {
        let mut shares = BTreeMap::new();
        for (_, links, share) in self.0.read().expect("no holder panics").iter() {
            shares.extend(links.iter().map(|&link| (link, *share)));
        }
        shares
    }
}

pub(super) struct Forger {
    forgeries: Arc<Forgeries>,
    keys: KeyLogs,
    /// The fraction of a packet that is due, by layer and link.
    due: BTreeMap<(ChannelId, usize), f64>,
}

impl Forger {
    pub fn new(key_logs: Vec<PathBuf>, forgeries: Arc<Forgeries>) -> Self {
        Self { forgeries, keys: KeyLogs::new(key_logs), due: BTreeMap::new() }
    }

    /// Sees a real packet go by, and hands `inject` each forgery that is due with its link.
    pub fn follow(&mut self, packet: &[u8], mut inject: impl FnMut(usize, &[u8])) {
        let Some(channel) = channel_id_of(packet) else { return };
        for (link, share) in self.forgeries.shares() {
            let due = self.due.entry((channel, link)).or_default();
            *due += share;
            if *due >= 1.0 {
                *due -= 1.0;
                let forged = self.forge(channel, packet).or_else(|| {
                    self.keys.read_new_rows();
                    self.forge(channel, packet)
                });
                forged.iter().for_each(|forged| inject(link, forged));
            }
        }
    }

    fn forge(&self, channel: ChannelId, packet: &[u8]) -> Option<Vec<u8>> {
        let mut keys = self.keys.keys().iter().rev().filter(|key| key.row.channel_id == channel.0);
        keys.find_map(|key| renumber(packet, &key.row, &key.layout, key.schedule()))
    }
}

/// A number of this epoch whose key the packet `number` discloses in `symbol`, and that key.
fn disclosed(
    layout: &Layout,
    schedule: Schedule,
    number: u64,
    symbol: &[u8],
) -> Option<(u64, ChainKey)> {
    let key = tesla::disclosed(layout, schedule.place(number).column, symbol)?;
    let due = schedule.due(number).checked_sub(INTERVAL * DISCLOSURE_LAG as u32)?;
    let earlier = schedule.first_due(schedule.sequence(number), due);
    (schedule.interval(earlier) + DISCLOSURE_LAG == schedule.interval(number))
        .then_some((earlier, key))
}

/// `None` if the packet is not under this key.
fn renumber(packet: &[u8], key: &KeyRow, layout: &Layout, schedule: Schedule) -> Option<Vec<u8>> {
    let (header_secret, secret) = (Secret::new(key.header_secret), Secret::new(key.secret));
    let mut opener = Opener::new(ChannelId(key.channel_id), &header_secret);
    opener.add_key(key.key_sequence, key.from_packet_number, &secret);
    let mut packet = packet.to_vec();
    let opened = opener.open(&mut packet).ok()?;
    let (real, end) = (opened.number, HEADER_LEN + opened.payload.len());
    let (offset, bytes) = packet.get_mut(HEADER_LEN + OFFSET_AT..end)?.split_first_chunk_mut()?;
    let length = bytes.len() as u64;
    let (symbol, tag) = bytes.split_last_chunk_mut()?;
    let late = disclosed(layout, schedule, real, symbol);
    let number = late.map_or(real + 1, |(earlier, _)| earlier);
    let moved = number.wrapping_sub(real).wrapping_mul(length);
    *offset = u64::from_be_bytes(*offset).wrapping_add(moved).to_be_bytes();
    // An object's symbols may be alike, so the bytes are not yet sure to be wrong.
    *symbol.first_mut()? ^= 0xff;
    if let Some((_, chain_key)) = late {
        let (channel, layer) = split_layer_id(ChannelId(key.channel_id));
        *tag =
            Tagger::new(channel).tag(schedule.interval(number), chain_key, layer, number, symbol);
    }
    packet[NUMBER_AT..HEADER_LEN].copy_from_slice(&(number as u32).to_be_bytes());
    PacketKey::new(CHANNEL_SUITE, &secret).seal(number, &mut packet, HEADER_LEN);
    HeaderKey::new(CHANNEL_SUITE, &header_secret).protect(&mut packet, NUMBER_AT);
    Some(packet)
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::{Epoch, Plan, Title};
    use tidecast_wire::code::Precoded;
    use tidecast_wire::descriptor::Descriptor;
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::packet::{Sealer, tagged_symbol};

    use super::*;

    #[test]
    fn a_forgery_is_early_with_a_false_tag_or_late_with_a_true_one() {
        let object = vec![0; 4 << 14];
        let layout = Layout::new(ObjectId(*blake3::hash(&object).as_bytes()), 4 << 14, 14).unwrap();
        let plan = Plan {
            layers: vec![400],
            channels: std::iter::once(0..1).collect(),
            dwell_ms: None,
            short_dwell: None,
        };
        let descriptor = Descriptor::new(&Title::new(layout, plan, Secret::new([1; 32])), 0);
        let (start, end) = Default::default();
        let epoch = Epoch { sequence: 3, start, end, secret: Secret::new([2; 32]) };
        let key = descriptor.key(&epoch).for_layer(descriptor.plan(), 0);
        let logged = KeyRow {
            channel_id: key.channel.0,
            header_secret: *key.header_secret.expose(),
            secret: *key.secret.expose(),
            cipher_suite: CHANNEL_SUITE.tls_number(),
            key_sequence: 3,
            from_packet_number: key.from_packet_number,
        };
        let (rows, schedule) = (Precoded::of(&layout, &object), descriptor.schedule(0));
        let seal = |number| {
            let (place, mut packet) = (schedule.place(number), vec![0; layout.packet_len()]);
            let row = rows.row(place.generation, place.row);
            Sealer::new(&descriptor, &epoch).seal(0, number, &row, &mut packet);
            packet
        };
        let read = |mut packet: Vec<u8>| {
            let opened = Opener::with_key(&key).open(&mut packet).unwrap();
            let sent = tagged_symbol(&layout, key.channel, opened.number, opened.payload).unwrap();
            (opened.number, sent.symbol.to_vec(), sent.tag)
        };
        let mut verifier = tesla::Verifier::new(key.channel);
        verifier.anchor(3, descriptor.anchor(3));
        assert!(
            verifier.disclose(4 * tesla::INTERVALS - 1, *descriptor.chain_keys(3).last().unwrap())
        );
        for real in schedule.numbers(3).skip(20).take(30) {
            let (number, symbol, tag) =
                read(renumber(&seal(real), &logged, &layout, schedule).unwrap());
            let is_late = schedule.place(real).column == 12;
            assert_eq!(number, if is_late { real - 6 } else { real + 1 });
            assert_ne!(symbol, read(seal(number)).1);
            assert_eq!(
                verifier.verify(schedule.interval(number), 0, number, &symbol, tag),
                Some(is_late)
            );
        }
    }
}
