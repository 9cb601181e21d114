//! One core's speed at sealing, opening, proving and decoding, in GB of the object a second.
//!
//!     cargo run --release -p tidecast-wire --example wire_speed

use std::hint::black_box;
use std::time::{Duration, Instant};

use tidecast_wire::assembler::{Added, Assembler, Origin};
use tidecast_wire::catalogue::{Epoch, Stripe, Title};
use tidecast_wire::companion::{Companion, ParitySums, Protection};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::layout::{BLOCK_LOG2, Layout};
use tidecast_wire::packet::{Opener, Sealer, symbol_of};
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;

const OBJECT_BYTES: usize = 16 << 20;
const RUNS: usize = 7;

fn main() {
    println!(
        "Median (slowest) of {RUNS} runs. Sending is prove and seal; receiving is open, decode and prove.\n"
    );
    println!(
        "| Block | Prove | Seal | Open | Send, 3% parity | Receive | Receive, 1% lost | Receive, 10% lost |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for block_log2 in BLOCK_LOG2 {
        let bench = Bench::new(block_log2);
        let share = |percent: usize| (bench.sources() * percent).div_ceil(100);
        let cells = [
            speed(|| bench.prove()),
            speed(|| bench.seal(0)),
            speed(|| bench.open()),
            speed(|| bench.prove() + bench.seal(share(3))),
            speed(|| bench.receive(0)),
            speed(|| bench.receive(share(1))),
            speed(|| bench.receive(share(10))),
        ];
        println!("| {} KiB | {} |", 1 << (block_log2 - 10), cells.join(" | "));
    }
    println!("\n| Companion | Adding 256 KiB blocks to a window's sums |\n|---|---|");
    let bench = Bench::new(*BLOCK_LOG2.end());
    for protection in Protection::ALL {
        println!("| {protection:?} | {} |", speed(|| bench.add_to_sums(protection)));
    }
}

fn speed(run: impl Fn() -> Duration) -> String {
    let mut speeds = [(); RUNS].map(|()| OBJECT_BYTES as f64 / run().as_nanos() as f64);
    speeds.sort_by(f64::total_cmp);
    format!("{:.1} ({:.1})", speeds[RUNS / 2], speeds[0])
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

struct Bench {
    layout: Layout,
    blocks: Vec<ProvenBlock>,
    descriptor: Descriptor,
    sealer: Sealer,
    opener: Opener,
}

impl Bench {
    fn new(block_log2: u8) -> Self {
        let mut object = vec![0; OBJECT_BYTES];
        blake3::Hasher::new().finalize_xof().fill(&mut object);
        let layout =
            Layout::new(lone_block_hash(&object), OBJECT_BYTES as u64, block_log2).unwrap();
        let title = Title::new(
            layout,
            vec![Stripe { first_block: 0, blocks: layout.blocks(), rate_bps: 1, tier: 0 }],
            Secret::new([1; 32]),
        );
        let descriptor = Descriptor::new(&title, 0);
        let (start, end) = Default::default();
        let epoch = Epoch { sequence: 1, start, end, secret: Secret::new([2; 32]) };
        let sealer = Sealer::new(&descriptor, &epoch);
        let mut opener = Opener::new(descriptor.channel_id(), &descriptor.header_secret());
        opener.add_key(1, sealer.numbers().start, &descriptor.secret(&epoch));
        Self { layout, blocks: prove_all(&layout, &object).unwrap(), descriptor, sealer, opener }
    }

    fn sources(&self) -> usize {
        self.layout.source_symbols(0)
    }

    /// Times `work` on each block in turn, with a buffer that `prepare` has filled off the clock.
    fn each_block(
        &self,
        prepare: impl Fn(&ProvenBlock, &mut Vec<u8>),
        mut work: impl FnMut(&ProvenBlock, &mut Vec<u8>),
    ) -> Duration {
        let mut buffer = Vec::new();
        let time = |block| {
            prepare(block, &mut buffer);
            timed(|| work(block, black_box(&mut buffer)))
        };
        self.blocks.iter().map(time).sum()
    }

    fn seal_symbols(&self, block: &ProvenBlock, first: usize, count: usize, packets: &mut Vec<u8>) {
        let numbering = self.descriptor.numbering();
        let first = numbering.number(numbering.first_lap(1), block.index(), first as u8);
        packets.resize(count * self.layout.packet_len(), 0);
        for (number, packet) in (first..).zip(packets.chunks_mut(self.layout.packet_len())) {
            self.sealer.seal(number, block, packet);
        }
    }

    fn prove(&self) -> Duration {
        self.each_block(
            |block, coded| block.coded().clone_into(coded),
            |block, coded| {
                let proven = ProvenBlock::prove(&self.layout, block.index(), std::mem::take(coded));
                *coded = proven.unwrap().into_buffer();
            },
        )
    }

    fn seal(&self, parity: usize) -> Duration {
        self.each_block(
            // A sender has just proven the block, so it is in the cache.
            |block, _| _ = black_box(block.clone()),
            |block, out| self.seal_symbols(block, 0, self.sources() + parity, out),
        )
    }

    fn open(&self) -> Duration {
        self.each_block(
            |block, out| self.seal_symbols(block, 0, self.sources(), out),
            |_, packets| {
                for packet in packets.chunks_mut(self.layout.packet_len()) {
                    self.opener.open(packet).unwrap();
                }
            },
        )
    }

    fn add_to_sums(&self, protection: Protection) -> Duration {
        let stripe = Stripe { rate_bps: 1 << 30, ..*self.descriptor.stripe() };
        let companion = Companion::new(&self.layout, &stripe, protection);
        let mut sums = ParitySums::new(companion.window_of(0));
        self.each_block(
            |block, _| _ = black_box(block.clone()),
            |block, _| {
                if sums.is_complete() {
                    sums = ParitySums::new(companion.window_of(block.index()));
                }
                black_box(&mut sums).add(block);
            },
        )
    }

    fn receive(&self, lost: usize) -> Duration {
        let numbering = self.descriptor.numbering();
        let mut assembler = Assembler::new(self.layout, 1);
        self.each_block(
            |block, out| self.seal_symbols(block, lost, self.sources(), out),
            |_, packets| {
                for packet in packets.chunks_mut(self.layout.packet_len()) {
                    let opened = self.opener.open(packet).unwrap();
                    let (block, number) = numbering.locate(opened.number);
                    let symbol = symbol_of(&self.layout, block, number, opened.payload).unwrap();
                    if let Added::Proven(block) =
                        assembler.add(block, number, symbol, Origin::Channel)
                    {
                        assembler.recycle(block);
                    }
                }
                assert!(assembler.is_empty());
            },
        )
    }
}
