//! `tidecast token`.

use anyhow::Result;
use clap::Args;
use tidecast_trust::console_id;
use tidecast_trust::units::Span;
use tidecast_wire::ids::ConsoleId;

use crate::{FleetOption, say};

#[derive(Args)]
pub struct Token {
    #[command(flatten)]
    fleet: FleetOption,
    /// The identities to vouch for. Their tokens are printed in order, one a line
    #[arg(required = true, value_name = "CONSOLE_ID", value_parser = console_id)]
    consoles: Vec<ConsoleId>,
    /// How long the tokens last, such as 90m, 12h or 30d
    #[arg(long, value_name = "TIME", default_value = "30d")]
    valid_for: Span,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let issuer = self.fleet.open()?.token_issuer()?;
        for console in &self.consoles {
            say!("{}", issuer.issue(console, self.valid_for.0))?;
        }
        Ok(())
    }
}
