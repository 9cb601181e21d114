//! Any header and frames, sealed under the real key as a member could, or not sealed at all.

#![no_main]

use std::sync::LazyLock;

use tidecast_fuzz::BLOCKS;
use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Opener, tagged_symbol};
use tidecast_wire::secret::Secret;
use tidecast_wire::tesla;

const CHANNEL: ChannelId = ChannelId([0; 8]);
static SECRET: LazyLock<Secret> = LazyLock::new(|| Secret::new([1; 32]));

libfuzzer_sys::fuzz_target!(|input: (u64, u8, u32, u8, &[u8])| {
    let (from, first_byte, offset, column, frames) = input;
    let mut opener = Opener::new(CHANNEL, &SECRET);
    opener.add_key(1, from, &SECRET);
    assert!(opener.open(&mut frames.to_vec()).is_err());

    let layout = BLOCKS[0].layout();
    let number = from.saturating_add(offset.into());
    let mut packet =
        [&[first_byte][..], &CHANNEL.0, &(number as u32).to_be_bytes(), frames].concat();
    packet.resize(layout.packet_len(), 0);
    let payload = packet[HEADER_LEN..packet.len() - TAG_LEN].to_vec();
    PacketKey::new(CHANNEL_SUITE, &SECRET).seal(number, &mut packet, HEADER_LEN);
    HeaderKey::new(CHANNEL_SUITE, &SECRET).protect(&mut packet, NUMBER_AT);
    if let Ok(opened) = opener.open(&mut packet) {
        assert_eq!((opened.number, opened.payload), (number, &payload[..]));
    }
    for payload in [&payload, frames] {
        if let Ok(tagged) = tagged_symbol(layout, CHANNEL, number, payload) {
            assert_eq!(tagged.symbol.len(), layout.symbol_size());
        }
        tesla::disclosed(layout, column, payload);
    }
});
