//! Checks one `[[event]]` table.

use std::time::Duration;

use super::check::{Names, burst, ensure, share};
use super::event::{Action, EdgeChoice, Event, Target};
use super::file::{EventTable, Indices, Verb};

/// Each step takes the keys that it uses, so any that are left don't belong.
pub(super) fn resolve(mut table: EventTable, names: &Names<'_>) -> Result<Event, String> {
    let action = take_action(&mut table)?;
    let target = take_target(&mut table, action, names)?;
    if let (
        Target::Crowd { crowd, .. },
        Action::Kill { .. } | Action::Pause | Action::StallReader,
    ) = (&target, action)
    {
        let (crowd, verb) = (&names.crowds[*crowd], action.name());
        ensure(
            crowd.whole == crowd.consoles,
            format_args!("`{verb}` can't hit summary consoles or light ones"),
        )?;
    }
    let hits_pairs =
        matches!(target, Target::Crowd { crowd, .. } if names.crowds[crowd].housemates);
    ensure(
        !hits_pairs || action.change().is_none(),
        "the lines of a crowd with `housemates` can't be changed",
    )?;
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
        ("cores", table.cores.is_some()),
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
            Action::Kill { disk: table.disk.take_if(|_| table.crowd.is_none()).unwrap_or_default() }
        }
        Verb::Pause => Action::Pause,
        Verb::Isolate => Action::Isolate,
        Verb::Throttle => {
            let rate = need(&mut table.packets_per_second, "packets_per_second")?;
            ensure(rate >= 0.0 && rate.is_finite(), "`packets_per_second` must be 0 or more")?;
            Action::Throttle { packets_per_second: rate }
        }
        Verb::Confine => {
            let cores = need(&mut table.cores, "cores")?;
            ensure(cores > 0, "`cores` is 1 at least")?;
            Action::Confine { cores }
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
    if let Some(name) = &table.site {
        let site = names.sites.iter().find(|site| site.name.as_str() == name);
        let edges = site.ok_or_else(|| format!("there is no site {name:?}"))?.edges.clone();
        let other = table.edge.replace(Indices::Many(edges.collect()));
        ensure(other.is_none(), "an event takes `edge` or `site`, not both")?;
    }
    let relay = match (&table.relay, &table.repeater) {
        (Some(_), Some(_)) => return Err("an event takes `relay` or `repeater`, not both".into()),
        (Some(relay), None) => Some(("relay", relay, 0..names.relays)),
        (None, repeater) => repeater
            .as_ref()
            .map(|it| ("repeater", it, names.relays..names.relays + names.repeaters)),
    };
    let (key, target) = match (&table.link, &table.edge, &table.crowd, relay) {
        (Some(link), None, None, None) => ("link", Target::Link(names.copies(link)?)),
        (None, Some(edge), None, None) => ("edge", Target::Edge(edge_choice(edge, names.edges)?)),
        (None, None, None, Some((key, indices, all))) => {
            let listed = listed(indices, key, all.len() as u16)?;
            (key, Target::Relay(listed.into_iter().map(|index| all.start + index).collect()))
        }
        (None, None, Some(crowd), None) => {
            let share = share("share", table.share.take().unwrap_or(1.0))?;
            ("crowd", Target::Crowd { crowd: names.crowd(crowd)?, share })
        }
        _ => {
            return Err(
                "an event names exactly one of `link`, `edge`, `crowd` and `relay`".to_owned()
            );
        }
    };
    if let (Action::Forge { .. }, Target::Link(copies)) = (action, &target) {
        ensure(!names.links[copies.link].summarised, "`forge` can't hit a summarised link")?;
    }
    let allowed = action.target_keys();
    if !allowed.contains(&key) {
        return Err(format!("`{}` takes `{}`, not `{key}`", action.name(), allowed.join("` or `")));
    }
    Ok(target)
}

fn edge_choice(value: &Indices, edges: u16) -> Result<EdgeChoice, String> {
    match value {
        Indices::Word(word) if word == "sender" => Ok(EdgeChoice::Sender),
        Indices::Word(word) if word == "leader" => Ok(EdgeChoice::Leader),
        Indices::Word(word) if word != "all" => {
            Err(format!(r#"edge {word:?} is not "all", "sender" or "leader""#))
        }
        _ => listed(value, "edge", edges).map(EdgeChoice::Listed),
    }
}

/// Some of the `count` edges or relays, in order and without repeats.
fn listed(value: &Indices, kind: &str, count: u16) -> Result<Vec<u16>, String> {
    ensure(count > 0, format_args!("the scenario has no {kind}"))?;
    let mut listed = match value {
        Indices::One(index) => vec![*index],
        Indices::Many(list) => list.clone(),
        Indices::Word(word) if word == "all" => (0..count).collect(),
        Indices::Word(word) => return Err(format!(r#"{kind} {word:?} is not "all""#)),
    };
    listed.sort_unstable();
    listed.dedup();
    match listed.last() {
        None => Err(format!("the list of {kind}s is empty")),
        Some(&last) if last >= count => {
            Err(format!("there is no {kind} {last}: the fleet has {kind}s 0 to {}", count - 1))
        }
        Some(_) => Ok(listed),
    }
}
