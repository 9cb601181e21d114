//! How much unicast one core of an edge sends.

use std::time::{Duration, Instant};
use std::{io, thread};

use tidecast_console::{BlockSet, Download, Layout, Line, Options, ProvenBlock, Sink, SinkError};
use tidecast_wire::catalogue::Provider;

use crate::Outcome;
use crate::edge::Edge;

/// Each console lacks this much of the object, at a place of its own, as the consoles of a large
/// title are all at different places.
const WANTED_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
pub struct Settings {
    consoles: usize,
    /// The rate of each console's line, in Mbit/s
    #[arg(long, default_value_t = 40)]
    line: u64,
    /// The object's size in MiB
    #[arg(long, default_value_t = 1024)]
    object: usize,
    /// The cores to run the edge on, as `taskset` lists them
    #[arg(long)]
    edge_cores: Option<String>,
}

pub fn measure(&Settings { consoles, line, object, ref edge_cores }: &Settings) -> Outcome<()> {
    let provider = Provider {
        slowest_line_bps: line * 250_000,
        fastest_line_bps: line * 1_000_000,
        backbone_bps: 100_000_000_000,
        narrowest_link_bps: 100_000_000_000,
    };
    let edge = Edge::start(provider, object, 1, edge_cores.as_deref())?;
    // The first crowd brings the object into the page cache.
    serve(&edge, consoles)?;
    let (cpu_before, began) = (edge.cpu()?, Instant::now());
    serve(&edge, consoles)?;
    let gigabits = (8 * consoles * WANTED_BYTES) as f64 / 1e9;
    let per_core = gigabits / edge.cpu()?.since(&cpu_before).for_consoles();
    let rate = gigabits / began.elapsed().as_secs_f64();
    println!("{per_core:.1} Gbit/s a core, at {rate:.1} Gbit/s to {consoles} consoles");
    Ok(())
}

fn serve(edge: &Edge, consoles: usize) -> Outcome<()> {
    let start = |console| -> Outcome<_> {
        let (profile, token) = (edge.fleet.console_profile(), edge.token(console)?);
        let options = Options { profile, token, name: edge.title.clone(), multicast: false };
        let mut sink = Discard { place: console as f64 / consoles as f64 };
        thread::sleep(Duration::from_secs(1) / consoles as u32);
        let download = Download::new(options).on_line(&Line::new());
        Ok(thread::spawn(move || download.run(&mut sink, &mut drop)))
    };
    for download in (0..consoles).map(start).collect::<Outcome<Vec<_>>>()? {
        download.join().expect("a console panicked")?;
    }
    Ok(())
}

/// Claims all of the object but a part, which is this far through it.
struct Discard {
    place: f64,
}

impl Sink for Discard {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let wanted = (WANTED_BYTES / layout.block_size()) as u32;
        let last = layout.blocks().checked_sub(wanted);
        let last = last.ok_or_else(|| io::Error::other("the object must have 64 MiB or more"))?;
        let (first, mut held) =
            ((self.place * f64::from(last)) as u32, BlockSet::full(layout.blocks()));
        (first..first + wanted).for_each(|block| _ = held.remove(block));
        Ok(held)
    }

    fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}
