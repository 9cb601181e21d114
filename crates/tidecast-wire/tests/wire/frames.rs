use std::collections::BTreeSet;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tidecast_wire::frame::*;
use tidecast_wire::ids::ChannelId;
use tidecast_wire::secret::Secret;
use tidecast_wire::varint::{self, Reader, WireError};

use crate::unhex;

fn encode(frame: &Frame) -> Vec<u8> {
    let mut out = Vec::new();
    frame.encode(&mut out);
    out
}

fn decode(bytes: &[u8]) -> Result<Option<Frame>, WireError> {
    let mut reader = Reader::new(bytes);
    Frame::decode(reader.varint()?, &mut reader)
}

const CHANNEL: ChannelId = ChannelId([0xcc; 8]);

/// `ID` stands for the channel ID and its length, and `32B` for 32 bytes.
fn spelled(text: &str) -> Vec<u8> {
    unhex(&text.replace("ID", "08cccccccccccccccc").replace("32B", &"55".repeat(32)))
}

fn announce(source: &str, group: &str) -> Frame {
    Frame::Announce(Announce {
        channel: CHANNEL,
        source: source.parse().unwrap(),
        group: group.parse().unwrap(),
        cipher_suite: 0x1301,
        header_secret: Secret::new([0x55; 32]),
        max_rate_kibps: 2,
        max_authentication_delay: Duration::from_micros(3),
        max_ack_delay: Duration::from_micros(4),
        ack_eliciting_threshold: 5,
        reordering_threshold: 6,
    })
}

/// Each frame, and its bytes as worked out from the draft's figures.
fn samples() -> Vec<(Frame, Vec<u8>)> {
    let (channel, secret) = (CHANNEL, Secret::new([0x55; 32]));
    let state = |state| Frame::State(State { channel, sequence: 1, state });
    let limits = Limits {
        sequence: 1,
        ipv4_allowed: true,
        ipv6_allowed: false,
        max_aggregate_rate_kibps: 3,
        max_channel_ids: 4,
        max_joined_count: 5,
    };
    let samples = [
        (
            announce("192.0.2.1", "232.1.2.3:443"),
            "8ff3e811 ID c0000201 e8010203 01bb 1301 20 32B 0000 02 03 04 05 06",
        ),
        (
            announce("2001:db8::1", "[ff3e::8000:1]:443"),
            "8ff3e812 ID 20010db8000000000000000000000001 ff3e0000000000000000000080000001 \
             01bb 1301 20 32B 0000 02 03 04 05 06",
        ),
        (
            Frame::Key(Key { channel, sequence: 7, from_packet_number: 256, secret }),
            "8ff3e801 ID 07 4100 20 32B",
        ),
        (
            Frame::Join(Join { channel, limits_sequence: 1, state_sequence: 2, key_sequence: 3 }),
            "8ff3e802 ID 01 02 03",
        ),
        (Frame::Leave(Leave { channel, state_sequence: 2 }), "8ff3e803 ID 02"),
        (
            Frame::Ack(Ack {
                channel,
                delay: Duration::from_micros(16),
                ranges: vec![50..=60, 7..=9],
            }),
            "8ff3e806 ID 3c 02 01 0a 27 02",
        ),
        (Frame::Limits(limits), "8ff3e809 01 02 03 04 05"),
        (Frame::Retire(Retire { channel }), "8ff3e80a ID"),
        (state(ChannelState::Joined), "8ff3e80b ID 01 03 01 00"),
        (state(ChannelState::Retired), "8ff3e80b ID 01 04 01 00"),
        (state(ChannelState::Left(Reason::HighLoss)), "8ff3e80b ID 01 01 13 00"),
        (state(ChannelState::DeclinedJoin(Reason::Application(9))), "8ff3e80c ID 01 02 09 00"),
    ];
    samples.map(|(frame, text)| (frame, spelled(text))).into()
}

#[test]
fn frames_have_the_drafts_layouts() {
    for (frame, bytes) in samples() {
        assert_eq!(encode(&frame), bytes, "{frame:?}");
        assert_eq!(decode(&bytes), Ok(Some(frame)));
        for cut in 0..bytes.len() {
            assert_eq!(decode(&bytes[..cut]), Err(WireError::Truncated));
        }
    }
}

#[test]
fn forms_that_are_never_sent_are_still_read_whole() {
    for (other, usual) in [
        ("8ff3e807 ID 3c 02 00 0a 01 02 03", "8ff3e806 ID 3c 02 00 0a"),
        ("8ff3e809 01 fe 03 04 05", "8ff3e809 01 02 03 04 05"),
        ("8ff3e80b ID 01 01 13 02 6869", "8ff3e80b ID 01 01 13 00"),
    ] {
        let bytes = spelled(other);
        let mut reader = Reader::new(&bytes);
        let frame = Frame::decode(reader.varint().unwrap(), &mut reader).unwrap().unwrap();
        assert!(reader.is_empty());
        assert_eq!(encode(&frame), spelled(usual));
    }
    assert_eq!(decode(&spelled("8ff3e808")), Ok(None));
}

#[test]
fn forbidden_values_are_named() {
    for (text, cause) in [
        ("8ff3e80a 04 cccccccc", "channel ID"),
        ("8ff3e811 ID c0000201 e0010203", "source-specific"),
        ("8ff3e801 ID 00 00 20 32B", "sequence number"),
        ("8ff3e801 ID 01 00 01 55", "secret"),
        ("8ff3e802 ID 01 02 00", "sequence number"),
        ("8ff3e806 ID 05 00 00 06", "below 0"),
        ("8ff3e806 ID 05 00 01 04 00 00", "below 0"),
        ("8ff3e806 ID 05 00 4100", "too many"),
        ("8ff3e80b ID 01 05 01 00", "state"),
        ("8ff3e80b ID 01 03 00 00", "state"),
        ("8ff3e80b ID 01 01 11 00", "reason"),
    ] {
        let error = decode(&spelled(text)).unwrap_err().to_string();
        assert!(error.contains(cause), "{text}: {error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4096, ..crate::seeded() })]

    #[test]
    fn varints_survive_a_round_trip(value: u64, shift in 0..64) {
        let mut out = Vec::new();
        varint::put(&mut out, value >> shift);
        let mut reader = Reader::new(&out);
        prop_assert_eq!(reader.varint(), Ok(varint::MAX.min(value >> shift)));
        prop_assert!(reader.is_empty());
    }

    #[test]
    fn a_damaged_frame_is_refused_or_survives_a_round_trip(
        (_, mut bytes) in select(samples()),
        damage in vec(any::<(Index, u8)>(), 1..4),
        tail in vec(any::<u8>(), 0..16),
    ) {
        for (at, byte) in damage {
            *at.get_mut(&mut bytes[3..]) = byte;
        }
        bytes.extend(tail);
        if let Ok(Some(frame)) = decode(&bytes) {
            prop_assert_eq!(decode(&encode(&frame)), Ok(Some(frame)));
        }
    }

    #[test]
    fn an_ack_keeps_its_numbers_in_any_order(runs in vec((0..200u64, 0..20u64), 1..12)) {
        let ranges: Vec<_> = runs.into_iter().map(|(start, more)| start..=start + more).collect();
        let numbers: BTreeSet<u64> = ranges.iter().cloned().flatten().collect();
        let sent = Frame::Ack(Ack { channel: CHANNEL, delay: Duration::ZERO, ranges });
        let Ok(Some(Frame::Ack(read))) = decode(&encode(&sent)) else { panic!("not an MC_ACK") };
        prop_assert!(read.ranges.into_iter().rev().flatten().eq(numbers));
    }
}
