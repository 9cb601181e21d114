//! Checks a scenario file, and turns its names into indices.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidecast_fabric::Rival;
use tidecast_trust::units::Span;
use tidecast_wire::ids::Name;
use tidecast_wire::layout::MAX_OBJECT_BYTES;

use super::check::{Names, at, ensure, share};
use super::crowd::Crowd;
use super::error::ScenarioError;
use super::file::{CrowdTable, File, LinkTable, ObjectTable, RelayTable};
use super::link::{Copies, Link, LinkCopy};
use super::model::{Fleet, Object, Scenario, share_of};
use super::relay::Relay;
use super::resolve_line::line_kind;
use super::sharing::NeighboursTable;
use super::{resolve_event, resolve_sites};

const MAX_EDGES: u16 = 250;
const MAX_RELAYS: usize = tidecast_wire::network_map::MAX_RELAYS;
const MAX_CONSOLES: u64 = 8_000_000;
const MAX_LINK_COPIES: u32 = 10_000;
const MAX_SUMMARISED_COPIES: u32 = tidecast_wire::network_map::MAX_LINKS as u32;
const MAX_TIME_LIMIT: Duration = Duration::from_secs(24 * 3600);
/// Leaves room in a console's name for its number.
const MAX_CROWD_NAME_BYTES: usize = Name::MAX_BYTES - 16;
/// How far from 1 a crowd's `wants` may add up, so that thirds can be written as 0.33.
const WANTS_TOLERANCE: f64 = 0.02;

/// Given an object's index and its `file`, finds its size and full path.
pub(crate) type FindFile<'a> = dyn Fn(usize, &Path) -> Result<(u64, PathBuf), ScenarioError> + 'a;

pub(crate) fn scenario(text: &str, find_file: &FindFile<'_>) -> Result<Scenario, ScenarioError> {
    let file: File = toml::from_str(text)?;
    let time_limit = file.time_limit.0;
    let in_range = !time_limit.is_zero() && time_limit <= MAX_TIME_LIMIT;
    ensure(in_range, "it must be above 0, and 24 hours at most").map_err(at("time_limit"))?;
    check_fleet(&file.fleet).map_err(at("[fleet]"))?;
    check_names(file.object.iter().map(|table| &table.name)).map_err(at("[[object]]"))?;
    check_names(file.link.iter().map(|table| &table.name)).map_err(at("[[link]]"))?;
    check_names(file.crowd.iter().map(|table| &table.name)).map_err(at("[[crowd]]"))?;

    let mut sites = Vec::new();
    if !file.site.is_empty() {
        check_names(file.site.iter().map(|table| &table.name)).map_err(at("[[site]]"))?;
        sites = resolve_sites::resolve(&file.site, file.fleet.edges).map_err(at("[[site]]"))?;
    }
    let mut objects = Vec::new();
    for (index, table) in file.object.iter().enumerate() {
        let found = table.file.as_ref().map(|path| find_file(index, path)).transpose()?;
        objects.push(object(table, found).map_err(at(format!("object \"{}\"", table.name)))?);
    }
    let links = tree(&file.link)?;

    let mut names = Names {
        edges: file.fleet.edges,
        relays: 0,
        repeaters: 0,
        sites: &sites,
        links: &links,
        crowds: &[],
    };
    let crowds = file.crowd.iter().map(|table| {
        crowd(table, &names, &objects).map_err(at(format!("crowd \"{}\"", table.name)))
    });
    let crowds = crowds.collect::<Result<Vec<_>, _>>()?;
    let consoles: u64 = crowds.iter().map(|crowd| u64::from(crowd.consoles)).sum();
    ensure(consoles <= MAX_CONSOLES, format_args!("the limit is {MAX_CONSOLES} consoles in all"))
        .map_err(at("[[crowd]]"))?;

    let mut relays = Vec::new();
    for (index, table) in file.relay.iter().enumerate() {
        add_relays((table, false), &names, &mut relays)
            .map_err(at(format!("[[relay]] {}", index + 1)))?;
    }

    (names.crowds, names.relays) = (&crowds, relays.len() as u16);
    for (index, table) in file.repeater.iter().enumerate() {
        add_relays((table, true), &names, &mut relays)
            .map_err(at(format!("[[repeater]] {}", index + 1)))?;
    }
    names.repeaters = relays.len() as u16 - names.relays;

    let mut events = Vec::new();
    for (index, table) in file.event.into_iter().enumerate() {
        events.push(
            resolve_event::resolve(table, &names).map_err(at(format!("event {}", index + 1)))?,
        );
    }
    events.sort_by_key(|event| event.at);

    let scenario = Scenario {
        name: file.name.to_string(),
        seed: file.seed.unwrap_or(1),
        time_limit,
        fleet: file.fleet,
        sites,
        objects,
        links,
        crowds,
        relays,
        events,
        expect: file.expect,
        text: text.to_owned(),
    };
    let on_sale = scenario.provider();
    ensure(
        (1..=on_sale.fastest_line_bps).contains(&on_sale.slowest_line_bps),
        "the slowest line must be above 0, and no faster than the fastest",
    )
    .map_err(at("[fleet]"))?;
    Ok(scenario)
}

fn check_fleet(fleet: &Fleet) -> Result<(), String> {
    ensure((1..=MAX_EDGES).contains(&fleet.edges), format_args!("`edges` is 1 to {MAX_EDGES}"))?;
    ensure(fleet.port_rate.is_none_or(|rate| rate.0 > 0), "`port_rate` must be above 0")
}

fn check_names<'a>(names: impl Iterator<Item = &'a Name>) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for name in names.map(Name::as_str) {
        let is_file_name = !name.contains('/') && name != "." && name != "..";
        ensure(is_file_name, format_args!("the name {name:?} can't be used as a file name"))?;
        ensure(seen.insert(name), format_args!("the name {name:?} is used twice"))?;
    }
    ensure(!seen.is_empty(), "a scenario needs one at least")
}

fn object(table: &ObjectTable, file: Option<(u64, PathBuf)>) -> Result<Object, String> {
    let (size, file) = match (table.size, file) {
        (Some(size), None) => (size.0, None),
        (None, Some((size, path))) => (size, Some(path)),
        _ => return Err("it needs either `size` or `file`".to_owned()),
    };
    ensure(
        (1..=MAX_OBJECT_BYTES).contains(&size),
        format_args!("it has {size} bytes, and must have 1 to {MAX_OBJECT_BYTES}"),
    )?;
    let filled = share("filled", table.filled.unwrap_or(1.0))?;
    ensure(filled > 0.0, "`filled` must be above 0")?;
    ensure(table.filled.is_none() || file.is_none(), "`filled` goes with `size`, not `file`")?;
    ensure(table.channels != Some(0), "`channels` is 1 at least")?;
    ensure(
        table.publish_at.is_none() || table.release_at.is_none(),
        "it takes `publish_at` or `release_at`, not both",
    )?;
    ensure(
        table.release_at.is_none_or(|span| span.0 <= MAX_TIME_LIMIT),
        "`release_at` is 24 hours at most",
    )?;
    // A fleet's release times are whole seconds.
    let round_up = |span: Span| Duration::from_secs_f64(span.0.as_secs_f64().ceil());
    Ok(Object {
        name: table.name.clone(),
        size,
        file,
        filled,
        publish_at: table.publish_at.map(|span| span.0),
        release_at: table.release_at.map(round_up),
        channels: table.channels,
    })
}

fn add_relays(
    (table, is_repeater): (&RelayTable, bool),
    names: &Names<'_>,
    all: &mut Vec<Relay>,
) -> Result<(), String> {
    let (Copies { link, copies }, count) = (names.copies(&table.under)?, table.count.unwrap_or(1));
    let head_start = millis_unless(table.head_start, 0);
    ensure(!is_repeater || table.head_start.is_none(), "a repeater takes no `head_start`")?;
    ensure(!is_repeater || table.title_prefix.is_none(), "a repeater takes no `title_prefix`")?;
    ensure(!names.links[link].summarised, "it can't be under a summarised link")?;
    ensure(count > 0, "`count` is 1 at least")?;
    ensure(table.rate.0 > 0, "`rate` must be above 0")?;
    ensure(head_start <= MAX_TIME_LIMIT, "`head_start` is 24 hours at most")?;
    ensure(
        all.len() + copies.len() * count as usize <= MAX_RELAYS,
        format_args!("the limit is {MAX_RELAYS} relays in all, repeaters included"),
    )?;
    for copy in copies {
        let relay = Relay {
            under: LinkCopy { link, copy },
            rate_bps: table.rate.0,
            head_start,
            title_prefix: table.title_prefix.clone(),
            is_repeater,
        };
        all.extend(std::iter::repeat_n(relay, count as usize));
    }
    Ok(())
}

/// Orders the links so that each follows its parent.
fn tree(tables: &[LinkTable]) -> Result<Vec<Link>, ScenarioError> {
    let roots = tables.iter().filter(|table| table.parent.is_none()).count();
    ensure(
        roots == 1,
        format_args!("exactly one link, the backbone, has no `parent`, and here {roots} have none"),
    )
    .map_err(at("[[link]]"))?;
    let mut waiting: Vec<_> = tables.iter().collect();
    waiting.sort_by_key(|table| table.summarised);
    let mut links = Vec::new();
    while !waiting.is_empty() {
        let names =
            Names { edges: 0, relays: 0, repeaters: 0, sites: &[], links: &links, crowds: &[] };
        let parent = |table: &LinkTable| table.parent.as_ref().map(|name| names.copies(name));
        let ready = waiting.iter().position(|table| !matches!(parent(table), Some(Err(_))));
        let table = waiting.remove(ready.unwrap_or(0));
        let resolved = parent(table)
            .transpose()
            .map_err(|problem| format!("its `parent` does not lead to the backbone: {problem}"))
            .and_then(|parent| link(table, parent, &links));
        links.push(resolved.map_err(at(format!("link \"{}\"", table.name)))?);
    }
    Ok(links)
}

fn link(table: &LinkTable, parent: Option<Copies>, earlier: &[Link]) -> Result<Link, String> {
    let count = table.count.unwrap_or(1);
    let most = if table.summarised { MAX_SUMMARISED_COPIES } else { MAX_LINK_COPIES };
    ensure((1..=most).contains(&count), format_args!("`count` is 1 to {most}"))?;
    let is_below_summarised = parent.as_ref().is_some_and(|it| earlier[it.link].summarised);
    ensure(!is_below_summarised, "its `parent` can't be a summarised link")?;
    let is_plain = !table.lower_effort && parent.is_some();
    let neighbours = table.neighbours.iter().map(NeighboursTable::resolve);
    let neighbours = neighbours.collect::<Result<Vec<_>, _>>()?;
    ensure(
        !table.summarised || (is_plain && neighbours.iter().all(|it| it.control == Rival::Cubic)),
        "a summarised link needs a `parent`, has no `lower_effort`, and its neighbours use \"cubic\"",
    )?;
    ensure(parent.is_some() || count == 1, "the backbone has one copy, so its `count` must be 1")?;
    ensure(table.rate.0 > 0, "`rate` must be above 0")?;
    Ok(Link {
        name: table.name.clone(),
        parent,
        count,
        rate_bps: table.rate.0,
        delay: millis_unless(table.delay, 0),
        loss: share("loss", table.loss.unwrap_or(0.0))?,
        buffer: table.buffer.map_or(Scenario::DEFAULT_BUFFER, |span| span.0),
        lower_effort: table.lower_effort,
        neighbours,
        summarised: table.summarised,
    })
}

fn crowd(table: &CrowdTable, names: &Names<'_>, objects: &[Object]) -> Result<Crowd, String> {
    ensure(
        table.name.as_str().len() <= MAX_CROWD_NAME_BYTES,
        format_args!("a crowd's name has {MAX_CROWD_NAME_BYTES} bytes at most"),
    )?;
    ensure(table.consoles > 0, "`consoles` is 1 at least")?;
    ensure(table.line.min.0 > 0, "`line.min` must be above 0")?;
    ensure(table.line.min.0 <= table.line.max.0, "`line.min` is above `line.max`")?;
    let scale = table.disk.and_then(|disk| disk.scale);
    ensure(scale.is_none_or(|scale| (1.0..=1000.0).contains(&scale)), "`disk.scale` is 1 to 1000")?;
    let light = table.light.unwrap_or(0);
    ensure(light <= table.consoles, "`light` is more than `consoles`")?;
    let whole = table.whole.unwrap_or(table.consoles - light);
    ensure(whole <= table.consoles, "`whole` is more than `consoles`")?;
    ensure(whole <= table.consoles - light, "`whole` and `light` add up to more than `consoles`")?;
    ensure(
        whole == table.consoles
            || (line_kind(table)?.can_be_summarised()
                && !table.housemates
                && !table.repeater
                && table.disk.is_none()),
        "summary consoles take only `delay`, `loss`, `burst`, `multicast`, `bucket`, `buffer`, Wi-Fi \
         with no `basic_rate` and the settings of joins and leaves: put other homes in a crowd without `whole` or `light`",
    )?;
    ensure(!table.mirror || whole + light == 0, "with `mirror`, `whole` and `light` must be 0")?;
    ensure(table.time_left.is_none_or(|span| !span.0.is_zero()), "`time_left` must be above 0")?;
    let under = names.copies(&table.under)?;
    ensure(
        whole == 0 || !names.links[under.link].summarised,
        "under a summarised link, `whole` must be 0",
    )?;
    Ok(Crowd {
        whole,
        light,
        time_left: table.time_left.map(|span| span.0),
        name: table.name.clone(),
        under,
        consoles: table.consoles,
        wants: wants(table, objects)?,
        arrive_from: millis_unless(table.arrive.from, 0),
        arrive_over: millis_unless(table.arrive.over, 0),
        arrive_shape: table.arrive.shape,
        line_min_bps: table.line.min.0,
        line_max_bps: table.line.max.0,
        line_kind: line_kind(table)?,
        housemates: table.housemates,
        repeater: table.repeater,
        mirror: table.mirror,
        disk: table.disk,
    })
}

/// Rounds each share to consoles, and has the most wanted objects absorb the rounding.
fn wants(table: &CrowdTable, objects: &[Object]) -> Result<Vec<(usize, u32)>, String> {
    let mut wants = Vec::new();
    for (name, &wanted) in &table.wants {
        let object = objects.iter().position(|object| object.name.as_str() == name);
        let object = object.ok_or_else(|| format!("it wants {name:?}, which is not an object"))?;
        if share("wants", wanted)? > 0.0 {
            wants.push((object, share_of(wanted, table.consoles as usize) as u32));
        }
    }
    let sum: f64 = table.wants.values().sum();
    ensure(
        (sum - 1.0).abs() <= WANTS_TOLERANCE,
        format_args!("the shares in `wants` add up to {sum:.3}, not 1"),
    )?;
    ensure(wants.len() <= table.consoles as usize, "it wants more objects than it has consoles")?;
    let counted: i64 = wants.iter().map(|&(_, count)| i64::from(count)).sum();
    let mut spare = i64::from(table.consoles) - counted;
    wants.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    for (_, count) in &mut wants {
        let settled = (i64::from(*count) + spare).max(1);
        spare -= settled - i64::from(*count);
        *count = settled as u32;
    }
    Ok(wants)
}

fn millis_unless(given: Option<Span>, default: u64) -> Duration {
    given.map_or(Duration::from_millis(default), |span| span.0)
}
