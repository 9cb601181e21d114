//! What a revoked summary console does: it stays on its layers, and tries its keys on their witnesses.

use std::time::Duration;

use tidecast_fabric::{Arrived, SummaryLines};
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::packet::{Opener, channel_id_of};
use tidecast_wire::time::Time;

use crate::console::builder::RecordBuilder;
use crate::console::event_log::{Join, LogEntry};

const PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Eavesdropper {
    /// When it gives up, once it has been revoked.
    pub until: Option<Time>,
    /// The layers that the console is on, or has been on since it was revoked, until it joins them again.
    layers: Vec<Join>,
    /// Its keys, each with its end. Those that had ended before it was revoked are dropped.
    keys: Vec<(ChannelKey, Time)>,
}

impl Eavesdropper {
    pub fn note(&mut self, now: Time, entry: &LogEntry) {
        match entry {
            LogEntry::Joined(join) => self.layers.push(join.clone()),
            LogEntry::Left { channel, .. } if self.until.is_none() => {
                self.layers.retain(|join| join.channel != *channel);
                self.keys.retain(|(key, _)| key.channel.0 != *channel);
            }
            LogEntry::Key { key, ends, .. } => {
                self.keys.retain(|(_, ends)| *ends > now || self.until.is_some());
                self.keys.push((key.clone(), *ends));
            }
            _ => {}
        }
    }

    /// Returns when to listen again, if the console was revoked.
    pub fn listen(
        &mut self,
        now: Time,
        (lines, place): (&mut SummaryLines, usize),
        builder: &mut RecordBuilder,
    ) -> Option<Time> {
        self.until?;
        for Join { group, sources, .. } in self.layers.drain(..) {
            lines.set_sources(place, now, group.ip(), Some(&sources));
        }
        lines.receive(place, now, |arrived| {
            let Arrived::Witness(packet) = arrived else { return };
            let opens = |key: &&ChannelKey| {
                channel_id_of(packet) == Some(key.channel)
                    && Opener::with_key(key).open(&mut packet.to_vec()).is_ok()
            };
            let opened = self.keys.iter().map(|(key, _)| key).rfind(opens);
            let entry = opened.map(|key| LogEntry::Opened { sequence: key.sequence, packets: 1 });
            builder.add(now, entry.unwrap_or(LogEntry::LockedOut));
        });
        Some(now + PAUSE)
    }
}
