//! Takes a launcher's install to the player's provider or the mirror, and on to another if the player moves.

use std::mem;
use std::time::Duration;

use tidecast_console::{self as console, Refusal};

use super::fleet::Fleet;
use super::guide::{Guide, Leg};
use super::watch::Watch;
use crate::error::{Error, Result};
use crate::launcher::{Launcher, Outside};

/// The name of the provider of an install that was made from a profile.
pub const UNNAMED: &str = "";

/// Does `work` until it ends for another reason than where the player is. Each time it starts from the index, so
/// that two suppliers' builds are never mixed.
pub fn travel<T>(
    launcher: &Launcher,
    fleet: &mut Fleet,
    mut work: impl FnMut(&mut Fleet) -> Result<T>,
) -> Result<T> {
    let mut outside = Outside::default();
    // The provider whose tokens the control has.
    let mut holder = fleet.order.profile.is_some().then(|| UNNAMED.to_owned());
    fleet.order.mirror = launcher.mirror().cloned();
    loop {
        let provider = launcher.choose(&launcher.place(), &outside);
        if provider.is_none() && launcher.mirror().is_none() {
            return Err(console::Error::Refused(Refusal::Outsider).into());
        }
        let (name, token) = provider.as_ref().map(|it| (it.name.clone(), it.token.clone())).unzip();
        let token = token.unwrap_or_default();
        if mem::replace(&mut holder, name) != holder {
            fleet.control.replace_tokens(&token);
        } else if token != fleet.order.token {
            fleet.control.renew_token(&token);
        }
        fleet.order.token = token;
        fleet.order.profile = provider.as_ref().map(|it| (*it.profile).clone());
        let watched = provider.as_ref().filter(|_| launcher.mirror().is_some());
        fleet.watch = watched.map(|it| Watch::new(launcher, it, fleet.order.name.clone()));
        let guide = Guide::start(Leg {
            launcher: launcher.clone(),
            provider: provider.clone(),
            outside: outside.clone(),
            watch: fleet.watch.clone(),
            order: fleet.order.clone(),
            sockets: fleet.sockets,
            control: fleet.control.clone(),
        })?;
        let outcome = work(fleet);
        fleet.end_leg();
        drop(guide);
        match (outcome, provider) {
            (Err(Error::Download(console::Error::Cancelled)), _)
                if fleet.control.is_redirected() => {}
            (Err(Error::Download(console::Error::Refused(Refusal::Outsider))), Some(provider)) => {
                launcher.doubt_place(Duration::ZERO);
                outside.add(&provider, launcher.place());
            }
            (outcome, _) => return outcome,
        }
        fleet.control.begin_again();
    }
}
