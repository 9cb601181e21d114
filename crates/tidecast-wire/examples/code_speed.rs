//! Times the erasure code on one core, in CPU seconds for each GB of object.
//!
//!     cargo run --release -p tidecast-wire --example code_speed -- [MIB] [MTU]
//!
//! The object is one generation, of 48 MiB unless a size is given. Each line has the best, the
//! median and the worst of 15 runs, with new losses in each.

use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use rand::Rng;
use tidecast_wire::code::*;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::lone_block_hash;

const RUNS: usize = 15;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let mib: f64 = arguments.next().map_or(Ok(48.0), |mib| mib.parse())?;
    let mtu: i64 = arguments.next().map_or(Ok(1400), |mtu| mtu.parse())?;
    let mut object = vec![0; (mib * f64::from(1 << 20)) as usize];
    rand::fill(&mut object[..]);
    let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 18)?;
    let layout = layout.with_mtu(mtu.try_into()?);
    let coding = Coding::new(&layout);
    if coding.generations() != 1 {
        return Err("the size must be that of one generation".into());
    }
    let report = |name: &str, mut seconds: Vec<f64>| {
        seconds.sort_by(f64::total_cmp);
        let [best, median, worst] =
            [0, RUNS / 2, RUNS - 1].map(|at| seconds[at] * 1e9 / object.len() as f64);
        println!("{name:28} {best:.3} {median:.3} {worst:.3}");
    };
    let repeat = |work: &mut dyn FnMut()| (0..RUNS).map(|_| timed(&mut *work).1).collect();

    let (precoder, seconds) = timed(|| Precoder::new(&layout));
    println!("{} rows; finding the code took {:.1} ms", coding.rows(0), seconds * 1e3);
    let mut rows = Vec::new();
    let precode = &mut || {
        rows.clear();
        push_rows(&mut rows, &object);
        precoder.precode(0, &mut rows).expect("XORs work");
    };
    report("precode", repeat(precode));
    let precoded = Precoded::of(&layout, &object);
    let ids = FIRST_CODED_ROW..FIRST_CODED_ROW + RowId::from(coding.rows(0));
    report(
        "make rows",
        repeat(&mut || ids.clone().for_each(|id| _ = black_box(precoded.row(0, id)))),
    );

    let mut decoder = Decoder::new(&layout, Arc::new(HashList::of(&layout, &object)?));
    for loss in [0.0, 0.02] {
        let runs: Vec<_> =
            (0..RUNS).map(|_| decode(&mut decoder, &layout, &precoded, loss)).collect();
        for (at, step) in ["add", "solve", "prove"].into_iter().enumerate() {
            report(&format!("  {step}"), runs.iter().map(|run| run[at]).collect());
        }
        report(
            &format!("decode, {}% loss", loss * 100.0),
            runs.iter().map(|run| run.iter().sum()).collect(),
        );
    }
    Ok(())
}

/// The seconds that it takes to add a generation's rows, to solve it and to prove it.
fn decode(decoder: &mut Decoder, layout: &Layout, precoded: &Precoded, loss: f64) -> [f64; 3] {
    let (coding, random) = (Coding::new(layout), &mut rand::rng());
    let mut lacking = vec![coding.rows(0) + coding.surplus(0); layout.columns()];
    let mut adding = timed(|| decoder.start(0)).1;
    let mut rows = Vec::new();
    while lacking.iter().any(|&symbols| symbols > 0) {
        let got = lacking.iter_mut().enumerate().filter(|_| !random.random_bool(loss));
        let needed = got.filter(|(_, symbols)| **symbols > 0).map(|(column, symbols)| {
            *symbols -= 1;
            1 << column
        });
        let columns = needed.sum();
        let row = precoded.row(0, random.random_range(FIRST_CODED_ROW..OLD_ROW));
        rows.push(row.received(layout.symbol_size(), columns));
        if rows.len() == 16 {
            adding += timed(|| decoder.loader().add_rows(&rows)).1;
            rows.clear();
        }
    }
    decoder.loader().add_rows(&rows);
    let (Ok(solved), solving) = timed(|| decoder.solve(|work| work())) else {
        return decode(decoder, layout, precoded, loss);
    };
    let mut buffer = vec![0; coding.span_len(0)];
    let prove = || assert!(solved.spans().all(|span| solved.prove(span, &mut buffer).is_some()));
    [adding, solving, timed(prove).1]
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let started = Instant::now();
    (work(), started.elapsed().as_secs_f64())
}
