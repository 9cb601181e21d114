//! Does for a [summary](crate::summary) what `Channel::hear` does for a packet.

use std::time::Duration;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::crowding::SLOT;
use tidecast_wire::ids::split_layer_id;
use tidecast_wire::packet::channel_id_of;

use super::Channel;
use crate::summary::{PacketRun, Summary};

/// A witness dates a summary only roughly. Runs that are less than this part of an epoch apart are one.
const SLACK: u64 = 20;

impl Channel {
    /// Adds its layers' packets to `runs`, if one of its keys opens the witness.
    pub fn hear_summary(&mut self, summary: &mut Summary, runs: &mut Vec<PacketRun>) -> Option<()> {
        let (_, index) = split_layer_id(channel_id_of(&summary.witness)?);
        let layer = self.layers.get_mut(usize::from(index))?.as_mut()?;
        let number = layer.opener.open(&mut summary.witness).ok()?.number;
        let (sequence, elapsed) = (layer.schedule.sequence(number), layer.schedule.due(number));
        for layer in self.layers.iter_mut().flatten().filter(|layer| layer.left.is_none()) {
            let count = summary.groups.iter().find(|count| count.group == layer.group.ip());
            let Some(count) = count else { continue };
            let first = layer.heard.map_or(count.during.start, |(first, _)| first);
            layer.heard = Some((first, count.during.end));
            self.silent_since = self.silent_since.max(count.during.end);

            let (schedule, lost) = (layer.schedule, u64::from(count.lost));
            let (sent, end) =
                (u64::from(count.received) + lost, schedule.first_due(sequence, elapsed));
            layer.authenticated.highest = end.checked_sub(1);
            let start = end.saturating_sub(sent);
            match runs.iter_mut().rfind(|run| run.schedule == schedule) {
                Some(run) if run.numbers.end.abs_diff(start) <= 1 + schedule.packets() / SLACK => {
                    (run.numbers.end, run.lost) = (run.numbers.end + sent, run.lost + lost);
                }
                _ => {
                    let generations = self.plan.channels[usize::from(self.index)].clone();
                    runs.push(PacketRun {
                        schedule,
                        generations,
                        numbers: start..start + sent,
                        lost,
                    });
                }
            }
        }
        self.sample_summary(summary, EPOCH_LENGTH * u32::try_from(sequence).ok()? + elapsed);
        Some(())
    }

    /// Every slot that the summary covers, up to the one of `due`, is taken to be like the whole of it.
    fn sample_summary(&mut self, summary: &Summary, due: Duration) {
        let (Some(first), Some(last)) = (summary.slices.first(), summary.slices.last()) else {
            return;
        };
        let slots = (last.during.end - first.during.start).div_duration_f64(SLOT).ceil() as u32;
        for due in (1..=slots).rev().filter_map(|earlier| due.checked_sub(SLOT * earlier)) {
            let shares = (0..).zip(&self.layers).filter_map(|(index, layer)| {
                let layer = layer.as_ref().filter(|it| it.left.is_none())?;
                let count = summary.groups.iter().find(|it| it.group == layer.group.ip())?;
                let lost = f64::from(count.lost) / f64::from(count.lost + count.received);
                Some((index, layer.sampling, lost))
            });
            self.sampler.note_shares((due, last.delay), shares);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::keys::{CHANNEL_SUITE, ChannelKey, HeaderKey, PacketKey};
    use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT};
    use tidecast_wire::secret::Secret;
    use tidecast_wire::time::Time;

    use super::*;
    use crate::membership::channel::fixture::on_one_layer;
    use crate::summary::GroupCount;

    #[test]
    fn a_summary_counts_only_if_the_consoles_key_opens_its_witness() {
        let (mut channel, now) = (on_one_layer(), Time::default());
        let (plan, group) = (channel.plan.clone(), channel.group);

        let counted = [3, 2].map(|secret| {
            let key = ChannelKey { secret: Secret::new([secret; 32]), ..channel.keys[0].0.clone() };
            let key = key.for_layer(&plan, 0);
            let mut witness = [&[0x43][..], &key.channel.0, &[0, 0, 0, 50], &[0; 64]].concat();
            PacketKey::new(CHANNEL_SUITE, &key.secret).seal(50, &mut witness, HEADER_LEN);
            HeaderKey::new(CHANNEL_SUITE, &key.header_secret).protect(&mut witness, NUMBER_AT);
            let groups =
                vec![GroupCount { group: group.ip(), during: now..now, received: 9, lost: 1 }];
            let mut runs = Vec::new();
            channel.hear_summary(&mut Summary { groups, witness, ..Summary::default() }, &mut runs);
            (channel.delivering(), runs.pop().map(|run| run.numbers))
        });
        assert_eq!(counted, [(0, None), (1, Some(40..50))]);
    }
}
