//! Keeps each title's tokens apart, so that no verdict for one title costs another its token.

use std::collections::HashMap;
use std::time::Duration;

use tidecast_console::{Name, Tokens};
use tidecast_wire::time::Time;
use tidecast_wire::token::token_mark;

/// This is more than can be read at once, so no running response loses its tokens.
const MAX_TITLES: usize = 2048;
/// A running response uses its title's tokens more often than this.
const IN_USE: Duration = Duration::from_secs(10);

pub(crate) struct TitleTokens {
    /// The token for a title that has none of its own, and the last few of those, which a new title starts with.
    default: String,
    defaults: Tokens,
    titles: HashMap<Name, Title>,
}

pub(crate) struct Title {
    pub tokens: Tokens,
    /// The mark of its newest token, and since when that is.
    newest: u64,
    pub changed: Time,
    used: Time,
    /// The token that was last named for it, and what its file last held.
    own: Option<String>,
    filed: Option<String>,
}

impl TitleTokens {
    pub fn new(default: String) -> Self {
        Self { defaults: Tokens::new(&default), default, titles: HashMap::new() }
    }

    pub fn of(&mut self, now: Time, name: &Name) -> &mut Title {
        if self.titles.len() >= MAX_TITLES && !self.titles.contains_key(name) {
            let oldest = self.titles.values().map(|title| title.used).min();
            self.titles.retain(|_, title| Some(title.used) != oldest);
        }
        let title = self.titles.entry(name.clone()).or_insert_with(|| {
            let tokens = self.defaults.for_another_title();
            let newest = token_mark(&self.default);
            Title { tokens, newest, changed: Time::default(), used: now, own: None, filed: None }
        });
        title.used = now;
        title
    }

    /// A request's token is its `header`'s, or else its title's file's, or else the default. Returns
    /// whether that is a change.
    pub fn request(
        &mut self,
        now: Time,
        name: &Name,
        header: Option<String>,
        filed: Option<String>,
    ) -> bool {
        let default = self.default.clone();
        let title = self.of(now, name);
        (title.own, title.filed) = (header.or(filed.clone()), filed);
        title.renew(now, &title.own.clone().unwrap_or(default))
    }

    /// Takes in what a title's file holds between its requests, and returns whether that is a change.
    pub fn refile(&mut self, now: Time, name: &Name, filed: String) -> bool {
        let title = self.titles.get_mut(name).filter(|it| it.filed.as_ref() != Some(&filed));
        title.is_some_and(|title| {
            (title.own, title.filed) = (Some(filed.clone()), Some(filed.clone()));
            title.renew(now, &filed)
        })
    }

    /// Gives every title a new default, behind any token of its own, and returns their names.
    pub fn renew_default(&mut self, now: Time, token: String) -> Vec<Name> {
        self.defaults.renew(&token);
        self.default = token;
        for title in self.titles.values_mut() {
            title.renew(now, &self.default);
            if let Some(own) = title.own.clone() {
                title.renew(now, &own);
            }
        }
        self.titles.keys().cloned().collect()
    }

    pub fn in_use(&self, now: Time) -> Vec<Name> {
        let used = self.titles.iter().filter(|(_, title)| now - title.used < IN_USE);
        used.map(|(name, _)| name.clone()).collect()
    }
}

impl Title {
    fn renew(&mut self, now: Time, token: &str) -> bool {
        let is_new = std::mem::replace(&mut self.newest, token_mark(token)) != self.newest;
        if is_new {
            self.tokens.renew(token);
            self.changed = now;
        }
        is_new
    }
}
