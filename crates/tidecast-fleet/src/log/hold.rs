//! How a hold begins and ends in the log, and the receipts that can begin one.

use std::sync::Arc;

use tidecast_wire::receipt::{Receipt, ReceiptKey};

use super::command::HoldReason;
use super::guard;
use super::records::Showing;
use super::state::State;

impl State {
    /// Why the fleet is held, if it is.
    pub fn hold(&self) -> Option<HoldReason> {
        self.catalogue.held.then_some(self.hold_reason)
    }

    pub(super) fn hold_for(&mut self, reason: HoldReason, index: u64) {
        if !self.catalogue.held {
            self.doubt_withdrawals();
        }
        self.hold_reason = self.hold().map_or(reason, |earlier| earlier.max(reason));
        self.edit().held = true;
        // Whoever asked to resume did not know of this.
        Arc::make_mut(&mut self.records).resume_without = None;
        self.guard.note(guard::HOLD.into(), index);
        self.history.note_hold(index);
    }

    /// The disks are in doubt anew even if the fleet is held, as they may be from a backup of a held fleet.
    pub(super) fn hold_for_disks(&mut self, reason: HoldReason, index: u64) {
        self.records = self.records.anew().into();
        self.doubt_withdrawals();
        self.hold_for(reason, index);
    }

    pub(super) fn hold_for_receipt(&mut self, receipt: &Receipt, index: u64) {
        if let Some(series) = self.series_if_lost(receipt) {
            self.receipt_series = series;
            self.hold_for(HoldReason::LostChanges, index);
        }
    }

    /// The series of a receipt that is news of a loss: of its change, or of the end of a hold.
    pub fn series_if_lost(&self, receipt: &Receipt) -> Option<u64> {
        let lacks_it =
            || self.hold() != Some(HoldReason::LostChanges) && !self.has_mark(receipt.mark);
        let series = self.receipt_key.as_ref()?.series_of(receipt)?;
        (series > self.receipt_series || series == self.receipt_series && lacks_it())
            .then_some(series)
    }

    pub(super) fn note_shown(&mut self, showing: Showing) {
        if self.catalogue.held {
            Arc::make_mut(&mut self.records).note(showing);
        }
    }

    /// The operator gives up whatever is still lost, so no receipt from before may hold the fleet again.
    /// The term makes the series higher than those of the histories that were lost.
    pub(super) fn resume(&mut self) {
        if self.catalogue.held {
            self.receipt_series = (self.receipt_series + 1).max(self.place().fenced_at());
            self.end_hold();
        }
    }

    /// As the entries of 0.3 must go on doing.
    pub(super) fn resume_as_0_3(&mut self) {
        if self.catalogue.held {
            self.receipt_key = self.receipt_key.as_ref().map(ReceiptKey::successor);
            self.ledger.titles_in_doubt = Default::default();
            self.end_hold();
        }
    }

    fn end_hold(&mut self) {
        (self.edit().held, self.hold_reason, self.records) = Default::default();
        self.sign_receipt();
    }

    pub(super) fn sign_receipt(&mut self) {
        let signed = self.receipt_key.as_ref().zip(self.marks.last());
        self.edit().receipt = signed.map(|(key, mark)| key.sign(self.receipt_series, *mark));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_mark_outlasts_a_power_cut_in_the_hold_and_not_its_end() {
        let mut state = State::default();
        state.hold_for(HoldReason::LostChanges, 1);
        state.note_shown(Showing { lost_marks: vec![7], ..Showing::default() });
        state.hold_for_disks(HoldReason::LongOutage, 3);
        assert_eq!(state.records.lost_marks, [7].into());
        state.resume();
        assert!(state.records.lost_marks.is_empty());
    }
}
