//! The Tidecast command line. Each command has a file of its own.
//!
//! Thousands of lab consoles run this program at once, so nothing is set up before a command asks.

mod check;
mod init;
mod token;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, CommandFactory, Parser};
use tidecast_trust::FleetDir;

/// Delivers large files to many consoles at once, over encrypted multicast with QUIC for repair.
#[derive(Parser)]
#[command(name = "tidecast", version)]
enum Command {
    /// Make the authority, certificates and configs for a list of hosts
    Init(init::Init),
    /// Check an edge's config, a console profile or a fleet's folder
    Check(check::Check),
    /// Issue console tokens
    Token(token::Token),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

/// Runs the command that this process's arguments name.
pub fn main() -> ExitCode {
    Command::parse().run().unwrap_or_else(|error| {
        // `tidecast list | head` is no failure worth a message.
        if error.downcast_ref().map(io::Error::kind) != Some(io::ErrorKind::BrokenPipe) {
            eprintln!("error: {error:#}");
        }
        ExitCode::FAILURE
    })
}

impl Command {
    fn run(self) -> Result<ExitCode> {
        match self {
            Self::Init(command) => command.run()?,
            Self::Check(command) => command.run()?,
            Self::Token(command) => command.run()?,
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "tidecast", &mut script);
                io::stdout().write_all(&script)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// The option that every admin command has.
#[derive(Args)]
struct FleetOption {
    /// The fleet's folder, made by `init` or `up`
    #[arg(long, value_name = "DIR")]
    fleet: PathBuf,
}

impl FleetOption {
    fn open(&self) -> Result<FleetDir> {
        FleetDir::open(&self.fleet).context("can't open the fleet's folder")
    }
}

/// Prints a line of a command's result. Unlike `println!`, it survives a closed pipe.
macro_rules! say {
    ($($text:tt)*) => {
        std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($text)*)))
    };
}
use say;
