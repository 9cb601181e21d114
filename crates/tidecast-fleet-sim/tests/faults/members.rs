//! Edges that are added, removed or lost, and the votes that follow them.

use crate::support::*;

fn add(fleet: &mut Cluster) {
    let new = fleet.add_machine();
    fleet.confirm(Edit::AddEdge(edge(new)));
    fleet.start(new);
    fleet.settle();
}

fn remove(fleet: &mut Cluster, index: usize) {
    let (asked, edge) = (fleet.machines.len() - 1, EdgeId(index as u16));
    fleet.edit(asked, Edit::RemoveEdge(edge)).unwrap();
    assert!(
        fleet.run_until(s(4.0), |it| !it.node(asked).confirmed().members.edges.contains_key(&edge))
    );
}

/// Three sites of eight edges, 60 ms apart. Edge N is in site N % 3.
fn three_sites(seed: u64) -> Cluster {
    let in_site = |id| Edge { site: format!("site-{}", id % 3).parse().ok(), ..edge(id) };
    let mut fleet = fleet_of(seed, (0..24).map(in_site));
    fleet.machines.iter_mut().for_each(|machine| machine.distance = s(0.015));
    fleet.run_for(s(10.0 + seed as f64 / 7.0));
    fleet
}

#[test]
fn a_fleet_grows_from_one_edge_and_outlives_its_founder() {
    let mut fleet = fleet(1);
    fleet.confirm(revoke("thief"));
    (0..10).for_each(|_| add(&mut fleet));
    assert_eq!((fleet.status(10).voters.len(), fleet.node(10).catalogue().edges.len()), (9, 11));
    remove(&mut fleet, 0);
    fleet.keeps_out("thief");
    assert_eq!(fleet.status(10).voters, Vec::from_iter((1..10).map(EdgeId)));
}

#[test]
fn every_epoch_that_a_removed_edge_has_seen_is_marked_as_exposed_and_later_ones_are_not() {
    for (removed, seconds) in [(0, 0.0), (1, 4.9), (0, 5.3), (1, 7.0)] {
        let mut fleet = fleet(3);
        fleet.run_for(s(seconds));
        assert_eq!(fleet.node(2).catalogue().exposed_epoch, 0);
        let last_at =
            |it: &Cluster, at| it.node(at).catalogue().epochs.last().map(|it| it.sequence);
        let (mut seen, before) = (last_at(&fleet, removed), fleet.node(2).catalogue().expulsions);
        fleet.edit(2, Edit::RemoveEdge(EdgeId(removed as u16))).unwrap();
        fleet.run_until(s(30.0), |it| {
            seen = seen.max(last_at(it, removed));
            // A key that seals passes is shared under any later epoch, as soon as the removal shows.
            let shown = it.node(2).catalogue();
            assert!(shown.expulsions == before || Some(shown.exposed_epoch) >= seen);
            false
        });
        assert_ne!(fleet.node(2).catalogue().expulsions.removed, before.removed);
        let exposed = fleet.node(2).catalogue().exposed_epoch;
        assert!((seen.unwrap()..last_at(&fleet, 2).unwrap()).contains(&exposed), "{exposed}");
    }
}

#[test]
fn a_removed_leader_is_shut_out_and_its_id_is_not_used_again() {
    let mut fleet = fleet(3);
    remove(&mut fleet, 0);
    fleet.run_for(s(2.1));
    fleet.holds_for(30.0, |it| it.machines[0].lease(it.now).is_none() && it.serves(1));
    fleet.restart_with(0, Disk::default());
    fleet.holds_for(30.0, |it| !it.serves(0) && it.serves(1));
    assert!(fleet.status(0).waiting_for.unwrap().contains("removed"));
    let again = fleet.edit(1, Edit::AddEdge(edge(0)));
    assert!(matches!(again, Err(Error::Rejected(Rejection::EdgeRemoved(_)))));
}

#[test]
fn a_delayed_description_of_an_edge_does_not_undo_a_later_one() {
    let mut fleet = fleet(3);
    let at =
        |site: &str| Edit::AddEdge(tidecast_fleet::Edge { site: site.parse().ok(), ..edge(2) });
    let stamps = [fleet.stamp(0), fleet.stamp(0)];
    fleet.confirm(at("west"));
    let [same, other] = [(stamps[0], "west"), (stamps[1], "north")]
        .map(|(stamp, site)| fleet.call(0, Call::Edit(stamp, at(site).into())));
    assert!(same.is_ok() && matches!(other, Err(Error::Rejected(Rejection::Overtaken(_)))));
}

#[test]
fn an_id_is_added_once() {
    let mut fleet = fleet(3);
    (0..2).for_each(|_| fleet.confirm(Edit::AddEdge(edge(3))));
    let mut other = edge(4);
    other.peer.id = EdgeId(3);
    assert!(matches!(
        fleet.edit(0, Edit::AddEdge(other)),
        Err(Error::Rejected(Rejection::EdgeTaken(..)))
    ));
    assert_eq!((fleet.status(0).voters.len(), fleet.status(0).joining), (3, vec![EdgeId(3)]));
}

#[test]
fn a_removal_is_refused_if_it_would_stop_the_fleet_but_not_for_a_moments_silence() {
    let mut fleet = fleet(3);
    fleet.pause(2);
    fleet.run_for(s(2.0));
    let refusal = fleet.edit(0, Edit::RemoveEdge(EdgeId(1)));
    assert!(matches!(refusal, Err(Error::Rejected(Rejection::NeededForQuorum(_)))));
    fleet.resume(2);
    fleet.settle();
    fleet.pause(2);
    fleet.run_for(s(0.8));
    fleet.confirm(Edit::RemoveEdge(EdgeId(1)));
    fleet.holds_for(10.0, |fleet| fleet.serves(0));
    fleet.resume(2);
    assert!(
        fleet.run_until(s(5.0), |fleet| fleet.status(0).voters.len() == 2 && fleet.is_settled())
    );
}

#[test]
fn a_backup_from_before_every_other_edge_was_replaced_goes_on_only_with_the_new_ones() {
    let mut fleet = fleet(3);
    let old = fleet.machines.clone();
    for index in 0..2 {
        add(&mut fleet);
        remove(&mut fleet, index);
    }
    fleet.confirm(revoke("thief"));
    fleet.stop_all();
    (0..3).for_each(|index| fleet.restart_with(index, old[index].disk.clone()));
    fleet.holds_for(30.0, |fleet| (0..3).all(|index| !fleet.serves(index)));
    fleet.restart_with(3, Disk::default());
    fleet.keeps_out("thief");
    fleet.start(4);
    fleet.settle();
    fleet.set_archive_up(false);
    fleet.restart_with(2, old[2].disk.clone());
    fleet.keeps_out("thief");
}

/// A cold start that had lost the addition would not wait for that edge to stop.
#[test]
fn a_new_edge_serves_only_once_its_addition_is_confirmed() {
    let mut fleet = fleet(1);
    fleet.set_archive_up(false);
    let new = fleet.add_machine();
    let stamp = fleet.stamp(0);
    fleet.begin(0, Call::Edit(stamp, Edit::AddEdge(edge(new)).into()));
    fleet.start(new);
    fleet.holds_for(5.0, |it| {
        !it.machines[new].is_current(it.now) && it.machines[new].lease(it.now).is_none()
    });
    fleet.set_archive_up(true);
    fleet.settle();
}

/// A fleet of one grows to three. Its first edge and the archive then go back to before that.
fn roll_back_the_founder(power_fails: bool, with_its_config: bool) {
    let mut fleet = fleet(1);
    let (disk, archive) = (fleet.machines[0].disk.clone(), fleet.store.contents().clone());
    (0..2).for_each(|_| add(&mut fleet));
    fleet.confirm(revoke("thief"));
    if power_fails {
        fleet.stop_all();
    }
    *fleet.store.contents() = archive;
    fleet.machines[0].configured = with_its_config.then_some(1);
    fleet.restart_with(0, disk);
    fleet.start_all();
    fleet.keeps_out("thief");
}

#[test]
fn a_founder_that_is_rolled_back_with_the_archive_consults_the_edges_that_came_since() {
    [false, true].into_iter().for_each(|power_fails| roll_back_the_founder(power_fails, false));
}

#[test]
fn so_does_a_founder_whose_config_is_rolled_back_too() {
    [false, true].into_iter().for_each(|power_fails| roll_back_the_founder(power_fails, true));
}

/// A fleet of one grows to four and bans a console. Its first edge is stopped, and goes back with the archive.
fn with_founder_restored(is_removed: bool, configured: Option<usize>) -> Cluster {
    let mut fleet = fleet(1);
    let (disk, archive) = (fleet.machines[0].disk.clone(), fleet.store.contents().clone());
    (0..3).for_each(|_| add(&mut fleet));
    if is_removed {
        remove(&mut fleet, 0);
    }
    fleet.confirm(revoke("thief"));
    fleet.stop(0);
    fleet.run_for(s(30.0));
    (fleet.machines[0].disk, fleet.machines[0].configured) = (disk, configured);
    *fleet.store.contents() = archive;
    // Otherwise the leader would fill it again in time.
    (1..4).for_each(|index| fleet.machines[index].writes_archive = false);
    fleet
}

#[test]
fn a_removed_edge_that_is_restored_with_the_archive_is_told_and_founds_nothing() {
    for configured in [None, Some(1)] {
        let serves = |broken| {
            let mut fleet = with_founder_restored(true, configured);
            fleet.broken = broken;
            fleet.start(0);
            let at_first = fleet.run_until(s(20.0), |it| it.serves(0));
            fleet.isolate(&[0]);
            fleet.restart(0);
            at_first || fleet.run_until(s(20.0), |it| it.serves(0))
        };
        assert!(!serves(None) && serves(Some(Rule::TellRemoved)));
    }
}

/// The others' archive is whole, so they see no reason to call it.
#[test]
fn a_removed_edge_that_is_restored_with_a_copy_of_the_archive_asks_the_edges_of_its_config() {
    let serves = |broken| {
        let mut fleet = fleet(1);
        let (disk, archive) = (fleet.machines[0].disk.clone(), fleet.store.contents().clone());
        add(&mut fleet);
        remove(&mut fleet, 0);
        fleet.run_for(s(30.0));
        (fleet.broken, fleet.machines[0].store) = (broken, Default::default());
        *fleet.machines[0].store.contents() = archive;
        fleet.restart_with(0, disk);
        fleet.run_until(s(20.0), |it| it.serves(0))
    };
    assert!(!serves(None) && serves(Some(Rule::ConsultConfig)));
}

#[test]
fn a_removed_edge_gets_no_entry_from_after_its_removal() {
    let mut fleet = with_founder_restored(true, None);
    fleet.start(0);
    fleet.run_for(s(10.0));
    let state = fleet.node(0).chain().state();
    assert!(state.members.removed.contains(&EdgeId(0)) && state.catalogue.revoked.len() == 0);
}

#[test]
fn a_founder_waits_for_edges_that_take_2_s_to_dial_it() {
    let serves_thief = |broken| {
        let mut fleet = with_founder_restored(false, Some(1));
        fleet.broken = broken;
        fleet.isolate(&[0]);
        fleet.start(0);
        let serves_thief = |it: &Cluster| it.serves(0) && !it.is_revoked(0, "thief");
        let at_first = fleet.run_until(s(2.1), serves_thief);
        fleet.network.cuts.clear();
        at_first || fleet.run_until(s(20.0), serves_thief)
    };
    assert!(!serves_thief(None) && serves_thief(Some(Rule::ConsultLaterEdges)));
}

#[test]
fn edges_that_a_second_history_has_left_out_give_it_their_bans() {
    for has_restarted in [false, true] {
        let mut fleet = fleet(1);
        let (disk, archive) = (fleet.machines[0].disk.clone(), fleet.store.contents().clone());
        (0..2).for_each(|_| add(&mut fleet));
        (0..3).filter(|_| has_restarted).for_each(|index| fleet.restart(index));
        fleet.confirm(revoke("thief"));
        fleet.stop_all();
        fleet.run_for(s(1.0));
        *fleet.store.contents() = archive;
        fleet.restart_with(0, disk);
        fleet.settle();
        fleet.start_all();
        assert!(fleet.run_until(s(5.0), |it| it.is_revoked(0, "thief")));
    }
}

#[test]
fn edges_with_no_vote_go_on_when_every_voter_is_lost() {
    let without = |edges: std::ops::Range<u16>| Call::ContinueWithout(edges.map(EdgeId).collect());
    let mut fleet = fleet(12);
    fleet.confirm(revoke("thief"));
    let unknown = fleet.call(0, without(77..78)).unwrap_err();
    assert_eq!(unknown.to_string(), "the fleet has no edge 77");
    (0..8).for_each(|index| fleet.stop(index));
    fleet.run_for(s(3.0));
    assert_eq!(fleet.call(9, without(0..9)).unwrap_err().to_string(), "turn off edge 8 first");
    fleet.stop(8);
    fleet.run_for(s(1.0));
    for call in [9, 10, 11].map(|index| fleet.begin(index, without(0..9))) {
        fleet.wait(call).unwrap();
    }
    fleet.keeps_out("thief");
}

#[test]
fn the_loss_of_a_site_with_the_leader_and_the_archive_stops_no_other_edge() {
    for seed in 0..10 {
        let mut fleet = three_sites(seed);
        assert!(fleet.status(0).vital_sites.is_empty() && fleet.leader() == Some(0));
        let (lost, rest): (Vec<_>, Vec<_>) = (0..24).partition(|index| index % 3 == 0);
        fleet.set_archive_up(false);
        match seed % 2 {
            0 => lost.iter().for_each(|index| fleet.stop(*index)),
            _ => fleet.isolate(&lost),
        }
        fleet.holds_for(3.0, |it| {
            rest.iter().all(|index| it.machines[*index].lease(it.now).is_some())
        });
        fleet.holds_for(30.0, |fleet| rest.iter().all(|index| fleet.serves(*index)));
    }
}

#[test]
fn dead_voters_are_replaced_and_votes_return_to_their_site() {
    let mut fleet = three_sites(0);
    let dead = Vec::from_iter((0..24).filter(|index| index % 3 == 0 || *index == 1 || *index > 13));
    assert_eq!(dead.len(), 16);
    dead.iter().for_each(|index| fleet.stop(*index));
    fleet.run_for(s(3.0));
    fleet.holds_for(30.0, |fleet| fleet.running().all(|index| fleet.serves(index)));
    assert!(fleet.running().all(|index| fleet.status(index).votes));
    fleet.start_all();
    fleet.run_for(s(10.0));
    let votes_in = |site| fleet.status(2).voters.iter().filter(|voter| voter.0 % 3 == site).count();
    assert_eq!([0, 1, 2].map(votes_in), [3, 3, 3]);
}

/// An edge may hear its leader before its first tick, when it has only its old copy to check the archive by.
#[test]
fn votes_return_at_once_whenever_their_sites_edges_start() {
    for millis in (0..250).step_by(25) {
        let in_site = |id| Edge { site: format!("site-{}", id % 3).parse().ok(), ..edge(id) };
        let mut fleet = fleet_of(0, (0..12).map(in_site));
        (0..12).step_by(3).for_each(|index| fleet.stop(index));
        fleet.run_for(s(30.0) + s(0.001) * millis);
        fleet.start_all();
        let votes = |it: &Cluster| it.status(1).voters.iter().filter(|it| it.0 % 3 == 0).count();
        assert!(votes(&fleet) == 1 && fleet.run_until(s(4.0), |it| votes(it) == 3), "{millis} ms");
    }
}

#[test]
fn a_voter_that_serves_nobody_breaks_the_tie_between_two_sites() {
    let place = |id: usize| Edge {
        site: ["a", "a", "b", "b", "c"][id].parse().ok(),
        serves: id < 4,
        ..edge(id)
    };
    assert_eq!(fleet_of(0, (0..4).map(place)).status(0).vital_sites.len(), 2);
    let mut fleet = fleet_of(0, (0..5).map(place));
    assert!(fleet.status(0).vital_sites.is_empty() && fleet.node(0).catalogue().edges.len() == 4);
    fleet.isolate(&[0, 1]);
    fleet.holds_for(30.0, |fleet| fleet.serves(2) && fleet.serves(3));
}

#[test]
fn a_minority_goes_on_only_at_the_operators_word_and_the_rest_can_return() {
    let without =
        |edges: &[u16]| Call::ContinueWithout(edges.iter().copied().map(EdgeId).collect());
    let mut fleet = fleet(5);
    fleet.confirm(revoke("thief"));
    assert!(matches!(fleet.call(4, without(&[0, 1, 2])), Err(Error::CantGoOn(_))));
    (0..3).for_each(|index| fleet.stop(index));
    fleet.restart_with(3, Disk::default());
    fleet.run_for(s(2.0));
    fleet.holds_for(600.0, |fleet| !fleet.serves(4));
    assert!(matches!(fleet.call(4, without(&[0, 1, 2, 3])), Err(Error::CantGoOn(_))));
    fleet.call(4, without(&[0, 1, 2])).unwrap();
    fleet.keeps_out("thief");
    fleet.confirm(revoke("later"));
    fleet.isolate(&[0, 1, 2]);
    fleet.start_all();
    fleet.holds_for(30.0, |fleet| fleet.serves(4) && !fleet.serves(0));
    fleet.network.cuts.clear();
    fleet.keeps_out("later");
    assert_eq!(fleet.status(0).voters.len(), 5);
}

/// Cuts some edges off from the rest and from the archive, and returns whether both sides then serve.
fn splits_in_two(fleet: &mut Cluster, some: &[usize]) -> bool {
    fleet.isolate(some);
    some.iter().for_each(|index| fleet.machines[*index].reaches_archive = false);
    fleet.start_all();
    fleet.run_for(s(10.0));
    fleet.serves(some[0]) && fleet.serves(fleet.machines.len() - 1)
}

#[test]
fn most_of_a_group_that_began_small_are_no_quorum() {
    let splits = |broken| {
        let mut fleet = fleet(5);
        fleet.broken = broken;
        fleet.stop_all();
        (0..3).for_each(|index| fleet.start(index));
        fleet.settle();
        splits_in_two(&mut fleet, &[0, 1])
    };
    assert!(!splits(None) && splits(Some(Rule::ListEverySeat)));
}

#[test]
fn a_cut_at_any_moment_of_a_change_of_voters_leaves_one_group() {
    let splits_after = |millis: u32, broken| {
        let mut fleet = fleet(1);
        fleet.broken = broken;
        for _ in 0..2 {
            let new = fleet.add_machine();
            fleet.confirm(Edit::AddEdge(edge(new)));
        }
        fleet.start_all();
        fleet.run_for(s(0.001) * millis);
        splits_in_two(&mut fleet, &[0])
    };
    let splits = |broken| (0..1500).step_by(10).any(|millis| splits_after(millis, broken));
    assert!(!splits(None) && splits(Some(Rule::JointVoters)));
}

#[test]
fn an_edge_whose_vote_waits_for_the_archive_stays_ready() {
    let mut fleet = fleet(10);
    fleet.pause(8);
    let is_joint = |it: &Cluster| it.node(0).chain().state().members.voters.old.is_some();
    assert!(fleet.run_until(s(25.0), is_joint));
    fleet.set_archive_up(false);
    fleet.resume(8);
    fleet.run_for(s(1.0));
    fleet.holds_for(30.0, |it| is_joint(it) && it.is_ready());
    assert_eq!(fleet.edit(9, revoke("thief")).unwrap().standing, Standing::InForce);
    fleet.set_archive_up(true);
    fleet.keeps_out("thief");
    assert!(fleet.status(9).votes);
}

#[test]
fn a_second_edge_gets_its_vote_with_no_break_in_the_fleets_time() {
    for seed in 0..40 {
        let mut fleet = fleet_of(seed, (0..1).map(edge));
        fleet.run_for(s(2.0));
        let new = fleet.add_machine();
        fleet.machines[new].distance = s(0.001) * seed as u32;
        fleet.start(new);
        fleet.confirm(Edit::AddEdge(edge(new)));
        fleet.holds_for(5.0, |it| it.serves(0) && it.epoch(0) == 1);
        assert!(fleet.status(new).votes);
    }
}

#[test]
fn an_edge_gets_no_vote_until_it_has_read_the_fleets_archive() {
    for has_a_copy in [false, true] {
        let mut fleet = fleet(1);
        let new = fleet.add_machine();
        fleet.machines[new].store = Default::default();
        *fleet.machines[new].store.contents() = fleet.store.contents().clone();
        fleet.machines[new].reaches_archive = has_a_copy;
        fleet.confirm(Edit::AddEdge(edge(new)));
        fleet.start(new);
        fleet.holds_for(30.0, |it| it.status(0).voters == [EdgeId(0)]);
        fleet.confirm(revoke("thief"));
        fleet.machines[new].store = fleet.store.clone();
        fleet.set_archive_up(true);
        assert!(fleet.run_until(s(3.0), |it| it.status(new).votes));
    }
}

#[test]
fn the_fleet_does_not_go_on_with_only_an_edge_that_is_being_removed() {
    for edges in [3, 10] {
        let mut fleet = fleet(edges);
        fleet.set_archive_up(false);
        fleet.edit(0, Edit::RemoveEdge(EdgeId(2))).unwrap();
        let off = (0..edges.min(9)).filter(|index| *index != 2);
        off.clone().for_each(|index| fleet.stop(index));
        fleet.run_for(s(3.0));
        fleet.set_archive_up(true);
        let call = Call::ContinueWithout(off.map(|index| EdgeId(index as u16)).collect());
        fleet.begin(2, call.clone());
        match (fleet.call(edges - 1, call), edges) {
            (Err(Error::CantGoOn(why)), 3) => assert!(why.contains("removed"), "{why}"),
            (Ok(_), 10) => {
                assert!(fleet.run_until(s(10.0), |it| it.status(9).voters == [EdgeId(9)]))
            }
            other => panic!("{other:?}"),
        }
    }
}

/// One removal waits for the archive, another edge of the three dies, and the archive returns.
fn with_removal_held_up(leaving: usize, dead: usize) -> Cluster {
    let mut fleet = fleet(3);
    fleet.set_archive_up(false);
    fleet.edit(0, Edit::RemoveEdge(EdgeId(leaving as u16))).unwrap();
    fleet.stop(dead);
    fleet.run_for(s(1.0));
    fleet.set_archive_up(true);
    fleet.confirm(revoke("thief"));
    fleet
}

/// An edge takes consoles only while it hears most of its catalogue's voters.
#[test]
fn a_removed_edge_is_among_the_catalogues_voters_until_its_vote_has_gone() {
    let fleet = with_removal_held_up(2, 1);
    assert_eq!(fleet.node(0).catalogue().voters, [0, 1, 2].map(EdgeId).into());
}

#[test]
fn a_dead_edge_can_be_removed_while_it_holds_up_the_removal_of_another() {
    for (leaving, dead) in [(2, 1), (1, 2)] {
        let mut fleet = with_removal_held_up(leaving, dead);
        fleet.confirm(Edit::RemoveEdge(EdgeId(dead as u16)));
        let is_alone = |it: &Cluster| it.node(0).confirmed().members.edges.len() == 1;
        assert!(fleet.run_until(s(5.0), is_alone), "edge {dead} keeps its vote");
        fleet.confirm(revoke("later"));
    }
}

#[test]
fn a_change_of_voters_that_waits_for_the_archive_is_called_off_if_its_voters_die() {
    // The bans fill more than one step of the backlog.
    for (edges, bans) in [(1, 0), (3, 0), (1, 20), (3, 20)] {
        let mut fleet = fleet(edges);
        let change = match edges {
            1 => Edit::AddEdge(edge(fleet.add_machine())),
            _ => Edit::RemoveEdge(EdgeId(2)),
        };
        fleet.start_all();
        let stamp = fleet.stamp(0);
        fleet.archive_latency = s(0.2);
        fleet.begin(0, Call::Edit(stamp, change.into()));
        let is_joint = |it: &Cluster| it.node(0).chain().state().members.voters.old.is_some();
        assert!(fleet.run_until(s(10.0), is_joint));
        fleet.set_archive_up(false);
        (0..bans).for_each(|nth| _ = fleet.edit(0, revoke(&format!("early-{nth}"))).unwrap());
        fleet.stop(1);
        fleet.run_for(s(3.0));
        assert_eq!(fleet.edit(0, revoke("thief")).unwrap().standing, Standing::InForce);
        fleet.set_archive_up(true);
        fleet.holds_for(20.0, |it| it.serves(0));
        fleet.confirm(revoke("later"));
        fleet.start(1);
        let is_done = |it: &Cluster| !is_joint(it) && it.status(0).voters.len() == 2;
        assert!(fleet.run_until(s(20.0), is_done));
    }
}
