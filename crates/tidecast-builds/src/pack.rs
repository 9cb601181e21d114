//! The contents of a full title or a patch. A full title is a patch from the empty build.
//!
//! A title has the new manifest, compressed against the old one, then a table, and then frames.
//! Each frame gives whole pieces of the new build, and depends on no other frame. A title leaves
//! out the pieces that are unchanged, and has only the first of those that are equal.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::compression::{inflate, inflate_within};
use crate::disk::PAGE;
use crate::error::{Result, malformed, require};
use crate::manifest::{Manifest, PIECE};

/// These three bound a console's memory.
pub const MAX_FRAME_BYTES: u64 = 8 << 20;
pub const MAX_CONTEXT_BYTES: u64 = 16 << 20;
pub const MAX_TABLE_BYTES: usize = 128 << 20;
const MAX_RECIPE_BYTES: usize = 4 << 20;

/// How to make some pieces from the old build's stream and from *literals*, which are new bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recipe {
    /// The numbers of the pieces, whose bytes end to end are the output.
    pub pieces: Vec<Range<u32>>,
    /// The literals fill the output around these.
    pub copies: Vec<Copy>,
    /// The old bytes that the literals are compressed against.
    pub context: Vec<Extent>,
    /// The length of the compressed literals, which are the frame.
    pub packed_len: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Copy {
    /// How many literals come between the last copy and this.
    pub after_literals: u32,
    pub from: Extent,
}

/// Some bytes of the old stream.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    /// The table has it as a distance from the end of the extent before, which compresses better.
    start: i64,
    pub len: u32,
}

/// A part of a recipe's output.
#[derive(Clone, Copy)]
enum Stretch {
    Literals(u32),
    Copy(Extent),
}

/// The memory in which recipes are followed. It serves frame after frame, as new pages cost more
/// than to inflate into them.
#[derive(Default)]
pub struct Buffers {
    pub context: Vec<u8>,
    literals: Vec<u8>,
}

pub struct Frame {
    pub recipe: Recipe,
    /// Its place in the title.
    pub at: Range<u64>,
    /// Where its recipe is in the table.
    pub entry: usize,
}

/// A title's recipes, all checked. They stay encoded, as they then take a third of the memory.
pub struct Table {
    recipes: Vec<u8>,
    frames_at: u64,
}

impl Table {
    /// `frames` is the part of the title that they take.
    pub fn decode(
        packed: &[u8],
        frames: Range<u64>,
        base_size: u64,
        target: &Manifest,
    ) -> Result<Self> {
        let recipes = inflate_within(packed, &[], MAX_TABLE_BYTES)?;
        let (mut rest, mut next_piece, mut end) = (&recipes[..], 0, frames.start);
        while !rest.is_empty() {
            let recipe = Recipe::take(&mut rest)?;
            require(!recipe.pieces.is_empty(), "a frame gives no piece")?;
            for run in &recipe.pieces {
                let is_next = next_piece <= run.start && run.start < run.end;
                let exists = run.end as usize <= target.hashes().len();
                require(is_next && exists, "a frame gives the wrong pieces")?;
                next_piece = run.end;
            }
            recipe.check(base_size, target)?;
            end += u64::from(recipe.packed_len);
        }
        require(end == frames.end, "the frames don't fill their title")?;
        Ok(Self { recipes, frames_at: frames.start })
    }

    pub fn frames(&self) -> impl Iterator<Item = Frame> {
        let (mut rest, mut end) = (&self.recipes[..], self.frames_at);
        std::iter::from_fn(move || {
            let entry = self.recipes.len() - rest.len();
            let recipe = Recipe::take(&mut rest).ok()?;
            let at = end..end + u64::from(recipe.packed_len);
            end = at.end;
            Some(Frame { recipe, at, entry })
        })
    }

    /// The recipe at a frame's [entry](Frame::entry).
    pub fn recipe(&self, entry: usize) -> Recipe {
        Recipe::take(&mut &self.recipes[entry..]).expect("every recipe was checked")
    }
}

impl Recipe {
    pub fn piece_numbers(&self) -> impl Iterator<Item = usize> {
        self.pieces.iter().flat_map(|run| run.start as usize..run.end as usize)
    }

    /// All that it reads of the old stream.
    pub fn sources(&self) -> impl Iterator<Item = Extent> {
        self.copies.iter().map(|copy| copy.from).chain(self.context.iter().copied())
    }

    /// The recipe for those of its pieces that `stay`. That is told whether a piece has literals, and such pieces must
    /// all stay or all go. If they go, its frame is empty.
    pub fn reduced(&self, target: &Manifest, stays: impl Fn(usize, bool) -> bool) -> Self {
        let (mut reduced, mut literals) = (Self::default(), 0);
        let mut stretches = VecDeque::new();
        for copy in &self.copies {
            stretches.extend([Stretch::Literals(copy.after_literals), Stretch::Copy(copy.from)]);
        }
        stretches.push_back(Stretch::Literals(u32::MAX));
        for number in self.piece_numbers() {
            let own = take_stretches(&mut stretches, target.piece(number).len as u32);
            let has_literals = own.iter().any(|it| matches!(it, Stretch::Literals(_)));
            if !stays(number, has_literals) {
                continue;
            }
            if has_literals && reduced.packed_len == 0 {
                (reduced.context, reduced.packed_len) = (self.context.clone(), self.packed_len);
            }
            reduced.pieces.push(number as u32..number as u32 + 1);
            for stretch in own {
                match stretch {
                    Stretch::Literals(length) => literals += length,
                    Stretch::Copy(from) => {
                        reduced.copies.push(Copy { after_literals: mem::take(&mut literals), from })
                    }
                }
            }
        }
        reduced
    }

    /// Makes the output, which starts on a page of memory. `read_old` fills a buffer from an offset in the old stream.
    pub fn follow<'b>(
        &self,
        packed: &[u8],
        target: &Manifest,
        buffers: &'b mut Buffers,
        mut read_old: impl FnMut(u64, &mut [u8]),
    ) -> Result<&'b mut [u8]> {
        let literals = self.inflate(packed, target, buffers, &mut read_old)?;
        let literals = first(&mut buffers.literals, literals as u64);
        if self.copies.is_empty() {
            return Ok(literals);
        }
        let mut literals = &*literals;
        // The context has served, so the output takes its place.
        let output = first(&mut buffers.context, self.output_len(target));
        let mut rest = &mut *output;
        for copy in &self.copies {
            let (fresh, copied, before);
            (fresh, literals) = literals.split_at(copy.after_literals as usize);
            (before, rest) = rest.split_at_mut(fresh.len());
            (copied, rest) = rest.split_at_mut(copy.from.len as usize);
            before.copy_from_slice(fresh);
            read_old(copy.from.range().start, copied);
        }
        rest.copy_from_slice(literals);
        Ok(output)
    }

    /// Inflates the frame, and returns its length. Whether that succeeds does not depend on what
    /// `read_old` gives.
    pub fn inflate(
        &self,
        packed: &[u8],
        target: &Manifest,
        buffers: &mut Buffers,
        read_old: impl FnMut(u64, &mut [u8]),
    ) -> Result<usize> {
        let length = self.output_len(target) - total(self.copies.iter().map(|copy| copy.from.len));
        let context = self.read_context(&mut buffers.context, read_old);
        inflate(packed, context, first(&mut buffers.literals, length)).map(|()| length as usize)
    }

    pub fn read_context<'b>(
        &self,
        buffer: &'b mut Vec<u8>,
        mut read_old: impl FnMut(u64, &mut [u8]),
    ) -> &'b [u8] {
        let (context, mut at) = (first(buffer, self.context_len()), 0);
        for extent in &self.context {
            read_old(extent.range().start, &mut context[at..][..extent.len as usize]);
            at += extent.len as usize;
        }
        context
    }

    pub fn append_to(mut self, table: &mut Vec<u8>) {
        let mut end = 0;
        for extent in self.extents_mut() {
            (extent.start, end) = (extent.start - end, extent.start + i64::from(extent.len));
        }
        let recipe = postcard::to_stdvec(&self).expect("a vector takes anything");
        postcard::to_io(&recipe, table).expect("a vector takes anything");
    }

    fn take(table: &mut &[u8]) -> Result<Self> {
        let bytes: &[u8];
        (bytes, *table) = postcard::take_from_bytes(table).map_err(malformed)?;
        require(bytes.len() <= MAX_RECIPE_BYTES, "a frame has too many copies")?;
        let (mut recipe, mut end) = (postcard::from_bytes::<Self>(bytes).map_err(malformed)?, 0);
        for extent in recipe.extents_mut() {
            extent.start = extent.start.saturating_add(end);
            end = extent.start.saturating_add(extent.len.into());
        }
        Ok(recipe)
    }

    fn check(&self, base_size: u64, target: &Manifest) -> Result<()> {
        let output = self.output_len(target);
        let is_small = output <= MAX_FRAME_BYTES
            && self.context_len() <= MAX_CONTEXT_BYTES
            && self.packed_len as usize <= zstd::zstd_safe::compress_bound(output as usize);
        require(is_small, "a frame is too large")?;
        let placed = total(self.copies.iter().flat_map(|it| [it.after_literals, it.from.len]));
        require(placed <= output, "a frame copies more than its pieces hold")?;
        let is_inside = |extent: Extent| extent.start >= 0 && extent.range().end <= base_size;
        require(self.sources().all(is_inside), "a frame reads outside the old build")
    }

    fn extents_mut(&mut self) -> impl Iterator<Item = &mut Extent> {
        self.copies.iter_mut().map(|copy| &mut copy.from).chain(&mut self.context)
    }

    fn output_len(&self, target: &Manifest) -> u64 {
        self.piece_numbers().map(|number| target.piece(number).len as u64).sum()
    }

    fn context_len(&self) -> u64 {
        total(self.context.iter().map(|extent| extent.len))
    }
}

impl Extent {
    pub fn new(start: u64, len: usize) -> Self {
        Self { start: start as i64, len: len as u32 }
    }

    pub fn range(self) -> Range<u64> {
        self.start as u64..self.start as u64 + u64::from(self.len)
    }
}

/// Takes the stretches that make the next so many bytes. None of those is empty.
fn take_stretches(stretches: &mut VecDeque<Stretch>, mut bytes: u32) -> Vec<Stretch> {
    let mut taken = Vec::new();
    while bytes > 0 {
        let next = stretches.front_mut().expect("literals fill the rest");
        let (stretch, left) = match next {
            Stretch::Literals(left) => (Stretch::Literals(bytes.min(*left)), left),
            Stretch::Copy(Extent { start, len: left }) => {
                let len = bytes.min(*left);
                let start = mem::replace(start, *start + i64::from(len));
                (Stretch::Copy(Extent { start, len }), left)
            }
        };
        let length = bytes.min(*left);
        taken.extend((length > 0).then_some(stretch));
        (*left, bytes) = (*left - length, bytes - length);
        if *left == 0 {
            stretches.pop_front();
        }
    }
    taken
}

/// So many bytes of `buffer` from its first page on, with whatever they last held.
fn first(buffer: &mut Vec<u8>, length: u64) -> &mut [u8] {
    if buffer.len() < length as usize + PAGE {
        *buffer = vec![0; length.next_multiple_of(PIECE) as usize + PAGE];
    }
    let start = buffer.as_ptr().align_offset(PAGE);
    &mut buffer[start..][..length as usize]
}

fn total(lengths: impl Iterator<Item = u32>) -> u64 {
    lengths.map(u64::from).sum()
}
