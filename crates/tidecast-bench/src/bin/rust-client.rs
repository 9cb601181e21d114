//! The least application of the Rust library, for `tidecast-bench --clients rust`.

use std::{env, fs};

use anyhow::{Result, bail};
use tidecast_console::{ConsoleProfile, Download, FileSink, Options};

fn main() -> Result<()> {
    let [_, profile, token_file, name, path] = &Vec::from_iter(env::args())[..] else {
        bail!("usage: rust-client PROFILE TOKEN_FILE NAME FILE");
    };
    let download = Download::new(Options {
        profile: ConsoleProfile::load(profile)?,
        token: fs::read_to_string(token_file)?.trim().to_owned(),
        name: name.parse()?,
        multicast: true,
    });
    download.run(&mut FileSink::new(path)?, &mut |_| {})?;
    Ok(())
}
