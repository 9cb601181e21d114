//! What forged channel packets cost a console, on a line with 1% loss and 4% parity.
//!
//!     cargo run --release -p tidecast-wire --example forgery_cost

use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::assembler::{Added, Assembler, Origin};
use tidecast_wire::erasure::encode;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::Symbol;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};

const OBJECT_BYTES: usize = 64 << 20;
const LOSS: f64 = 0.01;
const PARITY: f64 = 0.04;

fn main() {
    let mut object = vec![0; OBJECT_BYTES];
    StdRng::seed_from_u64(1).fill(&mut object[..]);
    let layout = Layout::new(lone_block_hash(&object), OBJECT_BYTES as u64, 16).unwrap();
    let blocks = prove_all(&layout, &object).unwrap();
    println!("Share of symbols fetched by unicast (seconds a GB), by when a forgery arrives.\n");
    println!("| Packets forged | After the true one | Before it | Either |\n|---|---|---|---|");
    for share in [0.0, 0.01, 0.05, 0.2, 1.0] {
        let cells = [0.0, 1.0, 0.5].map(|early| {
            let mut rng = StdRng::seed_from_u64(2);
            let start = Instant::now();
            let asked: usize =
                blocks.iter().map(|block| receive(block, share, early, &mut rng)).sum();
            let cost = start.elapsed().as_nanos() as f64 / OBJECT_BYTES as f64;
            let asked = asked as f64 / (blocks.len() * layout.source_symbols(0)) as f64;
            format!("{:.2}% ({cost:.1})", 100.0 * asked)
        });
        println!("| {}% | {} |", 100.0 * share, cells.join(" | "));
    }
}

/// Takes one block from the channel, and says how many symbols it then had to ask the edge for.
fn receive(block: &ProvenBlock, share: f64, early: f64, rng: &mut StdRng) -> usize {
    let (layout, index) = (*block.layout(), block.index());
    let sources = layout.source_symbols(index);
    let mut assembler = Assembler::new(layout, 1);
    let mut bytes = vec![0; layout.symbol_size()];
    let mut finishes = |assembler: &mut Assembler, number, forged, origin| {
        encode(block.coded(), number, &mut bytes);
        bytes[0] ^= u8::from(forged);
        matches!(assembler.add(index, number, Symbol::whole(&bytes), origin), Added::Proven(_))
    };
    for number in 0..(sources as f64 * (1.0 + PARITY)).ceil() as u8 {
        let versions: &[bool] = match (rng.random_bool(share), rng.random_bool(early)) {
            (false, _) => &[false],
            (true, true) => &[true, false],
            (true, false) => &[false, true],
        };
        for &forged in versions {
            if !rng.random_bool(LOSS) && finishes(&mut assembler, number, forged, Origin::Channel) {
                return 0;
            }
        }
    }
    let mut asked = 0;
    loop {
        let shortfall = assembler.shortfall(index).unwrap_or(sources);
        let wanted: Vec<u8> = assembler.missing(index).take(shortfall).collect();
        asked += wanted.len();
        if wanted.into_iter().any(|number| finishes(&mut assembler, number, false, Origin::Edge)) {
            return asked;
        }
    }
}
