//! Hands a download's standing in a full fleet's queue on to the next of its title.

use tidecast_wire::time::Time;

use super::Connections;
use crate::token::Tokens;

impl Connections {
    /// A new download ranks as if it had queued since an earlier one began to. Call it before any probe is made.
    pub(super) fn share_seniority(&mut self, now: Time, tokens: &Tokens) {
        let own = self.dialer.queued_since();
        if std::mem::take(&mut self.is_new) {
            *own = tokens.queued_since(now);
        }
        self.first_queued = self.first_queued.or(*own);
        if let Some(since) = self.first_queued {
            tokens.keep_seniority(now, since);
        }
    }
}
