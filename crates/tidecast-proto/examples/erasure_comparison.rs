//! The Cauchy code against two libraries, in GB of block a second on one core.
//!
//!     cargo run --release -p tidecast-proto --example erasure_comparison
//!
//! Each decode includes copying the received symbols in. Each code makes as many parity symbols as
//! are lost, except "fixed", which makes the 240 - k that a slot has room for. reed-solomon-simd's
//! bytes depend on the count, so that is the only way in which it could serve later repair.

use std::hint::black_box;
use std::time::{Duration, Instant};

use raptorq::{ObjectTransmissionInformation, SourceBlockDecoder, SourceBlockEncoder};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use tidecast_proto::erasure::{Decoder, encode};
use tidecast_proto::numbering::USABLE_SYMBOLS;

/// A multiple of 64, which suits the libraries best.
const SIZE: usize = 1408;

fn main() {
    println!("| Sources | Lost | Cauchy | reed-solomon-simd | the same, fixed | raptorq |");
    println!("|---|---|---|---|---|---|");
    for sources in [12, 24, 47, 94, 187] {
        let mut block = vec![0; sources * SIZE];
        blake3::Hasher::new().finalize_xof().fill(&mut block);
        for losses in [1, 3, 10] {
            let lost: Vec<u8> = (0..losses).map(|nth| (nth * sources / losses) as u8).collect();
            let cells = [
                cauchy(&block, &lost),
                reed_solomon(&block, &lost, losses),
                reed_solomon(&block, &lost, USABLE_SYMBOLS - sources),
                raptor(&block, &lost),
            ]
            .map(|(encode, decode)| format!("{encode:.2} / {decode:.2}"));
            println!("| {sources} | {losses} | {} |", cells.join(" | "));
        }
    }
}

/// The median of five runs of 20 ms.
fn speed(block: &[u8], mut work: impl FnMut()) -> f64 {
    let mut speeds = [(); 5].map(|()| {
        let (start, mut bytes) = (Instant::now(), 0);
        while start.elapsed() < Duration::from_millis(20) {
            work();
            bytes += block.len();
        }
        bytes as f64 / start.elapsed().as_nanos() as f64
    });
    speeds.sort_by(f64::total_cmp);
    speeds[2]
}

fn received<'a>(block: &'a [u8], lost: &'a [u8]) -> impl Iterator<Item = (usize, &'a [u8])> {
    block.chunks(SIZE).enumerate().filter(|(number, _)| !lost.contains(&(*number as u8)))
}

fn cauchy(block: &[u8], lost: &[u8]) -> (f64, f64) {
    let first = (block.len() / SIZE) as u8;
    let mut parity = vec![0; lost.len() * SIZE];
    let encoding = speed(block, || {
        (first..).zip(parity.chunks_mut(SIZE)).for_each(|(number, out)| encode(block, number, out));
    });
    let (mut decoder, mut out) = (Decoder::default(), vec![0; block.len()]);
    let decoding = speed(block, || {
        for (number, bytes) in received(block, lost) {
            out[number * SIZE..][..SIZE].copy_from_slice(bytes);
        }
        decoder.rebuild(black_box(&mut out), SIZE, lost, (first..).zip(parity.chunks(SIZE)));
    });
    assert!(out == block);
    (encoding, decoding)
}

fn reed_solomon(block: &[u8], lost: &[u8], count: usize) -> (f64, f64) {
    let sources = block.len() / SIZE;
    let mut encoder = ReedSolomonEncoder::new(sources, count, SIZE).unwrap();
    let mut parity = vec![0; lost.len() * SIZE];
    let encoding = speed(block, || {
        block.chunks(SIZE).for_each(|bytes| encoder.add_original_shard(bytes).unwrap());
        let made = encoder.encode().unwrap();
        parity
            .chunks_mut(SIZE)
            .zip(made.recovery_iter())
            .for_each(|(out, it)| out.copy_from_slice(it));
    });
    let mut decoder = ReedSolomonDecoder::new(sources, count, SIZE).unwrap();
    let mut out = block.to_vec();
    lost.iter().for_each(|&number| out[usize::from(number) * SIZE..][..SIZE].fill(0));
    let decoding = speed(block, || {
        received(block, lost)
            .for_each(|(at, bytes)| decoder.add_original_shard(at, bytes).unwrap());
        for (at, bytes) in parity.chunks(SIZE).enumerate() {
            decoder.add_recovery_shard(at, bytes).unwrap();
        }
        for (number, bytes) in decoder.decode().unwrap().restored_original_iter() {
            out[number * SIZE..][..SIZE].copy_from_slice(bytes);
        }
    });
    assert!(out == block);
    (encoding, decoding)
}

fn raptor(block: &[u8], lost: &[u8]) -> (f64, f64) {
    let config = ObjectTransmissionInformation::new(block.len() as u64, SIZE as u16, 1, 1, 8);
    let plan = raptorq::SourceBlockEncodingPlan::generate((block.len() / SIZE) as u16);
    let encoder = || SourceBlockEncoder::with_encoding_plan(0, &config, block, &plan);
    let encoding = speed(block, || drop(black_box(encoder().repair_packets(0, lost.len() as u32))));
    let mut packets = encoder().source_packets();
    packets.retain(|packet| !lost.contains(&(packet.payload_id().encoding_symbol_id() as u8)));
    packets.extend(encoder().repair_packets(0, lost.len() as u32));
    let mut out = None;
    let decoding = speed(block, || {
        out = SourceBlockDecoder::new(0, &config, block.len() as u64).decode(packets.clone());
    });
    assert!(out.as_deref() == Some(block));
    (encoding, decoding)
}
