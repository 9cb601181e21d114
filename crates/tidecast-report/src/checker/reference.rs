//! What the format puts in each packet, worked out from the published object.

use std::collections::HashMap;
use std::sync::Arc;

use tidecast_wire::code::{Generation, Precoded, ROW_BYTES, Row, RowId};
use tidecast_wire::ids::{ChannelId, ObjectId, split_layer_id};
use tidecast_wire::packet::tagged_symbol;
use tidecast_wire::tesla::{ChainKey, DISCLOSURE_LAG, INTERVALS, Tag, Tagger};

use super::findings::Unchecked;
use super::key_log::LoggedKey;

/// The types of STREAM frames (RFC 9000, section 19.8).
const STREAM_FRAMES: std::ops::RangeInclusive<u8> = 0x08..=0x0f;

/// The rows of a published object, made from a copy that no event touches.
pub trait PublishedRows: Send + Sync {
    /// Writes the row `id` of a generation into `row`.
    fn make(&self, generation: Generation, id: RowId, row: &mut Row);
}

impl PublishedRows for Precoded {
    fn make(&self, generation: Generation, id: RowId, row: &mut Row) {
        *row = *self.row(generation, id).bytes();
    }
}

/// Every published object, by its hash.
pub type Published = HashMap<ObjectId, Arc<dyn PublishedRows>>;

/// Compares one layer's packets with the format's.
pub(super) struct Reference {
    tagger: Tagger,
    /// The next few packets carry the rest of this row.
    row: Box<Row>,
    row_is: Option<(ObjectId, Generation, RowId)>,
    expected: Vec<u8>,
}

impl Reference {
    pub fn new(layer: ChannelId) -> Self {
        let (tagger, row) = (Tagger::new(split_layer_id(layer).0), Box::new([0; ROW_BYTES]));
        Self { tagger, row, row_is: None, expected: Vec::new() }
    }

    /// How many of the stream bytes in packet `number` are not those that the format gives.
    pub fn differing(
        &mut self,
        published: &Published,
        key: &LoggedKey,
        number: u64,
        payload: &[u8],
    ) -> Result<u64, Unchecked> {
        if !payload.first().is_some_and(|kind| STREAM_FRAMES.contains(kind)) {
            return Err(Unchecked::UnknownFrame);
        }
        let sent = tagged_symbol(&key.layout, ChannelId(key.row.channel_id), number, payload);
        // No byte is right in a frame that is out of its place or its epoch, or of no published object.
        let (Ok(sent), Some((symbol, tag))) = (sent, self.expected(published, key, number)) else {
            return Ok(payload.len() as u64);
        };
        if (sent.symbol, sent.tag) == (symbol, tag) {
            return Ok(0);
        }
        let pairs = sent.symbol.iter().chain(&sent.tag).zip(symbol.iter().chain(&tag));
        Ok(pairs.filter(|(sent, expected)| sent != expected).count() as u64)
    }

    /// The symbol and the tag of packet `number`, if that is in the key's epoch and its object was published.
    pub fn expected(
        &mut self,
        published: &Published,
        key: &LoggedKey,
        number: u64,
    ) -> Option<(&[u8], Tag)> {
        let (LoggedKey { layout, layer, .. }, schedule) = (key, key.schedule());
        let in_epoch = schedule.sequence(number) == key.row.key_sequence;
        let rows = published.get(&layout.object()).filter(|_| in_epoch)?;
        let (place, interval) = (schedule.place(number), schedule.interval(number));
        let wanted = (layout.object(), place.generation, place.row);
        if self.row_is.replace(wanted) != Some(wanted) {
            rows.make(place.generation, place.row, &mut self.row);
        }

        let chain: &[ChainKey] = key.chain.as_chunks().0;
        let disclosed = (interval % INTERVALS) as usize;
        let size = layout.symbol_size();
        let start = usize::from(place.column) * size;
        self.expected.clear();
        self.expected.extend_from_slice(&self.row[start..ROW_BYTES.min(start + size)]);
        if self.expected.len() < size {
            self.expected.extend_from_slice(&chain[disclosed]);
            self.expected.resize(size, 0);
        }
        let own_key = chain[disclosed + DISCLOSURE_LAG as usize];
        let tag = self.tagger.tag(interval, own_key, *layer, number, &self.expected);
        Some((&self.expected, tag))
    }
}
