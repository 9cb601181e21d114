//! Downloads a title to a file, and prints its first bytes as soon as they are proven.
//!
//!     cargo run -p tidecast-console --example download -- console.toml TOKEN_FILE NAME FILE

use std::error::Error;

use tidecast_console::{ConsoleProfile, Download, Event, FileSink, Options};
use tidecast_fabric::FabricSockets;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [profile, token_file, name, path] = &arguments[..] else {
        return Err("usage: download PROFILE TOKEN_FILE NAME FILE".into());
    };
    let download = Download::new(Options {
        profile: ConsoleProfile::load(profile)?,
        token: std::fs::read_to_string(token_file)?.trim().to_owned(),
        name: name.parse()?,
        multicast: true,
    })
    // Only a fleet from `tidecast up`, whose network is simulated, needs this.
    .with_sockets(&FabricSockets);
    let mut sink = FileSink::new(path)?;

    // Both of these can be cloned and sent to other threads.
    let (control, reader) = (download.control(), sink.reader());
    control.set_cap(Some(20_000_000));

    let mut header = None;
    let summary = download.run(&mut sink, &mut |event| match event {
        Event::Progress(progress) if header.is_none() => {
            let mut bytes = [0; 8];
            if let Ok(length @ 1..) = reader.read_at(0, &mut bytes) {
                header = Some(bytes);
                println!(
                    "with {} bytes proven, it starts {:02x?}",
                    progress.proven_bytes,
                    &bytes[..length]
                );
                control.set_cap(None);
            }
        }
        Event::Refused { reason: Some(reason), .. } => println!("waiting: {reason}"),
        _ => {}
    })?;
    println!("{}  {path}", summary.layout.object());
    Ok(())
}
