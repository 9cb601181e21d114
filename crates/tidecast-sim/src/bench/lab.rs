//! Turns a scenario of the lab into one of the simulation, with the same links, consoles and events.

use std::time::Duration;

use tidecast_report::population::{self, Console};
use tidecast_report::scenario::{self as file, Action, EdgeChoice, Event, LinkCopy, Target};
use tidecast_report::{Population, Scenario as LabScenario};
use tidecast_sender::Limits;
use tidecast_wire::catalogue::Provider;

use crate::{Customer, Disk, Fault, Mode, Scenario, Trouble};

/// The lab's time 0, by when the fleet has its keys.
const READY: Duration = Duration::from_secs(6);
/// A title of zeros must be longer than this.
pub(super) const SHORTEST: u64 = 1 << 20;

macro_rules! built_in {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../../scenarios/", $name, ".toml")))),*]
    };
}

/// Those that the table plays, so that it needs no files.
const BUILT_IN: [(&str, &str); 7] = built_in!(
    "crowded-nodes",
    "many-builds",
    "extra/collapsing-links",
    "extra/collapse-over-slow-lines",
    "extra/crowded-metro",
    "extra/shared-homes-access",
    "extra/small-morning"
);

/// Reads a file whose name ends in `.toml`, or finds a built-in scenario.
pub(super) fn load(name: &str) -> Result<LabScenario, String> {
    let lab = match BUILT_IN.iter().find(|(known, _)| *known == name) {
        Some((_, text)) => LabScenario::parse(text, &[]),
        None if name.ends_with(".toml") => LabScenario::load(name.as_ref()),
        None => {
            return Err(format!("it is no .toml file, and none of {:?}", BUILT_IN.map(|it| it.0)));
        }
    };
    let lab = lab.map_err(|why| why.to_string())?;
    scenario(&lab, 1, lab.seed).map(|_| lab)
}

/// It has one in `sample` of the copies of each link, or of the consoles under a link that has one copy.
pub(super) fn scenario(lab: &LabScenario, sample: usize, seed: u64) -> Result<Scenario, String> {
    let lab = &LabScenario { seed, ..lab.clone() };
    let is_plain = |it: &file::Object| {
        it.publish_at.or(it.release_at).is_none() && it.channels == lab.objects[0].channels
    };
    if !lab.relays.is_empty() || lab.fleet.port_rate.is_some() || !lab.objects.iter().all(is_plain)
    {
        return Err(
            "the simulation does not fill relays, has no ports, and no time or `channels` for each title"
                .into(),
        );
    }
    if !lab.sites.is_empty()
        || lab.crowds.iter().any(|it| it.whole < it.consoles || it.time_left.is_some())
    {
        return Err(
            "the simulation has no sites, and only whole consoles that start with nothing".into()
        );
    }
    if lab.objects.iter().any(|object| object.size <= SHORTEST) {
        return Err("the simulation measures only titles of over 1 MiB".into());
    }
    let mut consoles = Population::new(lab).consoles;
    consoles.retain(|Console { under, place, housemate, .. }| {
        let number =
            if lab.links[under.link].count > 1 { under.copy } else { housemate.unwrap_or(*place) };
        u64::from(number) % sample as u64 == seed % sample as u64
    });
    let customer = |console: &Console| {
        let crowd = &lab.crowds[console.crowd];
        Customer {
            link: lab.index_of(console.under),
            housemate: console.housemate.and_then(|place| {
                consoles.iter().position(|it| (it.crowd, it.place) == (console.crowd, place))
            }),
            drive: console.drive(lab),
            title: console.object,
            handover: Some(Duration::from_millis(20)),
            ..Customer::new(READY + console.arrives, console.line_bps, crowd.line_kind.clone())
        }
    };
    let mut faults = Vec::new();
    for (index, event) in lab.events.iter().enumerate() {
        let troubles = troubles(lab, &consoles, index, event).ok_or_else(|| {
            format!("the simulation can't play the `{}` at {:?}", event.action.name(), event.at)
        })?;
        let (at, lasts) = (READY + event.at, event.lasts.unwrap_or(lab.time_limit));
        faults.extend(troubles.into_iter().map(|trouble| Fault { at, lasts, trouble }));
    }
    let limit = |most: Option<u32>| most.map_or(u64::MAX, u64::from);
    Ok(Scenario {
        seed,
        limits: Limits {
            members: limit(lab.fleet.max_members_per_edge),
            connections: limit(lab.fleet.max_connections_per_edge),
        },
        provider: lab.provider(),
        planned_for: Some(Provider { narrowest_link_bps: widest_path_bps(lab), ..lab.provider() }),
        links: lab.copies().map(|copy| lab.fabric_link(copy)).collect(),
        length: lab.objects[0].size,
        other_lengths: lab.objects[1..].iter().map(|object| object.size).collect(),
        channels: lab.objects[0].channels,
        decode_rate: 1e9,
        customers: consoles.iter().map(customer).collect(),
        faults,
        mode: Mode::Measured { until: READY + lab.time_limit },
        ..Scenario::steady(lab.fleet.edges.into(), 0)
    })
}

/// A fleet that has the map plans its layers for this.
fn widest_path_bps(lab: &LabScenario) -> u64 {
    let path = |from: usize| {
        std::iter::successors(Some(from), |link| lab.links[*link].parent.as_ref().map(|it| it.link))
    };
    let rate = |from: usize| path(from).map(|link| lab.links[link].rate_bps).min();
    lab.crowds.iter().filter_map(|crowd| rate(crowd.under.link)).max().unwrap_or(0)
}

fn troubles(
    lab: &LabScenario,
    consoles: &[Console],
    index: usize,
    event: &Event,
) -> Option<Vec<Trouble>> {
    let change = event.action.change();
    let is_kill = event.action == Action::Kill { disk: file::Disk::Kept };
    match &event.target {
        Target::Link(copies) => {
            let links = copies
                .copies
                .clone()
                .map(|copy| lab.index_of(LinkCopy { link: copies.link, copy }));
            links.map(|link| Some(Trouble::Link(link, change?))).collect()
        }
        Target::Edge(EdgeChoice::Sender) => is_kill.then(|| vec![Trouble::KillSender]),
        Target::Edge(EdgeChoice::Listed(edges)) => {
            let edges = edges.iter().map(|edge| usize::from(*edge)).collect();
            match event.action {
                Action::Pause => Some(vec![Trouble::FreezeEdges(edges)]),
                _ => is_kill.then(|| vec![Trouble::KillEdges(edges, Disk::Kept)]),
            }
        }
        Target::Crowd { crowd, share } => {
            // Faults are fixed before a run, so they hit only consoles whose lines can't have finished.
            let is_downloading = |it: &Console| {
                let need = 8.0 * lab.objects[it.object].size as f64 / it.line_bps as f64;
                it.crowd == *crowd
                    && (it.arrives..it.arrives + Duration::from_secs_f64(need)).contains(&event.at)
            };
            let downloading =
                (0..).zip(consoles).filter(|(_, it)| is_downloading(it)).map(|(nth, _)| nth);
            let trouble = |console: usize| match event.action {
                Action::Pause => Some(Trouble::FreezeConsole(console)),
                Action::Kill { .. } => Some(Trouble::KillConsole(console)),
                Action::ChangeAddress => Some(Trouble::ChangeAddress(console)),
                Action::ExpireMembership => Some(Trouble::ExpireGroups(console)),
                _ => Some(Trouble::Line(console, change?)),
            };
            // An event that can't be played is refused even on a seed where it hits nobody.
            trouble(0)?;
            let hit = population::pick(lab, index, *share, downloading.collect());
            hit.into_iter().map(|console| trouble(console as usize)).collect()
        }
        _ => None,
    }
}
