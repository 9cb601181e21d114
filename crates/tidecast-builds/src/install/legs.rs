//! Takes a launcher's install to the player's provider or the mirror, and on to another if the player moves.

use std::time::{Duration, Instant};
use std::{mem, thread};

use tidecast_console::{self as console, Refusal};

use super::control::InstallControl;
use super::fleet::Fleet;
use super::guide::{Ending, Guide, Leg};
use super::watch::Watch;
use crate::error::{Error, Result};
use crate::launcher::{Choice, Launcher, Tried};

/// The name of the provider of an install that was made from a profile.
pub const UNNAMED: &str = "";

/// How long a refusal of the token waits for another provider to answer, before it ends the install.
const RIVALS_TIME: Duration = Duration::from_secs(5);

/// Does `work` until it ends for another reason than where the player is. Each time it starts from the index, so
/// that two suppliers' builds are never mixed.
pub fn travel<T>(
    launcher: &Launcher,
    fleet: &mut Fleet,
    mut work: impl FnMut(&mut Fleet) -> Result<T>,
) -> Result<T> {
    let mut tried = Tried::default();
    // The provider whose tokens the control has.
    let mut holder = fleet.order.profile.is_some().then(|| UNNAMED.to_owned());
    fleet.order.mirror = launcher.mirror().cloned();
    fleet.order.check_mirror().map_err(console::Error::from)?;
    loop {
        let choice = launcher.choose(&launcher.place(), &tried);
        let provider = choice.as_ref().map(|it| it.provider.clone());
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
        let watch = |it| Watch::new(launcher, it, fleet.order.name.clone(), fleet.control.clone());
        fleet.watch = choice.as_ref().map(watch);
        let guide = Guide::start(Leg {
            launcher: launcher.clone(),
            provider: provider.clone(),
            tried: tried.clone(),
            gives_way: choice.as_ref().is_some_and(|it| gives_way(it, launcher)),
            rivals: choice.as_ref().map(|it| it.rivals.clone()).unwrap_or_default(),
            watch: fleet.watch.clone(),
            order: fleet.order.clone(),
            sockets: fleet.sockets,
            control: fleet.control.clone(),
        })?;
        let outcome = work(fleet);
        fleet.end_leg();
        if let Err(Error::Download(console::Error::Refused(reason))) = &outcome
            && reason.needs_another_token()
            && choice.as_ref().is_some_and(|it| !it.rivals.is_empty())
        {
            await_rival(&fleet.control);
        }
        match (outcome, guide.stop(), choice) {
            (Err(Error::Download(console::Error::Refused(Refusal::Outsider))), _, Some(choice)) => {
                launcher.doubt_place(Duration::ZERO);
                tried.note_outside(&choice.provider, launcher.place());
            }
            (
                Err(Error::Download(console::Error::Cancelled | console::Error::Refused(_))),
                ending,
                choice,
            ) if fleet.control.is_redirected() => match (ending, choice) {
                (Ending::Silence, Some(it)) => tried.note_silent(&it, launcher.place()),
                (Ending::Rival(name), Some(it)) => tried.note_answer(&name, &it, launcher.place()),
                _ => {}
            },
            (outcome, ..) => return outcome,
        }
        fleet.control.begin_again();
    }
}

/// The last provider to be tried keeps its turn if the install may use a mirror meanwhile.
fn gives_way(choice: &Choice, launcher: &Launcher) -> bool {
    choice.has_next || !choice.silent.is_empty() && launcher.mirror().is_none()
}

fn await_rival(control: &InstallControl) {
    let began = Instant::now();
    while began.elapsed() < RIVALS_TIME && !control.is_ending() {
        thread::sleep(Duration::from_millis(20));
    }
}
