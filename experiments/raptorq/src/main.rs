//! The raptorq crate on one column of a generation, from coded symbols only.
use raptorq::*;
use std::time::Instant;
fn main() {
    for (k, size) in [(3072usize, 1264usize), (1024, 1264), (3072, 16384)] {
        let data: Vec<u8> =
            (0..k * size).map(|i| (i.wrapping_mul(2654435761) >> 13) as u8).collect();
        let config = ObjectTransmissionInformation::new(data.len() as u64, size as u16, 1, 1, 8);
        let plan = SourceBlockEncodingPlan::generate(k as u16);
        let mut times = [vec![], vec![], vec![]];
        for run in 0..15u32 {
            let t = Instant::now();
            let encoder = SourceBlockEncoder::with_encoding_plan(0, &config, &data, &plan);
            times[0].push(t.elapsed().as_secs_f64());
            let t = Instant::now();
            let packets = encoder.repair_packets(run * 5000, k as u32 + 2);
            times[1].push(t.elapsed().as_secs_f64());
            let t = Instant::now();
            let out = SourceBlockDecoder::new(0, &config, data.len() as u64).decode(packets);
            times[2].push(t.elapsed().as_secs_f64());
            assert!(out.unwrap() == data);
        }
        print!("K {k} size {size}:");
        for (name, mut t) in ["precode", "rows", "decode"].into_iter().zip(times) {
            t.sort_by(f64::total_cmp);
            print!(" {name} {:.2?}", [t[0], t[7], t[14]].map(|s| s * 1e9 / data.len() as f64));
        }
        println!();
    }
}
