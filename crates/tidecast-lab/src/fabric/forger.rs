//! A hostile member, who has the channel's key and sends wrong bytes under it.
//!
//! A forgery is a real packet moved one on: the next packet's number and offset, around this one's
//! symbol and tag. It is well formed, and it arrives just before the true packet with its number.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};

use tidecast_report::checker::{KeyLogs, KeyRow};
use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Opener, channel_id_of};
use tidecast_wire::secret::Secret;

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
        let keys = self.keys.keys().iter().rev().map(|key| &key.row);
        keys.filter(|key| key.channel_id == channel.0).find_map(|key| move_one_on(packet, key))
    }
}

/// `None` if the packet is not under this key.
fn move_one_on(packet: &[u8], key: &KeyRow) -> Option<Vec<u8>> {
    let (header_secret, secret) = (Secret::new(key.header_secret), Secret::new(key.secret));
    let mut opener = Opener::new(ChannelId(key.channel_id), &header_secret);
    opener.add_key(key.key_sequence, key.from_packet_number, &secret);
    let mut packet = packet.to_vec();
    let opened = opener.open(&mut packet).ok()?;
    let (number, end) = (opened.number + 1, HEADER_LEN + opened.payload.len());
    packet[NUMBER_AT..HEADER_LEN].copy_from_slice(&(number as u32).to_be_bytes());
    let (offset, bytes) = packet.get_mut(HEADER_LEN + OFFSET_AT..end)?.split_first_chunk_mut()?;
    *offset = u64::from_be_bytes(*offset).wrapping_add(bytes.len() as u64).to_be_bytes();
    // An object's symbols may be alike, so the bytes are not yet sure to be wrong.
    *bytes.first_mut()? ^= 0xff;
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
    use tidecast_wire::layout::Layout;
    use tidecast_wire::packet::{Sealer, tagged_symbol};

    use super::*;

    #[test]
    fn a_forgery_passes_for_the_next_packet_in_all_but_its_bytes() {
        let object = vec![0; 4 << 14];
        let layout = Layout::new(ObjectId(*blake3::hash(&object).as_bytes()), 4 << 14, 14).unwrap();
        let plan = Plan { layers: vec![30], channels: std::iter::once(0..1).collect() };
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
            (opened.number, sent.symbol.to_vec())
        };
        for number in schedule.numbers(3).skip(1) {
            let forged = read(move_one_on(&seal(number - 1), &logged).unwrap());
            assert_eq!(forged.0, number);
            assert_ne!(forged.1, read(seal(number)).1);
        }
    }
}
