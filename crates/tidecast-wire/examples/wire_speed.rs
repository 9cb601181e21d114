//! One core's speed at sealing, opening and verifying channel packets, with no sockets or disk.
//!
//!     cargo run --release -p tidecast-wire --example wire_speed

use std::hint::black_box;
use std::time::Instant;

use tidecast_wire::catalogue::{Epoch, Plan, Title};
use tidecast_wire::code::Precoded;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::{Opener, Sealer, tagged_symbol};
use tidecast_wire::proof::lone_block_hash;
use tidecast_wire::secret::Secret;
use tidecast_wire::tesla::{INTERVALS, Verifier};

const ROWS: usize = 16;
const ROUNDS: usize = 200;
const RUNS: usize = 7;

fn main() {
    let object = vec![7; 1 << 20];
    let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 16).unwrap();
    let plan = Plan::for_lines(&layout, 1 << 30..=1 << 30, Some(1));
    let descriptor = Descriptor::new(&Title::new(layout, plan, Secret::new([1; 32])), 0);
    let (start, end) = Default::default();
    let epoch = Epoch { sequence: 1, start, end, secret: Secret::new([2; 32]) };
    let (schedule, id) = (descriptor.schedule(0), descriptor.channel_id());
    let first = schedule.numbers(1).start.next_multiple_of(layout.columns() as u64);

    let precoded = Precoded::of(&layout, &object);
    let places = (first..).step_by(layout.columns()).map(|number| schedule.place(number));
    let rows: Vec<_> = places.take(ROWS).map(|at| precoded.row(at.generation, at.row)).collect();
    let mut packets = vec![vec![0; layout.packet_len()]; ROWS * layout.columns()];
    println!("| Step | Nanoseconds for a packet: median (slowest) of {RUNS} runs |\n|---|---|");

    let mut sealer = Sealer::new(&descriptor, &epoch);
    report("Tag and seal", packets.len(), |index| {
        sealer.seal(0, first + index as u64, &rows[index / layout.columns()], &mut packets[index]);
    });

    let opener = Opener::with_key(&descriptor.key(&epoch).for_layer(descriptor.plan(), 0));
    let mut copy = packets[0].clone();
    report("Copy and open", packets.len(), |index| {
        copy.copy_from_slice(&packets[index]);
        black_box(opener.open(&mut copy).unwrap());
    });

    let mut verifier = Verifier::new(id);
    verifier.anchor(1, descriptor.anchor(1));
    verifier.disclose(2 * INTERVALS - 1, *descriptor.chain_keys(1).last().unwrap());
    let opened: Vec<_> = packets.iter_mut().map(|packet| opener.open(packet).unwrap()).collect();
    report("Verify the tag", opened.len(), |index| {
        let (number, payload) = (opened[index].number, opened[index].payload);
        let tagged = tagged_symbol(&layout, id, number, payload).unwrap();
        let interval = schedule.interval(number);
        assert_eq!(verifier.verify(interval, 0, number, tagged.symbol, tagged.tag), Some(true));
    });
}

/// Times `work` on each of so many packets in turn.
fn report(step: &str, packets: usize, mut work: impl FnMut(usize)) {
    let mut nanos = [(); RUNS].map(|()| {
        let start = Instant::now();
        (0..ROUNDS).for_each(|_| (0..packets).for_each(&mut work));
        start.elapsed().as_nanos() / (ROUNDS * packets) as u128
    });
    nanos.sort();
    println!("| {step} | {} ({}) |", nanos[RUNS / 2], nanos[RUNS - 1]);
}
