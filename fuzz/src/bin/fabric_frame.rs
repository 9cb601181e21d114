//! A fabric frame's header survives a round trip, and its packets lie within it.

#![no_main]

use tidecast_fabric::frame::{Header, Join, MAX_GROUPS, MAX_PAYLOAD, Packets};

const FABRIC: u32 = 0;

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    if let Ok(header) = Header::decode(frame, FABRIC) {
        assert_eq!(Header::decode(&header.encode(), FABRIC), Ok(header));
    }
    if let Ok(mut packets) = Packets::check(frame) {
        while let Some((_, payload)) = packets.next(frame) {
            assert!(frame[payload].len() <= MAX_PAYLOAD);
        }
    }
    if let Ok(joins) = Join::decode_all(frame) {
        assert!(joins.len() <= MAX_GROUPS);
    }
});
