//! What came of a run.

use super::bound::add_bounds;
use super::figures::Figures;
use super::merged::{MergeError, Merged};
use super::row::{self, Row};
use super::verdict::Verdict;
use crate::record::Record;
use crate::scenario::Scenario;

/// What came of a run.
pub struct Report {
    /// What was played.
    pub scenario: Scenario,
    /// Every console of the population, in its order.
    pub rows: Vec<Row>,
    /// The numbers in `report.json`.
    pub figures: Figures,
    /// What they come to.
    pub verdict: Verdict,
    pub(super) merged: Merged,
}

impl Report {
    /// Merges the records of one run. The consoles of a host with no record count as unfinished.
    pub fn merge(records: Vec<Record>) -> Result<Self, MergeError> {
        let (scenario, population, mut merged) = Merged::new(records)?;
        let mut rows = row::rows(&scenario, &population, &mut merged);
        add_bounds(&scenario, &population, &mut rows);
        let figures = Figures::new(&scenario, &merged, &rows);
        let verdict = Verdict::new(&scenario, &merged, &figures, &rows);
        Ok(Self { scenario, rows, figures, verdict, merged })
    }

    /// What the lab exits with.
    pub fn exit_code(&self) -> u8 {
        self.verdict.exit_code
    }
}
