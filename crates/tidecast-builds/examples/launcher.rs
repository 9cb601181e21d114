//! A whole launcher. It installs or updates a game from the player's provider, or else from the platform's mirror.
//!
//!     cargo run -p tidecast-builds --example launcher -- GAME FOLDER MIRROR_URL MIRROR_KEY ADDRESS_URL PROVIDER...
//!
//! Each provider has the files PROVIDER.toml and PROVIDER.token. The second stands in for a login service.

use std::error::Error;
use std::time::Duration;
use std::{env, fs, io, thread};

use tidecast_builds::Launcher;
use tidecast_console::{ConsoleProfile, Event, Mirror, Refusal};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [game, folder, mirror_url, mirror_key, address_url, providers @ ..] = &arguments[..] else {
        return Err(
            "usage: launcher GAME FOLDER MIRROR_URL MIRROR_KEY ADDRESS_URL PROVIDER...".into()
        );
    };
    let mirror = Mirror::new(mirror_url)?.trusting_key(mirror_key.parse()?);
    let launcher = Launcher::new().with_mirror(mirror).locating_by(address_url)?;
    for provider in providers {
        launcher.add_provider(
            provider,
            ConsoleProfile::load(format!("{provider}.toml"))?,
            &token(provider)?,
        );
    }

    let install = launcher.install(game.parse()?);
    let control = install.control();
    thread::spawn(move || {
        loop {
            thread::sleep(Duration::from_secs(1));
            eprintln!("{:.0}%", 100.0 * control.progress().fraction);
        }
    });
    let installed = install.run(folder, &mut |event| match event {
        Event::Supplier(supplier) => eprintln!("{supplier}"),
        Event::Waiting(why) => eprintln!("{why}"),
        Event::TokenExpiring { .. }
        | Event::Refused { reason: Some(Refusal::TokenExpired), .. } => {
            for provider in providers {
                _ = token(provider).map(|token| launcher.renew_token(provider, &token));
            }
        }
        Event::Refused { reason: Some(why), .. } => eprintln!("{why}"),
        _ => {}
    })?;
    println!("{}  {folder}", installed.build);
    tidecast_console::flush_reports();
    Ok(())
}

fn token(provider: &str) -> io::Result<String> {
    Ok(fs::read_to_string(format!("{provider}.token"))?.trim().to_owned())
}
