//! All that a launcher knows of where games come from: its providers, its mirror and the player's address.

mod choice;
mod locator;
mod names;
mod refusals;

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use choice::{Choice, Provider, Tried};
use locator::{Family, Locator};
pub use locator::{InvalidUrl, Place};
pub use names::Names;
pub use refusals::{Refusals, Standing};
use tidecast_console::{ConsoleProfile, Mirror};

use crate::lock::lock;

/// Makes [installs](Self::install) that come from the player's own provider if there is one, and otherwise from a mirror.
///
/// Clones share their providers, tokens and address, so any thread can change those while installs run.
#[derive(Clone, Default)]
pub struct Launcher {
    providers: Arc<Mutex<Vec<Provider>>>,
    mirror: Option<Mirror>,
    locator: Arc<Locator>,
    state_folder: Option<PathBuf>,
}

impl Launcher {
    /// One with no provider and no mirror yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Gives it the mirror for players who are outside every provider, and for outages.
    pub fn with_mirror(self, mirror: Mirror) -> Self {
        Self { mirror: Some(mirror), ..self }
    }

    /// Has it ask `url` for the player's public address, which must come back as plain text. It asks again
    /// when the network changes.
    pub fn locating_by(self, url: &str) -> Result<Self, InvalidUrl> {
        self.locator.set_url(url)?;
        Ok(self)
    }

    /// Keeps providers' refusals here between runs, and not in [`scratch_folder`](tidecast_console::scratch_folder).
    pub fn keeping_state_in(self, folder: impl Into<PathBuf>) -> Self {
        Self { state_folder: Some(folder.into()), ..self }
    }

    /// Adds a provider, or replaces the one with this name. No other provider is ever shown its token.
    pub fn add_provider(&self, name: &str, profile: ConsoleProfile, token: &str) {
        let new = Provider { name: name.into(), profile: profile.into(), token: token.into() };
        let mut providers = lock(&self.providers);
        match providers.iter_mut().find(|it| it.name == name) {
            Some(old) => *old = new,
            None => providers.push(new),
        }
    }

    /// Replaces a provider's token, for running installs too. Returns whether it has such a provider.
    pub fn renew_token(&self, provider: &str, token: &str) -> bool {
        let mut providers = lock(&self.providers);
        providers
            .iter_mut()
            .find(|it| it.name == provider)
            .map(|it| it.token = token.into())
            .is_some()
    }

    /// States the player's public addresses, one for each family that the home has, and overrides any URL. An empty
    /// list takes that back.
    ///
    /// While no address is known, providers are tried in the order in which they were added.
    pub fn set_addresses(&self, addresses: &[IpAddr]) {
        self.locator.state_addresses(addresses);
    }

    pub(crate) fn mirror(&self) -> Option<&Mirror> {
        self.mirror.as_ref()
    }

    pub(crate) fn token_of(&self, provider: &str) -> Option<String> {
        lock(&self.providers).iter().find(|it| it.name == provider).map(|it| it.token.clone())
    }

    pub(crate) fn refusals_of(&self, provider: &Provider) -> Refusals {
        Refusals::new(
            self.state_folder.clone(),
            provider.profile.authority().public_key(),
            &provider.token,
        )
    }

    /// Where the player is. It may take a few seconds to find out.
    pub(crate) fn place(&self) -> Place {
        let has_prefixes =
            |family: Family| lock(&self.providers).iter().any(|it| family.is_in(&it.profile));
        let families = Vec::from_iter(Family::BOTH.into_iter().filter(|it| has_prefixes(*it)));
        self.locator.place(&families, self.mirror.as_ref())
    }

    /// Has the address asked for again within a time, since a new network may give the machine its old private one.
    pub(crate) fn doubt_place(&self, within: Duration) {
        self.locator.doubt(within);
    }

    pub(crate) fn choose(&self, place: &Place, tried: &Tried) -> Option<Choice> {
        tried.choose(&lock(&self.providers), place)
    }
}
