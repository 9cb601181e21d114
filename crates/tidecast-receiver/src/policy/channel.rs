//! Picks one of a title's channels.

use tidecast_wire::ids::ChannelIndex;

/// With less than this left, the decode is shorter than a change of part, unless leaves are known
/// to be slow, and if they are.
const WORTH_PARTS: (u64, u64) = (1 << 29, 2 << 30);

/// The channel to be on, given each one's open layers and the bytes that it can still bring.
pub(crate) fn choose_channel(
    channels: &[(u8, u64)],
    current: Option<ChannelIndex>,
    leaves_fast: bool,
) -> Option<ChannelIndex> {
    let &(whole_open, needed) = channels.first()?;
    let mut parts =
        (1..).zip(&channels[1..]).filter(|(_, (open, needed))| *open > 0 && *needed > 0);
    let part = parts.find(|(index, (open, its_needed))| {
        // The whole title's channel would mostly bring what the console has.
        let is_last = *its_needed == needed;
        let is_worth = needed >= if leaves_fast { WORTH_PARTS.0 } else { WORTH_PARTS.1 }
            || current == Some(*index);
        is_last || (*open >= whole_open && is_worth)
    });
    part.map(|(index, _)| index).or((whole_open > 0 && needed > 0).then_some(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_for_large_titles_on_wide_links_and_for_finishing_one() {
        let large = 10 * WORTH_PARTS.1;
        let choose_channel = |channels: &[_], current| choose_channel(channels, current, false);
        assert_eq!(choose_channel(&[(11, large), (11, large - 9), (11, 9)], None), Some(1));
        assert_eq!(choose_channel(&[(11, large), (0, large - 9), (0, 9)], Some(1)), Some(0));
        assert_eq!(choose_channel(&[(11, 100), (11, 91), (11, 9)], None), Some(0));
        assert_eq!(choose_channel(&[(11, 100), (11, 91), (11, 9)], Some(1)), Some(1));
        assert_eq!(choose_channel(&[(11, 9), (9, 0), (9, 9)], Some(1)), Some(2));
        assert_eq!(choose_channel(&[(0, 9)], None), None);
    }
}
