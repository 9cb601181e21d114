//! A digest that differs between builds whose packets differ.

use super::Sealer;
use crate::catalogue::{Epoch, Plan, Title};
use crate::code::{ROW_BYTES, fingerprint};
use crate::descriptor::Descriptor;
use crate::ids::ChannelIndex;
use crate::layout::Layout;
use crate::secret::Secret;
use crate::time::FleetTime;

/// An epoch whose packet numbers don't fit in four bytes.
const SEQUENCE: u64 = (1 << 32) + 1;

/// A digest of what this build makes of a title under a public key: each layer's first and last
/// packets of an epoch, with a made-up row in them, and the code of the rows that they would carry.
/// Builds that differ in code, schedule, framing, key chain or cipher differ in this too. It takes
/// some milliseconds.
pub fn reference_digest(layout: &Layout, plan: &Plan) -> [u8; 32] {
    if plan.channels.is_empty() || plan.check(layout).is_err() {
        return [0; 32];
    }
    let public = Secret::new(layout.object().0);
    let title = Title {
        number: 0.into(),
        layout: *layout,
        plan: plan.clone(),
        incarnation: public.clone(),
        reference: [0; 32],
        first_group: None,
        release_at: None,
        withdrawn: false,
        studio: None,
    };
    let (start, end) = (FleetTime::default(), FleetTime::default());
    let epoch = Epoch { sequence: SEQUENCE, start, end, secret: public };
    let mut row = vec![0; ROW_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut row);
    let mut digest = blake3::Hasher::new();
    digest.update(fingerprint(layout).as_bytes());
    let mut packet = vec![0; layout.packet_len()];
    for channel in 0..plan.channels.len() as ChannelIndex {
        let descriptor = Descriptor::new(&title, channel);
        let mut sealer = Sealer::new(&descriptor, &epoch);
        for layer in descriptor.layers() {
            let schedule = descriptor.schedule(layer);
            let numbers = schedule.numbers(SEQUENCE);
            for number in numbers.clone().take(layout.columns()).chain(numbers.last()) {
                let place = schedule.place(number);
                sealer.seal_unchecked(layer, number, &row, &mut packet);
                digest.update(&place.generation.to_be_bytes()).update(&place.row.to_be_bytes());
                digest.update(&packet);
            }
        }
    }
    digest.finalize().into()
}
