//! One version of the feed, and how another follows from it.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{AddressTable, Feed, MAX_FED_PREFIXES};

use super::error::FeedError;
use super::label::{Gap, Label};
use super::lineage::Lineage;
use super::version::{Ticket, Version};

/// An edge that has missed more changes than these gets all since the base, and a command that is later still fails.
const RECENT_STEPS: usize = 1024;
const RECENT_PREFIXES: usize = 1 << 18;

/// What a table does to the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedKind {
    /// It replaces it.
    Whole,
    /// It adds, moves and removes some prefixes.
    Changes,
}

/// A table that leads from one version to the next.
#[derive(Clone, Debug)]
pub struct Step {
    /// What it does.
    pub kind: FeedKind,
    /// The version that it makes.
    pub version: Version,
    /// When its command began.
    pub ticket: Ticket,
    /// Its prefixes.
    pub table: Arc<AddressTable>,
}

/// A feed that an edge holds. Clones share the tables.
#[derive(Clone, Debug, Default)]
pub struct Held {
    /// Its prefixes.
    pub feed: Feed,
    /// Its version.
    pub version: Version,
    /// The version at which it was just its base.
    pub base_version: Version,
    /// See [`Label`].
    pub label: Label,
    /// While the label has a gap, the changes since that began.
    pub redo: Arc<AddressTable>,
    /// The latest changes, each with the version that it followed.
    recent: VecDeque<(Version, Step)>,
    /// Those include the changes of every command that began after this.
    horizon: Ticket,
}

/// What an edge has, so that another can send it only the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Have {
    /// Its version.
    pub version: Version,
    /// That of its base, if it can start from there.
    pub base: Option<Version>,
    /// Where the gap began whose changes it keeps.
    pub gap: Option<Version>,
}

/// What brings an edge to another's version.
#[derive(Clone, Debug, Default)]
pub struct Delivery {
    /// Whether the steps start from its base, and not from its feed.
    pub is_from_base: bool,
    /// The steps, in order.
    pub steps: Vec<Step>,
    /// The label of the result. An edge of 0.7 has none.
    pub label: Option<Label>,
    /// The changes since the label's gap began, unless the steps give those.
    pub redo: Option<Arc<AddressTable>>,
}

impl Held {
    /// A feed as a disk has it.
    pub fn stored(feed: Feed, base_version: Version, version: Version) -> Self {
        let label = Label::bare(version);
        Self { feed, version, base_version, label, ..Self::default() }
    }

    /// The same with its label, and the changes of that label's gap.
    #[must_use]
    pub fn labelled(self, label: Label, redo: Arc<AddressTable>) -> Self {
        Self { horizon: label.latest, label, redo, ..self }
    }

    pub(super) fn have(&self) -> Have {
        let gap = self.label.gap.as_ref().map(|gap| gap.began);
        Have { version: self.version, base: Some(self.base_version), gap }
    }

    /// Whether an edge of 0.7 with this version must not be given the feed yet. It would not keep its copy for the gap.
    pub fn would_erase(&self, edge: EdgeId, version: Version) -> bool {
        self.label.gap.as_ref().is_some_and(|gap| gap.awaits(edge, version, &Label::bare(version)))
    }

    /// What brings an edge with an earlier version to this one.
    pub fn delivery(&self, theirs: Have) -> Delivery {
        let mut delivery = Delivery { label: Some(self.label.clone()), ..Delivery::default() };
        let first = self.recent.iter().position(|(before, _)| *before == theirs.version);
        if self.label.gap.is_some() && (first.is_none() || theirs.gap != self.have().gap) {
            delivery.redo = Some(self.redo.clone());
        }
        if let Some(first) = first {
            delivery.steps.extend(self.recent.iter().skip(first).map(|(_, step)| step.clone()));
            return delivery;
        }
        let Feed { base, changes } = self.feed.clone();
        let step = |kind, version, table| Step { kind, version, ticket: Ticket::default(), table };
        let has_changes = self.version != self.base_version;
        delivery.is_from_base = has_changes && theirs.base == Some(self.base_version);
        if !delivery.is_from_base {
            delivery.steps.push(step(FeedKind::Whole, self.base_version, base));
        }
        delivery.steps.extend(has_changes.then(|| step(FeedKind::Changes, self.version, changes)));
        delivery
    }

    pub(super) fn with_delivery(mut self, delivery: Delivery) -> Result<Self, FeedError> {
        let Delivery { is_from_base, steps, label, redo } = delivery;
        let is_summary = is_from_base || steps.first().is_some_and(|it| it.kind == FeedKind::Whole);
        if is_from_base {
            (self.feed.changes, self.version) = (Arc::default(), self.base_version);
        }
        let mut next = steps.into_iter().try_fold(self, Self::after)?;
        let Label { confirmed, whole, latest, found, .. } = next.label;
        let unlabelled = Label { confirmed, whole, latest, found, ..Label::bare(next.version) };
        next.label = label.unwrap_or(unlabelled);
        // The steps then don't say when their commands began.
        if is_summary || next.label.found != found {
            (next.recent, next.horizon) = (VecDeque::new(), next.label.latest);
        }
        next.redo = redo.unwrap_or(next.redo);
        next.set_gap(next.label.gap.clone());
        Ok(next)
    }

    /// The feed as it would be if this update had come before those whose commands began later.
    pub(super) fn with_update(&self, update: Step) -> Result<Self, FeedError> {
        let Step { kind, version, ticket, .. } = update;
        if ticket < self.label.whole {
            return Ok(self.renumbered(version));
        } else if ticket < self.horizon {
            return Err(FeedError::Overtaken);
        }
        let later = self.recent.iter().map(|(_, step)| step).filter(|it| it.ticket > ticket);
        let mut next = self.clone();
        next.label.latest = next.label.latest.max(ticket);
        if kind == FeedKind::Changes {
            let table = later.fold(update.table, |all, it| all.followed_by(&it.table).into());
            return next.after(Step { table, ..update });
        }
        (next.label.whole, next.label.lineage) = (ticket, Lineage::through(version));
        next.label.gap.iter_mut().for_each(|gap| gap.is_moot = true);
        let mut steps = Vec::from_iter([update].into_iter().chain(later.cloned()));
        let last = steps.len() - 1;
        for (index, step) in steps.iter_mut().enumerate() {
            step.version = if index == last { version } else { version.step(index) };
        }
        steps.into_iter().try_fold(next, Self::after)
    }

    /// The same prefixes under a later version.
    pub(super) fn renumbered(&self, version: Version) -> Self {
        let (kind, (ticket, table)) = (FeedKind::Changes, Default::default());
        self.clone().after(Step { kind, version, ticket, table }).expect("it has not grown")
    }

    /// The feed as it would be if its gap had begun with `copy`, which has `found`.
    pub(super) fn filled(
        &self,
        copy: Self,
        found: Version,
        version: Version,
    ) -> Result<Self, FeedError> {
        let (ours, theirs) = (&self.label, copy.label.clone());
        let (ticket, table) = (Ticket::default(), self.redo.clone());
        let next = copy.after(Step { kind: FeedKind::Changes, version, ticket, table })?;
        let label = Label {
            whole: ours.whole.max(theirs.whole),
            latest: ours.latest.max(theirs.latest),
            found,
            changed: next.label.changed,
            lineage: theirs.lineage.joined(&ours.lineage),
            gap: ours.gap.clone().map(|gap| Gap { after: found, voters: theirs.voters, ..gap }),
            ..ours.clone()
        };
        Ok(next.labelled(label, self.redo.clone()))
    }

    /// A gap that has another beginning starts with no changes.
    pub(super) fn set_gap(&mut self, gap: Option<Gap>) {
        if gap.is_none() || gap.as_ref().map(|it| it.began) != self.have().gap {
            self.redo = Arc::default();
        }
        self.label.gap = gap;
    }

    fn after(mut self, step: Step) -> Result<Self, FeedError> {
        if step.kind == FeedKind::Whole || step.table.prefixes() > 0 {
            self.label.changed = step.version;
        }
        let feed = match step.kind {
            FeedKind::Whole if step.table.prefixes() > MAX_FED_PREFIXES => None,
            FeedKind::Whole => {
                (self.recent, self.horizon) = (VecDeque::new(), step.ticket);
                Some(Feed { base: step.table, changes: Arc::default() })
            }
            FeedKind::Changes => {
                if self.label.gap.is_some() {
                    self.redo = self.redo.followed_by(&step.table).into();
                }
                self.recent.push_back((self.version, step.clone()));
                self.feed.with(&step.table)
            }
        };
        let feed = feed.ok_or(FeedError::TooMany)?;
        let mut prefixes: usize = self.recent.iter().map(|(_, it)| it.table.prefixes()).sum();
        while (self.recent.len() > RECENT_STEPS || prefixes > RECENT_PREFIXES)
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            prefixes -= oldest.table.prefixes();
            self.horizon = self.horizon.max(oldest.ticket);
        }
        if step.kind == FeedKind::Whole || !Arc::ptr_eq(&feed.base, &self.feed.base) {
            self.base_version = step.version;
        }
        Ok(Self { feed, version: step.version, ..self })
    }
}
