//! Times an import with its precoding, and then reads of blocks and of coded rows.
//!
//!     cargo run --release -p tidecast-store --example read_speed -- EDGE_CONFIG [MIB]
//!
//! The object goes in a temporary folder, not in the edge's own. Reads from the page cache are on
//! one core. Reads from the disk are of so few rows that hardly any is read twice.

use std::error::Error;
use std::fs::File;
use std::thread;
use std::time::Instant;
use tidecast_wire::studio::CopyId;

use rustix::fs::{Advice, fadvise};
use tidecast_store::{Store, StoredObject, Wait, import, precoded_path};
use tidecast_trust::EdgeConfig;
use tidecast_wire::code::{Coding, FIRST_CODED_ROW, ROW_BYTES};
use tidecast_wire::layout::BLOCK_LOG2;

const RUNS: usize = 5;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let mut config = EdgeConfig::load(arguments.next().ok_or("name any edge's config")?)?;
    let length = arguments.next().map_or(Ok(900u64), |mib| mib.parse())? << 20;
    let folder = tempfile::tempdir()?;
    config.shared_objects = Some(folder.path().into());
    let started = Instant::now();
    let layout = import(folder.path(), length, *BLOCK_LOG2.end(), &|offset, bytes| {
        bytes.fill((offset >> BLOCK_LOG2.end()) as u8);
        Ok(())
    })?;
    println!("import: {:.1} Gbit/s", gbit_per_s(length, started));

    let object =
        Store::open(&config)?.object(&CopyId::common(layout)).ok_or("the import is not there")?;
    report("blocks from the page cache", length, || {
        let read = |buffer, block| object.read(block, buffer).map(|block| block.into_buffer());
        Ok((0..layout.blocks()).try_fold(Vec::new(), read).map(drop)?)
    })?;
    let precoded = precoded_path(folder.path(), &layout.in_runs_of_a_file());
    std::io::copy(&mut File::open(&precoded)?, &mut std::io::sink())?;
    report("rows from the page cache", length, || Ok(read_rows(&object, length)?))?;
    for threads in [1, 4, 16] {
        let share = length / 40 / threads;
        report(&format!("rows from the disk, {threads} at once"), share * threads, || {
            fadvise(File::open(&precoded)?, 0, None, Advice::DontNeed)?;
            thread::scope(|scope| {
                let read = |_| scope.spawn(|| read_rows(&object, share));
                let readers: Vec<_> = (0..threads).map(read).collect();
                readers.into_iter().try_for_each(|reader| Ok(reader.join().expect("no panic")?))
            })
        })?;
    }
    Ok(())
}

/// Makes so many bytes of new rows, from each generation in turn, as an edge does.
fn read_rows(object: &StoredObject, bytes: u64) -> std::io::Result<()> {
    let layout = object.layout().in_runs_of_a_file();
    let generations = (0..Coding::new(&layout).generations()).cycle();
    let first = FIRST_CODED_ROW + u64::from(rand::random::<u32>());
    let mut rows = generations.zip(first..first + bytes / ROW_BYTES as u64);
    rows.try_for_each(|(generation, id)| {
        let read = |wait| object.read_row(&layout, generation, id, wait);
        read(Wait::Never).or_else(|_| read(Wait::ForDisk)).map(drop)
    })
}

fn report(
    name: &str,
    bytes: u64,
    work: impl Fn() -> Result<(), Box<dyn Error>>,
) -> Result<(), Box<dyn Error>> {
    let run = |_| {
        let started = Instant::now();
        work().map(|()| gbit_per_s(bytes, started))
    };
    println!("{name}: {:.1?} Gbit/s", (0..RUNS).map(run).collect::<Result<Vec<_>, _>>()?);
    Ok(())
}

fn gbit_per_s(bytes: u64, since: Instant) -> f64 {
    bytes as f64 * 8e-9 / since.elapsed().as_secs_f64()
}
