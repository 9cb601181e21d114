//! Making channel packets.

use std::ops::Range;

use super::{HEADER_LEN, Protector, ReadyBlock, payload};
use crate::catalogue::{Epoch, Stripe};
use crate::descriptor::Descriptor;
use crate::erasure;
use crate::ids::ChannelId;
use crate::keys::{ChannelKey, TAG_LEN};
use crate::layout::{BLOCK_LOG2, Layout};
use crate::numbering::{Numbering, USABLE_SYMBOLS};
use crate::prefetch::prefetch_next_symbol;
use crate::proof::{ProvenBlock, lone_block_hash, prove_all};
use crate::secret::Secret;

/// Seals one channel's packets under one epoch's key.
///
/// It keeps no counter. A number can be sealed any number of times, on any edge, because it always
/// gives the same bytes.
pub struct Sealer {
    layout: Layout,
    numbering: Numbering,
    protector: Protector,
}

impl Sealer {
    /// Derives the keys.
    pub fn new(descriptor: &Descriptor, epoch: &Epoch) -> Self {
        Self {
            layout: *descriptor.layout(),
            numbering: descriptor.numbering(),
            protector: Protector::new(&descriptor.key(epoch)),
        }
    }

    /// The key's sequence number.
    pub fn sequence(&self) -> u64 {
        self.protector.sequence()
    }

    /// The numbers that this key may seal.
    pub fn numbers(&self) -> Range<u64> {
        self.numbering.numbers(self.sequence())
    }

    /// Writes packet `number` into `out`, which has [`Layout::packet_len`] bytes.
    ///
    /// # Panics
    ///
    /// If `number` is not in this epoch, or is not one of `block`'s usable symbols. To carry on
    /// could reuse a nonce.
    pub fn seal(&self, number: u64, block: &ProvenBlock, out: &mut [u8]) {
        self.seal_proven(number, (block, &[]), out);
    }

    /// Writes the same bytes as [`Self::seal`], and panics as it does.
    pub fn seal_ready(&self, number: u64, block: &ReadyBlock, out: &mut [u8]) {
        self.seal_proven(number, block.parts(), out);
    }

    fn seal_proven(&self, number: u64, (block, parity): (&ProvenBlock, &[u8]), out: &mut [u8]) {
        assert!(self.numbers().contains(&number), "packet {number} is of another epoch");
        let (index, symbol) = self.numbering.locate(number);
        let belongs = index == block.index() && self.layout == *block.layout();
        assert!(belongs, "packet {number} is not of {block:?}");
        assert!(usize::from(symbol) < USABLE_SYMBOLS, "packet {number} is reserved");
        assert_eq!(out.len(), self.layout.packet_len());
        self.seal_unproven(number, block.coded(), parity, out);
    }

    fn seal_unproven(&self, number: u64, coded: &[u8], parity: &[u8], out: &mut [u8]) {
        let (block, symbol) = self.numbering.locate(number);
        let tag_at = out.len() - TAG_LEN;
        payload::write(&self.layout, block, symbol, &mut out[HEADER_LEN..tag_at], |place| {
            let past_sources = (usize::from(symbol) * place.len()).checked_sub(coded.len());
            match past_sources.and_then(|at| parity.get(at..at + place.len())) {
                Some(ready) => place.copy_from_slice(ready),
                None => erasure::encode(coded, symbol, place),
            }
        });
        prefetch_next_symbol(coded, self.layout.symbol_size(), symbol);
        self.protector.protect(number, out);
    }
}

/// A digest of the packets that this build makes of made-up first and last blocks, under a public
/// key. Builds that differ in proofs, numbering, framing, code or cipher differ in this too.
pub fn reference_digest(layout: &Layout) -> [u8; 32] {
    if layout.blocks() == 0 {
        return [0; 32];
    }
    let stripe = Stripe { first_block: 0, blocks: layout.blocks(), rate_bps: 1 << 24, tier: 0 };
    let public = Secret::new(layout.object().0);
    let protector = Protector::new(&ChannelKey {
        channel: ChannelId(*b"tidecast"),
        header_secret: public.clone(),
        secret: public,
        sequence: 1,
        from_packet_number: 0,
    });
    let sealer = Sealer { layout: *layout, numbering: Numbering::new(layout, &stripe), protector };
    let lap = sealer.numbering.first_lap(sealer.sequence());
    let mut filler = blake3::Hasher::new().finalize_xof();
    let mut digest = blake3::Hasher::new();
    let mut packet = vec![0; layout.packet_len()];
    for block in [0, layout.blocks() - 1] {
        let mut coded = vec![0; layout.coded_len(block)];
        filler.fill(&mut coded);
        for symbol in 0..USABLE_SYMBOLS as u8 {
            sealer.seal_unproven(
                sealer.numbering.number(lap, block, symbol),
                &coded,
                &[],
                &mut packet,
            );
            digest.update(&packet);
        }
    }
    // Made-up blocks have no proofs, so a small object with a ragged tree stands in for those.
    let mut object = vec![0; (4 << BLOCK_LOG2.start()) + 1];
    filler.fill(&mut object);
    let small = Layout::new(lone_block_hash(&object), object.len() as u64, *BLOCK_LOG2.start());
    let small = small.expect("it is in range").with_mtu(layout.mtu());
    for block in prove_all(&small, &object).expect("it has that hash") {
        digest.update(block.coded());
    }
    digest.finalize().into()
}
