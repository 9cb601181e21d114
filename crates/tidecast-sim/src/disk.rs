//! What a console has stored, and its decoder, which takes time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidecast_fabric::{DriveCounters, ScaledDrive};
use tidecast_receiver::{DiskSpeed, Holdings};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::Plan;
use tidecast_wire::code::{
    Coding, Decoded, Decoder, Equations, Generation, HashList, ROW_BYTES, ReceivedRow, RowId,
};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::schedule::channel_of;
use tidecast_wire::time::Time;

use crate::Scenario;
use crate::disk_queue::{DiskQueue, Job};

/// A console's blocks and scratch rows, which outlive a kill.
///
/// A checked run keeps the bytes and decodes them. A measured run keeps only the rows' ids, and
/// works out from those whether a generation would decode.
pub(crate) struct ConsoleDisk {
    pub blocks: BlockSet,
    layout: Layout,
    coding: Coding,
    plan: Plan,
    /// By generation.
    rows: Vec<Vec<ReceivedRow>>,
    bytes: Option<Bytes>,
    /// Bytes a second.
    decode_rate: f64,
    /// It takes the place of that rate, for a console that has a drive.
    queue: Option<Box<DiskQueue>>,
    waiting: VecDeque<Generation>,
    under_way: Option<Decode>,
}

struct Bytes {
    blocks: Vec<Vec<u8>>,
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
    pub fn new(layout: Layout, scenario: &Scenario, drive: Option<ScaledDrive>) -> Self {
        let coding = Coding::new(&layout);
        let generations = coding.generations() as usize;
        Self {
            blocks: BlockSet::empty(layout.blocks()),
            layout,
            coding,
            plan: crate::object::plan_for(&layout, scenario),
            rows: vec![Vec::new(); generations],
            bytes: scenario.is_checked().then(|| Bytes {
                blocks: vec![Vec::new(); layout.blocks() as usize],
                decoder: None,
            }),
            decode_rate: scenario.decode_rate,
            queue: drive.map(|drive| DiskQueue::new(drive, layout).into()),
            waiting: VecDeque::new(),
            under_way: None,
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn speed(&self) -> Option<DiskSpeed> {
        self.queue.as_ref()?.speed()
    }

    pub fn holdings(&self) -> Holdings {
        let symbols = |rows| std::array::from_fn(|column| ids_in(rows, column).count() as u32);
        Holdings {
            blocks: self.blocks.clone(),
            symbols: self.rows.iter().map(|rows| symbols(rows)).collect(),
        }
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

    /// Charges the drive for a block that came by unicast.
    pub fn write_fetched(&mut self, now: Time, block: &ProvenBlock) {
        self.queue
            .iter_mut()
            .for_each(|it| it.submit(now, Job::Write(block.index()), block.data().len()));
    }

    /// The cap and the pause that keep the download to the pace of its drive.
    pub fn restraint(&self) -> (Option<u64>, bool) {
        self.queue.as_ref().map(|queue| queue.restraint()).unwrap_or_default()
    }

    /// Whether the console may be waiting for its own drive.
    pub fn holds_up(&self) -> bool {
        self.queue.is_some() && (self.restraint().1 || self.under_way.is_some())
    }

    /// The download has every block. Returns when its file is checked, and what its drive has served.
    pub fn finish(&mut self, now: Time) -> (Time, DriveCounters) {
        self.queue.take().map_or((now, DriveCounters::default()), |queue| queue.finish(now))
    }

    pub fn keep_row(&mut self, now: Time, row: &ReceivedRow) {
        let is_swept = self.plan.sweeps().contains(&channel_of(row.id));
        let keep = if is_swept { Job::KeepSwept } else { Job::Keep };
        self.queue.iter_mut().for_each(|it| it.submit(now, keep(row.generation), row.bytes.len()));
        let bytes = if self.bytes.is_some() { row.bytes.clone() } else { Vec::new() };
        self.rows[row.generation as usize].push(ReceivedRow { bytes, ..*row });
    }

    pub fn discard(&mut self, generation: Generation) {
        self.rows[generation as usize] = Vec::new();
    }

    pub fn request_decode(&mut self, now: Time, generation: Generation) {
        match &mut self.queue {
            Some(queue) => queue.submit(now, Job::Decode(generation), 0),
            None => self.waiting.push_back(generation),
        }
    }

    /// The next decode that has ended. Its blocks are not kept until they are passed to
    /// [`Self::keep_block`].
    pub fn poll_decode(&mut self, now: Time) -> Option<Decode> {
        self.queue.iter_mut().for_each(|queue| queue.advance(now, |it| self.waiting.push_back(it)));
        let has_ended = |decode: &mut Decode| {
            self.queue.as_ref().map_or(decode.ends <= now, |queue| !queue.is_decoding(now))
        };
        let Some(mut decode) = self.under_way.take_if(has_ended) else {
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
        let share = held.len() as f64 / (held.len() + missing.len()) as f64;
        self.queue.iter_mut().for_each(|queue| queue.begin_decode(now, generation, share));
        let outcome = if let Some(bytes) = &mut self.bytes {
            let decoder = bytes.decoder.as_mut().expect("the hash list comes before any decode");
            decoder.start(generation);
            held.iter().for_each(|&block| decoder.add_block(block, &bytes.blocks[block as usize]));
            self.rows[generation as usize].iter().for_each(|row| decoder.add_row(row));
            decoder.decode(|block| blocks.push((block.index(), Some(block))))
        } else {
            let source = || held.iter().flat_map(|&block| coding.rows_of(block)).map(RowId::from);
            let ids = |column| {
                let coded = ids_in(&self.rows[generation as usize], column);
                Vec::from_iter(BTreeSet::from_iter(source().chain(coded)))
            };
            let columns: BTreeSet<Vec<_>> = (0..self.layout.columns()).map(ids).collect();
            let equations = Equations::new(coding.rows(generation));
            match columns.iter().map(|ids| equations.lacking(ids)).max().unwrap_or(0) {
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

fn ids_in(rows: &[ReceivedRow], column: usize) -> impl Iterator<Item = RowId> {
    rows.iter().filter(move |row| row.columns >> column & 1 == 1).map(|row| row.id)
}
