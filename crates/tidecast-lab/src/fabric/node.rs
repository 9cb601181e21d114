//! The fabric node's process. The packet checker and the forger run on its taps, and summary
//! consoles on its summarised lines.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;
use std::sync::Arc;
use std::thread;

use tidecast_fabric::{Change, Node, Options, Tap};
use tidecast_report::checker::{PacketStubs, Published};
use tidecast_report::record::SummaryRecords;
use tidecast_report::scenario::{Action, Target};
use tidecast_report::{Checker, Scenario};
use tidecast_trust::FleetDir;
use tidecast_wire::time::Time;

use super::forger::{Forger, Forgeries};
use super::topology::indices_of;
use super::{Measured, NodeSetup, Request, receive, send};
use crate::console::SummaryCrowd;
use crate::error::{At, Error, cannot};
use crate::usage::cores;

/// The backbone rate that each tap is given to check.
const BPS_PER_TAP: u64 = 2_000_000_000;
/// A check can wait and a console's key can't, so taps give way to edges, whose shards are at 5.
const TAP_NICENESS: i32 = 10;

pub(crate) fn main(file: &Path) -> Result<(), Error> {
    let setup: NodeSetup =
        File::open(file).and_then(|file| receive(&mut BufReader::new(file))).at(file)?;
    let scenario = Scenario::parse(&setup.run.scenario, &setup.run.object_sizes)
        .map_err(cannot("read the scenario"))?;
    let mut published = Published::new();
    for copy in &setup.precoded {
        published.insert(copy.layout.object(), Arc::new(copy.open().at(&copy.path)?));
    }
    let runs_edges = !setup.key_logs.is_empty();
    let capture = setup.capture.as_deref().filter(|_| runs_edges);
    let checker = Checker::start(published.clone(), setup.key_logs.clone(), capture)
        .to("start the checker")?;
    let taps = (scenario.links[0].rate_bps.div_ceil(BPS_PER_TAP) as usize).min(cores());
    let options = Options { workers: None, taps: if runs_edges { taps } else { 0 } };
    let (node, taps) =
        Node::start(&setup.fabric, setup.host, options).map_err(cannot("start the fabric"))?;

    if setup.fabric.placement.hosts.len() > 1 {
        node.use_stubs(Box::new(PacketStubs::new(published, setup.key_logs.clone())));
    }
    let (mut node, forgeries) = (Arc::new(node), Arc::new(Forgeries::default()));
    // A forgery is of use only if it keeps up with its channel.
    let forges = scenario.events.iter().any(|event| matches!(event.action, Action::Forge { .. }));
    let start_tap = |tap: Tap| {
        let (mut check, node) = (checker.tap(), Arc::downgrade(&node));
        let mut forger = forges.then(|| Forger::new(setup.key_logs.clone(), forgeries.clone()));
        thread::Builder::new().name("lab-checker".into()).spawn(move || {
            let _only_a_courtesy = rustix::process::nice(if forges { 0 } else { TAP_NICENESS });
            tap.run(|packet| {
                check.packet(packet.source, packet.group, packet.at, packet.bytes);
                let Some(forger) = &mut forger else { return };
                forger.follow(packet.bytes, |link, forged| {
                    if let Some(node) = node.upgrade() {
                        node.inject(link, *packet.source.ip(), packet.group, forged);
                    }
                });
            })
        })
    };
    let taps: io::Result<Vec<_>> = taps.into_iter().map(start_tap).collect();
    let taps = taps.to("start the checker's threads")?;

    crate::mirror::start(&scenario, node.fabric(), setup.host).to("start the mirror")?;
    let crowd = SummaryCrowd::new(
        &node,
        &scenario,
        &FleetDir::open(&setup.fleet)?,
        !setup.run.unicast_only,
    )?;
    let (time_zero, summary_consoles) =
        serve(&node, &scenario, &forgeries, crowd).to("talk to the lab")?;
    // A tap holds the node only while it injects a packet.
    let counters = loop {
        match Arc::try_unwrap(node) {
            Ok(node) => break node.stop(),
            Err(shared) => node = shared,
        }
    };
    taps.into_iter().for_each(|tap| tap.join().expect("a tap does not panic"));
    let findings = checker.finish(time_zero, counters.health.untapped).to("finish the checks")?;
    tracing::info!(health = ?counters.health, "the fabric has stopped");
    send(&mut io::stdout(), &Measured { counters, findings, summary_consoles })
        .to("talk to the lab")
}

/// Answers the lab until it says to finish, and gives time 0 and the summary consoles' records.
fn serve(
    node: &Node,
    scenario: &Scenario,
    forgeries: &Forgeries,
    mut crowd: SummaryCrowd,
) -> io::Result<(Time, SummaryRecords)> {
    let (mut requests, out) = (io::stdin().lock(), &mut io::stdout());
    let mut changes = BTreeMap::new();
    loop {
        match receive(&mut requests)? {
            Request::Check => send(out, &crowd.progress())?,
            Request::Start { time_zero } => send(out, &crowd.start(time_zero))?,
            Request::Downloading(numbers) => send(out, &crowd.downloading(numbers))?,
            Request::Begin { event, edges, consoles } => {
                if scenario.events[event].action == Action::Revoke {
                    crowd.revoke(consoles.clone());
                }
                let lines: Vec<_> = consoles.into_iter().map(|console| console as usize).collect();
                let links = match &scenario.events[event].target {
                    Target::Link(copies) => indices_of(scenario, copies),
                    _ => Vec::new(),
                };
                match scenario.events[event].action {
                    Action::Forge { share } => forgeries.begin(event, links, share),
                    Action::ChangeAddress => node.change_address(&lines),
                    Action::ExpireMembership => node.expire_memberships(&lines),
                    action => {
                        use tidecast_fabric::Target::{Edges, Lines, Links};
                        let target = match scenario.events[event].target {
                            Target::Link(_) => Links(links),
                            Target::Edge(_) => Edges(edges.into_iter().map(usize::from).collect()),
                            Target::Crowd { .. } | Target::Relay(_) => Lines(lines),
                        };
                        changes.extend(
                            change_for(action).map(|change| (event, node.apply(target, change))),
                        );
                    }
                }
                send(out, &())?;
            }
            Request::End { event } => {
                forgeries.end(event);
                changes.remove(&event).into_iter().for_each(|change| node.undo(change));
                send(out, &())?;
            }
            Request::BusiestSource => send(out, &node.busiest_source().map(|edge| edge as u16))?,
            Request::BackboneBytes => send(out, &node.backbone_bytes())?,
            Request::PacketsSent => {
                let lines = node.counters().lines.into_iter();
                send(out, &Vec::from_iter(lines.map(|line| (line.line, line.upstream_packets))))?;
            }
            Request::Finish { time_zero, end, events } => {
                return Ok((time_zero, crowd.finish(end, &events)));
            }
        }
    }
}

fn change_for(action: Action) -> Option<Change> {
    Some(match action {
        Action::Throttle { packets_per_second } => Change::Throttle { packets_per_second },
        // No edge owes these consoles a channel, so their joins don't make its silence a gap.
        Action::Kill { .. } | Action::Pause | Action::Revoke | Action::StallReader => {
            Change::Unwatched
        }
        _ => action.change()?,
    })
}
