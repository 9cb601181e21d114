//! The state of the whole fleet, put together from what each edge says.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use tidecast_fleet::{FleetStatus, Format};
use tidecast_sender::faults::Fault;
use tidecast_trust::{FleetDir, Heard};
use tidecast_wire::ids::{EdgeId, Name};
use tokio::time::{Instant, timeout_at};

use super::finished::Finished;
use super::link::{EDGE_WAIT, Link};
use super::protocol::{Answer, Copies, Detail, Report, Request};
use super::publish::is_studio;
use super::repeaters::Repeaters;
use super::roster::Roster;
use super::{
    EdgeReport, Error, Health, LinkStatus, RelayStatus, TitleStatus, certificates, majority,
};
use crate::StatsSnapshot;
use crate::feed;

/// How much longer than a majority the other edges may take to shake hands.
const STRAGGLER_WAIT: Duration = Duration::from_millis(400);
/// How often the edges are asked, while each round names others.
const MAX_ROUNDS: usize = 3;

/// The fleet's state. Its bytes and its titles' downloads include those of edges that are down.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Whether most of its voters are well, and an edge admits consoles.
    pub can_serve: bool,
    /// Why its archive can't be used, by an edge that finds it so.
    pub archive_fault: Option<String>,
    /// The format of its history, which rises once every edge has been upgraded.
    pub format: Option<Format>,
    /// Entries of its history that are not yet confirmed.
    pub unconfirmed: u64,
    /// Whether it lacks changes that the folder's copy of the history has, if that was [compared](Self::add_findings).
    pub has_lost_changes: bool,
    /// Whether it can serve, and waits for nothing.
    pub ready: bool,
    /// The edges that are catching up or filling, those that it can't do without, the titles with too
    /// few copies, the relays that lack one, and the repeaters that a release lacks, in words.
    pub waiting_for: Vec<String>,
    /// What the operator should know, though the fleet does not wait for it.
    pub warnings: Vec<String>,
    /// The edges that vote.
    pub voters: Vec<EdgeId>,
    /// The edge that coordinates the fleet, if it answered.
    pub leader: Option<EdgeId>,
    /// The sequence number of the keys in use.
    pub key_epoch: Option<u64>,
    /// Channels being sent.
    pub channels: u64,
    /// Consoles connected.
    pub connections: u64,
    /// Consoles on one channel or more.
    pub members: u64,
    /// Those that wait for a title's release.
    pub waiting: u64,
    /// Bytes that the edges sent to consoles, through restarts.
    pub sent_bytes: u64,
    /// Bytes that consoles received, which is what unicast alone would have sent.
    pub delivered_bytes: u64,
    /// The difference: what multicast kept off the backbone.
    pub backbone_saved_bytes: u64,
    /// Every edge in the operator's folder.
    pub edges: Vec<EdgeStatus>,
    /// Every title, by name.
    pub titles: Vec<TitleStatus>,
    /// Every relay in the map.
    pub relays: Vec<RelayStatus>,
    /// The map's repeaters.
    pub repeaters: Repeaters,
    /// If they were asked for, the links that have had consoles, worst first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub links: Option<Vec<LinkStatus>>,
    #[serde(skip)]
    pub(super) roster: Roster,
    #[serde(skip)]
    pub(super) heard: Heard,
    #[serde(skip)]
    finished: Finished,
}

/// One edge, as the operator finds it.
#[derive(Clone, Debug, Serialize)]
pub struct EdgeStatus {
    /// Which.
    pub id: EdgeId,
    /// Where it was asked.
    pub address: SocketAddr,
    /// What it said.
    pub report: Option<EdgeReport>,
    /// Why it said nothing.
    pub error: Option<String>,
}

impl Status {
    /// Adds what only the folder shows: how its history compares, and the old archives that lack a mark.
    pub fn add_findings(&mut self, comparison: Option<&Error>, unmarked: &[String]) {
        self.has_lost_changes = comparison.is_some_and(Error::is_loss);
        self.ready &= comparison.is_none();
        let lead = if self.has_lost_changes { "" } else { "can't look for lost changes: " };
        self.warnings.extend(comparison.map(|error| format!("{lead}{error}")));
        self.warnings.extend_from_slice(unmarked);
    }

    /// Whether an edge is in touch with a majority, which alone can name the end of the history.
    pub fn has_majority(&self) -> bool {
        self.roster.is_current
    }

    /// Whether an edge takes consoles and its vote counts.
    pub(super) fn is_dependable(&self, edge: EdgeId) -> bool {
        self.report(edge).is_some_and(|report| {
            report.health.takes_consoles()
                && report.fleet.is_settled
                && !report.faults.contains_key(Fault::LogFailing.name())
        })
    }

    /// Whether each of two edges says that the other answers it. An edge is in touch with itself.
    pub(super) fn are_in_touch(&self, one: EdgeId, other: EdgeId) -> bool {
        let hears = |from, to| self.report(from).is_some_and(|it| it.fleet.reachable.contains(&to));
        one == other || (hears(one, other) && hears(other, one))
    }

    /// Whether an edge is meant to have titles. One that is down is taken to be.
    pub(super) fn keeps_titles(&self, edge: EdgeId) -> bool {
        self.report(edge).is_none_or(|report| !report.fleet.only_votes)
    }

    /// Whether an edge answers, and its disk lacks an update of the feed that is confirmed.
    pub(super) fn lacks_feed(&self, edge: EdgeId) -> bool {
        let mut reports = self.edges.iter().flat_map(|it| &it.report);
        self.report(edge).is_some_and(|own| {
            reports.any(|other| match (&own.feed_state, &other.feed_state) {
                (Some(own), Some(other)) => own.lacks_what(other),
                _ => other.feed > own.feed,
            })
        })
    }

    /// Whether it lists a title, which has enough good copies or needs none.
    pub fn is_stored(&self, name: &Name) -> bool {
        self.titles.iter().any(|title| title.name == *name && self.copies_lacking(title).is_none())
    }

    fn copies_lacking(&self, title: &TitleStatus) -> Option<String> {
        let (members, name) = (self.members(), title.name.as_str());
        let needed = majority(members.iter().filter(|edge| self.keeps_titles(**edge)).count());
        let copies = title.sound_on().filter(|edge| members.contains(edge)).count();
        match title.lost {
            _ if title.withdrawn => None,
            true => Some(format!("{name:?} to be published again, as no edge has a good copy")),
            false if copies >= needed => None,
            false => Some(format!("{needed} good copies of {name:?}, which has {copies}")),
        }
    }

    pub(super) fn describe(&self, edge: EdgeId) -> String {
        match self.report(edge) {
            Some(report) => format!("edge {edge} is in the state {:?}", report.condition()),
            None => format!("edge {edge} does not answer"),
        }
    }

    fn report(&self, edge: EdgeId) -> Option<&EdgeReport> {
        self.edges.iter().find(|status| status.id == edge)?.report.as_ref()
    }

    /// Adds what no edge that answered has counted as its own: the totals of the others, and the finished downloads.
    pub(super) fn complete_totals(&mut self, absent: &Copies) {
        absent.add_to(&mut self.titles);
        let missed_bytes = self.finished.add_to_titles(&mut self.titles);
        self.delivered_bytes = self.delivered_bytes.saturating_add(missed_bytes);
        self.titles.iter_mut().for_each(TitleStatus::forecast);
        if let Some(links) = &mut self.links {
            self.finished.add_to_links(links);
            absent.add_to_links(links);
        }
        for totals in absent.edges.values() {
            self.sent_bytes = self.sent_bytes.saturating_add(totals.sent_bytes);
            self.delivered_bytes = self.delivered_bytes.saturating_add(totals.delivered_bytes);
        }
        self.backbone_saved_bytes = self.delivered_bytes.saturating_sub(self.sent_bytes);
    }

    /// The homes of a relay that lacks a title fall on the backbone, so the fleet waits for its relays.
    fn add_relays(&mut self, relays: Vec<RelayStatus>) {
        let mut awaited = relays.iter().filter_map(|it| Some((it, it.awaited_title.as_ref()?)));
        if let Some((relay, title)) = awaited.next() {
            let need = match &relay.state {
                None => "come up with",
                Some(state) if relay.titles_missing <= state.titles_left_out => "get room for",
                Some(_) => "fetch",
            };
            let others = match awaited.count() {
                0 => String::new(),
                others => format!(", and {others} more of the relays"),
            };
            let (relay, title) = (relay.name.as_str(), title.as_str());
            self.waiting_for.push(format!("the relay {relay:?} to {need} {title:?}{others}"));
            self.ready = false;
        }
        let states = || relays.iter().filter_map(|relay| relay.state.as_ref());
        let down = ("are down", relays.len() - states().count());
        let full =
            ("have no room for a title", states().filter(|it| it.titles_left_out > 0).count());
        let failing = ("can't write to their disks", states().filter(|it| it.disk_failing).count());
        for (trouble, count) in [down, full, failing].into_iter().filter(|(_, count)| *count > 0) {
            self.warnings.push(format!("relays that {trouble}: {count} of {}", relays.len()));
        }
        self.relays = relays;
    }

    fn add_repeaters(&mut self, repeaters: Repeaters) {
        self.warnings.extend(repeaters.warning());
        if let Some(awaited) = repeaters.awaited() {
            self.waiting_for.push(awaited);
            self.ready = false;
        }
        self.repeaters = repeaters;
    }

    /// An edge that is down is not waited for, as long as the fleet could lose another and a majority
    /// has every title.
    fn shortcomings(&self) -> Vec<String> {
        let edges = self.edges.iter().filter_map(|edge| match edge.report.as_ref()?.health {
            Health::CatchingUp => Some(format!("edge {} to catch up", edge.id)),
            Health::Expired => {
                Some(format!("the operator to renew edge {}'s certificate", edge.id))
            }
            Health::Filling => Some(format!("edge {} to fetch its titles", edge.id)),
            _ if self.lacks_feed(edge.id) => Some(format!("edge {} to fetch the feed", edge.id)),
            _ => None,
        });
        let titles = self.titles.iter().filter_map(|title| self.copies_lacking(title));
        let mut reports = self.edges.iter().flat_map(|edge| &edge.report);
        let key = reports.any(|it| it.health == Health::NoTokenKey).then(|| {
            "the operator to add a token key, as it trusts none: see `tidecast token-key`".into()
        });
        let edges = self.split().into_iter().chain(key).chain(edges);
        let spare = self.lack_of_spare().filter(|_| edges.clone().next().is_none());
        edges.chain(spare).chain(titles).collect()
    }

    /// The voters, and the other edges that have joined. One that is down may have lost its vote.
    fn members(&self) -> BTreeSet<EdgeId> {
        let settled = self.best_view().into_iter().flat_map(|view| &view.sites);
        settled.map(|(edge, _)| edge).chain(&self.voters).copied().collect()
    }

    fn best_view(&self) -> Option<&FleetStatus> {
        let views = self.edges.iter().filter_map(|edge| Some(&edge.report.as_ref()?.fleet));
        views.max_by_key(|view| authority(view))
    }

    /// Which edges are in which fleet, if they are not all in one.
    fn split(&self) -> Option<String> {
        let mut fleets = BTreeMap::<_, BTreeSet<_>>::new();
        for view in self.edges.iter().filter_map(|edge| Some(&edge.report.as_ref()?.fleet)) {
            view.fleet_id
                .iter()
                .for_each(|id| _ = fleets.entry(id).or_default().insert(view.edge.0));
        }
        let groups = Vec::from_iter(fleets.values().map(|edges| format!("{edges:?}")));
        (groups.len() > 1).then(|| {
            format!("the operator, as the edges {} are separate fleets", groups.join(" and "))
        })
    }

    /// What must mend before another edge can stop, if the stop of some one would leave no majority in touch.
    pub fn lack_of_spare(&self) -> Option<String> {
        let up = || self.voters.iter().copied().filter(|&id| self.is_dependable(id));
        let views = self.edges.iter().filter_map(|it| Some(&it.report.as_ref()?.fleet));
        let leaving = BTreeSet::from_iter(views.filter(|it| it.current).flat_map(|it| &it.leaving));
        let staying =
            Vec::from_iter(self.voters.iter().copied().filter(|id| !leaving.contains(id)));
        // The fleet needs most of its voters now, and once the removals that wait are confirmed.
        let can_stop = |edge| {
            [&self.voters, &staying].into_iter().all(|voters| {
                let rest = || up().filter(move |other| *other != edge && voters.contains(other));
                let reach = |one| rest().filter(|other| self.are_in_touch(one, *other)).count();
                rest().any(|one| reach(one) >= majority(voters.len()))
            })
        };
        let absent = self.members().into_iter().filter(|id| match self.voters.contains(id) {
            true => !self.is_dependable(*id),
            false => self.report(*id).is_none(),
        });
        let causes = Vec::from_iter(absent.map(|id| self.describe(id)).chain(self.cut_path()));
        (!causes.is_empty() && (up().next().is_none() || !up().all(can_stop)))
            .then(|| format!("an edge to spare, so stop no other: {}", causes.join("; ")))
    }

    fn cut_path(&self) -> Option<String> {
        let up = || self.voters.iter().copied().filter(|&id| self.is_dependable(id));
        let mut pairs = up().flat_map(|one| up().map(move |other| (one, other)));
        let (one, other) = pairs.find(|&(one, other)| !self.are_in_touch(one, other))?;
        Some(format!("edges {one} and {other} both serve, but can't reach each other"))
    }

    /// Only an edge of the later build knows which edges the fleet waits for.
    fn unfinished_upgrade(&self) -> Option<String> {
        let views = self.edges.iter().filter_map(|edge| Some(&edge.report.as_ref()?.fleet));
        let awaited = views.filter(|view| view.current).map(|view| &view.edges_to_upgrade);
        let fewest = awaited.filter(|edges| !edges.is_empty()).min_by_key(|edges| edges.len())?;
        let edges = Vec::from_iter(fewest.iter().map(|edge| format!("edge {edge}"))).join(", ");
        Some(format!(
            "changes that need the next format of the history are refused until you upgrade and start {edges}"
        ))
    }

    /// A console that finds no room asks every edge in turn, so the sum of their queues may count it twice.
    fn full_edges(&self) -> Option<String> {
        let queue = |edge: &EdgeStatus| Some((edge.id, edge.report.as_ref()?.stats.queued));
        let full = self.edges.iter().filter_map(queue).filter(|(_, queued)| *queued > 0);
        let full = Vec::from_iter(full.map(|(id, queued)| format!("{queued} at edge {id}")));
        (!full.is_empty()).then(|| {
            format!(
                "consoles are queuing for want of room or CPU: {}. Raise `max_connections`, or add cores or edges",
                full.join(", ")
            )
        })
    }

    fn risks(&self) -> Vec<String> {
        let unlisted = self.voters.iter().filter(|&&id| self.edges.iter().all(|e| e.id != id));
        let unlisted = unlisted.map(|id| format!("edge {id} votes, but this fleet.toml lacks it"));
        let reports = self.edges.iter().filter_map(|edge| edge.report.as_ref());
        let serves_ipv6 = reports.clone().any(|report| report.ipv6_address.is_some());
        let without =
            reports.filter(|r| serves_ipv6 && r.fleet.caught_up && r.ipv6_address.is_none());
        let without = without.map(|report| {
            format!(
                "edge {} has no `ipv6_address`, so its channels reach no IPv6 console",
                report.fleet.edge
            )
        });
        let best = self.best_view();
        let leaving = best.into_iter().flat_map(|view| &view.leaving);
        let leaving = leaving.filter(|id| self.report(**id).is_some()).map(|id| {
            format!("edge {id} is being removed and still votes, so keep it running for now")
        });
        let strays = best
            .into_iter()
            .flat_map(|view| &view.joining)
            .filter(|id| self.report(**id).is_none());
        let strays = strays.map(|id| {
            format!("edge {id} has not joined yet: start it, or run `tidecast remove-edge {id}`")
        });
        let archive = self.archive_fault.iter().map(|fault| format!("{fault}. Until that is mended, changes may wait for it, and so would a fleet that lost most of its voters. If it will be down for long, move it with `tidecast seed-archive --archive PLACE`"));
        let sites = best.into_iter().flat_map(|view| &view.vital_sites);
        let lists = best.into_iter().flat_map(|view| &view.unfinished_lists).map(|rest| {
            format!(
                "a list for `{}` has {} consoles to go, up to {:?}. Unless that command is still running, run it again",
                if rest.revokes { "revoke" } else { "unrevoke" },
                rest.consoles,
                rest.last.as_str()
            )
        });
        let stranded = best.into_iter().flat_map(|view| &view.stranded_titles).map(|title| {
            format!(
                "{title}. Have it published under another name. To end this warning, then withdraw {0}, \
                 or publish or set again what is named {0} now",
                title.name
            )
        });
        archive
            .chain(self.full_edges())
            .chain(super::recent::warnings(&Vec::from_iter(
                self.edges.iter().flat_map(|it| &it.report),
            )))
            .chain(lists)
            .chain(stranded)
            .chain(self.unfinished_upgrade())
            .chain(sites.map(vital_site_warning))
            .chain(unlisted)
            .chain(strays)
            .chain(leaving)
            .chain(self.cut_path())
            .chain(without)
            .collect()
    }
}

/// What the operator is told of a site that has half of the votes or more.
pub fn vital_site_warning(site: &Name) -> String {
    format!("the loss of the site {site} would stop the fleet, so add voters at other sites")
}

/// Asks the folder's edges, and any others that they name. A studio is told less.
pub(super) async fn gather(fleet: &FleetDir, links: bool, detail: Detail) -> Status {
    let request = &match is_studio(fleet) {
        true => Request::Figures {},
        false => certificates::report_request(fleet, links, detail),
    };
    let ask = async |(edge, link): (EdgeId, Answer<Link>)| {
        (edge, async { link?.ask::<Report>(request, EDGE_WAIT).await }.await)
    };
    let noted_feed = feed::note::read(fleet);
    let (mut fleet, mut replies) = (fleet.clone(), BTreeMap::new());
    for _ in 0..MAX_ROUNDS {
        replies = BTreeMap::from_iter(join_all(connect(&fleet).await.into_iter().map(ask)).await);
        if !roster(&replies).apply_to(&mut fleet) {
            break;
        }
    }
    let absent =
        Copies::of_absent(fleet.clone(), answering(&replies), roster(&replies).members.removed)
            .await;
    let mut status = assemble(&fleet, &replies, links);
    status.complete_totals(&absent);
    let feeds = status
        .edges
        .iter()
        .filter_map(|it| Some((it.id, it.report.as_ref()?.feed_state.as_ref()?)));
    status.warnings.extend(feed::warnings(&Vec::from_iter(feeds), noted_feed));
    status
}

fn roster(replies: &BTreeMap<EdgeId, Answer<Report>>) -> Roster {
    let best = replies.values().flatten().max_by_key(|report| authority(&report.edge.fleet));
    best.map_or_else(Roster::default, |report| Roster {
        members: report.members.clone(),
        is_current: report.edge.fleet.current,
    })
}

pub(super) fn answering<T>(replies: &BTreeMap<EdgeId, Answer<T>>) -> Vec<EdgeId> {
    replies.iter().filter(|(_, reply)| reply.is_ok()).map(|(edge, _)| *edge).collect()
}

pub(super) fn assemble(
    fleet: &FleetDir,
    replies: &BTreeMap<EdgeId, Answer<Report>>,
    links: bool,
) -> Status {
    let reports = Vec::from_iter(replies.values().flatten());
    let heard = certificates::heard(fleet, &reports);
    let warnings = certificates::review(fleet, &heard, &reports);
    let titles = merge_titles(replies.values().flatten().collect());
    let relays = best_known_relays(replies.values().flatten());
    let lists = replies.values().flatten().map(|report| report.links.clone());
    let links = links.then(|| LinkStatus::merge(lists));
    let edges = fleet.admin_addresses().into_iter().map(|(id, address)| {
        let (report, error) = match replies.get(&id) {
            Some(Ok(report)) => (Some(report.edge.clone()), None),
            Some(Err(failure)) => (None, Some(failure.to_string())),
            None => (None, Some("no answer".into())),
        };
        EdgeStatus { id, address, report, error }
    });
    let mut status =
        Status { links, heard, roster: roster(replies), ..summarise(edges.collect(), titles) };
    reports.iter().for_each(|report| status.finished.keep_greater(&report.finished));
    status.warnings.extend(warnings);
    status.add_relays(relays);
    status.add_repeaters(merge_repeaters(&reports));
    status
}

/// Finds out which edges are up before any is asked, since their reports may fill the operator's line.
async fn connect(fleet: &FleetDir) -> Vec<(EdgeId, Answer<Link>)> {
    let dial = |edge| async move { (edge, Link::connect(fleet, edge).await) };
    let mut dialled: FuturesUnordered<_> = fleet.edges().iter().map(|edge| dial(edge.id)).collect();
    let (mut links, mut deadline) = (Vec::new(), Instant::now() + EDGE_WAIT);
    while let Ok(Some(link)) = timeout_at(deadline, dialled.next()).await {
        links.push(link);
        if links.iter().filter(|(_, link)| link.is_ok()).count() >= majority(fleet.edges().len()) {
            deadline = deadline.min(Instant::now() + STRAGGLER_WAIT);
        }
    }
    links
}

/// Ranks edges by how far their logs speak for the fleet. Length alone does not show that, since an
/// edge that is cut off may have a longer log of another history.
fn authority(view: &FleetStatus) -> impl Ord + use<> {
    (view.current, view.caught_up, view.applied)
}

/// The relays as the edge that hears of most has them. One that has just started knows of few.
fn best_known_relays<'a>(reports: impl Iterator<Item = &'a Report>) -> Vec<RelayStatus> {
    let up = |report: &&Report| {
        (
            report.edge.fleet.current,
            report.relays.iter().filter(|relay| relay.state.is_some()).count(),
            report.edge.fleet.applied,
        )
    };
    reports.max_by_key(up).map(|report| report.relays.clone()).unwrap_or_default()
}

/// The repeaters by the edges that probe them. One that is cut off may have an old map, and one that lacks an address
/// family probes only some, so those count only if none is better off.
fn merge_repeaters(reports: &[&Report]) -> Repeaters {
    let findings =
        reports.iter().filter_map(|it| Some((it.edge.fleet.current, it.repeaters.as_ref()?)));
    let rank = |(is_current, found): &(bool, &Repeaters)| (*is_current, found.listed);
    let Some(best) = findings.clone().max_by_key(rank) else { return Repeaters::default() };
    let as_good = findings.filter(|it| rank(it) == rank(&best));
    as_good.fold(best.1.clone(), |all, (_, found)| all.merged(found))
}

/// The titles as the edge with most authority has them, with every edge's copies.
fn merge_titles(mut reports: Vec<&Report>) -> Vec<TitleStatus> {
    reports.sort_by_key(|report| authority(&report.edge.fleet));
    add_up(reports.into_iter().map(|report| &report.titles).collect())
}

/// The titles of the last list, with the copies and counts of all.
fn add_up(mut lists: Vec<&Vec<TitleStatus>>) -> Vec<TitleStatus> {
    let listed = lists.pop().into_iter().flatten();
    let mut titles: BTreeMap<Name, _> = listed.map(|it| (it.name.clone(), it.clone())).collect();
    for title in lists.into_iter().flatten() {
        if let Some(known) = titles.get_mut(&title.name).filter(|it| it.object == title.object) {
            known.held_by.extend(&title.held_by);
            known.damaged_on.extend(&title.damaged_on);
            known.lost |= title.lost;
            known.add_consoles(title);
        }
    }
    for title in titles.values_mut() {
        title.held_by.sort();
        title.damaged_on.sort();
        // An edge that could not reach the last good copy is wrong.
        title.lost = title.lost && title.sound_on().count() == 0;
    }
    titles.into_values().collect()
}

fn summarise(edges: Vec<EdgeStatus>, titles: Vec<TitleStatus>) -> Status {
    let reports = || edges.iter().filter_map(|edge| edge.report.as_ref());
    let sum = |figure: fn(&StatsSnapshot) -> u64| reports().map(|r| figure(&r.stats)).sum::<u64>();
    let best = reports().map(|report| &report.fleet).max_by_key(|view| authority(view));
    let is_as_good = |view: &FleetStatus| {
        best.is_some_and(|best| (&best.fleet_id, best.current) == (&view.fleet_id, view.current))
    };
    let views = || reports().map(|r| &r.fleet).filter(|it| is_as_good(it));
    // A leader that has been cut off goes on saying that it leads, but in an older term.
    let newest = views().max_by_key(|view| (view.group, view.term, view.leader == Some(view.edge)));
    let voters = best.map(|view| view.voters.clone()).unwrap_or_default();
    // A change of voters may wait for days. The edge that gains or loses its vote by it takes no consoles meanwhile.
    let is_between = |view: &FleetStatus| {
        view.current && view.voter_sets.iter().any(|set| !set.contains(&view.edge))
    };
    let serving = reports().filter(|r| r.health.takes_consoles() || is_between(&r.fleet));
    let serving = serving.filter(|report| is_as_good(&report.fleet));
    let serving = serving.filter(|report| voters.contains(&report.fleet.edge));
    let archive_fault = reports().find_map(|EdgeReport { fleet, .. }| {
        Some(format!("on edge {}, {}", fleet.edge, fleet.archive_fault.as_ref()?))
    });
    let admits = reports().any(|r| r.health.admits_consoles() && is_as_good(&r.fleet));
    let can_serve = admits && serving.count() >= majority(voters.len());
    let sent_bytes = sum(StatsSnapshot::total_sent_bytes);
    let delivered_bytes = sum(StatsSnapshot::total_delivered_bytes);
    let status = Status {
        can_serve,
        archive_fault,
        unconfirmed: best.map_or(0, |view| view.applied.saturating_sub(view.confirmed)),
        format: best.filter(|view| view.applied > 0).map(|view| view.format),
        has_lost_changes: false,
        ready: false,
        waiting_for: Vec::new(),
        warnings: Vec::new(),
        voters,
        leader: newest.and_then(|view| view.leader.filter(|&leader| leader == view.edge)),
        key_epoch: views().filter_map(|view| view.epoch).max(),
        channels: sum(|stats| stats.channels_sending),
        connections: sum(|stats| stats.connections),
        members: sum(|stats| stats.members),
        waiting: sum(|stats| stats.waiting),
        sent_bytes,
        delivered_bytes,
        backbone_saved_bytes: delivered_bytes.saturating_sub(sent_bytes),
        edges,
        titles,
        relays: Vec::new(),
        repeaters: Repeaters::default(),
        links: None,
        roster: Roster::default(),
        heard: Heard::default(),
        finished: Finished::default(),
    };
    let (waiting_for, warnings) = (status.shortcomings(), status.risks());
    Status { ready: can_serve && waiting_for.is_empty(), waiting_for, warnings, ..status }
}

#[cfg(test)]
pub(super) mod tests;
