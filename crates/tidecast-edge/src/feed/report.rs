//! What `status` learns of an edge's feed.

use serde::{Deserialize, Serialize};
use tidecast_fleet::feed::{FeedError, Lineage, Standing, Version};
use tidecast_wire::ids::EdgeId;

const LOST: &str =
    "the feed has lost changes that were confirmed to this folder. Send the whole feed again";

/// How an edge's feed stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedReport {
    /// The version on its disk.
    pub stored: Version,
    /// The last that changed a prefix, leaving out any that it knows to be still on its way.
    pub changed: Version,
    /// Why it can't keep the feed, while that lasts.
    pub failure: Option<String>,
    /// The updates that its feed comes from.
    pub lineage: Lineage,
    /// If it leads and has found the latest feed, the absent voters that may have changes which that lacks.
    pub doubters: Option<Vec<EdgeId>>,
}

impl FeedReport {
    pub(crate) fn of(Standing { stored, label, failure, lead, .. }: Standing) -> Self {
        // A feed that 0.7 stored has no version that is marked as confirmed.
        let confirmed = Some(label.confirmed).filter(|it| *it != Version::default());
        Self {
            stored,
            changed: label.changed.min(confirmed.unwrap_or(stored)),
            failure: failure.filter(|it| it.version > stored).map(|it| it.cause),
            lineage: label.lineage,
            doubters: lead.filter(|it| it.is_level).map(|it| it.doubters),
        }
    }

    /// Whether its disk lacks a change that another edge has.
    pub(crate) fn lacks_what(&self, other: &Self) -> bool {
        self.stored < other.changed
    }

    /// All that a command of 0.7 compares feeds by.
    pub(crate) fn origin(&self) -> Option<u64> {
        (self.stored != Version::default()).then_some(self.stored.origin)
    }
}

/// What the operator should know, by the edges' reports and the update that the folder had noted before those.
pub(crate) fn warnings(reports: &[(EdgeId, &FeedReport)], noted: Option<Version>) -> Vec<String> {
    let failure_of = |(edge, it): &(EdgeId, &FeedReport)| {
        Some(format!("edge {edge} can't keep the feed: {}", it.failure.as_ref()?))
    };
    let is_lost = |noted| reports.iter().all(|(_, it)| !it.lineage.has(noted));
    // A fleet that has lost its disks can't tell whether it ever had a feed.
    let is_in_use = noted.is_some() || reports.iter().any(|it| it.1.changed != Version::default());
    let finding = match reports.iter().find_map(|(_, it)| it.doubters.as_ref()) {
        Some(doubters) if !doubters.is_empty() => {
            is_in_use.then(|| FeedError::InDoubt(doubters.clone()).to_string())
        }
        Some(_) if noted.is_some_and(is_lost) => Some(LOST.into()),
        _ => None,
    };
    reports.iter().filter_map(failure_of).chain(finding).collect()
}

#[cfg(test)]
mod tests {
    use tidecast_fleet::feed::{Label, Lead};

    use super::*;

    fn version(number: u64) -> Version {
        Version { origin: 1, number, random: 0 }
    }

    /// That of an edge which has stored a whole feed, and leads if it has a list of doubters.
    fn report(stored: Version, doubters: Option<Vec<EdgeId>>) -> FeedReport {
        let lead = doubters.map(|doubters| Lead { is_level: true, doubters, ..Lead::default() });
        FeedReport::of(Standing { stored, label: Label::bare(stored), lead, ..Standing::default() })
    }

    #[test]
    fn a_feed_is_called_lost_only_once_a_leader_has_heard_all_who_may_have_it() {
        let said = |doubters, noted| warnings(&[(EdgeId(0), &report(version(5), doubters))], noted);
        assert_eq!(said(Some(Vec::new()), Some(version(6))), [LOST]);
        assert!(said(Some(Vec::new()), Some(version(5))).is_empty());
        assert!(said(None, Some(version(6))).is_empty());
        assert!(said(Some(vec![EdgeId(2)]), Some(version(6)))[0].contains("only edge 2 can have"));
        let blank = report(Version::default(), Some(vec![EdgeId(2)]));
        assert!(warnings(&[(EdgeId(0), &blank)], None).is_empty());
    }

    #[test]
    fn an_edge_that_has_missed_only_changes_lacks_the_feed() {
        let [behind, ahead] = [5, 6].map(|number| report(version(number), None));
        assert!(behind.lacks_what(&ahead) && !ahead.lacks_what(&behind));
    }
}
