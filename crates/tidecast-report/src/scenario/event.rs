//! What goes wrong, when and to whom.

use std::time::Duration;

use serde::Deserialize;

use super::Copies;
use super::file::{EdgeValue, EventTable, Verb};
use super::resolve::{Names, burst, ensure, share};

/// One `[[event]]`.
#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// From time 0.
    pub at: Duration,
    /// How long until it is undone. Without it, never.
    pub lasts: Option<Duration>,
    /// Always one that the action allows.
    pub target: Target,
    /// What happens.
    pub action: Action,
}

/// Whom an event hits.
#[derive(Clone, Debug, PartialEq)]
pub enum Target {
    /// Shared links.
    Link(Copies),
    /// Edges.
    Edge(EdgeChoice),
    /// Some of a crowd's consoles that are downloading at that moment.
    Crowd {
        /// An index into the scenario's crowds.
        crowd: usize,
        /// How many of them.
        share: f64,
    },
}

/// Which edges an event hits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EdgeChoice {
    /// These, in order and without repeats. `"all"` is spelled out.
    Listed(Vec<u16>),
    /// The one whose channels the fabric delivers to the most consoles.
    Sender,
    /// The one coordinating the fleet.
    Leader,
}

/// What an event does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Sets the loss of a link or of lines.
    Loss {
        /// The share of packets.
        loss: f64,
        /// Mean packets lost in a row. Without it, that stays as the scenario set it.
        burst: Option<f64>,
    },
    /// Multiplies a rate.
    Rate {
        /// Above 0.
        factor: f64,
    },
    /// Drops everything, both ways.
    Cut,
    /// Drops multicast.
    BlockMulticast,
    /// Drops unicast, both ways.
    BlockUnicast,
    /// Injects channel packets with wrong content, sealed with the current key.
    Forge {
        /// Of the channel's packet rate.
        share: f64,
    },
    /// SIGKILL, and a restart when undone.
    Kill {
        /// What an edge comes back with.
        disk: Disk,
    },
    /// SIGSTOP, and SIGCONT when undone.
    Pause,
    /// Cuts edges off from the other edges.
    Isolate,
    /// Has an edge's port drop what consoles send past a rate.
    Throttle {
        /// The most that it takes.
        packets_per_second: f64,
    },
    /// Shifts an edge's wall clock.
    Skew {
        /// Seconds, forward if positive.
        by_s: f64,
    },
    /// Flips a bit in some 64 KiB pieces of an edge's stored objects.
    Corrupt {
        /// Of the pieces.
        share: f64,
    },
    /// The operator removes consoles.
    Revoke,
    /// The application stops taking bytes until undone.
    StallReader,
    /// Consoles get a new unicast address, as when a gateway rebinds.
    ChangeAddress,
    /// Gateways silently forget their consoles' joins.
    ExpireMembership,
}

/// The disk that a killed edge restarts with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Disk {
    /// As it was.
    #[default]
    Kept,
    /// With nothing on it.
    Empty,
    /// As at time 0.
    Old,
}

impl Action {
    /// The value of `do`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Loss { .. } => "loss",
            Self::Rate { .. } => "rate",
            Self::Cut => "cut",
            Self::BlockMulticast => "block-multicast",
            Self::BlockUnicast => "block-unicast",
            Self::Forge { .. } => "forge",
            Self::Kill { .. } => "kill",
            Self::Pause => "pause",
            Self::Isolate => "isolate",
            Self::Throttle { .. } => "throttle",
            Self::Skew { .. } => "skew",
            Self::Corrupt { .. } => "corrupt",
            Self::Revoke => "revoke",
            Self::StallReader => "stall-reader",
            Self::ChangeAddress => "change-address",
            Self::ExpireMembership => "expire-membership",
        }
    }

    fn target_keys(&self) -> &'static [&'static str] {
        match self {
            Self::Loss { .. } | Self::Rate { .. } => &["link", "crowd"],
            Self::Cut | Self::BlockMulticast | Self::BlockUnicast => &["link", "crowd"],
            Self::Forge { .. } => &["link"],
            Self::Kill { .. } | Self::Pause => &["edge", "crowd"],
            Self::Isolate | Self::Throttle { .. } | Self::Skew { .. } | Self::Corrupt { .. } => {
                &["edge"]
            }
            Self::Revoke | Self::StallReader => &["crowd"],
            Self::ChangeAddress | Self::ExpireMembership => &["crowd"],
        }
    }

    /// Whether it lasts, and so takes `for`.
    pub fn can_be_undone(&self) -> bool {
        !matches!(
            self,
            Self::Corrupt { .. } | Self::Revoke | Self::ChangeAddress | Self::ExpireMembership
        )
    }
}

/// Each step takes the keys that it uses, so any that are left don't belong.
pub(super) fn resolve(mut table: EventTable, names: &Names<'_>) -> Result<Event, String> {
    let action = take_action(&mut table)?;
    let target = take_target(&mut table, action, names)?;
    let lasts = table.lasts.take_if(|_| action.can_be_undone()).map(|span| span.0);
    ensure(lasts != Some(Duration::ZERO), "`for` must be above 0")?;
    ensure(action != Action::StallReader || lasts.is_some(), "`stall-reader` needs `for`")?;
    let left_over = [
        ("for", table.lasts.is_some()),
        ("share", table.share.is_some()),
        ("loss", table.loss.is_some()),
        ("burst", table.burst.is_some()),
        ("factor", table.factor.is_some()),
        ("disk", table.disk.is_some()),
        ("by", table.by.is_some()),
        ("packets_per_second", table.packets_per_second.is_some()),
    ];
    match left_over.into_iter().find(|(_, present)| *present) {
        Some((key, _)) => Err(format!("`{key}` does not belong to this `{}` event", action.name())),
        None => Ok(Event { at: table.at.0, lasts, target, action }),
    }
}

fn take_action(table: &mut EventTable) -> Result<Action, String> {
    fn need<T>(value: &mut Option<T>, key: &str) -> Result<T, String> {
        value.take().ok_or_else(|| format!("this event needs `{key}`"))
    }
    Ok(match table.verb {
        Verb::Loss => Action::Loss {
            loss: share("loss", need(&mut table.loss, "loss")?)?,
            burst: table.burst.take().map(burst).transpose()?,
        },
        Verb::Rate => {
            let factor = need(&mut table.factor, "factor")?;
            ensure(factor > 0.0 && factor.is_finite(), "`factor` must be above 0")?;
            Action::Rate { factor }
        }
        Verb::Cut => Action::Cut,
        Verb::BlockMulticast => Action::BlockMulticast,
        Verb::BlockUnicast => Action::BlockUnicast,
        Verb::Forge => Action::Forge { share: share("share", need(&mut table.share, "share")?)? },
        Verb::Kill => {
            Action::Kill { disk: table.disk.take_if(|_| table.edge.is_some()).unwrap_or_default() }
        }
        Verb::Pause => Action::Pause,
        Verb::Isolate => Action::Isolate,
        Verb::Throttle => {
            let rate = need(&mut table.packets_per_second, "packets_per_second")?;
            ensure(rate >= 0.0 && rate.is_finite(), "`packets_per_second` must be 0 or more")?;
            Action::Throttle { packets_per_second: rate }
        }
        Verb::Skew => Action::Skew { by_s: need(&mut table.by, "by")?.0 },
        Verb::Corrupt => {
            Action::Corrupt { share: share("share", need(&mut table.share, "share")?)? }
        }
        Verb::Revoke => Action::Revoke,
        Verb::StallReader => Action::StallReader,
        Verb::ChangeAddress => Action::ChangeAddress,
        Verb::ExpireMembership => Action::ExpireMembership,
    })
}

fn take_target(
    table: &mut EventTable,
    action: Action,
    names: &Names<'_>,
) -> Result<Target, String> {
    let (key, target) = match (&table.link, &table.edge, &table.crowd) {
        (Some(link), None, None) => ("link", Target::Link(names.copies(link)?)),
        (None, Some(edge), None) => ("edge", Target::Edge(edge_choice(edge, names.edges)?)),
        (None, None, Some(crowd)) => {
            let share = share("share", table.share.take().unwrap_or(1.0))?;
            ("crowd", Target::Crowd { crowd: names.crowd(crowd)?, share })
        }
        _ => return Err("an event names exactly one of `link`, `edge` and `crowd`".to_owned()),
    };
    let allowed = action.target_keys();
    if !allowed.contains(&key) {
        return Err(format!("`{}` takes `{}`, not `{key}`", action.name(), allowed.join("` or `")));
    }
    Ok(target)
}

fn edge_choice(value: &EdgeValue, edges: u16) -> Result<EdgeChoice, String> {
    let mut listed = match value {
        EdgeValue::One(edge) => vec![*edge],
        EdgeValue::Many(list) => list.clone(),
        EdgeValue::Word(word) => match word.as_str() {
            "all" => (0..edges).collect(),
            "sender" => return Ok(EdgeChoice::Sender),
            "leader" => return Ok(EdgeChoice::Leader),
            _ => return Err(format!(r#"edge {word:?} is not "all", "sender" or "leader""#)),
        },
    };
    listed.sort_unstable();
    listed.dedup();
    match listed.last() {
        None => Err("the list of edges is empty".to_owned()),
        Some(&last) if last >= edges => {
            Err(format!("there is no edge {last}: the fleet has edges 0 to {}", edges - 1))
        }
        Some(_) => Ok(EdgeChoice::Listed(listed)),
    }
}
