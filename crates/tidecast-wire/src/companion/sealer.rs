//! Making companion packets.

use std::sync::LazyLock;

use super::{Companion, ParitySums, Protection, framing};
use crate::catalogue::{Epoch, Stripe};
use crate::descriptor::Descriptor;
use crate::ids::{ChannelId, ObjectId};
use crate::keys::{ChannelKey, TAG_LEN};
use crate::layout::{BLOCK_LOG2, Layout};
use crate::packet::{FRAMING_LEN, HEADER_LEN, Protector};
use crate::secret::Secret;

/// Seals one companion's packets under one epoch's key. It keeps no counter.
pub struct CompanionSealer {
    companion: Companion,
    key: ChannelKey,
    protector: Protector,
}

impl CompanionSealer {
    /// Derives the keys.
    pub fn new(descriptor: &Descriptor, protection: Protection, epoch: &Epoch) -> Self {
        let companion = Companion::new(descriptor.layout(), descriptor.stripe(), protection);
        Self::with_key(companion, companion.key(&descriptor.key(epoch)))
    }

    /// The key that it seals under.
    pub fn key(&self) -> &ChannelKey {
        &self.key
    }

    /// Writes a window's parity symbol `index` into `out`, which has [`Layout::packet_len`] bytes.
    ///
    /// # Panics
    ///
    /// If the sums lack a block or are of another companion's window, or if the window has no such
    /// symbol. To carry on could reuse a nonce.
    pub fn seal(&self, sums: &ParitySums, index: u32, out: &mut [u8]) {
        let (companion, window) = (&self.companion, sums.window());
        let window_number = companion.window_number(window.first_block);
        assert!(companion.window(window_number) == *window, "the window is another companion's");
        assert!(sums.is_complete(), "the window's parity lacks a block");
        let (payload, _) = out[HEADER_LEN..].split_last_chunk_mut::<TAG_LEN>().expect("a packet");
        payload[..FRAMING_LEN].copy_from_slice(&framing(window, index));
        payload[FRAMING_LEN..].copy_from_slice(sums.sum(index));
        let in_epoch = window_number * companion.stride + index;
        self.protector.protect(self.key.from_packet_number + u64::from(in_epoch), out);
    }

    fn with_key(companion: Companion, key: ChannelKey) -> Self {
        Self { companion, protector: Protector::new(&key), key }
    }
}

/// A digest of the companion packets that this build makes of made-up blocks, under a public key.
/// It goes into every companion's secrets, so builds whose packets differ never share a key.
pub(super) fn reference_digest() -> &'static [u8; 32] {
    static DIGEST: LazyLock<[u8; 32]> = LazyLock::new(|| {
        let layout =
            Layout::new(ObjectId([1; 32]), 650_000, *BLOCK_LOG2.start()).expect("in range");
        let layout = layout.with_mtu(1400.try_into().expect("in range"));
        let stripe = Stripe { first_block: 1, blocks: 39, rate_bps: 1 << 20, tier: 0 };
        let key = ChannelKey {
            channel: ChannelId(*b"tidecast"),
            header_secret: Secret::new([0; 32]),
            secret: Secret::new([0; 32]),
            sequence: 1,
            from_packet_number: 0,
        };
        let mut filler = blake3::Hasher::new().finalize_xof();
        let mut digest = blake3::Hasher::new();
        let mut packet = vec![0; layout.packet_len()];
        for protection in Protection::ALL {
            let companion = Companion::new(&layout, &stripe, protection);
            let window = companion.window_of(layout.blocks() - 1);
            let mut sums = ParitySums::new(window);
            for block in window.blocks() {
                let mut coded = vec![0; layout.coded_len(block)];
                filler.fill(&mut coded);
                sums.add_unproven(block, &coded);
            }
            let sealer = CompanionSealer::with_key(companion, key.clone());
            for index in 0..window.parity_symbols() {
                sealer.seal(&sums, index, &mut packet);
                digest.update(&packet);
            }
        }
        digest.finalize().into()
    });
    &DIGEST
}
