//! Reads a scenario, and checks its expectations against the numbers that its report will have.

use std::path::Path;
use std::{fs, io};

use crate::report::{Figures, is_cause};
use crate::scenario::check::{at, ensure};
use crate::scenario::resolve::{self, FindFile};
use crate::scenario::{Bounds, Scenario, ScenarioError};

impl Scenario {
    /// Reads and checks a scenario. An object's `file` is relative to the scenario's folder.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        let unreadable = |path: &Path, cause| ScenarioError::Read { path: path.to_owned(), cause };
        let text = fs::read(path).and_then(|bytes| tidecast_trust::decode_text(&bytes));
        let text = text.map_err(|cause| unreadable(path, cause))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        checked(&text, &|_, file| {
            let file = folder.join(file);
            match fs::metadata(&file) {
                Ok(metadata) if metadata.is_file() => Ok((metadata.len(), file)),
                Ok(_) => Err(unreadable(&file, io::Error::other("it is not a regular file"))),
                Err(cause) => Err(unreadable(&file, cause)),
            }
        })
    }

    /// Checks a scenario without reading any file. Objects with a `file` take their size from
    /// `object_sizes`, by their place in the scenario.
    pub fn parse(text: &str, object_sizes: &[u64]) -> Result<Self, ScenarioError> {
        checked(text, &|object, file| {
            Ok((object_sizes.get(object).copied().unwrap_or(0), file.to_owned()))
        })
    }
}

fn checked(text: &str, find_file: &FindFile<'_>) -> Result<Scenario, ScenarioError> {
    let scenario = resolve::scenario(text, find_file)?;
    check_expectations(&scenario)?;
    Ok(scenario)
}

fn check_expectations(scenario: &Scenario) -> Result<(), ScenarioError> {
    let numbers = Figures::blank(scenario).numbers();
    for (path, Bounds { min, max }) in &scenario.expect {
        let ordered = min.unwrap_or(f64::MIN) <= max.unwrap_or(f64::MAX);
        ensure(numbers.contains_key(path) || is_cause(path), "report.json has no such number")
            .and(ensure(min.is_some() || max.is_some(), "it needs `min` or `max`"))
            .and(ensure(ordered, "no number lies between its `min` and `max`"))
            .map_err(at(format!("[expect] {path:?}")))?;
    }
    Ok(())
}
