//! One access link of one edge, reviewed over time.

use tidecast_wire::catalogue::LayerIndex;

use super::*;
use crate::links::extras::Extras;
use crate::links::feedback::Workload;
use crate::links::room::Overflow;

fn access_link(rate_bps: u64) -> LinkState {
    let supply = Supply { rate_bps, has_multicast: true, is_access: true, ..Supply::default() };
    LinkState::new(supply, false, 1_000_000)
}

/// Its eight layers take 255 Mbit/s.
fn title(number: u32, parts: usize) -> Arc<TitleCost> {
    let rates = (0..8).map(|layer| 1_000_000 << layer);
    Arc::new(TitleCost::of_rates(number, rates, 8, Extras { parts, sweeps: 0 }))
}

/// A console that wants them all, and holds so many.
fn member(layers: LayerIndex) -> Part {
    let flowing = std::array::from_fn(|channel| if channel == 0 { layers } else { 0 });
    Part {
        link: LinkUsage { consoles: 1, ..LinkUsage::default() },
        title: TitleUsage { crowd: 1, wanted: 8, flowing, lines_bps: 1 << 40, by_unicast: 0 },
        member: Member { held: LayerSet::first(layers), ..Member::default() },
        witness: None,
        branch: Branch::default(),
    }
}

/// One of an edge's 10,000 links, with a console that takes over half of it.
fn link() -> (LinkState, Arc<TitleCost>, Part) {
    let (mut state, cost, part) = (access_link(400_000_000), title(0, 0), member(8));
    state.pace = Workload { links: 10_000, busy_links: 10_000, ..Workload::default() }.pace();
    state.recount(&cost, None, Some(&part));
    divisions(&mut state, 0..5);
    (state, cost, part)
}

fn at(seconds: u64) -> Time {
    Time(Duration::from_secs(seconds))
}

fn divisions(state: &mut LinkState, seconds: Range<u64>) -> usize {
    let tenths = 10 * seconds.start..10 * seconds.end;
    let times = tenths.map(|it| Time(Duration::from_millis(100 * it)));
    times.filter(|now| state.review(*now, true, false) == Reviewed::Divided).count()
}

#[test]
fn a_link_of_a_large_map_rests_through_small_changes() {
    let (mut state, cost, part) = link();
    let changed = Part { link: LinkUsage { relay_bps: 1, receiving: 1, ..part.link }, ..part };
    assert!(!state.recount(&cost, Some(&part), Some(&changed)));
    assert_eq!(divisions(&mut state, 5..65), 6);
    assert_eq!(state.total.receiving, 1);
}

#[test]
fn a_link_at_rest_is_divided_at_once_for_other_layers_or_a_fetch_or_a_deaf_console() {
    let changes: [fn(&mut Part); 3] =
        [|it| it.title.wanted = 7, |it| it.link.demand_bps = 1, |it| it.link.deaf = 1];
    for change in changes {
        let (mut state, cost, part) = link();
        let mut changed = part;
        change(&mut changed);
        assert_eq!(divisions(&mut state, 5..8), 0);
        assert!(state.recount(&cost, Some(&part), Some(&changed)));
        assert!(state.next_look(Time::default(), Duration::ZERO).0.as_secs() < 8);
        assert_eq!(divisions(&mut state, 8..9), 1);
    }
}

#[test]
fn a_layer_waits_for_slow_leaves_only_on_a_link_that_has_overflowed() {
    let newcomers_bps = |has_overflowed| {
        let (mut state, newcomer) = (access_link(300_000_000), title(1, 0));
        state.recount(&title(0, 0), None, Some(&member(8)));
        if has_overflowed {
            let overflow = Overflow { heard: at(0), carried_bps: 3e8, loss: 0.1, least_bps: 0.0 };
            state.room.note(at(0), overflow, Duration::ZERO);
        }
        divisions(&mut state, 0..2);
        state.recount(&newcomer, None, Some(&member(0)));
        let (opening, gaps) = state.opening(at(2), &newcomer);
        newcomer.rate(LayerSet::first(opening[0]).without(gaps))
    };
    assert!(newcomers_bps(false) > 100e6, "{}", newcomers_bps(false));
    assert!(newcomers_bps(true) <= 45e6, "{}", newcomers_bps(true));
}

#[test]
fn parts_stay_closed_while_a_home_without_multicast_tries_its_channel() {
    let (mut state, cost, trying) = (access_link(600_000_000), title(0, 1), member(0));
    let link = LinkUsage { fetching: 1, relying: 1, demand_bps: 300_000_000, ..trying.link };
    let relying = Part { link, ..trying };
    state.recount(&cost, None, Some(&member(8)));
    state.recount(&cost, None, Some(&relying));
    divisions(&mut state, 0..2);
    state.recount(&cost, Some(&relying), Some(&trying));
    let is_open = [2..10, 10..14].map(|seconds| {
        divisions(&mut state, seconds.clone());
        state.opening(at(seconds.end), &cost).0[1] > 0
    });
    assert_eq!(is_open, [false, true]);
}
