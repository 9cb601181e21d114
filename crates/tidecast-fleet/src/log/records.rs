//! Whose records a held fleet has been shown, and the resume that waits for the rest.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidecast_trust::Role;

/// What one `restore` tells a held fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Showing {
    /// The admins' folders whose records it has given the fleet.
    pub shown: Vec<String>,
    /// The other folders that those know of.
    pub admins: Vec<String>,
    /// The folders that those once listed, and have since renewed or taken over.
    #[serde(default)]
    pub retired: Vec<String>,
    /// If it asks the fleet to resume, the admins whose records it gives up.
    pub resume_without: Option<Vec<String>>,
    /// Whether it takes back any resume that is waiting.
    #[serde(default)]
    pub cancels_resume: bool,
    /// The marks of the lost changes that edges have told it of.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_marks: Vec<u64>,
}

/// What a fleet has been told since it was held.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Records {
    /// The folders that are known, and whether each has been shown.
    folders: BTreeMap<String, bool>,
    /// The latest [`Showing::resume_without`], unless a loss has come to light since.
    pub resume_without: Option<Vec<String>>,
    /// All the [`Showing::lost_marks`], as the edge that knew of one may not answer the next `restore`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_marks: BTreeSet<u64>,
}

impl Records {
    pub(super) fn note(
        &mut self,
        Showing { shown, admins, retired, resume_without, cancels_resume, lost_marks }: Showing,
    ) {
        self.lost_marks.extend(lost_marks);
        self.folders.retain(|folder, is_shown| *is_shown || !retired.contains(folder));
        for admin in admins.into_iter().chain([Role::Admin.name()]) {
            self.folders.entry(admin).or_default();
        }
        self.folders.extend(shown.into_iter().map(|admin| (admin, true)));
        self.resume_without =
            resume_without.or(self.resume_without.take()).filter(|_| !cancels_resume);
    }

    /// What stands when the disks are in doubt again: every folder must be shown anew, and what was lost still is.
    pub(super) fn anew(&self) -> Self {
        Self { lost_marks: self.lost_marks.clone(), ..Self::default() }
    }

    /// The folders that have not been shown.
    pub fn unshown(&self) -> impl Iterator<Item = &str> {
        self.folders.iter().filter(|(_, is_shown)| !**is_shown).map(|(folder, _)| folder.as_str())
    }
}
