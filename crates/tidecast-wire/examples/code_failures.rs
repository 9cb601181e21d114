//! Counts how often a column fails to decode, by its surplus of symbols.
//!
//!     cargo run --release -p tidecast-wire --example code_failures -- [TRIALS] [ROWS ...]
//!
//! Each trial draws the source rows that are held, and coded rows for the rest. A dense random
//! binary code, which is the best that XORs can do, fails once in 2^surplus trials.

use std::error::Error;

use rand::Rng;
use tidecast_wire::code::{Equations, FIRST_CODED_ROW, RowId};

const SURPLUSES: [usize; 10] = [0, 1, 2, 4, 6, 8, 10, 12, 16, 24];

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1).map(|number| number.parse::<u32>());
    let trials = arguments.next().unwrap_or(Ok(10_000))?;
    let mut sizes = arguments.collect::<Result<Vec<_>, _>>()?;
    if sizes.is_empty() {
        sizes = vec![1, 2, 4, 16, 32, 33, 100, 300, 1_000, 3_072];
    }
    println!("Failures in {trials} trials\n rows  held {SURPLUSES:6?}");
    for rows in sizes {
        let equations = Equations::new(rows);
        for held in [0.0, 0.5, 0.9, 0.99] {
            let mut failures = [0; SURPLUSES.len()];
            for _ in 0..trials {
                let ids = draw(rows, held);
                let fails =
                    |&surplus: &usize| equations.lacking(&ids[..rows as usize + surplus]) > 0;
                let failed = SURPLUSES.into_iter().take_while(fails).count();
                failures[..failed].iter_mut().for_each(|count| *count += 1);
            }
            println!("{rows:5} {held:5} {failures:6?}");
        }
    }
    Ok(())
}

/// A share of the source rows, and then plenty of coded rows.
fn draw(rows: u32, held: f64) -> Vec<RowId> {
    let random = &mut rand::rng();
    let source = rand::seq::index::sample(random, rows as usize, (held * f64::from(rows)) as usize);
    let coded = random.random_range(FIRST_CODED_ROW..RowId::MAX / 2)..;
    source.into_iter().map(|id| id as RowId).chain(coded).take(rows as usize + 100).collect()
}
