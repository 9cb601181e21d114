//! Steers a launcher's install from a thread of its own. It checks on a fleet that is out, and moves on to another
//! provider when the player's network changes.
//!
//! With no address to go by, several providers may be the player's. Those besides the present one are its *rivals*.
//! They are asked whenever it can't serve, each with its own token, and the first that answers takes over.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tidecast_console::{
    Control, Download, Error, Event, Line, Order, Refusal, Sockets, Supplier, Way, no_thread,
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
/// A provider whose edges have all been found silent has this long, before another is asked.
const SILENCE: Duration = Duration::from_secs(3);

/// One stretch of an install, with one provider or with none.
pub struct Leg {
    pub launcher: Launcher,
    pub provider: Option<Provider>,
    pub tried: Tried,
    /// Whether the provider gives way to the next if it is silent from the start.
    pub gives_way: bool,
    pub rivals: Vec<Provider>,
    /// It has one if it has a provider.
    pub watch: Option<Watch>,
    pub order: Order,
    pub sockets: &'static dyn Sockets,
    pub control: InstallControl,
}

/// It stops when this is dropped.
pub struct Guide(Option<(Sender<()>, Task<Ending>)>);

/// Why a guide has stopped.
pub enum Ending {
    /// The leg has ended, or the player has moved.
    Other,
    /// The provider has never answered, and has had its time.
    Silence,
    /// The rival with this name has answered.
    Rival(String),
}

/// A look-up at a fleet, to see whether it answers. It is cancelled when this is dropped.
struct Check(Control, Option<Task<()>>);

struct Steering {
    leg: Leg,
    told: Option<Supplier>,
    check: Option<Check>,
    rivals_checks: Vec<Check>,
    /// The name of the first rival that has answered.
    answered: Arc<OnceLock<String>>,
    /// Since when no edge has been able to serve.
    silent_since: Option<Instant>,
}

impl Guide {
    pub fn start(leg: Leg) -> Result<Self, Error> {
        let (told, check, rivals_checks, answered, silent_since) = Default::default();
        let mut steering = Steering { leg, told, check, rivals_checks, answered, silent_since };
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
                let is_silent = self.silent_since.is_some_and(|it| it.elapsed() >= SILENCE);
                if is_silent && self.leg.gives_way && !verdict.has_answered {
                    self.leg.control.redirect();
                    return Ending::Silence;
                }
                if let Some(rival) = self.answered.get() {
                    self.leg.control.redirect();
                    return Ending::Rival(rival.clone());
                }
                self.follow_rivals(&verdict, is_silent);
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

    /// From the mirror they are asked only as often as the provider is.
    fn follow_rivals(&mut self, verdict: &Verdict, is_silent: bool) {
        let is_due = match verdict.way {
            Way::Outage { .. } => verdict.is_checking,
            Way::Fleet | Way::Outsider => is_silent || verdict.refuses_token,
        };
        if !is_due {
            self.rivals_checks.clear();
        } else if self.rivals_checks.is_empty() {
            self.rivals_checks =
                self.leg.rivals.iter().filter_map(|it| self.ask_rival(it)).collect();
        }
    }

    fn ask_rival(&self, Provider { name, profile, .. }: &Provider) -> Option<Check> {
        let (profile, token) = (Some((**profile).clone()), self.leg.launcher.token_of(name)?);
        let (answered, name) = (self.answered.clone(), name.clone());
        let download = self.look_up(Order { profile, token, ..self.leg.order.clone() });
        let note = move || _ = answered.get_or_init(|| name.clone());
        let note_refusal = note.clone();
        let observer =
            move |event: &Event| claims_player(event).then(&note_refusal).unwrap_or_default();
        Check::start(download.observe(observer), note)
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

    fn start_check(&self, watch: &Watch) -> Option<Check> {
        let download = self.look_up(self.leg.order.clone());
        Check::start(watch.attach_check(download.sharing_tokens(&self.leg.control.tokens())), || {})
    }

    fn look_up(&self, order: Order) -> Download {
        let download = Download::of(Order { multicast: false, ..order });
        download.with_sockets(self.leg.sockets).on_line(&Line::new()).on_one_thread()
    }
}

/// Whether a refusal shows that its provider may be the player's. Any fleet refuses a token that has expired.
fn claims_player(event: &Event) -> bool {
    use Refusal::{Draining, NoQuorum, Outsider};
    match *event {
        Event::Refused { reason: Some(NoQuorum | Draining | Outsider), .. } => false,
        Event::Refused { reason: Some(reason), .. } => !reason.needs_another_token(),
        _ => false,
    }
}

impl Check {
    /// With no thread to spare, it is tried again at the next tick.
    fn start(download: Download, on_offer: impl FnOnce() + Send + 'static) -> Option<Self> {
        let control = download.control();
        let look_up = move || drop(download.look_up(&mut drop).map(|_| on_offer()));
        Some(Self(control, Some(tidecast_threads::spawn("check", Stack::Usual, look_up).ok()?)))
    }
}

impl Drop for Check {
    fn drop(&mut self) {
        self.0.cancel();
        let _watch_has_heard_all = self.1.take().map(Task::join);
    }
}
