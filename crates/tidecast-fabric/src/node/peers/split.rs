//! Dividing packets among frames.

/// Leaves room in a frame for its headers.
const MESSAGE_BYTES: usize = 56_000;

/// Splits packets into messages that each fit in a frame.
pub(super) fn messages<T>(packets: Vec<T>, size: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut messages, mut room) = (Vec::<Vec<T>>::new(), 0);
    for packet in packets {
        if size(&packet) > room {
            messages.push(Vec::new());
            room = MESSAGE_BYTES;
        }
        room = room.saturating_sub(size(&packet));
        messages.last_mut().expect("no packet has size zero").push(packet);
    }
    messages
}
