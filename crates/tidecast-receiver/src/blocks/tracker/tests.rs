use tidecast_wire::catalogue::{Epoch, Stripe, Title};
use tidecast_wire::companion::{Companion, CompanionSealer, ParitySums, Protection};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::packet::Opener;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;

use super::*;

/// 120 blocks of 13 symbols. A medium window has 30 of them, with 20 parity symbols in 2 codewords.
const STRIPE: Stripe = Stripe { first_block: 0, blocks: 120, rate_bps: 1_100_000, tier: 0 };
const LATER: Time = Time(Duration::from_secs(9));

/// One channel, a tracker and an edge.
struct Rig {
    blocks: Vec<ProvenBlock>,
    descriptor: Descriptor,
    companion: Companion,
    tracker: BlockTracker,
}

impl Rig {
    fn new() -> Self {
        let bytes: Vec<u8> = (0..120u32 << 14).map(|at| (at % 251) as u8).collect();
        let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 14).unwrap();
        Self {
            blocks: prove_all(&layout, &bytes).unwrap(),
            descriptor: Descriptor::new(&Title::new(layout, vec![STRIPE], Secret::new([1; 32])), 0),
            companion: Companion::new(&layout, &STRIPE, Protection::Medium),
            tracker: BlockTracker::new(layout, BlockSet::empty(120)),
        }
    }

    fn protected() -> Self {
        let mut rig = Self::new();
        rig.tracker.protect(0, Some(rig.companion));
        rig
    }

    /// The channel passes these blocks, and loses the symbols at these places in the stripe.
    fn pass(&mut self, blocks: Range<BlockIndex>, lost: Range<u32>) {
        for block in blocks {
            for number in (0..13).filter(|number| !lost.contains(&(block * 13 + number))) {
                let symbol =
                    Symbol::whole(self.blocks[block as usize].source_symbol(number as usize));
                self.tracker.add_from_channel((block, number as u8), symbol, true);
            }
            self.tracker.passed(block, 0, block.into());
            self.tracker.rebuild();
        }
    }

    /// The companion brings these symbols of a block's window, with `flip` in each one's first byte.
    fn send_parity(&mut self, block: BlockIndex, indexes: Range<u32>, flip: u8) {
        let (start, end) = Default::default();
        let epoch = Epoch { sequence: 1, start, end, secret: Secret::new([2; 32]) };
        let sealer = CompanionSealer::new(&self.descriptor, Protection::Medium, &epoch);
        let mut sums = ParitySums::new(self.companion.window_of(block));
        self.blocks.iter().for_each(|block| sums.add(block));
        for index in indexes {
            let mut packet = vec![0; self.descriptor.layout().packet_len()];
            sealer.seal(&sums, index, &mut packet);
            let opened = Opener::with_key(sealer.key()).open(&mut packet).unwrap();
            let mut payload = opened.payload.to_vec();
            payload[16] ^= flip;
            self.tracker.add_parity(0, self.companion.read(opened.number, &payload).unwrap());
            self.tracker.rebuild();
        }
    }

    /// Reports, orders what is due and has the edge answer. Returns how many symbols that took.
    fn repair(&mut self) -> usize {
        self.tracker.take_shortfalls(Time::default(), 0);
        self.tracker.resolve_shorts(LATER, false);
        let mut fetched = 0;
        for Fetch { block, symbols } in self.tracker.take_orders() {
            for number in if symbols.is_empty() { (0..13).collect() } else { symbols } {
                let bytes = self.blocks[block as usize].source_symbol(number.into());
                self.tracker.add_from_edge(block, number, bytes);
                fetched += 1;
            }
            self.tracker.rebuild();
        }
        fetched
    }

    fn proven(&self) -> u32 {
        self.tracker.have.len()
    }
}

#[test]
fn a_short_block_waits_for_its_channel_and_is_then_fetched() {
    let mut rig = Rig::new();
    rig.pass(0..2, 3..5);
    assert_eq!(rig.tracker.take_shortfalls(Time::default(), 0), [(0, 14)]);
    rig.tracker.resolve_shorts(Time::default(), false);
    assert_eq!(rig.tracker.on_order(), 0);
    assert_eq!((rig.repair(), rig.proven()), (2, 2));
}

#[test]
fn a_block_that_lacks_much_comes_round_again_once() {
    let mut rig = Rig::new();
    rig.pass(0..1, 0..9);
    assert_eq!(rig.repair(), 0);
    assert!(rig.tracker.needed.contains(0));
    rig.pass(0..1, 0..9);
    assert_eq!((rig.repair(), rig.proven()), (9, 1));
}

#[test]
fn orders_at_an_edge_that_is_gone_are_made_again() {
    let mut rig = Rig::new();
    rig.pass(0..1, 3..5);
    rig.tracker.resolve_shorts(LATER, true);
    rig.tracker.recall_orders();
    assert_eq!((rig.repair(), rig.proven()), (2, 1));
}

#[test]
fn a_companion_mends_a_spell_with_no_unicast_and_no_report() {
    let mut rig = Rig::protected();
    rig.send_parity(0, 0..20, 0);
    rig.pass(0..20, 100..120);
    assert_eq!(rig.tracker.take_shortfalls(Time::default(), 0), []);
    assert_eq!((rig.repair(), rig.proven()), (0, 17));
    rig.pass(20..30, 0..0);
    assert_eq!(rig.proven(), 30);
}

#[test]
fn only_what_the_parity_falls_short_by_is_fetched() {
    let mut rig = Rig::protected();
    rig.send_parity(0, 0..16, 0);
    rig.pass(0..30, 100..140);
    assert_eq!((rig.repair(), rig.proven()), (24, 30));
}

#[test]
fn the_window_that_a_join_cuts_into_is_finished_a_lap_later() {
    let mut rig = Rig::protected();
    rig.send_parity(20, 13..20, 0);
    rig.pass(20..120, 300..318);
    assert_eq!(rig.repair(), 0);
    rig.send_parity(0, 0..13, 0);
    rig.pass(0..20, 0..0);
    assert_eq!(rig.proven(), 120);
}

#[test]
fn a_companion_that_brings_nothing_costs_only_the_lost_symbols() {
    let mut rig = Rig::protected();
    rig.pass(0..30, 100..110);
    assert_eq!((rig.repair(), rig.proven()), (10, 30));
}

#[test]
fn forged_parity_costs_only_the_lost_symbols() {
    let mut rig = Rig::protected();
    rig.send_parity(0, 0..20, 1);
    rig.pass(0..30, 100..103);
    rig.send_parity(0, 0..20, 1);
    assert_eq!((rig.repair(), rig.proven()), (3, 30));
}

#[test]
fn forged_parity_opens_no_window_far_from_its_channel() {
    let mut rig = Rig::protected();
    rig.pass(0..1, 0..0);
    rig.send_parity(60, 0..1, 1);
    assert!(!rig.tracker.windows.cover(60));
}

#[test]
fn no_block_waits_for_a_window_once_its_channel_is_left_or_the_console_stalls() {
    let ends: [fn(&mut BlockTracker); 2] =
        [|tracker| tracker.left(0, STRIPE.range()), BlockTracker::abandon_windows];
    for end in ends {
        let mut rig = Rig::protected();
        rig.pass(0..10, 100..103);
        assert_eq!(rig.repair(), 0);
        end(&mut rig.tracker);
        assert_eq!((rig.repair(), rig.proven()), (3, 10));
    }
}

#[test]
fn the_oldest_window_gives_way_when_too_many_blocks_wait() {
    let mut rig = Rig::protected();
    rig.tracker.most_waiting = 1;
    rig.pass(20..30, 300..302);
    rig.pass(30..40, 400..401);
    assert_eq!((rig.repair(), rig.proven()), (2, 19));
}
