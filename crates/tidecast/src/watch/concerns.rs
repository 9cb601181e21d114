//! What the person on duty should know, in words, the worst first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use tidecast_edge::admin::{Health, LinkStatus, Look, Status, TitleStatus};
use tidecast_sender::census::Histogram;

/// A link with fewer consoles says more of their homes than of itself.
const FEW_CONSOLES: u32 = 3;
/// The most links that are named.
const NAMED_LINKS: usize = 5;
/// The most troubles with titles that are named.
const NAMED_TITLES: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Bad,
    Warning,
}

/// How grave it is, what is wrong, and what to do.
pub type Concern = (Level, String, &'static str);

pub fn of(look: &Look) -> Vec<Concern> {
    let mut all = Vec::new();
    if look.status.as_ref().is_none_or(|status| !status.can_serve) {
        let action = match look.is_studio {
            true => "Tell its operator.",
            false => "Start the edges that are down, or mend the network between them.",
        };
        all.push((Level::Bad, "The fleet can't serve".into(), action));
    }
    all.extend(look.status.iter().flat_map(if look.is_studio { for_studio } else { of_fleet }));
    let mut titles = Vec::from_iter(look.titles.iter().filter(|title| !title.withdrawn));
    titles.sort_by_key(|title| Reverse((title.consoles, title.failed)));
    let mut of_parts = BTreeMap::<_, u64>::new();
    for part in titles.iter().filter(|title| title.name.is_part()) {
        *of_parts.entry(part.name.whole()).or_default() += downloads(part);
    }
    // An index or a preview counts no finished download, so its trouble is weighed against its build's.
    let of_build = |title: &TitleStatus| {
        let is_listing = title.name.is_listing(|it| of_parts.contains_key(it.as_str()));
        of_parts.get(title.name.whole()).copied().filter(|_| is_listing).unwrap_or(0)
    };
    let mut troubles = titles.into_iter().flat_map(|title| of_title(title, of_build(title)));
    all.extend(troubles.by_ref().take(NAMED_TITLES));
    if let more @ 1.. = troubles.count() {
        all.push((Level::Warning, format!("Further troubles with downloads: {more}"), ""));
    }
    all.sort_by_key(|concern| concern.0);
    all
}

fn for_studio(status: &Status) -> Vec<Concern> {
    let mut all = Vec::new();
    if let silent @ 1.. = status.edges.iter().filter(|edge| edge.report.is_none()).count() {
        let what = format!("Edges that do not answer: {silent}");
        all.push((Level::Warning, what, "Their consoles move to other edges by themselves."));
    }
    all.into_iter().chain(warnings(status)).collect()
}

fn warnings(status: &Status) -> Vec<Concern> {
    // The advice about an edge that does not answer says this already.
    let said = status.lack_of_spare().filter(|_| status.edges.iter().any(|it| it.report.is_none()));
    let waits = status.waiting_for.iter().filter(|what| said.as_ref() != Some(what));
    let waits = waits.map(|what| format!("Waiting for {what}"));
    status.warnings.iter().cloned().chain(waits).map(|it| (Level::Warning, it, "")).collect()
}

fn of_fleet(status: &Status) -> Vec<Concern> {
    let mut all = Vec::new();
    for edge in &status.edges {
        match &edge.report {
            None => {
                let action = "Its consoles move by themselves. Start it again, and stop no other.";
                all.push((Level::Bad, format!("Edge {} does not answer", edge.id), action));
            }
            Some(report) if matches!(report.health, Health::Serving | Health::Voting) => {}
            Some(report) => {
                all.push((Level::Warning, format!("Edge {}: {}", edge.id, report.condition()), ""))
            }
        }
    }
    let mut name_links = |level, what: &str, action, affected: fn(&LinkStatus) -> u64| {
        let links = status.links.iter().flatten().filter(|link| {
            link.consoles >= FEW_CONSOLES && 4 * affected(link) >= 3 * u64::from(link.consoles)
        });
        let mut names = Vec::from_iter(links.map(|link| link.name.as_str()));
        if names.len() > NAMED_LINKS {
            names.splice(NAMED_LINKS.., ["and more"]);
        }
        all.extend(
            (!names.is_empty()).then(|| (level, format!("{what} {}", names.join(", ")), action)),
        );
    };
    let action = "Check IGMP, PIM, filters and the MTU on the routers there.";
    name_links(Level::Bad, "Multicast does not reach", action, LinkStatus::without_multicast);
    let action = "Look for a fault or other traffic there, or lower the rate in the map.";
    name_links(Level::Warning, "Consoles are slowed below", action, |link| link.slowed.into());
    all.into_iter().chain(warnings(status)).collect()
}

fn downloads(title: &TitleStatus) -> u64 {
    title.consoles + title.completed + title.failed
}

/// Trouble counts once it has more than one console in a hundred, of its own and of so many `others`.
fn of_title(title: &TitleStatus, others: u64) -> impl Iterator<Item = Concern> {
    let stalled = title.crowd.as_ref().and_then(|it| it.seconds_left.buckets.get(&Histogram::MAX));
    let all = downloads(title) + others;
    let troubles = [("get nothing", stalled.copied().unwrap_or(0)), ("have failed", title.failed)];
    troubles.into_iter().filter(move |(_, count)| 100 * count > all).map(move |(what, count)| {
        (Level::Warning, format!("Downloads of {} that {what}: {count} of {all}", title.name), "")
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::view::View;
    use super::*;

    fn title(name: &str, completed: u64, failed: u64) -> TitleStatus {
        let title = json!({
            "name": name, "object": "", "bytes": 1, "channels": 1,
            "withdrawn": false, "held_by": [], "damaged_on": [], "lost": false,
            "completed": completed, "failed": failed,
        });
        serde_json::from_value(title).unwrap()
    }

    fn concerns(titles: Vec<TitleStatus>) -> String {
        let look = Look { titles, answering: 1, ..Look::default() };
        View::default().show(0, look)["concerns"].to_string()
    }

    #[test]
    fn an_indexs_failures_are_weighed_against_the_downloads_of_its_build() {
        let is_named = |failed| {
            let titles = vec![title("game", 0, failed), title("game/@0123456789abcdef", 500, 0)];
            concerns(titles).contains("have failed")
        };
        assert_eq!([1, 6].map(is_named), [false, true]);
    }

    #[test]
    fn trouble_with_the_least_busy_title_is_a_concern() {
        let others = (1..30).map(|number| title(&format!("game-{number}"), 100, 0));
        let concerns = concerns([title("game-0", 0, 3)].into_iter().chain(others).collect());
        assert!(concerns.contains("game-0 that have failed: 3 of 3"), "{concerns}");
    }
}
