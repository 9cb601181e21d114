use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::{ACK, ACK_WITH_ECN, micros, put_kind_and_channel, put_varints, read_channel};
use crate::ids::ChannelId;
use crate::varint::{self, Reader, WireError};

/// QUIC's default `ack_delay_exponent` of 3.
const DELAY_UNIT_MICROS: u64 = 8;

/// `MC_ACK`: the channel packets that a member has. Its ranges are coded as in RFC 9000, 19.3.1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The channel.
    pub channel: ChannelId,
    /// How long ago the largest packet arrived, to 8 microseconds.
    pub delay: Duration,
    /// Packet numbers. Decoding gives them highest first, with gaps between. Encoding takes them in
    /// any order and keeps the highest [`Self::MAX_RANGES`]. With none, it writes no frame.
    pub ranges: Vec<RangeInclusive<u64>>,
}

impl Ack {
    /// The most ranges in one frame.
    pub const MAX_RANGES: usize = 256;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let ranges = self.merged_ranges();
        let Some(&(lowest, largest)) = ranges.first() else { return };
        put_kind_and_channel(out, ACK, self.channel);
        let delay = micros(self.delay) / DELAY_UNIT_MICROS;
        put_varints(out, &[largest, delay, ranges.len() as u64 - 1, largest - lowest]);
        for &[(above, _), (low, high)] in ranges.array_windows() {
            put_varints(out, &[above - high - 2, high - low]);
        }
    }

    pub(super) fn decode(kind: u64, reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let below = |number: u64, distance: u64| {
            number
                .checked_sub(distance)
                .ok_or(WireError::Invalid("an acknowledged range goes below 0"))
        };
        let channel = read_channel(reader)?;
        let mut high = reader.varint()?;
        let delay = Duration::from_micros(
            reader.varint()?.min(u64::MAX / DELAY_UNIT_MICROS) * DELAY_UNIT_MICROS,
        );
        let further_ranges = reader.varint()?;
        if further_ranges >= Self::MAX_RANGES as u64 {
            return Err(WireError::Invalid("too many acknowledged ranges"));
        }
        let mut low = below(high, reader.varint()?)?;
        let mut ranges = vec![low..=high];
        for _ in 0..further_ranges {
            high = below(low, reader.varint()? + 2)?;
            low = below(high, reader.varint()?)?;
            ranges.push(low..=high);
        }
        if kind == ACK_WITH_ECN {
            // Channels have a fixed rate, so the three counts have nothing to steer.
            for _ in 0..3 {
                reader.varint()?;
            }
        }
        Ok(Self { channel, delay, ranges })
    }

    /// The lowest and highest number of each unbroken run, highest run first.
    fn merged_ranges(&self) -> Vec<(u64, u64)> {
        let bounds =
            self.ranges.iter().map(|range| (*range.start(), varint::MAX.min(*range.end())));
        let mut ranges: Vec<_> = bounds.filter(|(low, high)| low <= high).collect();
        ranges.sort_unstable_by_key(|&(_, high)| Reverse(high));
        ranges.dedup_by(|(low, high), (kept_low, _)| {
            let touches = *high + 1 >= *kept_low;
            if touches {
                *kept_low = (*low).min(*kept_low);
            }
            touches
        });
        ranges.truncate(Self::MAX_RANGES);
        ranges
    }
}
