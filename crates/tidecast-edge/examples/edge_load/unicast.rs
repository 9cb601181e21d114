//! How much unicast one core of an edge sends.

use std::thread;
use std::time::{Duration, Instant};

use tidecast_console::{BlockSet, Download, Layout, Options, ProvenBlock, Sink, SinkError};
use tidecast_wire::catalogue::Provider;

use crate::Outcome;
use crate::edge::Edge;

#[derive(clap::Args)]
pub struct Settings {
    consoles: usize,
    /// The rate of each console's line, in Mbit/s
    #[arg(long, default_value_t = 40)]
    line: u64,
    /// The object's size in MiB
    #[arg(long, default_value_t = 64)]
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
    let (cpu_before, began) = (edge.cpu()?, Instant::now());
    let start = |console| -> Outcome<_> {
        let (profile, token) = (edge.fleet.console_profile(), edge.token(console)?);
        let options = Options { profile, token, name: edge.title.clone(), multicast: false };
        // Consoles that start apart want different blocks, so each is read from the store anew.
        thread::sleep(Duration::from_secs(4) / consoles as u32);
        Ok(thread::spawn(|| Download::new(options).run(&mut Discard, &mut drop)))
    };
    for download in (0..consoles).map(start).collect::<Outcome<Vec<_>>>()? {
        download.join().expect("a console panicked")?;
    }
    let gigabits = ((8 * consoles * object) << 20) as f64 / 1e9;
    let per_core = gigabits / edge.cpu()?.since(&cpu_before).for_consoles();
    let rate = gigabits / began.elapsed().as_secs_f64();
    println!("{per_core:.1} Gbit/s a core, at {rate:.1} Gbit/s to {consoles} consoles");
    Ok(())
}

struct Discard;

impl Sink for Discard {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}
