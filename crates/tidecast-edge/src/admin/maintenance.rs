//! Keeps an operator from taking out an edge that the fleet's majority or a title depends on.
//!
//! A command takes the maintenance locks of a majority of edges, checks the fleet, and keeps the
//! locks until its step shows in `status`. Any two majorities share an edge, so two operators can't
//! both be told that the fleet has an edge to spare.
//!
//! A command that is paused loses its locks along with its connections. So it connects for its step first, and then
//! makes sure of the locks. A later pause ends that connection too, before the edges give the locks to another.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use quinn::{RecvStream, SendStream};
use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;
use tokio::time::{Instant, sleep, timeout};

use super::link::{EDGE_WAIT, FLEET_WAIT, Link, RETRY, answer, within};
use super::protocol::{Answer, Detail, Done, Failure, Locked, Request};
use super::{Error, Status, majority, status};

/// How long a step waits for the fleet to be fit for it, as when a copy is nearly whole.
const SETTLE: Duration = Duration::from_secs(3);
/// A command that hangs keeps other operators out for no longer than this.
pub(super) const LONGEST_LOCK: Duration = Duration::from_secs(120);
/// How long an edge keeps a lock whose connection was lost. The command's others may have been heard 2 s later.
pub(super) const LOST_LOCK: Duration = Duration::from_secs(4);

/// How an edge is to be taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It stops, and may come back with an empty disk. The size of a majority stays the same.
    Stop,
    /// It leaves the fleet.
    Remove,
}

/// The locks of a majority of edges, for one step.
#[derive(Debug)]
pub(super) struct Locks {
    held: Vec<Lock>,
    asked: Time,
    edge: EdgeId,
    step: Step,
}

type Lock = (Link, SendStream, RecvStream);

impl Locks {
    /// Takes the locks, unless the fleet can't do without the edge.
    pub async fn for_step(fleet: &FleetDir, edge: EdgeId, step: Step) -> Result<Self, Error> {
        let (mut locks, deadline) = (Self::take(fleet, edge, step).await?, Instant::now() + SETTLE);
        while let Some(cause) =
            objection(&status::gather(fleet, false, Detail::Probed).await, edge, step)
        {
            if Instant::now() >= deadline {
                locks.release().await;
                return Err(Error::EdgeNeeded { edge, cause });
            }
            sleep(RETRY).await;
        }
        Ok(locks)
    }

    /// If they may have lapsed, takes them again and checks the fleet afresh.
    pub async fn renew(&mut self, fleet: &FleetDir) -> Result<(), Error> {
        while !self.are_held().await {
            self.release().await;
            *self = Self::for_step(fleet, self.edge, self.step).await?;
        }
        Ok(())
    }

    async fn are_held(&self) -> bool {
        let ask = async |(link, ..): &Lock| link.ask::<Done>(&Request::Ready {}, EDGE_WAIT).await;
        let answers = join_all(self.held.iter().map(ask)).await;
        !answers.is_empty()
            && answers.iter().all(|answer| matches!(answer, Ok(_) | Err(Failure::NotNow(_))))
            && tidecast_net::now() - self.asked + FLEET_WAIT < LONGEST_LOCK
    }

    /// Without this, a command that exits would keep the locks until its connections time out.
    pub async fn release(&mut self) {
        let release = |(_, mut send, mut receive): Lock| async move {
            let _ = send.finish();
            timeout(EDGE_WAIT, receive.read_to_end(0)).await
        };
        join_all(self.held.drain(..).map(release)).await;
    }

    async fn take(fleet: &FleetDir, edge: EdgeId, step: Step) -> Result<Self, Error> {
        let deadline = Instant::now() + FLEET_WAIT;
        loop {
            let mut asked: FuturesUnordered<_> =
                fleet.edges().iter().map(|peer| lock(fleet, peer.id)).collect();
            let mut locks = Self { held: Vec::new(), asked: tidecast_net::now(), edge, step };
            let (mut given, mut rival, mut refusal) = (Vec::new(), None, None);
            while let Some(outcome) = asked.next().await {
                match outcome {
                    Ok((giver, Locked { voters }, lock)) => {
                        locks.held.push(lock);
                        given.push(giver);
                        let votes = voters.iter().filter(|voter| given.contains(voter)).count();
                        if votes >= majority(voters.len()) {
                            return Ok(locks);
                        }
                    }
                    Err(Failure::NotNow(cause)) => rival = Some(cause),
                    Err(Failure::Refused(cause)) => refusal = Some(cause),
                    Err(_) => {}
                }
            }
            locks.release().await;
            if let Some(cause) = refusal.filter(|_| given.is_empty() && rival.is_none()) {
                return Err(Error::Refused(cause));
            }
            if rival.is_none() || Instant::now() >= deadline {
                let cause = rival.unwrap_or("fewer than a majority of the edges answer".into());
                return Err(Error::EdgeNeeded { edge, cause });
            }
            // Rivals that split the locks between them must not meet again.
            sleep(RETRY.mul_f64(rand::random_range(0.5..2.5))).await;
        }
    }
}

async fn lock(fleet: &FleetDir, edge: EdgeId) -> Answer<(EdgeId, Locked, Lock)> {
    let link = Link::connect(fleet, edge).await?;
    within(EDGE_WAIT, async {
        let (send, mut receive) = link.start(&Request::Lock {}).await?;
        Ok((edge, answer(&mut receive).await?, (link, send, receive)))
    })
    .await
}

/// Why the fleet can't do without an edge, now or once the changes that wait for its archive are confirmed.
fn objection(status: &Status, edge: EdgeId, step: Step) -> Option<String> {
    if status.voters.is_empty() {
        return Some("no edge that has the fleet's log answers".into());
    }
    let views = status.edges.iter().filter_map(|it| Some(&it.report.as_ref()?.fleet));
    let views = views.filter(|view| view.current);
    let leaving = BTreeSet::from_iter(views.clone().flat_map(|view| &view.leaving).copied());
    let last_set = &BTreeSet::from_iter(status.voters.iter().copied()) - &leaving;
    let is_going = |voter: &EdgeId| *voter == edge || leaving.contains(voter);
    let stays = |voter: &&EdgeId| !is_going(voter) && status.is_dependable(**voter);
    let needed_of = |set: &BTreeSet<EdgeId>| match step {
        Step::Stop => majority(set.len()),
        Step::Remove => majority(set.iter().filter(|voter| !is_going(voter)).count()),
    };
    // No vote moves while the archive is down, so a removal is then no more than a stop.
    let is_frozen = step == Step::Remove && status.archive_fault.is_some();
    for set in BTreeSet::from_iter(views.flat_map(|view| &view.voter_sets).chain([&last_set])) {
        let staying = Vec::from_iter(set.iter().filter(stays));
        let needed = if is_frozen { majority(set.len()) } else { needed_of(set) };
        if staying.len() < needed {
            let describe = |voter: &EdgeId| match leaving.contains(voter) {
                true => format!("; edge {voter} is being removed"),
                false => format!("; {}", status.describe(*voter)),
            };
            let absent = set.union(&leaving).filter(|voter| **voter != edge && !stays(voter));
            let (absent, left) = (String::from_iter(absent.map(describe)), staying.len());
            let until = if is_frozen { " until the archive is back" } else { "" };
            return Some(format!(
                "a majority takes {needed} edges{until}, and {left} would be left{absent}"
            ));
        }
        // An edge serves only while it is in touch with a majority itself.
        let reach = |one| staying.iter().filter(|&&&other| status.are_in_touch(one, other)).count();
        if let Some(stranded) = staying.iter().find(|&&&one| reach(one) < needed) {
            return Some(format!(
                "edge {stranded} would have no majority, as some of the others can't reach each other"
            ));
        }
    }
    let mut all = status.edges.iter().map(|it| &it.id);
    let is_last = !all.any(|it| stays(&it) && status.keeps_titles(*it));
    if is_last && status.is_dependable(edge) && status.keeps_titles(edge) {
        return Some("no edge that serves would be left".into());
    }
    let lacking = last_set.iter().filter(stays).filter(|it| status.lacks_feed(**it));
    if !status.lacks_feed(edge)
        && let Some(other) = lacking.clone().next()
        && last_set.iter().filter(stays).count() - lacking.count() < needed_of(&last_set)
    {
        return Some(format!("edge {other} has yet to fetch the feed"));
    }
    let (others, needed) =
        (|| last_set.iter().filter(|voter| **voter != edge), needed_of(&last_set));
    status.titles.iter().filter(|title| !title.withdrawn).find_map(|title| {
        let needed = match () {
            // As many as a publish insists on.
            () if title.held_by.contains(&edge) => {
                needed.min(others().filter(|it| status.keeps_titles(**it)).count()).max(1)
            }
            // It says that it has no copy.
            () if status.is_dependable(edge) => 0,
            // It is down, and may have the last.
            () => 1,
        };
        let left = title.sound_on().filter(stays).count();
        (left < needed).then(|| {
            let name = title.name.as_str();
            format!("{left} other edges have a good copy of {name:?}, and {needed} must")
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_edges_that_stay_must_reach_each_other_both_ways() {
        let status = status::tests::serving(3, |id, report| {
            report.fleet.reachable.retain(|other| (id, other.0) != (1, 2));
        });
        assert_eq!(status.warnings, ["edges 1 and 2 both serve, but can't reach each other"]);
        for step in [Step::Stop, Step::Remove] {
            let is_needed = [0, 1, 2].map(|edge| objection(&status, EdgeId(edge), step).is_some());
            assert_eq!(is_needed, [true, false, false]);
        }
    }

    #[test]
    fn the_last_edge_that_serves_is_needed_even_with_no_titles() {
        let status = status::tests::serving(3, |id, report| report.fleet.only_votes = id < 2);
        for step in [Step::Stop, Step::Remove] {
            let is_needed = [0, 2].map(|edge| objection(&status, EdgeId(edge), step).is_some());
            assert_eq!(is_needed, [false, true]);
        }
    }

    #[test]
    fn an_edge_with_the_feed_is_needed_while_too_few_others_have_it() {
        let status = status::tests::serving(3, |id, report| report.feed = (id > 0).then_some(7));
        assert_eq!(status.waiting_for, ["edge 0 to fetch the feed"]);
        let is_needed = [0, 1].map(|edge| objection(&status, EdgeId(edge), Step::Stop).is_some());
        assert_eq!(is_needed, [false, true]);
    }

    fn set(edges: &[u16]) -> BTreeSet<EdgeId> {
        edges.iter().copied().map(EdgeId).collect()
    }

    #[test]
    fn an_edge_whose_removal_waits_for_the_archive_does_not_count_as_staying() {
        let status = status::tests::serving(3, |_, report| report.fleet.leaving = set(&[2]));
        let cause = objection(&status, EdgeId(1), Step::Stop).unwrap();
        assert!(cause.ends_with("edge 2 is being removed"), "{cause}");
        assert_eq!(objection(&status, EdgeId(2), Step::Stop), None);
    }

    #[test]
    fn a_removal_counts_as_a_stop_while_the_archive_is_down() {
        let is_refused = |edges, fault: Option<&str>| {
            let status = status::tests::serving(edges, |_, it| {
                it.fleet.archive_fault = fault.map(Into::into)
            });
            objection(&status, EdgeId(1), Step::Remove).is_some()
        };
        assert!(
            is_refused(2, Some("down")) && !is_refused(2, None) && !is_refused(3, Some("down"))
        );
    }

    #[test]
    fn the_old_voters_count_until_the_change_of_voters_is_confirmed() {
        let mut status = status::tests::serving(4, |_, report| {
            report.fleet.voters = set(&[0, 1, 3]).into_iter().collect();
            report.fleet.voter_sets = [set(&[0, 1, 2]), set(&[0, 1, 3])].into();
        });
        status.edges[2].report = None;
        let is_needed =
            [0, 1, 3].map(|edge| objection(&status, EdgeId(edge), Step::Stop).is_some());
        assert_eq!(is_needed, [true, true, false]);
    }

    #[test]
    fn it_is_not_enough_that_one_edge_that_stays_reaches_a_majority() {
        let mut status = status::tests::serving(5, |id, report| {
            report.fleet.reachable.retain(|other| (id, other.0) != (1, 2));
        });
        assert_eq!(objection(&status, EdgeId(3), Step::Stop), None);
        status.edges[4].report = None;
        let cause = objection(&status, EdgeId(3), Step::Stop).unwrap();
        assert!(cause.starts_with("edge 1 would have no majority"), "{cause}");
        assert_eq!(objection(&status, EdgeId(1), Step::Stop), None);
    }
}
