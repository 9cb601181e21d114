//! The first format of the history that can hold each thing.
//!
//! A history has one format at a time, which an entry raises once every edge can read the next. Whatever is added to
//! an entry gets its format here, and the fleet then keeps it out of any history that has yet to reach that. A new
//! field must also be left out of the encoding while it has its default, since an earlier build stops at it.

use tidecast_wire::catalogue::Title;
use tidecast_wire::network_map::{NetworkMap, Policy};

use super::command::{Command, Intent};
use super::edit::Edit;
use super::entry::{Body, Verdict};
use crate::error::Rejection;
use crate::format::Format;

// These name every variant and field, so that nobody can add one without choosing its format.

impl Edit {
    /// The first format that can hold it.
    pub fn format(&self) -> Format {
        match self {
            Self::Publish(_, title) => format_of_title(title),
            Self::AddStudio { studio: _, in_place_of: _ } => Format::V0_7,
            Self::SetNetwork(map) | Self::SeedNetwork(map) => format_of_map(map),
            Self::Withdraw(_)
            | Self::Reschedule(..)
            | Self::Revoke(_)
            | Self::Unrevoke(_)
            | Self::AddTokenKeys(_)
            | Self::RemoveTokenKey(_)
            | Self::SeedTokenKeys(_)
            | Self::RevokeCertificates(_)
            | Self::AddEdge(_)
            | Self::MoveEdge(_)
            | Self::RemoveEdge(_)
            | Self::SetBranch { name: _, branch: _, now: _, releases: _ } => Format::V0_6,
            Self::GiveProduct(..) | Self::ChangeNetwork(_) => Format::V0_7,
        }
    }
}

/// Version 0.6 knows no policy. It has lower limits, in which a repeater counts as two prefixes.
fn format_of_map(map: &NetworkMap) -> Format {
    let fits = map.indices().len() <= 16_384
        && map.relays().len() <= 2048
        && map.prefixes() + 2 * map.repeaters().len() <= 131_072;
    if fits && map.policy() == Policy::default() { Format::V0_6 } else { Format::V0_7 }
}

fn format_of_title(title: &Title) -> Format {
    let Title {
        number: _,
        layout,
        plan: _,
        incarnation: _,
        reference: _,
        first_group: _,
        release_at: _,
        withdrawn: _,
        studio,
    } = title;
    if studio.is_some() || layout.has_long_runs() { Format::V0_7 } else { Format::V0_6 }
}

impl Intent {
    /// The first format whose leaders all act on it. An earlier leader would skip what it does not know.
    fn format(&self) -> Format {
        // A leader that skips `states_time` only leaves an alarm standing, which is no reason to refuse a publish.
        // One that skips `keeps_withdrawal` leaves it to the command, which refuses all that the titles show.
        let Self {
            time: _,
            hold: _,
            keeps_withdrawal: _,
            states_time: _,
            parts: _,
            indexes: _,
            rest: _,
        } = self;
        Format::V0_6
    }
}

impl Rejection {
    /// The first format that can hold it. An earlier one keeps only its words.
    pub(crate) fn format(&self) -> Format {
        match self {
            Self::NameTaken { .. }
            | Self::Overtaken(_)
            | Self::UnknownTitle(_)
            | Self::Withdrawn(_)
            | Self::GroupsTaken(_)
            | Self::TooManyChannels(_)
            | Self::TooManyTitles
            | Self::TooManyRevoked
            | Self::TooManyTokenKeys
            | Self::TokenKeyDiffers(_)
            | Self::LastTokenKey
            | Self::EdgeRemoved(_)
            | Self::NeededForQuorum(_)
            | Self::EdgeTaken(..)
            | Self::IsABranch(_)
            | Self::NoNameForBranch(_)
            | Self::NotABuild(_)
            | Self::TooManyBranches
            | Self::InWords(_) => Format::V0_6,
            Self::Stranded(_) => Format::V0_7,
        }
    }
}

impl Command {
    pub(crate) fn format(&self) -> Format {
        self.edit.format().max(self.intent.format())
    }
}

impl Verdict {
    pub(crate) fn format(&self) -> Format {
        match self {
            Self::Made(edit) | Self::Reinstated(edit) => edit.format(),
            Self::Refused(rejection) => rejection.format(),
        }
    }
}

impl Body {
    /// The format that a history must have reached before this can follow.
    pub(super) fn format(&self) -> Format {
        match self {
            Self::Verdicts(verdicts) => {
                verdicts.iter().map(|(_, verdict)| verdict.format()).max().unwrap_or_default()
            }
            Self::Genesis(_)
            | Self::Start(_)
            | Self::Reserve(_)
            | Self::Voters(_)
            | Self::Joined(_)
            | Self::Format(_) => Format::V0_6,
        }
    }

    /// The format that it gives its history, if it gives one.
    pub(super) fn sets_format(&self) -> Option<Format> {
        match self {
            Self::Genesis(first) => Some(first.format),
            Self::Format(format) => Some(*format),
            _ => None,
        }
    }
}
