//! What an edge says of its relays.

use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::relay::holding;

use super::*;

#[test]
fn a_relay_is_awaited_while_it_fetches_a_title_or_lacks_one_that_is_yet_to_be_released() {
    let full = RelayState { titles_left_out: 1, ..RelayState::default() };
    for (state, awaited) in [
        (Some(RelayState { titles: vec![0], ..RelayState::default() }), [false, false]),
        (Some(RelayState { titles_lacking: 1, ..RelayState::default() }), [true, true]),
        // It has not heard of the title yet.
        (Some(RelayState::default()), [true, true]),
        (Some(full), [false, true]),
        (None, [false, true]),
    ] {
        let mut shard = edge_with(vec![relay(0, 1, 1)]);
        shard.run_until(1200);
        let (sent, caches) = (shard.edge.now, Vec::new());
        match state.clone() {
            Some(state) => _ = ask(&mut shard, RELAY, RelayRequest::Report { sent, state, caches }),
            None => _ = shard.run_until(5000),
        }
        let is_awaited = |release_at| {
            shard.title().release_at = release_at;
            let Edge { stats, catalogue, .. } = &shard.edge;
            stats.relays.statuses(catalogue, UNIX_EPOCH)[0].awaited_title.is_some()
        };
        assert_eq!([None, Some(60)].map(is_awaited), awaited, "{state:?}");
    }
}

#[test]
fn a_relay_that_is_down_is_awaited_for_a_branchs_move_to_a_build_that_is_out_already() {
    let mut shard = edge_with(vec![relay(0, 1, 1)]);
    shard.run_until(6200);
    let Edge { stats, catalogue, .. } = &mut shard.edge;
    let next = Move { build: crate::title_name(0), at: 60 };
    catalogue.branches.insert("live".parse().unwrap(), Branch::new(Vec::new(), Some(next)));
    let is_awaited = |second| {
        let now = UNIX_EPOCH + Duration::from_secs(second);
        stats.relays.statuses(catalogue, now)[0].awaited_title.is_some()
    };
    assert_eq!([59, 60].map(is_awaited), [true, false]);
}

#[test]
fn a_relay_with_the_object_of_a_lost_publish_is_not_taken_to_have_the_title_of_that_number() {
    let mut shard = edge_with(vec![relay(0, 1, 1)]);
    let lost = Layout::new(ObjectId([9; 32]), 1 << 20, 14).unwrap();
    for (at, layout, held) in [(1200, lost, 0), (2400, shard.title().layout, 1)] {
        shard.run_until(at);
        let holdings =
            Some(vec![holding(0.into(), &tidecast_wire::studio::CopyId::common(layout))]);
        let state = RelayState { titles: vec![0], holdings, ..RelayState::default() };
        let (sent, caches) = (shard.edge.now, Vec::new());
        ask(&mut shard, RELAY, RelayRequest::Report { sent, state, caches });
        let status = &shard.edge.stats.relays.statuses(&shard.edge.catalogue, UNIX_EPOCH)[0];
        assert_eq!((status.titles.len(), status.awaited_title.is_some()), (held, held == 0));
    }
}

#[test]
fn no_relay_is_awaited_for_the_index_of_a_preload() {
    let Edge { stats, catalogue, .. } = &mut edge_with(vec![relay(0, 0, 1)]).edge;
    let (index, title) = catalogue.titles.first_key_value().unwrap();
    let (preview, mut title) = (index.preview().unwrap(), title.as_ref().clone());
    title.number = 1.into();
    catalogue.titles.insert(preview, title.into());
    assert_eq!(stats.relays.statuses(catalogue, UNIX_EPOCH)[0].titles_missing, 1);
}

#[test]
fn a_cache_lists_no_title_outside_its_prefix() {
    let (origin, title_prefix) = (Some(key_and_credential(0).0), "other/".parse().ok());
    let mut shard = edge_with(vec![relay(0, 0, 1)]);
    set_relays(
        &mut shard.edge,
        vec![relay(0, 0, 1), Relay { origin, title_prefix, ..relay(1, 1, 10) }],
    );
    shard.run_until(1000);
    let state = RelayState { titles: vec![0], ..RelayState::default() };
    let (sent, caches) = (shard.edge.now, vec![(key_and_credential(1).0, 0)]);
    ask(&mut shard, RELAY, RelayRequest::Report { sent, state, caches });
    let statuses = shard.edge.stats.relays.statuses(&shard.edge.catalogue, UNIX_EPOCH);
    let titles = statuses.iter().map(|it| it.state.is_some().then_some(it.titles.len()));
    assert_eq!(Vec::from_iter(titles), [Some(1), Some(0)]);
}
