//! Steers a launcher's install from a thread of its own. It checks on a fleet that is out, and moves on to another
//! provider when the player's network changes.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use tidecast_console::{
    Control, Download, Error, Event, Line, Order, Sockets, Supplier, Way, no_thread,
};
use tidecast_threads::{Stack, Task};

use super::control::InstallControl;
use super::watch::{Verdict, Watch};
use crate::launcher::{Launcher, Provider, Tried};

const TICK: Duration = Duration::from_millis(100);
/// How often it looks whether the player has moved.
const PLACE_TICK: Duration = Duration::from_secs(1);
/// The consoles of a silent fleet ask for their addresses spread over this time.
const DOUBT: Duration = Duration::from_secs(8);

/// One stretch of an install, with one provider or with none.
pub struct Leg {
    pub launcher: Launcher,
    pub provider: Option<Provider>,
    pub tried: Tried,
    /// How long the provider may be silent before it gives way, if another might be the player's.
    pub patience: Option<Duration>,
    /// It has one if it has a provider.
    pub watch: Option<Watch>,
    pub order: Order,
    pub sockets: &'static dyn Sockets,
    pub control: InstallControl,
}

/// It stops when this is dropped.
pub struct Guide(Option<(Sender<()>, Task<Ending>)>);

/// Why a guide has stopped.
#[derive(PartialEq)]
pub enum Ending {
    /// The leg has ended, or the player has moved.
    Other,
    /// The provider has never answered, and has had its time.
    Silence,
}

/// A look-up at the fleet, while the install is on the mirror. It is cancelled when this is dropped.
struct Check(Control, Option<Task<()>>);

struct Steering {
    leg: Leg,
    told: Option<Supplier>,
    check: Option<Check>,
    /// Since when no edge has been able to serve.
    silent_since: Option<Instant>,
}

impl Guide {
    pub fn start(leg: Leg) -> Result<Self, Error> {
        let mut steering = Steering { leg, told: None, check: None, silent_since: None };
        steering.announce(steering.usual_supplier());
        let (running, stopped) = mpsc::channel();
        let thread = tidecast_threads::spawn("guide", Stack::Usual, move || steering.run(&stopped));
        Ok(Self(Some((running, thread.map_err(no_thread)?))))
    }

    pub fn stop(mut self) -> Ending {
        self.join()
    }

    fn join(&mut self) -> Ending {
        let Some((running, thread)) = self.0.take() else { return Ending::Other };
        drop(running);
        thread.join().unwrap_or(Ending::Other)
    }
}

impl Drop for Guide {
    fn drop(&mut self) {
        self.join();
    }
}

impl Steering {
    fn run(mut self, stopped: &Receiver<()>) -> Ending {
        let mut placed = Instant::now();
        while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
            self.follow_token();
            if let Some(watch) = self.leg.watch.clone() {
                let verdict = watch.run();
                self.follow_fleet(&verdict, &watch);
                let silence =
                    self.silent_since.filter(|_| !verdict.has_answered).map(|it| it.elapsed());
                if silence.zip(self.leg.patience).is_some_and(|(silence, most)| silence >= most) {
                    self.leg.control.redirect();
                    return Ending::Silence;
                }
            }
            if placed.elapsed() >= PLACE_TICK {
                if self.has_moved() {
                    self.leg.control.redirect();
                    break;
                }
                placed = Instant::now();
            }
        }
        Ending::Other
    }

    fn follow_token(&mut self) {
        let Leg { launcher, provider: Some(provider), control, .. } = &mut self.leg else { return };
        if let Some(token) = launcher.token_of(&provider.name).filter(|it| *it != provider.token) {
            control.renew_token(&token);
            provider.token = token;
        }
    }

    fn has_moved(&self) -> bool {
        let Leg { launcher, provider, tried, .. } = &self.leg;
        let chosen = launcher.choose(&launcher.place(), tried);
        chosen.as_ref().map(|it| &it.provider.name) != provider.as_ref().map(|it| &it.name)
    }

    fn follow_fleet(&mut self, verdict: &Verdict, watch: &Watch) {
        let Verdict { way, is_checking, is_waiting, bar, .. } = *verdict;
        if !is_waiting && !matches!(way, Way::Outage { .. }) {
            self.silent_since = None;
        } else if self.silent_since.is_none() {
            self.silent_since = Some(Instant::now());
            self.leg.launcher.doubt_place(DOUBT);
        }
        let supplier = match (way, bar) {
            (Way::Outage { rate_bps }, _) => Supplier::MirrorInOutage { rate_bps },
            (_, Some(reason)) if is_waiting => Supplier::NoneInOutage(reason),
            _ => self.usual_supplier(),
        };
        self.announce(supplier);
        if !is_checking {
            self.check = None;
        } else if self.check.is_none() {
            self.check = self.start_check(watch);
        }
    }

    fn usual_supplier(&self) -> Supplier {
        self.leg
            .provider
            .as_ref()
            .map_or(Supplier::Mirror, |it| Supplier::Provider(it.name.clone()))
    }

    fn announce(&mut self, supplier: Supplier) {
        if self.told.as_ref() != Some(&supplier) {
            self.leg.control.announce(Event::Supplier(self.told.insert(supplier).clone()));
        }
    }

    /// With no thread to spare, it is tried again at the next tick.
    fn start_check(&self, watch: &Watch) -> Option<Check> {
        let Leg { order, sockets, control, .. } = &self.leg;
        let download = Download::of(Order { multicast: false, ..order.clone() })
            .with_sockets(*sockets)
            .sharing_tokens(&control.tokens())
            .on_line(&Line::new())
            .on_one_thread();
        let download = watch.attach_check(download);
        let control = download.control();
        let look_up = move || drop(download.look_up(&mut drop));
        Some(Check(control, Some(tidecast_threads::spawn("check", Stack::Usual, look_up).ok()?)))
    }
}

impl Drop for Check {
    fn drop(&mut self) {
        self.0.cancel();
        let _watch_has_heard_all = self.1.take().map(Task::join);
    }
}
