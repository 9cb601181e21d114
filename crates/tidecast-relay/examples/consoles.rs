//! Real consoles that keep fetching a title by unicast, each from its own place in it, and store
//! nothing. `scripts/relay-speed` and `scripts/relay-loss` run it. For each line on its input, it
//! prints a line with the bytes that each has had.
//!
//!     [SPREAD=SHARE_OF_THE_TITLE] consoles PROFILE TITLE MBIT TOKEN...

use std::error::Error;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{env, io, thread};

use tidecast_console::{
    BlockSet, ConsoleProfile, Download, Layout, Line, Name, Options, ProvenBlock, Sink, SinkError,
};

/// Has this share of the title already, and counts the rest.
struct Tail<'a>(f64, &'a AtomicU64);

impl Sink for Tail<'_> {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let mut held = BlockSet::empty(layout.blocks());
        let first = (std::mem::take(&mut self.0) * f64::from(layout.blocks())) as u32;
        (0..first).for_each(|block| _ = held.insert(block));
        Ok(held)
    }

    fn write(&mut self, _: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        self.1.fetch_add(block.data().len() as u64, Relaxed);
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, profile, title, mbit, tokens @ ..] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: consoles PROFILE TITLE MBIT TOKEN...".into());
    };
    let (profile, cap_bps) = (ConsoleProfile::load(profile)?, mbit.parse::<u64>()? * 1_000_000);
    let spread = env::var("SPREAD").map_or(Ok(1.0), |it| it.parse())?;
    let name: Name = title.parse()?;
    let counts = Vec::from_iter(tokens.iter().map(|_| AtomicU64::new(0)));
    thread::scope(|scope| {
        for (index, token) in tokens.iter().enumerate() {
            let (profile, name) = (&profile, &name);
            let options = || Options {
                profile: profile.clone(),
                token: token.clone(),
                name: name.clone(),
                multicast: false,
            };
            let mut sink = Tail(index as f64 / tokens.len() as f64 * spread, &counts[index]);
            scope.spawn(move || {
                loop {
                    let download = Download::new(options()).on_line(&Line::new());
                    download.control().set_cap(Some(cap_bps));
                    download
                        .on_one_thread()
                        .run(&mut sink, &mut |_| {})
                        .expect("a download failed");
                }
            });
        }
        for _ in io::stdin().lines() {
            println!(
                "{}",
                Vec::from_iter(counts.iter().map(|it| it.load(Relaxed).to_string())).join(" ")
            );
        }
    });
    Ok(())
}
