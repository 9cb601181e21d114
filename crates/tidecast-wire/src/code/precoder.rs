//! Turns a generation's source rows into the precoded rows from which every row is made.

use std::collections::BTreeMap;

use super::program::{CELL_BYTES, Slots};
use super::row::{Rotten, crc, push_rows};
use super::solver::Solver;
use super::{
    CodedObject, CodedRow, Coding, Equations, Generation, ROW_BYTES, Row, RowCheck, RowId, RowSum,
};
use crate::ids::ObjectId;
use crate::layout::Layout;

/// Precodes the generations of one object, from any number of threads.
pub struct Precoder {
    object: CodedObject,
    coding: Coding,
    /// The code for each size of generation, of which an object has at most three.
    codes: BTreeMap<u32, Equations>,
}

impl Precoder {
    /// Prepares the code for an object, which takes some milliseconds.
    pub fn new(layout: &Layout) -> Self {
        let (coding, mut codes) = (Coding::new(layout), BTreeMap::new());
        for rows in (0..coding.generations()).map(|generation| coding.rows(generation)) {
            codes.entry(rows).or_insert_with(|| Equations::new(rows));
        }
        Self { object: layout.into(), coding, codes }
    }

    /// A generation's code.
    pub fn equations(&self, generation: Generation) -> &Equations {
        &self.codes[&self.coding.rows(generation)]
    }

    /// The precoded rows that make the row `id` of a generation.
    pub fn sum(&self, generation: Generation, id: RowId) -> RowSum {
        RowSum::new(self.object, generation, self.equations(generation), id)
    }

    /// Replaces a generation's source rows by its precoded rows, and returns their checks.
    ///
    /// The result is checked against the source rows. It fails only if this machine got it wrong.
    pub fn precode(
        &self,
        generation: Generation,
        rows: &mut Vec<Row>,
    ) -> Result<Vec<RowCheck>, Rotten> {
        let (equations, mut solver) = (self.equations(generation), Solver::default());
        assert_eq!(rows.len(), equations.source_rows(), "the generation has another size");
        let ids = Vec::from_iter(0..rows.len() as RowId);
        solver.solve(equations, &ids).expect("the source rows fix the precoded rows");
        let source: Vec<_> = rows.iter().map(crc).collect();
        let (mut symbols, mut slots) = (vec![[0; CELL_BYTES]; rows.len()], Slots::default());
        rows.reserve_exact(equations.precoded_rows() - rows.len());
        rows.resize(equations.precoded_rows(), [0; ROW_BYTES]);
        for slice in 0..ROW_BYTES / CELL_BYTES {
            for (cell, row) in symbols.iter_mut().zip(&*rows) {
                *cell = row.as_chunks().0[slice];
            }
            solver.run(&symbols[..], &mut slots);
            for (row, cell) in rows.iter_mut().zip(slots.cells()) {
                row.as_chunks_mut().0[slice] = *cell;
            }
        }
        let precoded: Vec<_> = rows.iter().map(crc).collect();
        if !equations.hold(&source, &precoded) {
            return Err(Rotten);
        }
        let check = |(crc, place)| RowCheck::with_crc(self.object, generation, place, crc);
        Ok(precoded.into_iter().zip(0..).map(check).collect())
    }
}

/// The precoded rows of an object that is small enough to hold in memory.
pub struct Precoded {
    precoder: Precoder,
    generations: Vec<(Vec<Row>, Vec<RowCheck>)>,
}

impl Precoded {
    /// Precodes `object`, which must be the bytes that `layout` names.
    pub fn of(layout: &Layout, object: &[u8]) -> Self {
        assert_eq!(ObjectId(blake3::hash(object).into()), layout.object(), "it is another object");
        let precoder = Precoder::new(layout);
        let coding = precoder.coding;
        let precode = |generation| {
            let mut rows = Vec::with_capacity(coding.precoded_rows(generation) as usize);
            for span in coding.spans_of(generation).map(|span| coding.span_range(span)) {
                push_rows(&mut rows, &object[span.start as usize..span.end as usize]);
            }
            let checks = precoder.precode(generation, &mut rows).expect("XORs work");
            (rows, checks)
        };
        Self { generations: (0..coding.generations()).map(precode).collect(), precoder }
    }

    /// The row `id` of a generation.
    pub fn row(&self, generation: Generation, id: RowId) -> CodedRow {
        let (rows, checks) = &self.generations[generation as usize];
        let precoded = |place| (&rows[usize::from(place)], checks[usize::from(place)]);
        self.precoder.sum(generation, id).make(precoded).expect("rows in memory don't rot")
    }
}
