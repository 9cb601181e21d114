//! The rows to measure, as `table.toml` lists them.

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use tidecast_trust::units::{Rate, Size};

use crate::line::Emulation;
use crate::title::{Build, Title, Version};
use tidecast_fabric::DriveKind;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    pub homes: Vec<Home>,
    pub crowds: Vec<Crowd>,
}

/// One real download, on Linux's own network.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Home {
    pub name: String,
    pub line: Rate,
    pub disk: DriveKind,
    /// A row has either the size of a file, or a game and which of its builds to get.
    pub size: Option<Size>,
    pub game: Option<String>,
    #[serde(default)]
    pub build: Version,
    /// The console's.
    #[serde(default = "one")]
    pub cores: usize,
    #[serde(default)]
    pub relay: bool,
    /// Whether `get` has no fleet, and installs the game from an export on the rival's nginx.
    #[serde(default)]
    pub mirror: bool,
    /// Without this the line is the kernel's token bucket, which has no delay and keeps up with any rate.
    pub emulate: Option<Emulation>,
    pub beside: Option<Neighbour>,
    /// nginx's congestion control, if it is not to be the machine's.
    pub tcp: Option<String>,
    /// Whether sockets get only Linux's stock receive buffer, and packets arrive one by one.
    #[serde(default)]
    pub stock_buffer: bool,
}

impl Home {
    pub fn title(&self) -> Result<Title> {
        // The provider counts a relay's titles to tell that it has filled, and a build is several.
        ensure!(self.game.is_none() || !self.relay, "{} has both a game and a relay", self.name);
        ensure!(self.game.is_some() || !self.mirror, "{} has a mirror and no game", self.name);
        match (self.size, self.game.clone()) {
            (Some(size), None) => Ok(Title::File(size.0)),
            (None, Some(game)) => Ok(Title::Build(Build { game, version: self.build })),
            _ => bail!("{} must have either a size or a game", self.name),
        }
    }

    /// The gateway serves no builds.
    pub fn suits(&self, client: Client) -> bool {
        match self.mirror {
            true => matches!(client, Client::Get | Client::Curl),
            false => self.game.is_none() || client != Client::Gateway,
        }
    }

    /// The models of its line and disk get a core of their own, unless the line leaves the console's nearly idle.
    pub fn cores_with_models(&self) -> usize {
        self.cores + usize::from(self.line.0 > 100_000_000)
    }
}

fn one() -> usize {
    1
}

/// Someone else who uses the line.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Neighbour {
    Download,
    Video,
}

/// A scenario for the lab.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crowd {
    pub name: String,
    pub cores: usize,
    /// Whether the quick form leaves it out.
    #[serde(default)]
    pub slow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Client {
    /// `tidecast get`
    Get,
    /// `tidecast get --unicast-only`
    Unicast,
    /// The Rust library: the program `rust-client` beside the build
    Rust,
    /// The C library: its example `download`, as the program `c-client` beside the build, or `c-installer`
    C,
    /// curl, through `tidecast gateway`
    Gateway,
    /// The rival: curl from nginx, with tar for a folder, and then a sync and a read-back
    Curl,
}

#[test]
fn the_standard_table_names_titles_and_real_scenarios() {
    let table: Table = toml::from_str(include_str!("../table.toml")).unwrap();
    assert!(!table.homes.is_empty() && !table.crowds.is_empty());
    for home in table.homes {
        home.title().unwrap();
    }
    for crowd in table.crowds {
        let path = format!("{}/../../scenarios/{}.toml", env!("CARGO_MANIFEST_DIR"), crowd.name);
        assert!(std::fs::exists(&path).unwrap(), "{path}");
    }
}
