//! The wire formats, from varints to proven blocks.

mod block_set;
mod frames;
mod groups;
mod other_builds;
mod packets;
mod plans;
mod proofs;
mod sample;
mod schedule;
mod tesla;
mod vectors;

use proptest::test_runner::{Config, RngSeed};
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};

fn seeded() -> Config {
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

/// The same bytes on every machine and with every version of every library.
fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

fn object(length: usize, block_log2: u8) -> (Layout, Vec<ProvenBlock>) {
    let bytes = noise(length);
    let layout = Layout::new(lone_block_hash(&bytes), length as u64, block_log2).unwrap();
    let layout = layout.with_mtu(1500.try_into().unwrap());
    (layout, prove_all(&layout, &bytes).unwrap())
}

fn unhex(text: &str) -> Vec<u8> {
    hex::decode(text.replace(' ', "")).unwrap()
}
