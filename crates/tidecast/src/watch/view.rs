//! The figures that the page shows. Their size does not grow with the map or the crowd.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use tidecast_edge::admin::{Health, LinkStatus, Look, RelayStatus, Repeaters, Status, TitleStatus};
use tidecast_sender::census::Histogram;
use tidecast_trust::units::Size;
use tidecast_wire::ids::Name;

use super::concerns;
use super::curve::Curve;

/// The most titles, links and relays that are shown.
const TITLES: usize = 20;
const ROWS: usize = 10;

#[derive(Default)]
pub struct View {
    /// The last look in which an edge answered, and its time.
    latest: Option<(Look, u64)>,
    /// Each title's consoles that have arrived, and those that have finished.
    crowds: BTreeMap<Name, Curve>,
    /// The rates at which consoles receive, and at which edges send.
    load: Curve,
}

impl View {
    /// Takes in a look at `now`, in seconds since 1970.
    pub fn show(&mut self, now: u64, look: Look) -> Value {
        let outage = look.failures.first().filter(|_| look.answering == 0).cloned();
        if outage.is_none() {
            self.extend_curves(now, &look);
            self.latest = Some((look, now));
        }
        let Some((look, at)) = &self.latest else { return json!({ "outage": outage }) };
        let titles = busiest(look);
        json!({
            "at": at,
            "age": now.saturating_sub(*at),
            "outage": outage,
            "concerns": concerns::of(look),
            "titles": Vec::from_iter(titles.iter().map(|it| title(it, &self.crowds[&it.name]))),
            "fleet": look.status.as_ref().filter(|_| !look.is_studio).map(|status| fleet(status, &self.load)),
        })
    }

    fn extend_curves(&mut self, now: u64, look: &Look) {
        let mut earlier = std::mem::take(&mut self.crowds);
        for title in busiest(look) {
            let mut curve = earlier.remove(&title.name).unwrap_or_default();
            curve.push([now, arrived(title), title.completed]);
            self.crowds.insert(title.name.clone(), curve);
        }
        let crowds = look.titles.iter().filter_map(|title| title.crowd.as_ref());
        let delivered_bps = crowds.map(|crowd| crowd.delivered_bps.total()).sum();
        self.load.push([now, delivered_bps, look.sent_bps.unwrap_or(0)]);
    }
}

fn busiest(look: &Look) -> Vec<&TitleStatus> {
    let parts = look.titles.iter().filter(|it| it.name.is_part());
    let builds = BTreeSet::from_iter(parts.map(|it| it.name.whole()));
    // A console that has a build's index has only begun, so an index counts only while it holds some up.
    let has_crowd =
        |title: &TitleStatus| match title.name.is_listing(|it| builds.contains(it.as_str())) {
            true => title.waiting() + title.failed > 0,
            false => arrived(title) > 0,
        };
    let mut titles = Vec::from_iter(look.titles.iter().filter(|it| !it.withdrawn && has_crowd(it)));
    titles.sort_by_key(|it| Reverse((it.consoles + it.waiting(), it.completed + it.failed)));
    titles.truncate(TITLES);
    titles
}

fn arrived(title: &TitleStatus) -> u64 {
    title.waiting() + title.consoles + title.completed + title.failed
}

fn title(title: &TitleStatus, curve: &Curve) -> Value {
    let crowd = title.crowd.clone().unwrap_or_default();
    let median_and = |share, of: &Histogram| [of.quantile(0.5), of.quantile(share)];
    let label = match title.name.is_part() {
        true => format!("{}: its download of {}", title.name.whole(), Size(title.bytes)),
        false => title.name.to_string(),
    };
    json!({
        "name": title.name,
        "label": label,
        "bytes": title.bytes,
        "release_at": title.release_at,
        "waiting": crowd.waiting,
        "downloading": title.consoles,
        "completed": title.completed,
        "failed": title.failed,
        "seconds_left": title.seconds_left,
        "rates_bps": median_and(0.01, &crowd.rates_bps),
        "seconds_taken": median_and(0.99, &crowd.seconds_taken),
        "delivered_bytes": crowd.delivered_bytes.named(),
        "curve": curve.points,
    })
}

fn fleet(status: &Status, load: &Curve) -> Value {
    let reports = status.edges.iter().filter_map(|edge| edge.report.as_ref());
    let sites = BTreeMap::from_iter(reports.flat_map(|report| report.fleet.sites.clone()));
    let edges = status.edges.iter().map(|edge| {
        let health = edge.report.as_ref().map(|report| report.health);
        json!({
            "id": edge.id,
            "site": sites.get(&edge.id),
            "health": health.map(|health| health.to_string()),
            "is_well": matches!(health, Some(Health::Serving | Health::Voting)),
            "consoles": edge.report.as_ref().map(|report| report.stats.connections),
        })
    });
    let mut relays = Vec::from_iter(&status.relays);
    relays.sort_by_key(|it| {
        let percent = it.state.as_ref().map(|state| state.sent_bps / (it.rate_bps / 100).max(1));
        percent.map(|percent| Reverse((it.titles_missing > 0, percent)))
    });
    let Repeaters { listed, down, unheard, .. } = &status.repeaters;
    let links = status.links.iter().flatten().filter(|link| link.consoles > 0);
    json!({
        "edges": Vec::from_iter(edges),
        "links": Vec::from_iter(links.take(ROWS).map(link)),
        "relays": Vec::from_iter(relays.iter().copied().take(ROWS).map(relay)),
        "relays_up": [relays.iter().filter(|it| it.state.is_some()).count(), relays.len()],
        "repeaters_down": Vec::from_iter(down.iter().take(ROWS)),
        "repeaters_up": [listed.saturating_sub(down.len() + unheard.len()), *listed],
        "archive_fault": status.archive_fault,
        "unconfirmed": status.unconfirmed,
        "load": load.points,
    })
}

fn link(link: &LinkStatus) -> Value {
    let cause = link.missing_because.iter().max_by_key(|(_, count)| **count);
    json!({
        "name": link.name,
        "consoles": link.consoles,
        "without_multicast": link.without_multicast(),
        "cause": cause.map(|(cause, _)| cause.to_string()),
        "slowed": link.slowed,
        "fill": link.fill(),
    })
}

fn relay(relay: &RelayStatus) -> Value {
    json!({
        "name": relay.name,
        "link": relay.link,
        "consoles": relay.state.as_ref().map(|state| state.consoles),
        "sent_bps": relay.state.as_ref().map(|state| state.sent_bps),
        "titles_missing": relay.titles_missing,
    })
}
