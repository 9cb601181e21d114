//! How a hold began and ended. A held fleet served nobody, since it might have lost changes.

use tidecast_wire::secret::Secret;

use super::command::HoldReason;
use super::receipt::{Receipt, ReceiptKey};
use super::{State, guard};

impl State {
    /// Why the fleet is held, if it is.
    pub fn hold(&self) -> Option<HoldReason> {
        self.catalogue.held.then_some(self.hold_reason)
    }

    pub(super) fn hold_for(&mut self, reason: HoldReason, index: u64) {
        self.hold_reason = self.hold().map_or(reason, |earlier| earlier.max(reason));
        self.edit().held = true;
        self.guard.note(guard::HOLD.into(), index);
    }

    pub(super) fn hold_for_receipt(&mut self, receipt: &Receipt, index: u64) {
        let lacks_it = self.hold() != Some(HoldReason::LostChanges) && !self.has_mark(receipt.mark);
        if let Some(series) = self.receipt_key.as_ref().and_then(|key| key.series_of(receipt))
            && (series > self.receipt_series || series == self.receipt_series && lacks_it)
        {
            self.receipt_series = series;
            self.hold_for(HoldReason::LostChanges, index);
        }
    }

    /// Ends a hold, and makes the receipts from before it void.
    pub(super) fn resume(&mut self) {
        if self.catalogue.held {
            let fence = self.applied.map_or(0, |entry| entry.term() >> 24);
            self.receipt_series = (self.receipt_series + 1).max(fence);
            self.end_hold();
        }
    }

    pub(super) fn resume_as_0_3(&mut self) {
        if self.catalogue.held {
            if let Some(ReceiptKey(key)) = &mut self.receipt_key {
                *key = Secret::new(blake3::derive_key("tidecast receipt key 1", key.expose()));
            }
            self.end_hold();
        }
    }

    fn end_hold(&mut self) {
        (self.edit().held, self.hold_reason) = Default::default();
    }
}
