use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidecast_wire::catalogue::{Epoch, Stripe, Title};
use tidecast_wire::descriptor::{Descriptor, reference_digest};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey};
use tidecast_wire::layout::Layout;
use tidecast_wire::numbering::USABLE_SYMBOLS;
use tidecast_wire::packet::*;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::secret::Secret;
use tidecast_wire::varint::Reader;

use crate::{object, symbol};

fn title(layout: Layout) -> Title {
    Title::new(
        layout,
        vec![Stripe { first_block: 0, blocks: layout.blocks(), rate_bps: 8_000_000, tier: 0 }],
        Secret::new([1; 32]),
    )
}

fn epoch(sequence: u64) -> Epoch {
    Epoch {
        sequence,
        start: Default::default(),
        end: Default::default(),
        secret: Secret::new([2; 32]),
    }
}

struct Channel {
    descriptor: Descriptor,
    blocks: Vec<ProvenBlock>,
}

impl Channel {
    fn new(length: usize) -> Self {
        let (layout, blocks) = object(length, 14);
        Self { descriptor: Descriptor::new(&title(layout), 0), blocks }
    }

    fn number(&self, sequence: u64, block: u32, symbol: u8) -> u64 {
        let numbering = self.descriptor.numbering();
        numbering.number(numbering.first_lap(sequence), block, symbol)
    }

    fn seal_with(&self, sequence: u64, number: u64, block: &ProvenBlock, leftover: u8) -> Vec<u8> {
        let mut packet = vec![leftover; self.descriptor.layout().packet_len()];
        Sealer::new(&self.descriptor, &epoch(sequence)).seal(number, block, &mut packet);
        packet
    }

    fn seal(&self, sequence: u64, block: u32, symbol: u8) -> Vec<u8> {
        self.seal_with(
            sequence,
            self.number(sequence, block, symbol),
            &self.blocks[block as usize],
            0,
        )
    }

    fn opener(&self, sequences: &[u64]) -> Opener {
        let mut opener =
            Opener::new(self.descriptor.channel_id(), &self.descriptor.header_secret());
        for &sequence in sequences {
            let secret = self.descriptor.secret(&epoch(sequence));
            opener.add_key(sequence, self.number(sequence, 0, 0), &secret);
        }
        opener
    }
}

/// If this fails, packets have changed, and `FORMAT_VERSION` and docs/internals/packets.md must change too.
#[test]
fn packet_bytes_are_as_recorded() {
    let channel = Channel::new(40_000);
    let descriptor = &channel.descriptor;
    let mut record = format!(
        "object {}\nreference {}\nheader secret {}\nsecret {}\n",
        descriptor.layout().object(),
        hex::encode(reference_digest(descriptor.layout())),
        hex::encode(descriptor.header_secret().expose()),
        hex::encode(descriptor.secret(&epoch(3)).expose()),
    );
    for (block, symbol) in [(0, 0), (0, 11), (0, 12), (0, 13), (2, 5), (2, 239)] {
        let packet = channel.seal(3, block, symbol);
        let (start, tag) = (hex::encode(&packet[..16]), hex::encode(&packet[packet.len() - 16..]));
        writeln!(record, "packet {}: {start} .. {tag}", channel.number(3, block, symbol)).unwrap();
    }
    assert!(record.lines().eq(include_str!("packets.snapshot").lines()), "now:\n{record}");
}

#[test]
fn parity_made_ahead_gives_the_same_packets() {
    let channel = Channel::new(40_000);
    let sealer = Sealer::new(&channel.descriptor, &epoch(1));
    let mut packet = vec![0; channel.descriptor.layout().packet_len()];
    for (block, parity) in channel.blocks.iter().zip([0, 3, u8::MAX]) {
        let ready = ReadyBlock::new(Arc::new(block.clone()), parity);
        for symbol in 0..USABLE_SYMBOLS as u8 {
            sealer.seal_ready(channel.number(1, block.index(), symbol), &ready, &mut packet);
            assert_eq!(packet, channel.seal(1, block.index(), symbol));
        }
    }
}

#[test]
fn whatever_decides_a_packets_bytes_changes_every_key() {
    let (layout, _) = object(400_000, 14);
    let changes: [fn(&mut Title); _] = [
        |_| {},
        |title| title.incarnation = Secret::new([9; 32]),
        |title| title.reference[0] ^= 1,
        |title| title.layout = Layout::new(ObjectId([9; 32]), 400_000, 14).unwrap(),
        |title| title.layout = Layout::new(title.layout.object(), 400_001, 14).unwrap(),
        |title| title.layout = Layout::new(title.layout.object(), 400_000, 15).unwrap(),
        |title| title.layout = title.layout.with_mtu(1280.try_into().unwrap()),
        |title| title.stripes[0].first_block += 1,
        |title| title.stripes[0].blocks += 1,
        |title| title.stripes[0].rate_bps += 1,
    ];
    let mut seen = BTreeSet::new();
    for change in changes {
        let mut title = title(layout);
        title.stripes[0].blocks = 2;
        change(&mut title);
        title.stripes.push(title.stripes[0]);
        for descriptor in [0, 1].map(|channel| Descriptor::new(&title, channel)) {
            let other_secret = Epoch { secret: Secret::new([9; 32]), ..epoch(1) };
            assert!(seen.insert(descriptor.channel_id().0.to_vec()));
            assert!(seen.insert(descriptor.header_secret().expose().to_vec()));
            for epoch in [epoch(1), epoch(2), other_secret] {
                assert!(seen.insert(descriptor.secret(&epoch).expose().to_vec()));
            }
        }
    }
}

#[test]
#[should_panic(expected = "is not of ProvenBlock(1")]
fn a_number_seals_no_other_block() {
    let channel = Channel::new(40_000);
    channel.seal_with(1, channel.number(1, 0, 0), &channel.blocks[1], 0);
}

#[test]
#[should_panic(expected = "is not of ProvenBlock(0")]
fn a_number_seals_no_other_object() {
    let channel = Channel::new(40_000);
    channel.seal_with(1, channel.number(1, 0, 0), &object(40_001, 14).1[0], 0);
}

#[test]
#[should_panic(expected = "another epoch")]
fn a_key_seals_no_other_epochs_number() {
    let channel = Channel::new(40_000);
    channel.seal_with(1, channel.number(2, 0, 0), &channel.blocks[0], 0);
}

#[test]
fn only_the_epochs_own_key_opens_a_packet() {
    let channel = Channel::new(40_000);
    let mut opener = channel.opener(&[4, 2, 3, 1, 5]);
    let opens = |opener: &Opener| {
        let open = |sequence| opener.open(&mut channel.seal(sequence, 1, 1)).map(|it| it.sequence);
        (1..=7).flat_map(open).collect::<Vec<_>>()
    };
    assert_eq!(opens(&opener), [2, 3, 4, 5]);
    opener.drop_keys_before(5);
    assert_eq!(opens(&opener), [5]);
    assert_eq!(opener.open(&mut channel.seal(6, 1, 1)), Err(OpenError::NoKey));
    assert_eq!(opener.open(&mut channel.seal(7, 1, 1)), Err(OpenError::Unauthentic));
    assert_eq!(opener.open(&mut Channel::new(9).seal(5, 0, 0)), Err(OpenError::OtherChannel));
}

/// Epochs of the greatest size, past 2^32, opened in an order that would mislead the draft's rule.
#[test]
fn numbers_are_rebuilt_from_the_key_alone() {
    let secret = |sequence: u64| Secret::new([sequence as u8; 32]);
    let id = Channel::new(1).descriptor.channel_id();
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

/// What a reader that knows only RFC 9000 and RFC 9221 finds in a payload.
#[derive(Default)]
struct Frames<'a> {
    stream_id: u64,
    offset: u64,
    stream: &'a [u8],
    fin: bool,
    datagram: &'a [u8],
}

fn read_as_quic(payload: &[u8]) -> Frames<'_> {
    let (mut reader, mut frames) = (Reader::new(payload), Frames::default());
    while !reader.is_empty() {
        let is_first = reader.len() == payload.len();
        match reader.varint().unwrap() {
            0x00 => {}
            kind @ 0x0e..=0x0f if is_first => {
                frames.stream_id = reader.varint().unwrap();
                frames.offset = reader.varint().unwrap();
                frames.stream = reader.prefixed().unwrap();
                frames.fin = kind & 1 == 1;
            }
            0x30 => frames.datagram = reader.rest(),
            0x31 => frames.datagram = reader.prefixed().unwrap(),
            kind => panic!("frame type {kind}"),
        }
    }
    frames
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..crate::seeded() })]

    #[test]
    fn a_lap_is_one_quic_stream_with_its_symbols(length in prop_oneof![1..50_000usize, Just(1366), Just(32_768)]) {
        let channel = Channel::new(length);
        let (layout, opener) = (channel.descriptor.layout(), channel.opener(&[1]));
        let (mut stream, mut fins) = (Vec::<u8>::new(), Vec::new());
        for block in &channel.blocks {
            for number in (0..16).chain([USABLE_SYMBOLS as u8 - 1]) {
                let mut packet = channel.seal(1, block.index(), number);
                let again = channel.seal_with(1, channel.number(1, block.index(), number), block, 0xff);
                prop_assert!(packet == again, "what was in the buffer shows");

                let payload = opener.open(&mut packet).unwrap().payload;
                let frames = read_as_quic(payload);
                let expected = symbol(block, number);
                prop_assert!([frames.stream, frames.datagram].concat() == expected);
                prop_assert!(symbol_of(layout, block.index(), number, payload).unwrap().matches(&expected));
                if !frames.stream.is_empty() {
                    prop_assert_eq!((frames.stream_id % 4, frames.offset), (3, stream.len() as u64));
                    stream.extend(frames.stream);
                }
                fins.extend(frames.fin.then_some(stream.len()));
            }
        }
        prop_assert!(stream == crate::noise(length));
        prop_assert_eq!(fins, [length]);
    }

    #[test]
    fn a_damaged_packet_never_opens(flips in vec((any::<Index>(), 0..8), 32), cuts in vec(any::<Index>(), 8)) {
        let channel = Channel::new(20_000);
        let (packet, opener) = (channel.seal(1, 0, 0), channel.opener(&[1, 2]));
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
    fn frames_that_are_not_the_numbers_are_refused(number in 0..14u8, at in 0..3usize, other in 0..12u8) {
        let channel = Channel::new(20_000);
        let layout = channel.descriptor.layout();
        let mut payload = channel.opener(&[1]).open(&mut channel.seal(1, 0, number)).unwrap().payload.to_vec();
        prop_assert_eq!(symbol_of(layout, 0, other, &payload).is_ok(), other == number);
        prop_assert!(symbol_of(layout, 2, number, &payload).is_err());
        prop_assert!(symbol_of(layout, 0, USABLE_SYMBOLS as u8, &payload).is_err());
        prop_assert!(symbol_of(layout, 0, number, &payload[..payload.len() - 1]).is_err());
        payload[at] ^= 1;
        prop_assert!(symbol_of(layout, 0, number, &payload).is_err());
    }
}
