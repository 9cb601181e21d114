//! The fabric's frames survive a round trip, and no input makes their parsers panic.

use std::net::SocketAddrV4;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidecast_fabric::frame::{
    Entry, Header, Join, Kind, MAX_FRAME, MAX_PAYLOAD, Malformed, Packets, Party, Table,
};

const FABRIC: u32 = 7;

fn party() -> impl Strategy<Value = Party> {
    prop_oneof![
        any::<u32>().prop_map(Party::Node),
        any::<u32>().prop_map(Party::Console),
        any::<u32>().prop_map(|address| Party::Sender(address.into())),
        (any::<u32>(), 0..255u8).prop_map(|(ip, shard)| Party::Edge {
            address: ip.into(),
            shard,
            shards: shard + 1
        }),
    ]
}

fn entry() -> impl Strategy<Value = Entry> {
    (any::<(u32, u16, Option<u32>, u64)>(), 0..=MAX_PAYLOAD as u16).prop_map(
        |((ip, port, group, arrived), len)| Entry {
            address: SocketAddrV4::new(ip.into(), port),
            group: group.map(|bits| (0xe000_0000 | bits >> 4).into()),
            arrived,
            len,
        },
    )
}

/// A frame of as many of `entries` as fit, each filled with its index.
fn frame_of(entries: &mut Vec<Entry>) -> Vec<u8> {
    let mut table = Table::default();
    entries.retain(|&entry| table.push(entry));
    let mut frame =
        [&Header::new(FABRIC, Kind::Packets, Party::Node(0), 1).encode(), table.as_bytes()]
            .concat();
    entries
        .iter()
        .enumerate()
        .for_each(|(index, entry)| frame.extend(vec![index as u8; entry.len.into()]));
    frame
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn headers_round_trip(party in party(), counts: (u64, u32, u32, u32), sequence in 0..1u64 << 60) {
        let (session, joins_version, overrun, stalled) = counts;
        let header = Header { sequence, joins_version, overrun, stalled, ..Header::new(FABRIC, Kind::Joins, party, session) };
        prop_assert_eq!(Header::decode(&header.encode(), FABRIC), Ok(header));
        prop_assert_eq!(Header::decode(&header.encode(), FABRIC + 1), Err(Malformed::Foreign));
    }

    #[test]
    fn packets_round_trip(mut entries in vec(entry(), 0..120)) {
        let frame = frame_of(&mut entries);
        prop_assert!(frame.len() <= MAX_FRAME);
        let mut packets = Packets::check(&frame).unwrap();
        for (index, &expected) in entries.iter().enumerate() {
            let (entry, payload) = packets.next(&frame).unwrap();
            prop_assert_eq!((entry, &frame[payload]), (expected, &vec![index as u8; entry.len.into()][..]));
        }
        prop_assert_eq!(packets.next(&frame), None);
        prop_assert!(Packets::check(&frame[..frame.len() - 1]).is_err());
    }

    #[test]
    fn a_damaged_frame_is_refused_or_stays_in_bounds(mut entries in vec(entry(), 0..4), damage in vec((0..120usize, any::<u8>()), 1..6)) {
        let mut frame = frame_of(&mut entries);
        let len = frame.len();
        damage.into_iter().for_each(|(at, byte)| frame[at % len] = byte);
        if let Ok(header) = Header::decode(&frame, FABRIC) {
            prop_assert_eq!(Header::decode(&header.encode(), FABRIC), Ok(header));
        }
        if let Ok(joins) = Join::decode_all(&frame) {
            prop_assert!(joins.iter().all(|join| join.group.is_multicast()));
        }
        if let Ok(mut packets) = Packets::check(&frame) {
            while let Some((_, payload)) = packets.next(&frame) {
                prop_assert!(payload.end <= len);
            }
        }
    }
}
