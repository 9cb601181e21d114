//! The operator's side of revoked certificates, and warnings of those that are about to expire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use tidecast_fleet::SHOWS_REVOKED;
use tidecast_trust::{Certificate, EXPIRY_WARNING, FleetDir, Heard, Revocations, Role};
use tidecast_wire::ids::EdgeId;
use tokio::time::{Instant, sleep, timeout};

use super::link::{FLEET_WAIT, RETRY, ask_edge};
use super::protocol::{Detail, Report, Request};
use super::{EdgeStatus, Error, Status, majority};

/// How long an edge has to answer, and how long the rest have once a majority has the revocations.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

/// A request for a report, which also hands the edge the folder's revocations.
pub(super) fn report_request(fleet: &FleetDir, links: bool, detail: Detail) -> Request {
    Request::Report { links, revoked: fleet.revocations().unwrap_or_default().to_pem(), detail }
}

pub(super) async fn spread(fleet: &FleetDir, shut_out: &[EdgeId]) -> Result<Vec<EdgeId>, Error> {
    let own = &fleet.revocations()?;
    if *own == Revocations::default() {
        return Ok(Vec::new());
    }
    let edges = fleet.edges().iter().map(|edge| edge.id).filter(|id| !shut_out.contains(id));
    let asked = Vec::from_iter(edges);
    let mut lacking = asked.clone();
    let mut voters = BTreeSet::new();
    let (request, started) = (&report_request(fleet, false, Detail::Brief), Instant::now());
    let ask = async |edge| {
        timeout(ANSWER_WAIT, ask_edge::<Report>(fleet, edge, request)).await.ok()?.ok()
    };
    loop {
        for report in join_all(lacking.iter().copied().map(ask)).await.into_iter().flatten() {
            let has_them =
                fleet.parse_revocations(&report.revoked).is_some_and(|mut it| !it.merge(own));
            lacking.retain(|edge| !has_them || *edge != report.edge.fleet.edge);
            voters.extend(report.edge.fleet.voters.into_iter().filter(|id| !shut_out.contains(id)));
        }
        let informed =
            voters.iter().filter(|voter| asked.contains(voter) && !lacking.contains(voter));
        if lacking.is_empty()
            || informed.count() >= majority(voters.len()) && started.elapsed() >= 2 * ANSWER_WAIT
        {
            return Ok(lacking);
        }
        if started.elapsed() >= FLEET_WAIT {
            let cause = "too few voters have stored the revocation".into();
            return Err(Error::NoQuorum { waited: FLEET_WAIT, cause });
        }
        sleep(RETRY / 4).await;
    }
}

/// The edges that show a revoked certificate, or don't answer and are known to have no other. The
/// list has the `known` ones too, and comes with whether most voters are left.
pub(super) fn shut_out(
    fleet: &FleetDir,
    status: &Status,
    known: &[EdgeId],
) -> Result<(Vec<EdgeId>, bool), Error> {
    let (record, revoked) = (fleet.record()?, fleet.revocations()?);
    let is_out = |EdgeStatus { id, error, .. }: &&EdgeStatus| {
        let own = Vec::from_iter(record.all().filter(|it| it.role() == Some(Role::Edge(*id))));
        let has_no_other = !own.is_empty() && own.iter().all(|it| revoked.contains(it));
        error.as_ref().is_some_and(|why| why.ends_with(SHOWS_REVOKED) || has_no_other)
    };
    let others = status.edges.iter().filter(is_out).map(|edge| edge.id);
    let all = Vec::from_iter(known.iter().copied().chain(others));
    let voters = match status.voters.is_empty() {
        true => Vec::from_iter(fleet.edges().iter().map(|edge| edge.id)),
        false => status.voters.clone(),
    };
    let staying = voters.iter().filter(|voter| !all.contains(voter)).count();
    Ok((all, staying >= majority(voters.len())))
}

/// What edges say of certificates, without the time.
pub(super) fn heard(fleet: &FleetDir, reports: &[&Report]) -> Heard {
    let mut revoked = Revocations::default();
    let lists = BTreeSet::from_iter(reports.iter().map(|report| &report.revoked));
    for heard in lists.into_iter().filter_map(|list| fleet.parse_revocations(list)) {
        revoked.merge(&heard);
    }
    let named = reports.iter().flat_map(|it| it.edge.admins.iter().chain(&it.edge.certificate));
    let caught_up = reports.iter().filter(|it| it.edge.fleet.caught_up);
    Heard {
        revoked,
        certificates: named.cloned().collect(),
        time: None,
        // An edge that is shut out, cut off or restored may never have heard of the last revocation.
        is_answered: caught_up.count() >= majority(fleet.edges().len())
            || reports.iter().any(|it| it.edge.fleet.current),
    }
}

/// Keeps the revocations that edges know of, and returns what the operator should hear.
pub(super) fn review(fleet: &FleetDir, heard: &Heard, reports: &[&Report]) -> Vec<String> {
    let (mut fleet, revoked) = (fleet.clone(), &heard.revoked);
    fleet.hear(heard.clone());
    let unkept = fleet.is_own().then(|| fleet.learn_revocations(revoked).err()).flatten();
    let mut warnings =
        Vec::from_iter(unkept.map(|e| format!("can't keep the revoked certificates: {e}")));

    // Each holder's newest certificate, unless an edge or this folder is seen to use another.
    let is_current = |role| match role {
        Role::Edge(id) => fleet.edges().iter().any(|edge| edge.id == id),
        Role::Admin | Role::Studio => true,
    };
    let record = fleet.record().unwrap_or_default();
    let good = || record.all().filter(|c| c.role().is_some_and(is_current) && !revoked.contains(c));
    let is_newest =
        |c: &&Certificate| !good().any(|it| it.holder == c.holder && record.is_newer(it, c));
    let known = good().filter(is_newest).cloned();
    let shown = reports.iter().filter_map(|report| report.edge.certificate.clone());
    let in_use = known.chain(shown).chain(fleet.admin_certificate().ok());
    let by_holder = BTreeMap::from_iter(in_use.map(|c| (c.holder.clone(), c)));
    warnings.extend(by_holder.values().filter_map(expiry_warning));
    warnings
}

fn expiry_warning(certificate: &Certificate) -> Option<String> {
    let (holder, day) = (&certificate.holder, certificate.last_day());
    let fate = match certificate.time_left(SystemTime::now()) {
        Some(left) if left > EXPIRY_WARNING => return None,
        Some(_) => "expires",
        None => "expired",
    };
    Some(format!("the certificate of {holder} {fate} on {day}: see `tidecast certificate`"))
}
