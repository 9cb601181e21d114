//! Picks a provider by the player's addresses, and by what has come of those that were tried.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidecast_console::ConsoleProfile;

use super::locator::Place;

#[derive(Clone)]
pub struct Provider {
    pub name: String,
    pub profile: Arc<ConsoleProfile>,
    pub token: String,
}

pub struct Choice {
    pub provider: Provider,
    /// Whether another that might be the player's has yet to be tried.
    pub has_next: bool,
    /// Those that might be the player's too, and were silent.
    pub silent: Vec<Provider>,
    /// All the others that might be the player's, silent or not.
    pub rivals: Vec<Provider>,
}

/// What an install has learned of providers while the player was at one place.
#[derive(Clone, Default)]
pub struct Tried {
    place: Place,
    outside: BTreeSet<String>,
    silent: BTreeSet<String>,
}

impl Tried {
    /// Its edges have called the player an outsider.
    pub fn note_outside(&mut self, provider: &Provider, place: Place) {
        self.follow(place);
        self.outside.insert(provider.name.clone());
    }

    /// It has given way to the next. After the last, all get another turn.
    pub fn note_silent(&mut self, choice: &Choice, place: Place) {
        self.follow(place);
        match choice.has_next {
            true => _ = self.silent.insert(choice.provider.name.clone()),
            false => self.silent.clear(),
        }
    }

    /// A rival has answered while the chosen provider could not serve, so it goes before all the others.
    pub fn note_answer(&mut self, rival: &str, choice: &Choice, place: Place) {
        self.follow(place);
        self.silent
            .extend(choice.rivals.iter().chain([&choice.provider]).map(|it| it.name.clone()));
        self.silent.remove(rival);
    }

    /// The provider with the longest prefix that holds an address, and of equals the first. With none, it is the next
    /// that the addresses don't rule out.
    pub fn choose(&self, providers: &[Provider], place: &Place) -> Option<Choice> {
        let none = Self::default();
        let Self { outside, silent, .. } = if self.place == *place { self } else { &none };
        let willing = providers.iter().filter(|it| !outside.contains(&it.name));
        let length = |it: &Provider| {
            place.addresses.iter().filter_map(|at| it.profile.match_length(*at)).max()
        };
        let fitting = willing.clone().filter(|it| !it.profile.prefixes.is_empty());
        let best = fitting.filter_map(|it| Some((length(it)?, it))).rev().max_by_key(|it| it.0);
        if let Some((_, provider)) = best {
            return Some(Choice {
                provider: provider.clone(),
                has_next: false,
                silent: Vec::new(),
                rivals: Vec::new(),
            });
        }
        let possible = willing.filter(|it| !place.rules_out(&it.profile)).cloned();
        let (mut silent, untried): (Vec<_>, Vec<_>) =
            possible.partition(|it| silent.contains(&it.name));
        let has_next = untried.len() > 1;
        let mut untried = untried.into_iter();
        let provider = untried.next().or_else(|| silent.pop())?;
        let rivals = silent.iter().cloned().chain(untried).collect();
        Some(Choice { provider, has_next, silent, rivals })
    }

    fn follow(&mut self, place: Place) {
        if self.place != place {
            *self = Self { place, ..Self::default() };
        }
    }
}
