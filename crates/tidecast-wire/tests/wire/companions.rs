use std::collections::BTreeSet;

use proptest::prelude::*;
use tidecast_wire::assembler::{Added, Assembler, Origin};
use tidecast_wire::catalogue::{Epoch, Stripe, Title};
use tidecast_wire::companion::{
    Companion, CompanionSealer, ParitySums, Protection, Rebuilt, Window, WindowDecoder,
};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{BlockIndex, ObjectId};
use tidecast_wire::layout::{BLOCK_LOG2, Layout, MAX_BLOCKS};
use tidecast_wire::numbering::MAX_EPOCH_NUMBERS;
use tidecast_wire::packet::{Opener, Symbol};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::secret::Secret;

use crate::object;

fn epoch(sequence: u64) -> Epoch {
    let (start, end) = Default::default();
    Epoch { sequence, start, end, secret: Secret::new([2; 32]) }
}

fn descriptor(layout: Layout, stripe: Stripe) -> Descriptor {
    Descriptor::new(&Title::new(layout, vec![stripe], Secret::new([1; 32])), 0)
}

/// The last window of an object of 61 blocks, as an edge and a console see it.
struct Rig {
    descriptor: Descriptor,
    companion: Companion,
    window: Window,
    blocks: Vec<ProvenBlock>,
    assembler: Assembler,
    decoder: WindowDecoder,
}

impl Rig {
    fn new(protection: Protection) -> Self {
        let (layout, blocks) = object(990_000, 14);
        let stripe = Stripe { first_block: 1, blocks: 60, rate_bps: 8_000_000, tier: 0 };
        let companion = Companion::new(&layout, &stripe, protection);
        let window = companion.window_of(60);
        let (assembler, decoder) = (Assembler::new(layout, 64), WindowDecoder::new(window));
        Self {
            descriptor: descriptor(layout, stripe),
            companion,
            window,
            blocks,
            assembler,
            decoder,
        }
    }

    fn sealer(&self) -> CompanionSealer {
        CompanionSealer::new(&self.descriptor, self.companion.protection(), &epoch(3))
    }

    fn packets(&self) -> Vec<Vec<u8>> {
        let mut sums = ParitySums::new(self.window);
        // Blocks of other windows, and repeats, must change nothing.
        self.blocks.iter().rev().chain(&self.blocks).for_each(|block| sums.add(block));
        let seal = |index| {
            let mut packet = vec![0; self.descriptor.layout().packet_len()];
            self.sealer().seal(&sums, index, &mut packet);
            packet
        };
        (0..self.window.parity_symbols()).map(seal).collect()
    }

    fn hear_parity(&mut self, change: impl Fn(u32, &mut Vec<u8>) -> bool) {
        let opener = Opener::with_key(&self.companion.key(&self.descriptor.key(&epoch(3))));
        for mut packet in self.packets() {
            let opened = opener.open(&mut packet).unwrap();
            let parity = self.companion.read(opened.number, opened.payload).unwrap();
            assert_eq!(parity.window, self.window);
            let mut bytes = parity.bytes.to_vec();
            if change(parity.index, &mut bytes) {
                self.decoder.add_parity(parity.index, &bytes);
            }
        }
    }

    fn hear_sources(&mut self, is_lost: impl Fn(u32) -> bool) {
        for block in self.window.blocks() {
            for symbol in 0..self.descriptor.layout().source_symbols(block) as u8 {
                if !is_lost(self.window.place(block, symbol)) {
                    self.add_true(block, symbol, Origin::Channel);
                }
            }
        }
    }

    fn add_true(&mut self, block: BlockIndex, symbol: u8, origin: Origin) {
        let bytes = self.blocks[block as usize].source_symbol(symbol.into()).to_vec();
        self.add(block, symbol, &bytes, origin);
    }

    fn add(&mut self, block: BlockIndex, symbol: u8, bytes: &[u8], origin: Origin) {
        if let Added::Proven(block) =
            self.assembler.add(block, symbol, Symbol::whole(bytes), origin)
        {
            self.decoder.add_block(&block);
        }
    }

    /// Returns how many blocks are still unproven.
    fn rebuild(&mut self) -> usize {
        for Rebuilt { block, symbol, bytes } in self.decoder.rebuild(&self.assembler) {
            self.add(block, symbol, &bytes, Origin::Rebuilt);
        }
        self.decoder.unproven().count()
    }
}

#[test]
fn a_spell_as_long_as_the_parity_is_mended_though_it_takes_whole_blocks() {
    let mut rig = Rig::new(Protection::Medium);
    let spell = 100..100 + rig.window.parity_symbols();
    assert_eq!(spell.len(), 36);
    rig.hear_sources(|place| spell.contains(&place));
    rig.hear_parity(|_, _| true);
    assert_eq!(rig.decoder.unproven().count(), 4);
    assert_eq!(rig.rebuild(), 0);
}

#[test]
fn forged_parity_costs_only_the_lost_symbols() {
    let mut rig = Rig::new(Protection::Medium);
    rig.hear_sources(|place| place == 30);
    rig.hear_parity(|_, bytes| {
        bytes[7] ^= 1;
        true
    });
    assert_eq!(rig.rebuild(), 1);
    assert_eq!(rig.assembler.missing(3).collect::<Vec<_>>(), [6]);
    rig.add_true(3, 6, Origin::Edge);
    assert_eq!(rig.decoder.unproven().count(), 0);
}

#[test]
fn a_parity_symbol_that_came_in_two_versions_is_not_used() {
    let mut rig = Rig::new(Protection::Medium);
    rig.hear_sources(|place| place == 0);
    rig.hear_parity(|index, bytes| {
        bytes[7] ^= 1;
        index == 0
    });
    rig.hear_parity(|_, _| true);
    assert_eq!(rig.rebuild(), 0);
}

#[test]
#[should_panic(expected = "lacks a block")]
fn unfinished_sums_are_never_sealed() {
    let rig = Rig::new(Protection::Medium);
    let mut sums = ParitySums::new(rig.window);
    rig.blocks[..60].iter().for_each(|block| sums.add(block));
    rig.sealer().seal(&sums, 0, &mut vec![0; rig.descriptor.layout().packet_len()]);
}

#[test]
#[should_panic(expected = "another companion's")]
fn another_companions_sums_are_never_sealed() {
    let rig = Rig::new(Protection::Medium);
    let mut sums = ParitySums::new(Rig::new(Protection::Heavy).window);
    rig.blocks.iter().for_each(|block| sums.add(block));
    rig.sealer().seal(&sums, 0, &mut vec![0; rig.descriptor.layout().packet_len()]);
}

#[test]
fn no_two_companions_epochs_or_channels_share_a_secret() {
    let rigs = Protection::ALL.map(Rig::new);
    let keys = [3, 4].map(|sequence| rigs[0].descriptor.key(&epoch(sequence)));
    let derived = rigs.iter().flat_map(|rig| keys.each_ref().map(|key| rig.companion.key(key)));
    let all: Vec<_> = derived.chain(keys.clone()).collect();
    assert_eq!(all.iter().map(|key| key.secret.expose()).collect::<BTreeSet<_>>().len(), 10);
    assert_eq!(all.iter().map(|key| key.channel).collect::<BTreeSet<_>>().len(), 5);
}

/// If this fails, companions have changed, and their version and docs/internals/companions.md must too.
#[test]
fn packet_bytes_are_as_recorded() {
    let packets = Protection::ALL.map(|protection| Rig::new(protection).packets().concat());
    assert_eq!(
        blake3::hash(&packets.concat()).to_hex().as_str(),
        "eb80c9004fad7adcaaee574dfd1a11c9e8ba5de96381040a59a05cc37bf7a136"
    );
}

#[test]
fn windows_tile_any_stripe_and_their_numbers_fit_an_epoch() {
    for (log2, mtu) in BLOCK_LOG2.flat_map(|log2| [(log2, 1280), (log2, 9000)]) {
        let layout = Layout::new(ObjectId([0; 32]), (MAX_BLOCKS << log2) - 16_000, log2).unwrap();
        let layout = layout.with_mtu(mtu.try_into().unwrap());
        for (blocks, rate_bps) in [(1, 1), (997, 1), (997, 9_000_000), (1 << 20, u64::MAX)] {
            let stripe = Stripe { first_block: (1 << 20) - blocks, blocks, rate_bps, tier: 0 };
            for protection in Protection::ALL {
                let companion = Companion::new(&layout, &stripe, protection);
                let first = companion.window_of(stripe.first_block);
                let (mut window, mut next, mut numbers) = (first, stripe.first_block, 0);
                while next < stripe.range().end {
                    assert_eq!(window.blocks().start, next);
                    assert_eq!(companion.window_of(window.blocks().end - 1), window);
                    assert!(window.parity_symbols() <= first.parity_symbols());
                    assert!(window.parity_symbols() <= 56 * window.symbols().div_ceil(200));
                    numbers += u64::from(first.parity_symbols());
                    (next, window) = (window.blocks().end, companion.window_after(&window));
                }
                assert_eq!((next, window), (stripe.range().end, first));
                assert!(numbers <= MAX_EPOCH_NUMBERS);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..crate::seeded() })]

    #[test]
    fn after_any_loss_the_shortfall_finishes_the_window(
        protection in prop::sample::select(&Protection::ALL[..]),
        lost in prop::collection::btree_set(0..720u32, 0..200),
        lost_parity in prop::collection::btree_set(0..90u32, 0..30),
    ) {
        let mut rig = Rig::new(protection);
        rig.hear_sources(|place| lost.contains(&place));
        rig.hear_parity(|index, _| !lost_parity.contains(&index));
        let unproven = rig.rebuild();
        let shortfall = rig.decoder.shortfall(&rig.assembler);
        prop_assert_eq!(unproven == 0, shortfall.is_empty());
        shortfall.into_iter().for_each(|(block, symbol)| rig.add_true(block, symbol, Origin::Edge));
        prop_assert_eq!(rig.rebuild(), 0);
    }
}
