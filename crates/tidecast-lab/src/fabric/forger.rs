//! A hostile member, who has the channel's key and sends wrong bytes under it.
//!
//! A forgery is a real packet moved one block on: the next block's number and offset, around this
//! block's bytes. It is well formed, and it arrives before the true packet with its number.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};

use tidecast_report::Scenario;
use tidecast_report::checker::{KeyLogs, KeyRow};
use tidecast_sender::plan;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::{ChannelId, ObjectId};
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey};
use tidecast_wire::layout::Layout;
use tidecast_wire::numbering::Numbering;
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Opener, channel_id_of};
use tidecast_wire::secret::Secret;

/// STREAM frames with an offset and a length, less the FIN bit.
const STREAM_FRAME: u8 = 0x0e;
/// The eight-byte offset follows the frame's type and its four-byte stream ID.
const OFFSET_AT: usize = HEADER_LEN + 5;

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
    /// A member is told its object's block size. Here it is looked up by packet length.
    block_sizes: BTreeMap<usize, u64>,
    /// The fraction of a packet that is due, by channel and link.
    due: BTreeMap<(ChannelId, usize), f64>,
}

impl Forger {
    pub fn new(
        scenario: &Scenario,
        provider: &Provider,
        key_logs: Vec<PathBuf>,
        forgeries: Arc<Forgeries>,
    ) -> Self {
        let layouts = scenario.objects.iter().filter_map(|object| {
            let plan = plan::derive(object.size, provider, object.channels);
            Layout::new(ObjectId([0; 32]), object.size, plan.block_log2).ok()
        });
        let block_sizes =
            layouts.map(|layout| (layout.packet_len(), layout.block_size() as u64)).collect();
        Self { forgeries, keys: KeyLogs::new(key_logs), block_sizes, due: BTreeMap::new() }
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
        let block_size = *self.block_sizes.get(&packet.len())?;
        let mut keys = self.keys.rows().iter().rev().filter(|key| key.channel_id == channel.0);
        keys.find_map(|key| move_one_block_on(packet, key, block_size))
    }
}

/// `None` if the packet is not under this key.
fn move_one_block_on(packet: &[u8], key: &KeyRow, block_size: u64) -> Option<Vec<u8>> {
    let (header_secret, secret) = (Secret::new(key.header_secret), Secret::new(key.secret));
    let mut opener = Opener::new(ChannelId(key.channel_id), &header_secret);
    opener.add_key(key.key_sequence, key.from_packet_number, &secret);
    let mut packet = packet.to_vec();
    let number = opener.open(&mut packet).ok()?.number;
    let number = Numbering::in_slot(Numbering::slot(number) + 1, Numbering::symbol(number));
    packet[NUMBER_AT..HEADER_LEN].copy_from_slice(&(number as u32).to_be_bytes());
    if packet[HEADER_LEN] & !1 == STREAM_FRAME {
        let offset = packet.get_mut(OFFSET_AT..)?.first_chunk_mut()?;
        *offset = u64::from_be_bytes(*offset).wrapping_add(block_size).to_be_bytes();
    }
    // An object's blocks may be alike, so the bytes are not yet sure to be wrong.
    let middle = packet.len() / 2;
    packet[middle] ^= 0xff;
    PacketKey::new(CHANNEL_SUITE, &secret).seal(number, &mut packet, HEADER_LEN);
    HeaderKey::new(CHANNEL_SUITE, &header_secret).protect(&mut packet, NUMBER_AT);
    Some(packet)
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::{Epoch, Stripe, Title};
    use tidecast_wire::descriptor::Descriptor;
    use tidecast_wire::packet::{Sealer, symbol_of};
    use tidecast_wire::proof::prove_all;

    use super::*;

    #[test]
    fn a_forgery_passes_for_the_next_block_in_all_but_its_bytes() {
        let object = vec![7; 4 << 14];
        let layout = Layout::new(ObjectId(*blake3::hash(&object).as_bytes()), 4 << 14, 14).unwrap();
        let title = Title::new(
            layout,
            vec![Stripe { first_block: 0, blocks: 4, rate_bps: 1 << 20, tier: 0 }],
            Secret::new([1; 32]),
        );
        let (start, end) = Default::default();
        let epoch = Epoch { sequence: 3, start, end, secret: Secret::new([2; 32]) };
        let descriptor = Descriptor::new(&title, 0);
        let (numbering, blocks) = (descriptor.numbering(), prove_all(&layout, &object).unwrap());
        let key = KeyRow {
            channel_id: descriptor.channel_id().0,
            header_secret: *descriptor.header_secret().expose(),
            secret: *descriptor.secret(&epoch).expose(),
            cipher_suite: CHANNEL_SUITE.tls_number(),
            key_sequence: 3,
            from_packet_number: numbering.first_number(3),
        };
        let mut console = Opener::new(descriptor.channel_id(), &descriptor.header_secret());
        console.add_key(3, key.from_packet_number, &descriptor.secret(&epoch));
        for symbol in 0..layout.source_symbols(0) as u8 {
            let mut real = vec![0; layout.packet_len()];
            let number = numbering.number(numbering.first_lap(3), 1, symbol);
            Sealer::new(&descriptor, &epoch).seal(number, &blocks[1], &mut real);
            let mut forged = move_one_block_on(&real, &key, 1 << 14).unwrap();
            let opened = console.open(&mut forged).unwrap();
            assert_eq!(numbering.locate(opened.number), (2, symbol));
            let bytes = symbol_of(&layout, 2, symbol, opened.payload).unwrap();
            assert!(!bytes.matches(blocks[2].source_symbol(symbol.into())));
        }
    }
}
