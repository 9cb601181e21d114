//! `tidecast revoke`.

use anyhow::Result;
use clap::Args;
use tidecast_trust::console_id;
use tidecast_wire::ids::ConsoleId;

use crate::{FleetOption, say};

#[derive(Args)]
pub struct Revoke {
    #[command(flatten)]
    fleet: FleetOption,
    /// The identities, as their tokens state them. This can't be undone
    #[arg(required = true, value_name = "CONSOLE_ID", value_parser = console_id)]
    consoles: Vec<ConsoleId>,
}

impl Revoke {
    pub fn run(self) -> Result<()> {
        let client = self.fleet.client()?;
        eprintln!("Confirming this can take one key epoch, about 10 s");
        let epoch = client.revoke(self.consoles.clone())?;
        for console in &self.consoles {
            say!("Revoked {console}: it has no key for epoch {epoch} or any later one")?;
        }
        Ok(())
    }
}
