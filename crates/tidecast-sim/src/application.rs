//! What a console's application does besides storing blocks: it wants ranges, and renews its token.

use std::ops::Range;
use std::time::Duration;

use tidecast_receiver::Client;
use tidecast_wire::time::Time;

use crate::console::Restraints;
use crate::disk::ConsoleDisk;
use crate::token;
use crate::world::Surroundings;

/// It takes this long to get a new token.
const RENEWING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Application {
    /// How long each wanted range took.
    pub wants: Vec<Duration>,
    pub renewals: usize,
    /// Whether it has been told that its token has expired, and has no other yet.
    pub lacks_token: bool,
    /// The ranges that the client knows of.
    wanted: Vec<Range<u64>>,
    /// Since when it has been waiting for them.
    wanting_since: Option<Time>,
    /// When it will have the token that it has asked for.
    renews_at: Option<Time>,
    has_damaged_token: bool,
}

impl Application {
    /// A process starts, and gets a token.
    pub fn start(&mut self, console: usize, around: &mut Surroundings<'_>) -> String {
        (self.wanted, self.renews_at, self.lacks_token) = Default::default();
        new_token(console, around)
    }

    pub fn ask_for_token(&mut self, now: Time) {
        self.renews_at.get_or_insert(now + RENEWING);
    }

    pub fn lacks_wanted(&self) -> bool {
        self.wanting_since.is_some()
    }

    pub fn damage_token(&mut self) {
        self.has_damaged_token = true;
    }

    /// Returns whether it told the client anything.
    pub fn step(
        &mut self,
        console: usize,
        client: &mut Client,
        (restraints, stored): (&Restraints, Option<&ConsoleDisk>),
        around: &mut Surroundings<'_>,
    ) -> bool {
        let now = around.now;
        let wants_more = self.wanted != restraints.wanted;
        if wants_more {
            self.wanted.clone_from(&restraints.wanted);
            self.wanting_since = Some(now).filter(|_| !self.wanted.is_empty());
            client.want(self.wanted.clone());
        }
        if let (Some(since), Some(stored)) = (self.wanting_since, stored) {
            let layout = stored.layout();
            let blocks = |range: &Range<u64>| {
                let [first, last] = [range.start, range.end.min(layout.length()) - 1];
                (first >> layout.block_log2()) as u32..=(last >> layout.block_log2()) as u32
            };
            if self.wanted.iter().flat_map(blocks).all(|block| stored.blocks.contains(block)) {
                self.wants.push(now - since);
                self.wanting_since = None;
            }
        }
        let is_damaged = std::mem::take(&mut self.has_damaged_token);
        if is_damaged {
            client.renew_token(now, "damaged/token");
        }
        let renews = self.renews_at.take_if(|at| now >= *at && !restraints.tokenless).is_some();
        if renews {
            (self.renewals, self.lacks_token) = (self.renewals + 1, false);
            client.renew_token(now, &new_token(console, around));
        }
        wants_more || is_damaged || renews
    }
}

fn new_token(console: usize, around: &mut Surroundings<'_>) -> String {
    let (token, expires) = token::issue(console, around.now, around.scenario.token_life);
    around.checks.lockout.expiries.extend(expires.map(|expires| (console, expires)));
    token
}
