//! The least application of the Rust library, for `tidecast-bench --clients rust`.

use std::{env, fs};

use anyhow::{Result, bail};
use tidecast_builds::Install;
use tidecast_console::{ConsoleProfile, Download, FileSink, Options};

fn main() -> Result<()> {
    let [_, profile, token_file, name, kind, path] = &Vec::from_iter(env::args())[..] else {
        bail!("usage: rust-client PROFILE TOKEN_FILE NAME file|folder PATH");
    };
    let options = Options {
        profile: ConsoleProfile::load(profile)?,
        token: fs::read_to_string(token_file)?.trim().to_owned(),
        name: name.parse()?,
        multicast: true,
    };
    if kind == "folder" {
        Install::new(options).run(path, &mut |_| {})?;
    } else {
        Download::new(options).run(&mut FileSink::new(path)?, &mut |_| {})?;
    }
    Ok(())
}
