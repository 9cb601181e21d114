//! Which frames of a title an update needs, and which pieces they give.

use std::ops::Range;

use super::room::DISK_BLOCK;
use crate::error::{Error, malformed};
use crate::manifest::{Manifest, Piece, hash_piece};
use crate::pack::{Frame, Recipe, Table};

/// The frames that give a wanted piece.
pub struct Needs {
    /// The numbers of those pieces, sorted by their hashes.
    wanted: Vec<u32>,
    /// Where each is in the title.
    pub places: Vec<Range<u64>>,
    /// Where each one's recipe is in the table.
    pub entries: Vec<usize>,
    /// The room that each one's pieces take.
    pub costs: Vec<u64>,
}

impl Needs {
    pub fn new(table: &Table, build: &Manifest, is_wanted: impl Fn(usize) -> bool) -> Self {
        let mut wanted =
            Vec::from_iter((0..build.hashes().len() as u32).filter(|it| is_wanted(*it as usize)));
        wanted.sort_unstable_by_key(|number| (&build.hashes()[*number as usize], *number));
        let mut needs = Self { wanted, places: Vec::new(), entries: Vec::new(), costs: Vec::new() };
        for frame in table.frames() {
            let given = frame.recipe.piece_numbers().flat_map(|it| needs.twins(build, it));
            let room = given.map(|it| room_of(build.piece(it)));
            if let cost @ 1.. = room.sum::<u64>() {
                needs.costs.push(cost);
                needs.places.push(frame.at);
                needs.entries.push(frame.entry);
            }
        }
        needs
    }

    pub fn frames(&self, table: &Table) -> impl Iterator<Item = Frame> {
        let mut places = self.places.iter().peekable();
        table.frames().filter(move |frame| places.next_if_eq(&&frame.at).is_some())
    }

    /// The wanted pieces that have the same bytes as this one, which may be among them.
    pub fn twins(&self, build: &Manifest, number: usize) -> impl Iterator<Item = usize> {
        let hashes = build.hashes();
        let first = self.wanted.partition_point(|other| hashes[*other as usize] < hashes[number]);
        let rest = self.wanted[first..].iter().map(|other| *other as usize);
        rest.take_while(move |other| hashes[*other] == hashes[number])
    }
}

/// The room that a piece takes once it is staged.
pub fn room_of(piece: Piece) -> u64 {
    (piece.len as u64).next_multiple_of(DISK_BLOCK)
}

/// Each piece of a recipe's output, with its bytes if they are right.
pub fn pieces_of<'o>(
    build: &Manifest,
    recipe: &Recipe,
    mut output: &'o [u8],
) -> impl Iterator<Item = (usize, Option<&'o [u8]>)> {
    recipe.piece_numbers().map(move |number| {
        let bytes = output.split_off(..build.piece(number).len).expect("it has them all");
        (number, (hash_piece(bytes) == build.hashes()[number]).then_some(bytes))
    })
}

/// A full title reads nothing of the folder, so only its publisher can be to blame for this.
pub fn wrong_bytes(piece: Piece) -> Error {
    malformed(format!("its bytes for {:?} don't match its manifest", piece.file.path))
}
