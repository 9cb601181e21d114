//! The leader's duty to write to the archive, and to watch it for signs of another group.

use std::time::Duration;

use super::host::{Host, Rule};
use super::state::Node;
use super::state::archive_client::Purpose;
use crate::archive::Job;

/// Every other look is at the next slot, so that is read each second.
const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Node {
    pub(super) fn next_archive_duty(&mut self, host: &dyn Host) -> Option<(Purpose, Job)> {
        let (member, archiver) = (self.member.as_ref()?, &mut self.leader.as_mut()?.archiver);
        let (group, reaches) = (member.group, archiver.reaches);
        let mut epochs = member.applied.epochs.iter().filter(|_| !host.breaks(Rule::MarkEpochs));
        if let Some(epoch) = epochs.find(|epoch| epoch.sequence > archiver.marked) {
            let hash = blake3::derive_key("tidecast epoch mark", epoch.secret.expose());
            return Some((Purpose::Mark(group, epoch.sequence), Job::Mark(epoch.sequence, hash)));
        }
        let in_force = member.progress.in_force.min(member.applied.head.slot);
        if reaches < in_force {
            let entries = (reaches + 1..=in_force).zip(self.chain.after(reaches)).collect();
            let job = Job::Write { after: self.chain.place(reaches)?, entries };
            return Some((Purpose::Store(group, in_force), job));
        }
        if host.now() < archiver.look_at || host.breaks(Rule::WatchNextSlot) {
            return None;
        }
        (archiver.looks, archiver.look_at) = (archiver.looks + 1, host.now() + LOOK_EVERY);
        let slot = match archiver.looks % 8 {
            // The last entry shows a rollback, and the others are checked for damage in turn.
            2 => reaches,
            6 => reaches - archiver.looks / 8 % reaches,
            0 | 4 => return None,
            _ => self.chain.head().slot + 1,
        };
        Some((Purpose::Look { may_be_empty: slot > reaches }, Job::Get(slot)))
    }
}
