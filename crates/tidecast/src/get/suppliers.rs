//! The providers and the mirror that `get` was given, and their tokens.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use tidecast_builds::Launcher;
use tidecast_console::{Event, Name, Options, Supplier};
use tidecast_edge::admin::Client;
use tidecast_net::Network;
use tidecast_trust::{ConsoleProfile, FleetDir};
use tidecast_wire::ids::ConsoleId;

use super::mirror::{FollowedMirror, MirrorOptions};
use crate::token_file::TokenFile;

/// Long enough for the largest object on the slowest line.
const OWN_TOKEN_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Args)]
pub struct SupplierOptions {
    /// Get it as its publisher, even before its release. A studio's or a named admin's folder always does
    #[arg(long, conflicts_with_all = ["token_file", "console"])]
    early: bool,
    /// The fleet's folder, from which to take the profile and issue a token
    #[arg(long, value_name = "DIR", required_unless_present_any = ["profile", "mirror"])]
    fleet: Option<PathBuf>,
    /// A console.toml, for a machine that doesn't have the fleet's folder. Repeat it for several providers
    #[arg(long, value_name = "FILE", conflicts_with = "fleet", requires = "token_file")]
    profile: Vec<PathBuf>,
    /// A file that holds a token, one for each --profile in turn. Write a new token to it at any time to renew the old one
    #[arg(long, value_name = "FILE")]
    token_file: Vec<PathBuf>,
    /// The identity to download as, when the token comes from --fleet. The default is a new one
    #[arg(long, value_name = "CONSOLE_ID", conflicts_with = "token_file")]
    console: Option<ConsoleId>,
    /// This machine's public address, by which a profile is picked. Give one for each family. With none, they are tried in turn
    #[arg(long, value_name = "IP", requires = "profile")]
    address: Vec<IpAddr>,
    /// A URL that answers with that address as text. It is asked again when the network changes
    #[arg(long, value_name = "URL", requires = "profile", conflicts_with = "address")]
    address_url: Option<String>,
    /// The interface on which to join channels [default: the one that leads to the edges]
    #[arg(long)]
    interface: Option<String>,
    #[command(flatten)]
    mirror: MirrorOptions,
}

pub struct Suppliers {
    providers: Vec<Provider>,
    /// The provider that is in use, unless the mirror has been chosen.
    present: Option<usize>,
    mirror: Option<FollowedMirror>,
    /// It has one if there is anything to choose.
    launcher: Option<Launcher>,
}

struct Provider {
    name: String,
    profile: ConsoleProfile,
    tokens: Tokens,
}

/// Where a provider's tokens come from.
enum Tokens {
    File(TokenFile),
    Issued(Box<FleetDir>, ConsoleId),
    Passes(Box<Client>, u32),
}

impl SupplierOptions {
    pub fn open(&self) -> Result<Suppliers> {
        let (mut providers, mirror) = (self.providers()?, self.mirror.open()?);
        for provider in &mut providers {
            if let Network::Kernel { interface, .. } = &mut provider.profile.network {
                *interface = self.interface.clone().or(interface.take());
            }
        }
        let mut launcher = Launcher::new();
        launcher.set_addresses(&self.address);
        if let Some(url) = &self.address_url {
            launcher = launcher.locating_by(url)?;
        }
        if let Some(followed) = &mirror {
            launcher = launcher.with_mirror(followed.mirror.clone());
        }
        let has_address = !self.address.is_empty() || self.address_url.is_some();
        let has_choice = providers.len() > 1 || mirror.is_some() || has_address;
        let present = (!providers.is_empty()).then_some(0);
        Ok(Suppliers { providers, present, mirror, launcher: has_choice.then_some(launcher) })
    }

    fn providers(&self) -> Result<Vec<Provider>> {
        let Some(path) = &self.fleet else {
            ensure!(
                self.profile.len() == self.token_file.len(),
                "each --profile needs a --token-file of its own"
            );
            let provider = |(profile, token): (&PathBuf, &PathBuf)| {
                let (name, tokens) =
                    (profile.display().to_string(), Tokens::File(TokenFile::open(token)?));
                Ok(Provider { name, profile: ConsoleProfile::load(profile)?, tokens })
            };
            return self.profile.iter().zip(&self.token_file).map(provider).collect();
        };
        ensure!(self.token_file.len() <= 1, "--fleet takes only one --token-file");
        let fleet = FleetDir::open(path)?;
        let profile = fleet.console_profile();
        let tokens = match self.token_file.first() {
            Some(path) => Tokens::File(TokenFile::open(path)?),
            None if self.early || !fleet.has_token_key() => {
                Tokens::Passes(Client::new(&fleet)?.into(), rand::random())
            }
            None => Tokens::Issued(fleet.into(), self.identity()?),
        };
        Ok(vec![Provider { name: path.display().to_string(), profile, tokens }])
    }

    /// Commands that shared an identity would share its few connections to each edge.
    fn identity(&self) -> Result<ConsoleId> {
        let own = || format!("operator-{:08x}", rand::random::<u32>()).parse();
        Ok(self.console.clone().map_or_else(own, Ok)?)
    }
}

impl Suppliers {
    pub fn has_choice(&self) -> bool {
        self.launcher.is_some()
    }

    pub fn has_provider(&self) -> bool {
        self.present.is_some()
    }

    /// Whether it downloads as a publisher.
    pub fn has_passes(&self) -> bool {
        self.providers.iter().any(|it| matches!(it.tokens, Tokens::Passes(..)))
    }

    /// The launcher with each provider's latest token, if there is anything to choose.
    pub fn launcher(&self) -> Result<Option<&Launcher>> {
        let Some(launcher) = &self.launcher else { return Ok(None) };
        for Provider { name, profile, tokens } in &self.providers {
            launcher.add_provider(name, profile.clone(), &tokens.token()?);
        }
        Ok(Some(launcher))
    }

    /// For a download from the provider that is in use.
    pub fn options(&self, name: Name, multicast: bool) -> Result<Options> {
        let provider = &self.providers[self.present.expect("only a provider has single files")];
        Ok(Options {
            profile: provider.profile.clone(),
            token: provider.tokens.token()?,
            name,
            multicast,
        })
    }

    /// Gives the launcher each provider's new token. Returns that of the provider in use, for a job with no launcher.
    pub fn renew_tokens(&mut self, event: Option<&Event>) -> Option<String> {
        let mut present = None;
        for (index, Provider { name, tokens, .. }) in self.providers.iter_mut().enumerate() {
            let Some(token) = tokens.renewal(event) else { continue };
            self.launcher.iter().for_each(|launcher| _ = launcher.renew_token(name, &token));
            if self.present == Some(index) {
                present = Some(token);
            }
        }
        present
    }

    pub fn renew_headers(&mut self) -> Result<()> {
        self.mirror.as_mut().map_or(Ok(()), FollowedMirror::follow)
    }

    /// Returns whether the user should be told. One who named only a mirror has no need.
    pub fn turn_to(&mut self, supplier: &Supplier) -> bool {
        match supplier {
            Supplier::Provider(name) => {
                self.present = self.providers.iter().position(|it| it.name == *name)
            }
            Supplier::Mirror => self.present = None,
            _ => {}
        }
        !self.providers.is_empty()
    }
}

impl Tokens {
    fn token(&self) -> Result<String> {
        Ok(match self {
            Self::File(file) => file.token().to_owned(),
            Self::Issued(fleet, console) => fleet.token_issuer()?.issue(console, OWN_TOKEN_LIFE),
            Self::Passes(client, serial) => client.pass(*serial)?,
        })
    }

    /// The file's token when it changes, or a new one when the fleet no longer takes the last.
    fn renewal(&mut self, event: Option<&Event>) -> Option<String> {
        match (&mut *self, event) {
            (Self::Passes(..), Some(Event::TokenExpiring { .. })) => self.token().ok(),
            (Self::File(file), _) => file.changed(),
            (_, Some(Event::Refused { reason, retry_after: Some(_) })) => {
                reason.filter(|reason| reason.needs_another_token()).and_then(|_| self.token().ok())
            }
            _ => None,
        }
    }
}
