//! The Tidecast command line.
//!
//! Thousands of lab consoles run this program at once, so nothing is set up before a command asks.

// `eprintln!` panics if its write fails. `note!` does not.
#![warn(clippy::print_stderr)]

mod archive;
mod branches;
mod builds;
mod certificates;
mod check;
mod children;
mod console_list;
mod date;
mod demo;
mod destination;
mod edge;
mod export;
mod feed;
mod fleet_option;
mod gateway;
mod get;
mod host;
mod init;
mod interrupt;
mod lab;
mod logging;
mod map_changes;
mod membership;
mod memory;
mod meter;
mod migrate;
mod network;
mod output;
mod paused;
mod plan;
mod put_back;
mod relay;
mod report;
mod revoke;
mod secrets;
mod source;
mod spread;
mod status;
mod stray_keys;
mod studio_names;
mod studios;
mod titles;
mod token;
mod token_file;
mod token_keys;
mod up;
mod watch;
mod workable;

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use tidecast_edge::admin;

use crate::fleet_option::FleetOption;
use crate::output::{note, print_json, print_table, say};

/// The exit code of a change that the fleet has taken, and its archive has not.
const NOT_YET_CONFIRMED: u8 = 3;

/// Delivers large files and games' folders to many consoles at once, over encrypted multicast and QUIC.
#[derive(Parser)]
#[command(name = "tidecast", version)]
enum Command {
    /// Watch a fleet deliver a file to a crowd, on this machine, in under a minute
    Demo(demo::Demo),
    /// Run a fleet and a simulated network on this machine, until Ctrl-C
    Up(up::Up),
    /// Put a folder, a file, a URL or standard input on the fleet under a name, or export a folder for a mirror
    Publish(titles::Publish),
    /// Put a build's bundle from an export on the fleet
    Import(builds::Import),
    /// Sign an export's branch files again, release what is due, and print its public key
    Refresh(export::steps::Refresh),
    /// Download a file, or install, update or repair a folder
    Get(get::Get),
    /// Put back a player's changes to a long file, which an update has kept as pieces
    PutBack(put_back::PutBack),
    /// List the unfinished downloads on this machine, and the room that they take
    Paused(paused::Paused),
    /// Delete an unfinished download
    Discard(paused::Discard),
    /// Serve titles to any HTTP client, from downloads that come by multicast
    Gateway(gateway::Gateway),
    /// Show edges, titles and traffic. Exits 0 if the fleet can serve
    Status(status::Status),
    /// Serve a live page about a release, until Ctrl-C
    Watch(watch::Watch),
    /// Show how a title's downloads went: stretch by route and link, links' peaks, and why any were slow
    Report(report::Report),
    /// List the titles
    List(titles::List),
    /// Change when a title is released
    Reschedule(titles::Reschedule),
    /// Release or roll back a build, by moving a name that consoles ask for
    #[command(subcommand)]
    Branch(branches::Branches),
    /// Give a product to builds that were published before 0.7
    SetProduct(builds::SetProduct),
    /// Take a title down
    Withdraw(titles::Withdraw),
    /// Set or show the map of the provider's links
    Network(network::Network),
    /// Work out the edges, relays and time that a release needs
    Plan(plan::Plan),
    /// Make the authority, certificates and configs for a list of hosts
    Init(init::Init),
    /// Check an edge's config, a console profile or a fleet's folder
    Check(check::Check),
    /// Run one edge, until SIGTERM drains it
    Edge(edge::Edge),
    /// Serve a folder as a fleet's archive
    Archive(archive::Serve),
    /// Make the folder of an archive's server, for a fleet that exists
    InitArchive(archive::InitArchive),
    /// Write a lost archive again, or move it, from the edges' copies of the history
    SeedArchive(archive::SeedArchive),
    /// Give a fleet of Tidecast 0.1 to 0.4 an archive. Stop every edge first, and afterwards install each edge-N again
    Migrate(migrate::Migrate),
    /// Make a relay's folder, and print its entry for the map
    InitRelay(relay::InitRelay),
    /// Make the nginx config of a cache in front of a relay, and print its entry for the map
    InitCache(relay::InitCache),
    /// Run one relay, which serves nearby homes that channels don't reach
    Relay(relay::Relay),
    /// Run one repeater, which passes channels on as unicast. `tidecast-repeater` is the same, and small
    Repeater(tidecast_repeater::Options),
    /// Issue console tokens
    Token(token::Token),
    /// Change or show the keys that may sign console tokens
    #[command(subcommand)]
    TokenKey(token_keys::TokenKeys),
    /// Lock consoles out of the fleet
    Revoke(revoke::Consoles),
    /// Let revoked consoles back in
    Unrevoke(revoke::Consoles),
    /// List the revoked consoles
    Revocations(revoke::Revocations),
    /// List, renew or revoke the certificates of edges and admins
    #[command(subcommand)]
    Certificate(certificates::Certificates),
    /// Move an edge's consoles and channels to other edges, and stop it
    Drain(membership::OneEdge),
    /// Add an edge to a running fleet
    AddEdge(membership::AddEdge),
    /// Put another machine in an edge's place
    ReplaceEdge(membership::ReplaceEdge),
    /// Take an edge out of a running fleet for good
    RemoveEdge(membership::OneEdge),
    /// Let a minority of the edges go on, once you have turned the rest off
    ContinueWithout(membership::ContinueWithout),
    /// Rehearse a release on real processes
    Lab(lab::Lab),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
    #[command(hide = true)]
    LocalFabric(up::LocalFabric),
    #[command(hide = true)]
    Watchdog,
}

/// Runs the command that this process's arguments name.
pub fn main() -> ExitCode {
    let command = Command::try_parse().unwrap_or_else(|error| secrets::without_urls(error).exit());
    tidecast_console::use_watchdog(|| {
        // This is the running program, even after an upgrade has replaced its file.
        let mut watchdog = std::process::Command::new("/proc/self/exe");
        watchdog.arg0("tidecast").arg("watchdog");
        watchdog
    });
    command.run().unwrap_or_else(|error| {
        if error.downcast_ref().is_some_and(admin::Error::is_unconfirmed) {
            match error.downcast_ref::<branches::OpenRollback>() {
                Some(advice) => {
                    note!("The fleet has the change, but it is not yet confirmed: {advice}")
                }
                None => note!("The fleet has the change: {}", error.root_cause()),
            }
            return ExitCode::from(NOT_YET_CONFIRMED);
        }
        // `tidecast list | head` is no failure worth a message.
        if error.downcast_ref().map(io::Error::kind) != Some(io::ErrorKind::BrokenPipe) {
            note!("error: {error:#}");
        }
        ExitCode::FAILURE
    })
}

impl Command {
    fn run(self) -> Result<ExitCode> {
        match self {
            Self::Demo(command) => return command.run(),
            Self::Up(command) => command.run()?,
            Self::Publish(command) => command.run()?,
            Self::Import(command) => command.run()?,
            Self::Refresh(command) => command.run()?,
            Self::Get(command) => command.run()?,
            Self::PutBack(command) => command.run()?,
            Self::Paused(command) => command.run()?,
            Self::Discard(command) => command.run()?,
            Self::Gateway(command) => command.run()?,
            Self::Report(command) => command.run()?,
            Self::Status(command) => return command.run(),
            Self::Watch(command) => command.run()?,
            Self::List(command) => command.run()?,
            Self::Reschedule(command) => command.run()?,
            Self::Branch(command) => command.run()?,
            Self::SetProduct(command) => command.run()?,
            Self::Withdraw(command) => command.run()?,
            Self::Network(command) => command.run()?,
            Self::Plan(command) => command.run()?,
            Self::Init(command) => command.run()?,
            Self::Check(command) => command.run()?,
            Self::Edge(command) => command.run()?,
            Self::InitRelay(command) => command.run()?,
            Self::InitCache(command) => command.run()?,
            Self::Relay(command) => command.run()?,
            Self::Repeater(options) => match tidecast_repeater::run(&options)? {},
            Self::Token(command) => command.run()?,
            Self::TokenKey(command) => command.run()?,
            Self::Certificate(command) => command.run()?,
            Self::Revoke(consoles) => consoles.revoke()?,
            Self::Unrevoke(consoles) => consoles.unrevoke()?,
            Self::Revocations(command) => command.run()?,
            Self::Archive(command) => command.run()?,
            Self::InitArchive(command) => command.run()?,
            Self::SeedArchive(command) => command.run()?,
            Self::Migrate(command) => command.run()?,
            Self::Drain(edge) => edge.drain()?,
            Self::AddEdge(command) => command.run()?,
            Self::ReplaceEdge(command) => command.run()?,
            Self::RemoveEdge(edge) => edge.remove()?,
            Self::ContinueWithout(command) => command.run()?,
            Self::LocalFabric(command) => command.run()?,
            Self::Watchdog => tidecast_console::run_watchdog()?,
            Self::Lab(command) => return Ok(command.run()),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "tidecast", &mut script);
                io::stdout().write_all(&script)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Reads the name of a platform or an admin, which becomes part of longer names.
fn plain_name(text: &str) -> Result<String, &'static str> {
    let is_plain = text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    match is_plain && (1..=24).contains(&text.len()) {
        true => Ok(text.to_owned()),
        false => Err("a name here is 1 to 24 lower-case letters, digits and hyphens"),
    }
}
