//! What the person on duty should know, in words, the worst first.

use serde::Serialize;
use tidecast_edge::admin::{Health, LinkStatus, Look, Status, TitleStatus};
use tidecast_sender::census::Histogram;

/// A link with fewer consoles says more of their homes than of itself.
const FEW_CONSOLES: u32 = 3;
/// The most links that are named.
const NAMED_LINKS: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Bad,
    Warning,
}

/// How grave it is, what is wrong, and what to do.
pub type Concern = (Level, String, &'static str);

pub fn of(look: &Look, titles: &[&TitleStatus]) -> Vec<Concern> {
    let mut all = match (&look.status, look.failures.len()) {
        (Some(status), _) => of_fleet(status),
        (None, 0) => Vec::new(),
        (None, silent) => {
            let what = format!("Edges that do not answer: {silent}");
            vec![(Level::Warning, what, "Their consoles move to other edges by themselves.")]
        }
    };
    all.extend(titles.iter().flat_map(|title| of_title(title)));
    all.sort_by_key(|concern| concern.0);
    all
}

fn of_fleet(status: &Status) -> Vec<Concern> {
    let mut all = Vec::new();
    if !status.can_serve {
        let action = "Start the edges that are down, or mend the network between them.";
        all.push((Level::Bad, "The fleet can't serve".into(), action));
    }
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
    // The advice about an edge that does not answer says this already.
    let said = status.lack_of_spare().filter(|_| status.edges.iter().any(|it| it.report.is_none()));
    let waits = status.waiting_for.iter().filter(|what| said.as_ref() != Some(what));
    let waits = waits.map(|what| format!("Waiting for {what}"));
    all.extend(status.warnings.iter().cloned().chain(waits).map(|it| (Level::Warning, it, "")));
    all
}

/// Trouble counts once it has more than one console in a hundred.
fn of_title(title: &TitleStatus) -> impl Iterator<Item = Concern> {
    let stalled = title.crowd.as_ref().and_then(|it| it.seconds_left.buckets.get(&Histogram::MAX));
    let all = title.consoles + title.completed + title.failed;
    let troubles = [("get nothing", stalled.copied().unwrap_or(0)), ("have failed", title.failed)];
    troubles.into_iter().filter(move |(_, count)| 100 * count > all).map(move |(what, count)| {
        (Level::Warning, format!("Downloads of {} that {what}: {count} of {all}", title.name), "")
    })
}
