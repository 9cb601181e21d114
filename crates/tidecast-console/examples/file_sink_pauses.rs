//! Measures how long `FileSink::write` holds up the download's thread at 1 Gbit/s, beside a plain
//! file that is synced as often on that same thread.
//!
//!     cargo run --release -p tidecast-console --example file_sink_pauses -- FOLDER

use std::error::Error;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use tidecast_console::{FileSink, Layout, ProvenBlock, Sink};
use tidecast_wire::proof::{lone_block_hash, prove_all};

const LENGTH: usize = 1 << 30;
const STRIPES: usize = 8;
const BITS_A_SECOND: f64 = 1e9;

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    let folder = tempfile::tempdir_in(std::env::args_os().nth(1).ok_or("name a folder")?)?;
    let mut object = vec![0; LENGTH];
    blake3::Hasher::new().finalize_xof().fill(&mut object);
    let layout = Layout::new(lone_block_hash(&object), LENGTH as u64, 18)?;
    let mut blocks = prove_all(&layout, &object)?;
    let stripe = blocks.len() / STRIPES;
    blocks.sort_by_key(|block| block.index() as usize % stripe);

    let path = folder.path().join("sink");
    let mut sink = FileSink::new(&path)?;
    sink.open(&layout)?;
    measure("FileSink", &blocks, |offset, block| Ok(sink.write(offset, block)?))?;
    drop(sink);
    let started = Instant::now();
    let held = FileSink::new(&path)?.reader().proven_bytes();
    println!("resume: {held} bytes proven again in {:?}, from the page cache", started.elapsed());

    let (plain, mut synced) = (File::create(folder.path().join("plain"))?, Instant::now());
    measure("sync on the same thread", &blocks, |offset, block| {
        plain.write_all_at(block.data(), offset)?;
        if synced.elapsed() >= Duration::from_millis(500) {
            synced = Instant::now();
            plain.sync_data()?;
        }
        Ok(())
    })
}

fn measure(
    name: &str,
    blocks: &[ProvenBlock],
    mut write: impl FnMut(u64, &ProvenBlock) -> Outcome,
) -> Outcome {
    let (mut due, mut pauses) = (Instant::now(), Vec::new());
    for block in blocks {
        due += Duration::from_secs_f64(8.0 * block.data().len() as f64 / BITS_A_SECOND);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let started = Instant::now();
        write(block.layout().block_range(block.index()).start, block)?;
        pauses.push(started.elapsed());
    }
    pauses.sort();
    let at = |percent| pauses[(pauses.len() - 1) * percent / 100];
    println!("{name}: median {:?}, p99 {:?}, longest {:?}", at(50), at(99), at(100));
    Ok(())
}
