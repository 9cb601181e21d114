use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tidecast_wire::tesla::{ChainKey, DISCLOSURE_LAG, INTERVALS, Tagger, Verifier, disclosed};

use crate::sample::Channel;

/// A member of a channel, which has the anchors of epochs 1 and 2.
struct Member {
    channel: Channel,
    verifier: Verifier,
}

impl Member {
    fn new() -> Self {
        let channel = Channel::new(40_000, 1400);
        let mut verifier = Verifier::new(channel.descriptor.channel_id());
        (1..=2).for_each(|sequence| verifier.anchor(sequence, channel.descriptor.anchor(sequence)));
        Self { channel, verifier }
    }

    fn interval(&self, layer: u8, number: u64) -> u64 {
        self.channel.descriptor.schedule(layer).interval(number)
    }

    /// The true key of an interval, which only an edge should know yet.
    fn key(&self, interval: u64) -> ChainKey {
        let keys = self.channel.descriptor.chain_keys(interval / INTERVALS);
        keys[(interval % INTERVALS + DISCLOSURE_LAG) as usize]
    }

    /// Takes the keys that these packets disclose, and returns the intervals of the new ones.
    fn hear(&mut self, layer: u8, numbers: Range<u64>) -> Vec<u64> {
        let mut learnt = Vec::new();
        for number in numbers {
            let descriptor = &self.channel.descriptor;
            let column = descriptor.schedule(layer).place(number).column;
            let key = disclosed(descriptor.layout(), column, &self.channel.symbol(layer, number).0);
            assert_eq!(key.is_some(), usize::from(column) + 1 == descriptor.layout().columns());
            let interval = self.interval(layer, number) - DISCLOSURE_LAG;
            learnt
                .extend(key.filter(|key| self.verifier.disclose(interval, *key)).map(|_| interval));
        }
        learnt
    }

    fn verify(&mut self, layer: u8, number: u64) -> Option<bool> {
        let (symbol, tag) = self.channel.symbol(layer, number);
        self.verifier.verify(self.interval(layer, number), layer, number, &symbol, tag)
    }
}

#[test]
fn a_packet_is_verified_once_a_later_one_discloses_its_key_and_no_sooner() {
    let mut member = Member::new();
    // Rows end at packets 805, 818 and 831, which are due in intervals 201, 204 and 207.
    assert_eq!(member.hear(1, 800..818), [0; 0]);
    assert_eq!(member.verify(1, 800), None);
    assert_eq!(member.hear(1, 818..832), [201, 204]);
    assert_eq!(
        [800, 819, 820].map(|number| member.verify(1, number)),
        [Some(true), Some(true), None]
    );
    assert_eq!(member.hear(1, 818..832), [0; 0], "a copy brings nothing new");
}

#[test]
fn one_layers_keys_verify_anothers_packets() {
    let mut member = Member::new();
    member.hear(1, 1000..1013);
    assert_eq!([10, 11, 13].map(|number| member.verify(0, number)), [Some(true), Some(true), None]);
}

#[test]
fn any_key_of_an_epoch_gives_the_last_of_the_one_before() {
    let mut member = Member::new();
    // This layer's row ends 5.5 s into epoch 2, long after epoch 1's last key was disclosed.
    assert_eq!(member.hear(0, 20..26), [507]);
    assert_eq!(member.verify(1, 1599), Some(true));
}

#[test]
fn a_row_that_ends_early_in_an_epoch_discloses_a_key_of_the_one_before() {
    let mut member = Member::new();
    assert_eq!(member.hear(1, 1600..1612), [399]);
    assert_eq!([1599, 1600].map(|number| member.verify(1, number)), [Some(true), None]);
}

#[test]
fn a_forged_key_is_refused_and_spoils_nothing() {
    let mut member = Member::new();
    assert!(member.verifier.disclose(210, member.key(210)));
    let other_channel = Channel::new(9, 1400).descriptor.chain_keys(1)[53];
    for forged in
        [[0; 8], member.key(210), member.key(249), member.key(251), member.key(450), other_channel]
    {
        assert!(!member.verifier.disclose(250, forged));
        assert_eq!(member.verify(1, 850), None);
    }
    assert!(!member.verifier.disclose(650, member.key(650)), "it has no anchor for that epoch");
    assert!(!member.verifier.disclose(u64::MAX, [0; 8]));
    assert!(member.verifier.disclose(250, member.key(250)));
    assert_eq!(member.verify(1, 850), Some(true));
}

#[test]
fn a_tag_holds_only_for_its_own_symbol_layer_number_and_key() {
    let mut member = Member::new();
    member.verifier.disclose(250, member.key(250));
    let (symbol, tag) = member.channel.symbol(1, 900);
    let mut flipped = symbol.clone();
    flipped[1260] ^= 1;
    let mut tagger = Tagger::new(member.channel.descriptor.channel_id());
    let under_public_key = tagger.tag(225, member.key(224), 1, 900, &flipped);
    let mut verify = |interval, layer, number, symbol: &[u8], tag| {
        member.verifier.verify(interval, layer, number, symbol, tag).unwrap()
    };
    assert!(verify(225, 1, 900, &symbol, tag));
    assert!(!verify(225, 1, 900, &flipped, tag));
    assert!(!verify(225, 0, 900, &symbol, tag));
    assert!(!verify(225, 1, 901, &symbol, tag));
    assert!(!verify(224, 1, 900, &symbol, tag));
    assert!(!verify(225, 1, 900, &flipped, under_public_key));
}

#[test]
fn an_anchor_that_comes_again_keeps_the_keys_and_another_forgets_them() {
    let mut member = Member::new();
    member.verifier.disclose(250, member.key(250));
    member.verifier.anchor(1, member.channel.descriptor.anchor(1));
    assert_eq!(member.verify(1, 900), Some(true));
    member.verifier.anchor(1, [7; 16]);
    assert_eq!(member.verify(1, 900), None);
}

/// The formulas of docs/internals/packets.md, with none of the crate's own code.
#[test]
fn the_chain_anchor_and_tag_are_as_documented() {
    let member = Member::new();
    let id = member.channel.descriptor.channel_id().0;
    let hash = |purpose: u64, interval: u64| {
        let input = [purpose.to_be_bytes(), id, interval.to_be_bytes(), member.key(interval)];
        *blake3::hash(input.as_flattened()).as_bytes()
    };
    (401..600).for_each(|interval| assert_eq!(hash(0, interval)[..8], member.key(interval - 1)));
    let masked = hash(2, 400).into_iter().zip(member.key(399)).map(|(pad, byte)| pad ^ byte);
    let anchor: Vec<_> = hash(0, 400).into_iter().take(8).chain(masked).collect();
    assert_eq!(anchor, member.channel.descriptor.anchor(2));

    let (symbol, tag) = member.channel.symbol(1, 900);
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &hash(1, 225)[..16]).unwrap());
    let nonce = [&1_u32.to_be_bytes()[..], &900_u64.to_be_bytes()].concat();
    let nonce = Nonce::try_assume_unique_for_key(&nonce).unwrap();
    let gmac = cipher.seal_in_place_separate_tag(nonce, Aad::from(symbol), &mut []).unwrap();
    assert_eq!(gmac.as_ref()[..4], tag);
}
