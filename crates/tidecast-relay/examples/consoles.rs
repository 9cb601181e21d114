//! Real consoles that keep fetching a title by unicast, each from its own place in it, and store
//! nothing. `scripts/relay-speed` runs it.
//!
//!     consoles PROFILE TITLE MBIT TOKEN...

use std::error::Error;
use std::{env, thread};

use tidecast_console::{
    BlockSet, ConsoleProfile, Download, Layout, Line, Name, Options, ProvenBlock, Sink, SinkError,
};

/// Has this share of the title already, and throws the rest away.
struct Tail(f64);

impl Sink for Tail {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let mut held = BlockSet::empty(layout.blocks());
        let first = (std::mem::take(&mut self.0) * f64::from(layout.blocks())) as u32;
        (0..first).for_each(|block| _ = held.insert(block));
        Ok(held)
    }

    fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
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
    let name: Name = title.parse()?;
    thread::scope(|scope| {
        for (index, token) in tokens.iter().enumerate() {
            let (profile, name) = (&profile, &name);
            let options = || Options {
                profile: profile.clone(),
                token: token.clone(),
                name: name.clone(),
                multicast: false,
            };
            let mut sink = Tail(index as f64 / tokens.len() as f64);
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
    });
    Ok(())
}
