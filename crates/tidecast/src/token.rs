//! `tidecast token`.

use anyhow::{Result, ensure};
use clap::Args;
use tidecast_trust::console_id;
use tidecast_trust::units::Span;
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::message::MAX_TOKEN_LEN;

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
    /// Limit the tokens to this title. Repeat it for several [default: every title]
    #[arg(long = "title", value_name = "NAME")]
    titles: Option<Vec<Name>>,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let issuer = self.fleet.open()?.token_issuer()?;
        for console in &self.consoles {
            let token = issuer.issue_for(console, self.titles.as_deref(), self.valid_for.0);
            let length = token.len();
            ensure!(
                length <= MAX_TOKEN_LEN,
                "so many titles make a token of {length} bytes, and the limit is {MAX_TOKEN_LEN}"
            );
            say!("{token}")?;
        }
        Ok(())
    }
}
