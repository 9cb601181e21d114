//! What a console has stored, and its decoder, which takes time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidecast_receiver::Holdings;
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::code::{
    Coding, Decoded, Decoder, Generation, HashList, MAX_COLUMNS, ROW_BYTES, ReceivedRow,
};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::time::Time;

use crate::Scenario;

/// A console's blocks and scratch rows, which outlive a kill.
///
/// A checked run keeps the bytes and decodes them. A measured run only counts symbols, and a
/// generation decodes once every column has as many as the generation has rows.
pub(crate) struct ConsoleDisk {
    pub blocks: BlockSet,
    layout: Layout,
    coding: Coding,
    symbols: Vec<[u32; MAX_COLUMNS]>,
    bytes: Option<Bytes>,
    /// Bytes a second.
    decode_rate: f64,
    waiting: VecDeque<Generation>,
    under_way: Option<Decode>,
}

struct Bytes {
    blocks: Vec<Vec<u8>>,
    rows: Vec<Vec<ReceivedRow>>,
    decoder: Option<Decoder>,
}

/// One decode of one generation.
pub(crate) struct Decode {
    pub generation: Generation,
    pub outcome: Decoded,
    /// The blocks that it gave, with their bytes in a checked run.
    pub blocks: Vec<(BlockIndex, Option<ProvenBlock>)>,
    ends: Time,
}

impl ConsoleDisk {
    pub fn new(layout: Layout, scenario: &Scenario) -> Self {
        let coding = Coding::new(&layout);
        let generations = coding.generations() as usize;
        Self {
            blocks: BlockSet::empty(layout.blocks()),
            layout,
            coding,
            symbols: vec![[0; MAX_COLUMNS]; generations],
            bytes: scenario.is_checked().then(|| Bytes {
                blocks: vec![Vec::new(); layout.blocks() as usize],
                rows: vec![Vec::new(); generations],
                decoder: None,
            }),
            decode_rate: scenario.decode_rate,
            waiting: VecDeque::new(),
            under_way: None,
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn holdings(&self) -> Holdings {
        Holdings { blocks: self.blocks.clone(), symbols: self.symbols.clone() }
    }

    /// The process has died, and its decodes with it.
    pub fn close(&mut self) {
        (self.waiting, self.under_way) = Default::default();
        self.bytes.iter_mut().for_each(|bytes| bytes.decoder = None);
    }

    pub fn keep_hashes(&mut self, hashes: Arc<HashList>) {
        if let Some(bytes) = &mut self.bytes {
            bytes.decoder = Some(Decoder::new(&self.layout, hashes));
        }
    }

    pub fn keep_block(&mut self, index: BlockIndex, block: Option<&ProvenBlock>) {
        self.blocks.insert(index);
        if let (Some(bytes), Some(block)) = (&mut self.bytes, block) {
            bytes.blocks[index as usize] = block.data().into();
        }
    }

    pub fn keep_row(&mut self, row: &ReceivedRow) {
        let generation = row.generation as usize;
        row.symbols().for_each(|(column, _)| self.symbols[generation][column] += 1);
        self.bytes.iter_mut().for_each(|bytes| bytes.rows[generation].push(row.clone()));
    }

    pub fn discard(&mut self, generation: Generation) {
        self.symbols[generation as usize] = Default::default();
        self.bytes.iter_mut().for_each(|bytes| bytes.rows[generation as usize] = Vec::new());
    }

    pub fn request_decode(&mut self, generation: Generation) {
        self.waiting.push_back(generation);
    }

    /// The next decode that has ended. Its blocks are not kept until they are passed to
    /// [`Self::keep_block`].
    pub fn poll_decode(&mut self, now: Time) -> Option<Decode> {
        let Some(mut decode) = self.under_way.take_if(|decode| decode.ends <= now) else {
            self.start_decode(now);
            return None;
        };
        decode.blocks.retain(|(index, _)| !self.blocks.contains(*index));
        if !matches!(decode.outcome, Decoded::Short(_)) {
            self.discard(decode.generation);
        }
        Some(decode)
    }

    fn start_decode(&mut self, now: Time) {
        let Some(generation) = self.waiting.pop_front_if(|_| self.under_way.is_none()) else {
            return;
        };
        let (coding, mut blocks) = (self.coding, Vec::new());
        let (held, missing): (Vec<_>, Vec<_>) =
            coding.blocks(generation).partition(|block| self.blocks.contains(*block));
        let outcome = if let Some(bytes) = &mut self.bytes {
            let decoder = bytes.decoder.as_mut().expect("the hash list comes before any decode");
            decoder.start(generation);
            held.iter().for_each(|&block| decoder.add_block(block, &bytes.blocks[block as usize]));
            bytes.rows[generation as usize].iter().for_each(|row| decoder.add_row(row));
            decoder.decode(|block| blocks.push((block.index(), Some(block))))
        } else {
            let needed: u32 = missing.iter().map(|&block| coding.rows_in(block)).sum();
            let columns = &self.symbols[generation as usize][..self.layout.columns()];
            match needed.saturating_sub(*columns.iter().min().expect("a row has columns")) {
                0 => {
                    blocks.extend(missing.into_iter().map(|block| (block, None)));
                    Decoded::Proven
                }
                rows => Decoded::Short(rows),
            }
        };
        let size = f64::from(coding.rows(generation)) * ROW_BYTES as f64;
        let ends = now + Duration::from_secs_f64(size / self.decode_rate);
        self.under_way = Some(Decode { generation, outcome, blocks, ends });
    }
}
