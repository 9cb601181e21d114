//! Following a fleet that counts its epochs again, as one does that is restored with no clock to go by.

use tidecast_wire::frame;
use tidecast_wire::packet::Opener;

use super::{Authenticator, Channel, Epoch};

impl Channel {
    /// Whether this key, though it is no older than one that is held, has no higher number.
    pub(in crate::membership) fn is_recounted_by(&self, key: &frame::Key, epoch: Epoch) -> bool {
        self.keys.iter().any(|(held, then)| {
            held.sequence == key.sequence && held.secret != key.secret
                || held.sequence > key.sequence && then.starts <= epoch.starts
        })
    }

    /// Forgets all that would make lower numbers look like old keys, or copies of old packets.
    pub(in crate::membership) fn forget_numbers(&mut self) {
        self.authenticator = Authenticator::new(self.id, self.layers.len());
        self.last_anchor.into_iter().for_each(|(sequence, it)| self.anchor(sequence, it));
        self.queues = Default::default();
        self.holes.forget_schedule();
        let Some((key, _)) = self.keys.drain(..).next() else { return };
        for (index, layer) in (0..).zip(&mut self.layers) {
            let Some(layer) = layer else { continue };
            layer.opener = Opener::new(layer.id, &key.for_layer(&self.plan, index).header_secret);
            (layer.opened, layer.authenticated, layer.row) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::membership::channel::fixture::on_one_layer;

    #[test]
    fn a_pause_is_excused_after_a_recount_as_it_was_before() {
        let (mut channel, millis) = (on_one_layer(), Duration::from_millis);
        for (last, next) in [(9000, 9200), (1000, 1100)] {
            channel.holes.note(millis(last), || millis(1));
            channel.holes.note(millis(next), || millis(1));
            let spent = &mut channel.layers[0].as_mut().unwrap().excused;
            assert_eq!(channel.holes.excuse(spent, millis(1)), next - last);
            channel.forget_numbers();
        }
    }
}
