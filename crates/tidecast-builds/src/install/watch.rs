//! Tells one [`Fallback`] what a provider's edges say to all of an install's downloads, keeps its bar on the disk, and
//! turns the install as it says.
//!
//! The install is turned under the same lock as the rule is changed, so no request reaches the mirror after a bar.

use std::sync::{Arc, Mutex};

use tidecast_console::{Download, Event, Fallback, Mirror, Name, Origin, Refusal, Way};
use tidecast_net::now;
use tidecast_wire::allowance::Allowance;

use super::control::InstallControl;
use crate::launcher::{Choice, Launcher, Names, Provider, Refusals, Standing};
use crate::lock::lock;
use crate::update::is_withheld;

/// What a title is to an install.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Essential,
    /// A patch of the wanted build. It shares the full title's release and tokens, so it waits for those.
    Own,
    /// A part of another build, which this console may never be given.
    Foreign,
}

#[derive(Clone)]
pub struct Watch(Arc<Mutex<State>>);

/// What the rule says now.
pub struct Verdict {
    pub way: Way,
    pub is_checking: bool,
    pub is_waiting: bool,
    /// Whether an edge has ever served or refused the player.
    pub has_answered: bool,
    /// Whether the last answer was that the token will not do. The provider may then not be the player's.
    pub refuses_token: bool,
    pub bar: Option<Refusal>,
}

struct State {
    fallback: Fallback,
    control: InstallControl,
    origin: Origin,
    mirror: Option<Mirror>,
    /// It keeps none if it has no mirror to bar.
    refusals: Option<Refusals>,
    /// Until this provider answers, the player may be a customer of these others.
    others_refusals: Vec<Refusals>,
    names: Names,
    /// Whether an edge has shaken hands, and has not since refused or gone silent. Only its answers are sealed.
    is_connected: bool,
    index: Index,
    has_answered: bool,
    refuses_token: bool,
    /// That of this provider's profile, which holds alone once it has answered.
    own_allowance: Allowance,
    /// Whether the fleet has said anything of the game since the install last turned to the mirror.
    is_back: bool,
}

/// Who has said which build is wanted.
#[derive(Clone, Copy, PartialEq)]
enum Index {
    Awaited,
    FromFleet,
    FromMirror,
}

impl Watch {
    pub fn new(launcher: &Launcher, choice: &Choice, name: Name, control: InstallControl) -> Self {
        let has_mirror = launcher.mirror().is_some();
        let refusals_of = |it: &Provider| has_mirror.then(|| launcher.refusals_of(it));
        let possible = choice.silent.iter().chain([&choice.provider]);
        let state = State {
            fallback: Fallback::new(
                newcomers_allowance(possible, has_mirror && !choice.has_next),
                rand::random(),
            ),
            control,
            origin: Origin::Fleet,
            mirror: launcher.mirror().cloned(),
            refusals: refusals_of(&choice.provider),
            others_refusals: choice.silent.iter().filter_map(refusals_of).collect(),
            names: Names { asked: name, build: None },
            is_connected: false,
            index: Index::Awaited,
            has_answered: false,
            refuses_token: false,
            own_allowance: newcomers_allowance([&choice.provider], has_mirror),
            is_back: false,
        };
        Self(Arc::new(state.into()))
    }

    pub fn attach(&self, download: Download, need: Need) -> Download {
        let state = self.0.clone();
        download.observe(move |event| {
            let mut state = lock(&state);
            if matches!(event, Event::Offered) && state.index == Index::Awaited {
                state.index = Index::FromFleet;
            }
            state.hear(event, need)
        })
    }

    /// The same for a look-up that only checks whether the fleet is back. Its offer says nothing of any one build.
    pub fn attach_check(&self, download: Download) -> Download {
        let state = self.0.clone();
        download.observe(move |event| {
            let mut state = lock(&state);
            let build = state.names.build.take();
            state.hear(event, Need::Essential);
            state.names.build = build;
        })
    }

    /// Says that the index is about to be fetched. A refusal of the last build stays on the disk.
    pub fn forget_build(&self) {
        let mut state = lock(&self.0);
        state.names.build = None;
        state.index = Index::Awaited;
    }

    /// Says that the index has come.
    pub fn note_build(&self, build: Name) {
        let mut state = lock(&self.0);
        state.names.build = Some(build);
        match state.index {
            Index::FromFleet if state.fallback.bar().is_none() => state.lift(),
            Index::FromFleet => {}
            Index::Awaited | Index::FromMirror => {
                state.index = Index::FromMirror;
                state.recall();
            }
        }
        state.steer();
    }

    /// Says that another build has been withdrawn, which the mirror's branch may still name.
    pub fn note_withdrawal(&self, build: &Name) {
        let state = lock(&self.0);
        state.refusals.iter().for_each(|it| it.store_withdrawal(build));
    }

    pub fn is_on_mirror(&self) -> bool {
        lock(&self.0).origin != Origin::Fleet
    }

    /// Says that the mirror is of no use to this install.
    pub fn await_fleet(&self) {
        let mut state = lock(&self.0);
        state.fallback.await_fleet();
        state.steer();
    }

    pub fn run(&self) -> Verdict {
        let mut state = lock(&self.0);
        let way = state.steer();
        let State { ref fallback, has_answered, refuses_token, .. } = *state;
        let (is_checking, is_waiting) = (fallback.is_checking(now()), fallback.is_waiting());
        Verdict { way, is_checking, is_waiting, has_answered, refuses_token, bar: fallback.bar() }
    }
}

impl State {
    /// The disk has a refusal before the application hears of it.
    fn hear(&mut self, event: &Event, need: Need) {
        let (before, is_foreign) = (self.fallback.bar(), need == Need::Foreign);
        let says_nothing_of_build = match *event {
            Event::Refused { reason: Some(Refusal::UnknownTitle), .. } => need != Need::Essential,
            Event::Refused { reason: Some(reason), .. } => is_foreign && is_withheld(reason),
            Event::Offered | Event::Allowance(_) => is_foreign && before.is_some_and(is_withheld),
            _ => false,
        };
        match says_nothing_of_build {
            true => self.fallback.note_life(),
            false => self.fallback.hear(now(), event),
        }
        match (self.fallback.bar(), event) {
            (
                Some(Refusal::Overloaded),
                Event::Refused { reason: Some(Refusal::Overloaded), .. },
            ) if self.is_connected => self.store(Refusal::Overloaded),
            // Anyone on the path can forge a probe's answer.
            (Some(Refusal::Overloaded), _) => {}
            (Some(reason), _) if before != Some(reason) => self.store(reason),
            (None, Event::Offered) if !is_foreign => self.lift(),
            (None, _) if before.is_some() => self.lift(),
            _ => {}
        }
        match *event {
            Event::Refused {
                reason: None | Some(Refusal::NoQuorum | Refusal::Draining), ..
            } => {}
            Event::Refused { reason: Some(reason), .. } => {
                self.note_answer(is_withheld(reason));
                self.refuses_token = reason.needs_another_token() && !is_foreign;
            }
            Event::Offered => self.note_answer(true),
            Event::Progress(_) => self.note_answer(false),
            _ => {}
        }
        match event {
            Event::Connected(_) => self.is_connected = true,
            Event::Refused { .. } | Event::Waiting(_) => self.is_connected = false,
            _ => {}
        }
        self.steer();
    }

    fn store(&self, reason: Refusal) {
        self.refusals.iter().for_each(|it| it.store(&self.names, reason));
    }

    fn note_answer(&mut self, is_of_game: bool) {
        (self.has_answered, self.is_back) = (true, self.is_back || is_of_game);
        self.refuses_token = false;
        self.others_refusals.clear();
        self.fallback.set_newcomers_allowance(self.own_allowance);
    }

    fn steer(&mut self) -> Way {
        // Another run may have been refused at any time until now.
        if self.fallback.is_waiting() || self.origin != Origin::Fleet {
            self.recall();
        }
        let way = self.fallback.run(now());
        // An outsider's download asks the fleet and fails, and the install then chooses again.
        let origin = match way {
            Way::Outage { rate_bps } => Origin::Mirror { cap_bps: Some(rate_bps) },
            Way::Fleet | Way::Outsider => Origin::Fleet,
        };
        if origin != Origin::Fleet {
            self.is_back = false;
            if self.names.build.is_none() && self.index == Index::FromFleet {
                self.index = Index::Awaited;
            }
        }
        // The fleet's branch may name another build than the mirror's, and it may lack that one.
        if self.is_back && self.index == Index::FromMirror {
            self.control.redirect();
        }
        if std::mem::replace(&mut self.origin, origin) != origin {
            self.control.turn_to(origin);
        }
        way
    }

    fn lift(&self) {
        self.refusals.iter().for_each(|it| it.lift(&self.names));
    }

    fn recall(&mut self) {
        let mirror = self.mirror.as_ref().filter(|_| self.index == Index::FromMirror);
        let relatives = mirror.map(|it| it.relatives_of(&self.names.asked)).unwrap_or_default();
        let related = self.names.related(relatives);
        let mut all = self.refusals.iter().chain(&self.others_refusals);
        // A full fleet's bar soon ends, so it must not hide another.
        let bar = self.fallback.bar();
        if bar.is_none_or(|it| it == Refusal::Overloaded)
            && let Some(Standing { reason, age }) = all
                .find_map(|it| it.find(&self.names, &related).filter(|it| Some(it.reason) != bar))
        {
            self.fallback.recall(now(), reason, age);
        }
    }
}

/// The least that any of the providers which may be the player's allows.
fn newcomers_allowance<'a>(
    possible: impl IntoIterator<Item = &'a Provider, IntoIter: Clone>,
    may_use_mirror: bool,
) -> Allowance {
    let all = possible.into_iter().map(|it| it.profile.outage.unwrap_or_default());
    let rate = all.clone().map(|it| it.rate.0).min().filter(|_| may_use_mirror);
    Allowance {
        wait: all.map(|it| it.wait.0).max().unwrap_or_default(),
        rate_bps: rate.unwrap_or(0),
    }
}
