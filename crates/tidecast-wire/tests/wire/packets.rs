use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidecast_wire::catalogue::{Epoch, Plan, ShortDwell, Title};
use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{ObjectId, layer_id, split_layer_id};
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey};
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::*;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::FleetTime;
use tidecast_wire::varint::Reader;

use crate::sample::{Channel, epoch, title};

/// If this fails, packets have changed, and `FORMAT_VERSION` and docs/internals/packets.md must change too.
#[test]
fn packet_bytes_are_as_recorded() {
    let channel = Channel::new(40_000, 1400);
    let descriptor = &channel.descriptor;
    let mut record = format!(
        "object {}\nreference {}\nheader secret {}\nsecret {}\nanchor {}\n",
        descriptor.layout().object(),
        hex::encode(reference_digest(descriptor.layout(), descriptor.plan())),
        hex::encode(descriptor.header_secret().expose()),
        hex::encode(descriptor.secret(&epoch(3)).expose()),
        hex::encode(descriptor.anchor(3)),
    );
    for (layer, number) in [(0, 30), (0, 38), (1, 2400), (1, 2404), (1, 3199)] {
        let packet = channel.seal(layer, number);
        let (start, tag) = (hex::encode(&packet[..16]), hex::encode(&packet[packet.len() - 16..]));
        writeln!(record, "layer {layer} packet {number}: {start} .. {tag}").unwrap();
    }
    assert!(record.lines().eq(include_str!("packets.snapshot").lines()), "now:\n{record}");
}

#[test]
fn a_packet_does_not_depend_on_what_its_sealer_sealed_before_or_on_its_epochs_times() {
    let channel = Channel::new(40_000, 1400);
    let (start, end) = (FleetTime(Duration::from_secs(77)), FleetTime(Duration::from_secs(87)));
    let mut sealer = Sealer::new(&channel.descriptor, &Epoch { start, end, ..epoch(1) });
    let mut packet = vec![0xff; channel.descriptor.layout().packet_len()];
    for (layer, number) in [(1, 1599), (0, 12), (1, 805), (1, 800), (0, 19), (1, 1598), (1, 805)] {
        let place = channel.descriptor.schedule(layer).place(number);
        sealer.seal(layer, number, &channel.precoded.row(place.generation, place.row), &mut packet);
        assert!(packet == channel.seal(layer, number));
    }
}

/// A restored fleet draws other secrets for sequence numbers that were used before.
#[test]
fn a_stream_has_the_same_bytes_under_any_epoch_secret() {
    let channel = Channel::new(40_000, 1400);
    let restored = Epoch { secret: Secret::new([9; 32]), ..epoch(2) };
    let key = channel.descriptor.key(&restored).for_layer(channel.descriptor.plan(), 1);
    for number in 1600..1626 {
        let mut packet = channel.seal_in(&restored, 1, number, 0);
        assert!(packet != channel.seal(1, number));
        assert!(
            Opener::with_key(&key).open(&mut packet).unwrap().payload == channel.payload(1, number)
        );
    }
}

#[test]
fn whatever_decides_a_packets_bytes_changes_every_key() {
    let layout = Layout::new(ObjectId([1; 32]), 1 << 28, 14).unwrap();
    let changes: [fn(&mut Title); _] = [
        |_| {},
        |title| title.incarnation = Secret::new([9; 32]),
        |title| title.reference[0] ^= 1,
        |title| title.layout = Layout::new(ObjectId([9; 32]), 1 << 28, 14).unwrap(),
        |title| title.layout = Layout::new(title.layout.object(), (1 << 28) + 1, 14).unwrap(),
        |title| title.layout = title.layout.with_mtu(1280.try_into().unwrap()),
        |title| title.layout = title.layout.in_long_runs(),
        |title| title.layout = title.layout.with_run_spans(8).unwrap(),
        |title| title.plan.short_dwell = Some(ShortDwell { millis: 20, layers: 1 }),
        |title| title.plan.short_dwell = Some(ShortDwell { millis: 20, layers: 2 }),
        |title| title.plan.short_dwell = Some(ShortDwell { millis: 21, layers: 2 }),
        |title| title.plan.layers[1] += 1,
        |title| title.plan.layers.push(800),
        |title| title.plan.channels = vec![0..6, 0..4, 4..6],
        |title| title.plan.add_sweeps(&title.layout, [100_000_000; 13]),
        |title| title.plan.add_sweeps(&title.layout, [200_000_000; 13]),
    ];
    let mut seen = BTreeSet::new();
    for change in changes {
        let plan = Plan {
            layers: vec![800, 800],
            channels: vec![0..6, 0..5, 5..6],
            dwell_ms: None,
            short_dwell: None,
        };
        let mut title = Title { plan, ..Title::new(layout, Plan::default(), Secret::new([1; 32])) };
        change(&mut title);
        let mut streams = BTreeSet::new();
        for channel in 0..title.plan.channels.len() as u16 {
            let descriptor = Descriptor::new(&title, channel);
            assert!((1..3).all(|sequence| seen.insert(descriptor.anchor(sequence).to_vec())));
            let other_secret = Epoch { secret: Secret::new([9; 32]), ..epoch(1) };
            for layer in descriptor.layers() {
                let keys = [&epoch(1), &epoch(2), &other_secret]
                    .map(|epoch| descriptor.key(epoch).for_layer(&title.plan, layer));
                assert_eq!(split_layer_id(keys[0].channel), (descriptor.channel_id(), layer));
                assert!(streams.insert(stream_id(keys[0].channel)));
                assert!(seen.insert(keys[0].channel.0.to_vec()));
                assert!(seen.insert(keys[0].header_secret.expose().to_vec()));
                assert!(keys.iter().all(|key| seen.insert(key.secret.expose().to_vec())));
            }
        }
    }
}

/// These were recorded from format 1 for the same object, incarnation and epoch.
#[test]
fn a_title_from_format_1_shares_no_secret_with_its_old_channel() {
    let reference = "9f74513de137e3ed340f2ce80acbdc56e54259f7f1868016c059dc6b783ce5e3";
    let old_secrets = [
        "3df9a03fcb84b408b3412403099301eb5e3a48f30de075a1a19ac334b90fe10d",
        "dc9f123650f376b4eae702f04926fb4612206d5be61875d025cacf5f820f8a6e",
    ];
    let reference = crate::unhex(reference).try_into().unwrap();
    let title = Title { reference, ..title(crate::object(40_000, 14).0) };
    let key = Descriptor::new(&title, 0).key(&epoch(3));
    for key in [key.for_layer(&title.plan, 0), key] {
        let secrets = [key.header_secret, key.secret].map(|secret| hex::encode(secret.expose()));
        assert!(secrets.iter().all(|secret| !old_secrets.contains(&secret.as_str())));
    }
}

/// Seals packet `number` of layer 1 in epoch 1, with the row that `other` has for `row_of`.
fn seal_with_row(number: u64, other: usize, row_of: u64) {
    let channel = Channel::new(40_000, 1400);
    let place = channel.descriptor.schedule(1).place(row_of);
    let row = Channel::new(other, 1400).precoded.row(place.generation, place.row);
    let mut packet = vec![0; channel.descriptor.layout().packet_len()];
    Sealer::new(&channel.descriptor, &epoch(1)).seal(1, number, &row, &mut packet);
}

#[test]
#[should_panic(expected = "carries another row")]
fn a_number_seals_no_other_row() {
    seal_with_row(805, 40_000, 806);
}

#[test]
#[should_panic(expected = "carries another row")]
fn a_number_seals_no_other_object() {
    seal_with_row(805, 40_001, 805);
}

#[test]
#[should_panic(expected = "carries another row")]
fn a_number_seals_no_row_of_the_same_object_in_other_runs() {
    let channel = Channel::new(40_000, 1400);
    let place = channel.descriptor.schedule(1).place(805);
    let row = channel.precoded.row(place.generation, place.row);
    let other = title(channel.descriptor.layout().with_run_spans(2).unwrap());
    let mut packet = vec![0; other.layout.packet_len()];
    Sealer::new(&Descriptor::new(&other, 0), &epoch(1)).seal(1, 805, &row, &mut packet);
}

#[test]
#[should_panic(expected = "another epoch")]
fn a_key_seals_no_other_epochs_number() {
    seal_with_row(1600, 40_000, 1600);
}

#[test]
fn only_the_layers_own_key_for_the_epoch_opens_a_packet() {
    let channel = Channel::new(40_000, 1400);
    let mut opener = channel.opener(1, &[4, 2, 3, 1, 5]);
    let seal = |sequence: u64| channel.seal(1, sequence * 800 + 9);
    let opens = |opener: &Opener| {
        let open = |sequence| opener.open(&mut seal(sequence)).map(|it| it.sequence);
        (1..=7).flat_map(open).collect::<Vec<_>>()
    };
    assert_eq!(opens(&opener), [2, 3, 4, 5]);
    opener.drop_keys_before(5);
    assert_eq!(opens(&opener), [5]);
    assert_eq!(opener.open(&mut seal(6)), Err(OpenError::NoKey));
    assert_eq!(opener.open(&mut seal(7)), Err(OpenError::Unauthentic));
    assert_eq!(opener.open(&mut channel.seal(0, 50)), Err(OpenError::OtherChannel));
}

/// Very large epochs, past 2^32, opened in an order that would mislead the draft's rule.
#[test]
fn numbers_are_rebuilt_from_the_key_alone() {
    let secret = |sequence: u64| Secret::new([sequence as u8; 32]);
    let id = Channel::new(1, 1400).descriptor.channel_id();
    let mut opener = Opener::new(id, &secret(0));
    (7..=10).for_each(|sequence| opener.add_key(sequence, sequence << 30, &secret(sequence)));
    for (sequence, offset) in
        [(10, (1 << 31) - 1), (7, 0), (9, (1 << 30) - 1), (8, 0), (7, (1 << 30) - 1)]
    {
        let number: u64 = (sequence << 30) + offset;
        let first = 0x43 | (sequence as u8 & 1) << 2;
        let mut packet = [&[first][..], &id.0, &(number as u32).to_be_bytes(), &[0; 20]].concat();
        PacketKey::new(CHANNEL_SUITE, &secret(sequence)).seal(number, &mut packet, HEADER_LEN);
        HeaderKey::new(CHANNEL_SUITE, &secret(0)).protect(&mut packet, NUMBER_AT);
        assert_eq!(opener.open(&mut packet), Ok(Opened { number, sequence, payload: &[0; 4] }));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, ..crate::seeded() })]

    /// It reads as RFC 9000 alone would, across the end of an epoch.
    #[test]
    fn a_layer_is_one_quic_stream_of_rows(length in 1..50_000usize, mtu in prop_oneof![1280..=1500_i64, 1280..=9000_i64]) {
        let channel = Channel::new(length, mtu);
        let (layout, schedule) = (channel.descriptor.layout(), channel.descriptor.schedule(1));
        let (columns, size) = (layout.columns() as u64, layout.symbol_size());
        for first in [1599 / columns * columns, 1599 / columns * columns + columns] {
            let mut symbols = Vec::<u8>::new();
            for number in first..first + columns {
                let again = channel.seal_in(&epoch(schedule.sequence(number)), 1, number, 0xff);
                prop_assert!(channel.seal(1, number) == again, "what was in the buffer shows");
                let payload = channel.payload(1, number);
                let mut reader = Reader::new(&payload);
                let [kind, stream, offset] = [(); 3].map(|()| reader.varint().unwrap());
                prop_assert_eq!((kind, stream % 4, offset), (0x0c, 3, number * reader.len() as u64));
                prop_assert_eq!(reader.len(), size + 4);
                symbols.extend(&reader.rest()[..size]);
            }
            let place = schedule.place(first);
            prop_assert!(symbols[..ROW_BYTES] == *channel.precoded.row(place.generation, place.row).bytes());
            prop_assert!(symbols[ROW_BYTES + 8..].iter().all(|byte| *byte == 0));
        }
    }

    #[test]
    fn a_damaged_packet_never_opens(flips in vec((any::<Index>(), 0..8), 32), cuts in vec(any::<Index>(), 8)) {
        let channel = Channel::new(20_000, 1400);
        let (packet, opener) = (channel.seal(0, 10), channel.opener(0, &[1, 2]));
        for (nth, (at, bit)) in flips.into_iter().enumerate() {
            let mut damaged = packet.clone();
            let reach = if nth % 2 == 0 { HEADER_LEN } else { packet.len() };
            damaged[at.index(reach)] ^= 1u8 << bit;
            prop_assert!(opener.open(&mut damaged).is_err());
        }
        for cut in (0..32).chain(cuts.iter().map(|cut| cut.index(packet.len()))) {
            prop_assert!(opener.open(&mut packet[..cut].to_vec()).is_err());
        }
    }

    #[test]
    fn a_frame_that_is_not_the_numbers_is_refused(number in 800..814u64, at in 0..11usize, other in 800..814u64) {
        let channel = Channel::new(20_000, 1400);
        let (layout, id) = (channel.descriptor.layout(), layer_id(channel.descriptor.channel_id(), 1));
        let mut payload = channel.payload(1, number);
        prop_assert_eq!(tagged_symbol(layout, id, other, &payload).is_ok(), other == number);
        prop_assert!(tagged_symbol(layout, layer_id(id, 0), number, &payload).is_err());
        prop_assert!(tagged_symbol(layout, id, u64::MAX, &payload).is_err());
        prop_assert!(tagged_symbol(layout, id, number, &payload[..payload.len() - 1]).is_err());
        payload[at] ^= 1;
        prop_assert!(tagged_symbol(layout, id, number, &payload).is_err());
    }
}
