//! Begins and heals a scenario's faults.

use std::collections::BTreeSet;

use tidecast_fabric::Change;

use super::{START, Surroundings, World};
use crate::Trouble;

impl World<'_> {
    /// Begins and heals the faults that are due.
    pub(super) fn play_faults(&mut self) {
        let Surroundings { now, scenario, network, checks, .. } = &mut self.around;
        let mut changed = false;
        let mut due = BTreeSet::new();
        while let Some((_, index)) = self.agenda.pop_if(|(at, _)| *at <= *now - START) {
            due.insert(index);
        }
        for index in due {
            let (id, fault) = (index as u64, &scenario.faults[index]);
            let on = (fault.at..fault.at + fault.lasts).contains(&(*now - START));
            if !if on { self.active.insert(index) } else { self.active.remove(&index) } {
                continue;
            }
            changed = true;
            checks.trace(
                *now,
                format_args!("fault {}: {:?}", if on { "begins" } else { "heals" }, fault.trouble),
            );
            match &fault.trouble {
                Trouble::Line(console, change) => {
                    network.homes.of(*console).change(id, on.then_some(*change))
                }
                Trouble::Backbone(change) => network.links.change(0, id, on.then_some(*change)),
                Trouble::Link(link, change) => {
                    network.links.change(*link, id, on.then_some(*change))
                }
                Trouble::FreezeConsole(console) => {
                    network.homes.of(*console).change(id, on.then_some(Change::Unwatched))
                }
                Trouble::KillSender if on => _ = self.senders.insert(index, network.main_sender()),
                Trouble::StopRival(console) => network.homes.of(*console).set_rival(*now, !on),
                Trouble::IgnoreMembership(console) => {
                    network.homes.of(*console).set_unheard(*now, on)
                }
                Trouble::DoubleMulticast(console) => network.homes.set_doubled(*console, on),
                Trouble::WrongMap(factor) => {
                    self.log.remapping = Some(if on { *factor } else { 1.0 })
                }
                Trouble::DamageToken(console) if on => {
                    self.consoles[*console].application.damage_token()
                }
                Trouble::ChangeAddress(console) if on => self.consoles[*console].change_address(),
                Trouble::ExpireGroups(console) if on => network.homes.of(*console).expire(),
                Trouble::Revoke(console) if on => {
                    checks.lockout.requested(*console, *now);
                    self.log.revoking.push(*console);
                }
                Trouble::KillEdges(edges, disk) => {
                    edges.iter().for_each(|e| self.edges[*e].disk = *disk)
                }
                _ => {}
            }
        }
        if changed {
            self.sum_faults();
        }
    }

    /// Works out anew what the faults in force add up to, since they may overlap.
    fn sum_faults(&mut self) {
        let Self {
            around: Surroundings { scenario, network, .. },
            edges,
            relay,
            consoles,
            active,
            senders,
            ..
        } = self;
        edges.iter_mut().for_each(|edge| edge.ailments = Default::default());
        consoles.iter_mut().for_each(|console| console.restraints = Default::default());
        (network.severed, network.stranded, network.heartbeat_loss, network.throttle) =
            Default::default();
        network.echo = None;
        relay.iter_mut().for_each(|relay| (relay.is_dead, relay.is_frozen) = (false, false));
        for index in active.iter() {
            match &scenario.faults[*index].trouble {
                Trouble::Line(console, Change::Cut | Change::BlockUnicast) => {
                    consoles[*console].restraints.cut_off = true
                }
                Trouble::Backbone(Change::Cut | Change::BlockUnicast) => {
                    consoles.iter_mut().for_each(|console| console.restraints.cut_off = true);
                }
                Trouble::Link(link, Change::Cut | Change::BlockUnicast) => {
                    for (console, customer) in consoles.iter_mut().zip(&scenario.customers) {
                        console.restraints.cut_off |=
                            scenario.path_up(customer.link).any(|it| it == *link);
                    }
                }
                Trouble::PauseDownload(console) => consoles[*console].restraints.paused = true,
                Trouble::CapDownload(console, bps) => {
                    consoles[*console].restraints.cap_bps = Some(*bps)
                }
                Trouble::Want(console, range) => {
                    consoles[*console].restraints.wanted.push(range.clone())
                }
                Trouble::IgnoreMembership(console) => {
                    consoles[*console].restraints.has_old_querier = true
                }
                Trouble::WaitForTurn(console) => consoles[*console].restraints.lacks_line = true,
                Trouble::BlockUdp(console, firewall) => {
                    consoles[*console].restraints.firewall = Some(*firewall)
                }
                Trouble::LoseTitles => {
                    edges.iter_mut().for_each(|edge| edge.ailments.has_lost_titles = true)
                }
                Trouble::WithholdToken(console) => consoles[*console].restraints.tokenless = true,
                Trouble::FreezeConsole(console) => consoles[*console].restraints.frozen = true,
                Trouble::KillConsole(console) => consoles[*console].restraints.dead = true,
                Trouble::KillEdges(some, _) => {
                    some.iter().for_each(|e| edges[*e].ailments.dead = true)
                }
                Trouble::KillSender => edges[senders[index]].ailments.dead = true,
                Trouble::KillRelay => relay.iter_mut().for_each(|relay| relay.is_dead = true),
                Trouble::FreezeRelay => relay.iter_mut().for_each(|relay| relay.is_frozen = true),
                Trouble::FreezeEdges(some) => {
                    some.iter().for_each(|e| edges[*e].ailments.frozen = true)
                }
                Trouble::DrainEdge(edge) => edges[*edge].ailments.draining = true,
                Trouble::StrainEdge(edge) => edges[*edge].ailments.strained = true,
                Trouble::SwampEdges(share) => {
                    edges.iter_mut().for_each(|edge| edge.ailments.shed = Some(*share))
                }
                Trouble::SwampEdge(edge, share) => edges[*edge].ailments.shed = Some(*share),
                Trouble::StrandEdge(edge) => network.stranded.push(*edge),
                Trouble::ThrottleEdges(rate) => network.throttle = Some(*rate),
                Trouble::LagEdge(edge, lag) => edges[*edge].ailments.lag = *lag,
                Trouble::SkewClock(edge, skew) => edges[*edge].ailments.skew = *skew,
                Trouble::WrongRows(edge, one_in) => {
                    edges[*edge].ailments.wrong_rows = Some(*one_in)
                }
                Trouble::LateCopies(share, delay) => network.echo = Some((*share, *delay)),
                Trouble::SlowDisk(edge, latency) => edges[*edge].ailments.read_latency = *latency,
                Trouble::RotBlocks(edge, one_in) => edges[*edge].ailments.rot = Some(*one_in),
                Trouble::Partition { side, one_way } => {
                    for other in (0..edges.len()).filter(|edge| !side.contains(edge)) {
                        network.severed.extend(side.iter().map(|edge| (*edge, other)));
                        network
                            .severed
                            .extend(side.iter().filter(|_| !one_way).map(|edge| (other, *edge)));
                    }
                }
                Trouble::LoseHeartbeats(share) => network.heartbeat_loss = *share,
                Trouble::Line(..)
                | Trouble::Backbone(_)
                | Trouble::Link(..)
                | Trouble::ExpireGroups(_)
                | Trouble::DoubleMulticast(_)
                | Trouble::StopRival(_)
                | Trouble::WrongMap(_)
                | Trouble::DamageToken(_)
                | Trouble::ChangeAddress(_)
                | Trouble::Revoke(_) => {}
            }
        }
        edges.iter().for_each(|edge| edge.find_losses(scenario));
    }
}
