//! Times an import, and proven reads from the page cache on one core.
//!
//!     cargo run --release -p tidecast-store --example read_speed -- EDGE_CONFIG [MIB]
//!
//! The objects go in a temporary folder, not in the edge's own.

use std::error::Error;
use std::time::Instant;

use tidecast_store::{Store, import};
use tidecast_trust::EdgeConfig;
use tidecast_wire::layout::BLOCK_LOG2;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let mut config = EdgeConfig::load(arguments.next().ok_or("name any edge's config")?)?;
    let length = arguments.next().map_or(Ok(1024u64), |mib| mib.parse())? << 20;
    let gbit_per_s = |since: Instant| length as f64 * 8e-9 / since.elapsed().as_secs_f64();
    for block_log2 in BLOCK_LOG2.step_by(2) {
        let folder = tempfile::tempdir()?;
        config.shared_objects = Some(folder.path().into());
        let started = Instant::now();
        let layout = import(folder.path(), length, block_log2, &|offset, bytes| {
            bytes.fill((offset >> block_log2) as u8);
            Ok(())
        })?;
        print!(
            "{:3} KiB blocks: import {:.1} Gbit/s; reads",
            1 << (block_log2 - 10),
            gbit_per_s(started)
        );
        let object = Store::open(&config)?.object(&layout).ok_or("the import is not there")?;
        for _ in 0..4 {
            let started = Instant::now();
            (0..layout.blocks()).try_fold(Vec::new(), |buffer, block| {
                object.read(block, buffer).map(|block| block.into_buffer())
            })?;
            print!(" {:.1}", gbit_per_s(started));
        }
        println!(" Gbit/s");
    }
    Ok(())
}
