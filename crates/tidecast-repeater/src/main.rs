//! The `tidecast-repeater` program.

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    let Err(error) = tidecast_repeater::run(&tidecast_repeater::Options::parse());
    tidecast_repeater::log(format_args!("error: {error:#}"));
    ExitCode::FAILURE
}
