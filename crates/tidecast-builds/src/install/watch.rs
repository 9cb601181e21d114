//! Tells one [`Fallback`] what a provider's edges say to all of an install's downloads, and keeps its bar on the disk.

use std::sync::{Arc, Mutex};

use tidecast_console::{Download, Event, Fallback, Name, Refusal, Way};
use tidecast_net::now;
use tidecast_wire::allowance::Allowance;

use crate::launcher::{Launcher, Provider, Refusals};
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
    pub bar: Option<Refusal>,
}

struct State {
    fallback: Fallback,
    refusals: Refusals,
    /// The name that was asked for, and that of the build which a branch has led to.
    names: Vec<Name>,
}

impl Watch {
    pub fn new(launcher: &Launcher, provider: &Provider, name: Name) -> Self {
        let outage = provider.profile.outage.unwrap_or_default();
        let newcomer = Allowance { wait: outage.wait.0, rate_bps: outage.rate.0 };
        let fallback = Fallback::new(newcomer, rand::random());
        Self(Arc::new(
            State { fallback, refusals: launcher.refusals_of(provider), names: vec![name] }.into(),
        ))
    }

    pub fn attach(&self, download: Download, need: Need) -> Download {
        let state = self.0.clone();
        download.observe(move |event| lock(&state).hear(event, need))
    }

    /// A preload is not refused with its build, so that has only its own name.
    pub fn note_build(&self, build: Name) {
        let mut state = lock(&self.0);
        if !state.names[0].is_preview() {
            state.names.truncate(1);
            state.names.push(build);
            state.recall();
        }
    }

    pub fn run(&self) -> Verdict {
        let mut state = lock(&self.0);
        // Another run may have been refused at any time until now.
        if state.fallback.is_waiting() {
            state.recall();
        }
        let (fallback, now) = (&mut state.fallback, now());
        let way = fallback.run(now);
        let (is_checking, is_waiting) = (fallback.is_checking(now), fallback.is_waiting());
        Verdict { way, is_checking, is_waiting, bar: fallback.bar() }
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
        if says_nothing_of_build {
            return self.fallback.note_life();
        }
        self.fallback.hear(now(), event);
        match (self.fallback.bar(), event) {
            (Some(reason), _) if before != Some(reason) => self.refusals.store(&self.names, reason),
            (None, Event::Offered) if !is_foreign => self.refusals.lift(&self.names),
            (None, _) if before.is_some() => self.refusals.lift(&self.names),
            _ => {}
        }
    }

    fn recall(&mut self) {
        if self.fallback.bar().is_none()
            && let Some(reason) = self.refusals.find(&self.names)
        {
            self.fallback.recall(reason);
        }
    }
}
