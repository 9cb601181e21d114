//! What a session keeps of its console's token. A session has one title, so a token's limit on
//! titles is checked when it is shown, and then covers every key and every symbol.

use std::time::Duration;

use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::message::Notice;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;
use tidecast_wire::token::{Claims, Fingerprint};

use super::{Connections, Moment};

/// A console is warned this many seconds before its token expires.
const WARNING_SECONDS: u64 = 60;
/// Each renewal costs a signature check, so a console may make one a second, and five at once.
const RENEWAL_COST: Duration = Duration::from_secs(1);
const RENEWAL_BURST: Duration = Duration::from_secs(4);

pub(super) struct Token {
    key: Fingerprint,
    expires: u64,
    is_warned: bool,
    renewals: Pacer,
}

impl Token {
    /// Checks a hello's token, and returns it with the console that it names.
    pub fn accept(
        (text, name): (&str, &Name),
        catalogue: &Catalogue,
        connections: &dyn Connections,
    ) -> Result<(ConsoleId, Self), Refusal> {
        let claims = connections.verify(text, catalogue).ok_or(Refusal::BadToken)?;
        claims.check_time(connections.wall_clock())?;
        claims.check_title(name)?;
        let Claims { console, key, expires, .. } = claims;
        Ok((console, Self { key, expires, is_warned: false, renewals: Pacer::default() }))
    }

    /// Replaces it. A console that shows another identity is refused, and connects again as that.
    pub fn renew(
        &mut self,
        (text, name): (&str, &Name),
        console: &ConsoleId,
        Moment { now, catalogue, .. }: Moment<'_>,
        connections: &dyn Connections,
    ) -> Result<(), Refusal> {
        self.spend_renewal(now)?;
        let (named, token) = Self::accept((text, name), catalogue, connections)?;
        *self = Self { renewals: self.renewals, ..token };
        if named == *console { Ok(()) } else { Err(Refusal::BadToken) }
    }

    /// Whether it is still good, at this many seconds since 1970.
    pub fn check(&self, catalogue: &Catalogue, wall_clock: u64) -> Result<(), Refusal> {
        if catalogue.token_keys.as_ref().is_some_and(|keys| !keys.contains_key(&self.key)) {
            Err(Refusal::BadToken)
        } else if wall_clock >= self.expires {
            Err(Refusal::TokenExpired)
        } else {
            Ok(())
        }
    }

    /// The warning of its expiry, once, when that is due.
    pub fn take_warning(&mut self, wall_clock: u64) -> Option<Notice> {
        let left = self.expires.saturating_sub(wall_clock);
        (left <= WARNING_SECONDS && !std::mem::replace(&mut self.is_warned, true))
            .then(|| Notice::TokenExpiring(Duration::from_secs(left)))
    }

    fn spend_renewal(&mut self, now: Time) -> Result<(), Refusal> {
        let is_allowed = self.renewals.try_spend(now, RENEWAL_COST, RENEWAL_BURST);
        if is_allowed { Ok(()) } else { Err(Refusal::Misbehaved) }
    }
}
