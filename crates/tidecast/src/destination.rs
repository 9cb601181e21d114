//! The options `--fleet` and `--export`, of the commands that work with either.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;

use crate::FleetOption;
use crate::export::Export;

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct DestinationOption {
    /// The fleet's folder, made by `init` or `up`
    #[arg(long, value_name = "DIR")]
    fleet: Option<PathBuf>,
    /// In place of a fleet, the folder of an export. Its `public` folder has static files for a mirror
    #[arg(long, value_name = "DIR")]
    pub export: Option<PathBuf>,
}

pub enum Destination {
    Fleet(FleetOption),
    Export(Export),
}

impl DestinationOption {
    /// An export must exist.
    pub fn open(&self) -> Result<Destination> {
        Ok(match &self.export {
            Some(folder) => Destination::Export(Export::open(folder)?),
            None => Destination::Fleet(self.fleet()),
        })
    }

    /// For a command that was given no export.
    pub fn fleet(&self) -> FleetOption {
        FleetOption { fleet: self.fleet.clone().expect("clap demands one or the other") }
    }
}
