//! Making channel packets.

use super::payload::{FRAME_HEADER_LEN, frame_header};
use super::{HEADER_LEN, Protector};
use crate::catalogue::Epoch;
use crate::code::{CodedRow, ROW_BYTES};
use crate::descriptor::Descriptor;
use crate::ids::LayerIndex;
use crate::layout::Layout;
use crate::schedule::Schedule;
use crate::tesla::{Chain, ChainKey, DISCLOSURE_LAG, Tagger};

/// Seals the packets of all of one channel's layers in one epoch.
///
/// It keeps no counter. A number can be sealed any number of times, on any edge, because it always
/// gives the same bytes.
pub struct Sealer {
    layout: Layout,
    sequence: u64,
    layers: Vec<(Schedule, Protector)>,
    chain: Chain,
    tagger: Tagger,
}

impl Sealer {
    /// Derives the keys.
    pub fn new(descriptor: &Descriptor, epoch: &Epoch) -> Self {
        let key = descriptor.key(epoch);
        let layer = |layer| {
            (descriptor.schedule(layer), Protector::new(&key.for_layer(descriptor.plan(), layer)))
        };
        Self {
            layout: *descriptor.layout(),
            sequence: epoch.sequence,
            layers: descriptor.layers().map(layer).collect(),
            chain: descriptor.chain(epoch.sequence),
            tagger: Tagger::new(descriptor.channel_id()),
        }
    }

    /// The key's sequence number.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Writes a layer's packet `number` into `out`, which has [`Layout::packet_len`] bytes.
    ///
    /// # Panics
    ///
    /// If `number` is not in this epoch, or `row` is not the one that it carries. To carry on could
    /// reuse a nonce.
    pub fn seal(&mut self, layer: LayerIndex, number: u64, row: &CodedRow, out: &mut [u8]) {
        let place = self.layers[usize::from(layer)].0.place(number);
        assert_eq!(
            (row.object(), row.generation(), row.id()),
            ((&self.layout).into(), place.generation, place.row),
            "packet {number} carries another row"
        );
        self.seal_unchecked(layer, number, row.bytes(), out);
    }

    pub(super) fn seal_unchecked(
        &mut self,
        layer: LayerIndex,
        number: u64,
        row: &[u8],
        out: &mut [u8],
    ) {
        let (schedule, protector) = &self.layers[usize::from(layer)];
        assert_eq!(schedule.sequence(number), self.sequence, "packet {number} is of another epoch");
        assert_eq!((row.len(), out.len()), (ROW_BYTES, self.layout.packet_len()));
        let (size, interval) = (self.layout.symbol_size(), schedule.interval(number));
        let (header, rest) = out[HEADER_LEN..].split_at_mut(FRAME_HEADER_LEN);
        let (symbol, rest) = rest.split_at_mut(size);
        header.copy_from_slice(&frame_header(&self.layout, protector.id(), number));

        let from_column = &row[usize::from(schedule.column(number)) * size..];
        if let Some(bytes) = from_column.get(..size) {
            symbol.copy_from_slice(bytes);
        } else {
            let (end_of_row, after) = symbol.split_at_mut(from_column.len());
            let (disclosed, padding) = after.split_at_mut(size_of::<ChainKey>());
            end_of_row.copy_from_slice(from_column);
            disclosed.copy_from_slice(&self.chain.key(interval.wrapping_sub(DISCLOSURE_LAG)));
            padding.fill(0);
        }

        let tag = self.tagger.tag(interval, self.chain.key(interval), layer, number, symbol);
        rest[..tag.len()].copy_from_slice(&tag);
        protector.protect(number, out);
    }
}
