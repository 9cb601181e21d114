//! The planner, played through whole downloads in the block-level model.

#[path = "../examples/plan_model/world.rs"]
mod world;

use std::time::Duration;

use tidecast_receiver::planner::{ChannelView, Decision, Planner, Situation};
use tidecast_sender::plan;
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::{Provider, Stripe};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::UnicastPrice;
use tidecast_wire::time::Time;
use world::{Home, Outcome, Title, Trouble};

/// For lines of 9 to 60 Mbit/s.
fn title(length: u64, channel_limit: Option<u32>) -> Title {
    title_on_faster_lines(1, length, channel_limit)
}

fn title_on_faster_lines(factor: u64, length: u64, channel_limit: Option<u32>) -> Title {
    let provider = Provider {
        slowest_line_bps: factor * 9_000_000,
        fastest_line_bps: factor * 60_000_000,
        backbone_bps: factor * 1_500_000_000,
        narrowest_link_bps: factor * 1_200_000_000,
    };
    let plan = plan::derive(length, &provider, channel_limit);
    let layout = Layout::new(ObjectId([0; 32]), length, plan.block_log2).unwrap();
    Title {
        layout,
        stripes: plan.stripes,
        parity: 2,
        unicast: UnicastPrice::Usual,
        slowest_line: factor as f64 * 9e6,
    }
}

/// Downloads across the range of lines, each checked for what must always hold.
fn downloads(title: &Title, groups: usize, leave_delay: f64, trouble: Trouble) -> Vec<Outcome> {
    let download = |seed: u32| {
        let line = title.slowest_line * (60.0_f64 / 9.0).powf(f64::from(seed) / 11.0);
        let outcome =
            world::download(title, Home { line, groups, leave_delay, trouble }, seed.into());
        assert!(outcome.stretch.is_finite(), "{trouble:?}: {outcome:?}");
        assert!(outcome.groups <= groups, "{trouble:?}: {outcome:?}");
        assert!(outcome.silence < 6.0, "{trouble:?}: {outcome:?}");
        assert!(outcome.overflow < 0.2, "{trouble:?}: {outcome:?}");
        outcome
    };
    (0..12).map(download).collect()
}

#[test]
fn an_undisturbed_console_keeps_its_line_full_without_overflow() {
    for outcome in downloads(&title(256 << 20, None), 8, 0.02, Trouble::None) {
        assert!(outcome.stretch < 1.07 && outcome.overflow == 0.0, "{outcome:?}");
        assert!(outcome.unicast < 0.003 && outcome.joins < 80, "{outcome:?}");
    }
}

/// On a large object, many blocks arrive while the budget is still being found.
#[test]
fn blocks_left_over_from_the_start_do_not_make_it_switch_for_ever() {
    for outcome in downloads(&title_on_faster_lines(16, 40 << 30, None), 8, 0.02, Trouble::None) {
        assert!(outcome.joins < 100, "{outcome:?}");
    }
}

#[test]
fn a_disturbed_console_loses_far_less_than_a_second_pass() {
    let title = title(256 << 20, None);
    for trouble in
        [Trouble::Failover, Trouble::Pause, Trouble::Kill, Trouble::Blackout, Trouble::Slowing(0.5)]
    {
        for outcome in downloads(&title, 16, 0.02, trouble) {
            assert!(outcome.stretch < 1.5, "{trouble:?} at {} bit/s: {outcome:?}", outcome.line);
        }
    }
}

#[test]
fn channels_that_are_still_leaving_count_against_line_and_groups() {
    for groups in [1, 4] {
        for outcome in downloads(&title(128 << 20, None), groups, 2.0, Trouble::None) {
            assert!(outcome.overflow == 0.0, "{outcome:?}");
        }
    }
}

#[test]
fn small_objects_and_few_channels_complete() {
    for (length, limit) in
        [(1, None), (20_000, None), (3 << 20, None), (32 << 20, Some(1)), (32 << 20, Some(5))]
    {
        assert_eq!(downloads(&title(length, limit), 8, 0.02, Trouble::Pause).len(), 12);
    }
}

fn at_the_start<'a>(needed: &'a BlockSet, channels: &'a [ChannelView]) -> Situation<'a> {
    let delay = Duration::from_millis(20);
    Situation {
        now: Time::default(),
        needed,
        held: &[],
        channels,
        budget_bps: 0,
        max_groups: 8,
        parity: 2,
        unicast: UnicastPrice::Usual,
        link_tight: false,
        link_narrow: false,
        fetching: false,
        grant_delay: delay,
        join_delay: delay,
        leave_delay: delay,
    }
}

fn first_decision(title: &Title, budget_bps: u64, view: ChannelView) -> Decision {
    let (needed, views) = (BlockSet::full(title.layout.blocks()), vec![view; title.stripes.len()]);
    let situation = Situation { budget_bps, ..at_the_start(&needed, &views) };
    Planner::new(&title.layout, &title.stripes).decide(&situation)
}

#[test]
fn only_a_console_that_a_narrow_link_puts_behind_fills_its_line_by_unicast() {
    let title = title(256 << 20, None);
    let needed = BlockSet::full(title.layout.blocks());
    let ordered = |open_tier, link_narrow, fetching| {
        let is_open = title.stripes.iter().map(|stripe| stripe.tier <= open_tier);
        let views: Vec<_> =
            is_open.map(|open| ChannelView { open, ..Default::default() }).collect();
        let (budget_bps, start) = (40_000_000, at_the_start(&needed, &views));
        let situation = Situation { budget_bps, link_narrow, fetching, ..start };
        Planner::new(&title.layout, &title.stripes).decide(&situation).unicast.len()
    };
    assert_eq!(ordered(0, true, false), 1);
    assert_eq!(ordered(0, false, false), 0);
    assert_eq!(ordered(0, true, true), 0);
    assert_eq!(ordered(u8::MAX, true, false), 0);
}

#[test]
fn with_no_channel_to_join_unicast_is_ordered_at_the_budgets_pace() {
    let title = title(256 << 20, None);
    let open = ChannelView { open: true, ..ChannelView::default() };
    for (budget_bps, view, blocks) in
        [(0, open, 1), (100_000, open, 1), (30_000_000, ChannelView::default(), 11)]
    {
        let decision = first_decision(&title, budget_bps, view);
        assert_eq!((decision.join.len(), decision.unicast.len()), (0, blocks));
    }
}

#[test]
fn stripes_that_make_no_sense_are_passed_over() {
    let mut title = title(4 << 20, Some(1));
    let stripe = |first_block, blocks, rate_bps| Stripe { first_block, blocks, rate_bps, tier: 0 };
    title.stripes.extend([stripe(u32::MAX, u32::MAX, 1), stripe(3, 0, 0), stripe(0, 9, u64::MAX)]);
    let view = ChannelView { position: f64::NAN, open: true, ..ChannelView::default() };
    assert_eq!(first_decision(&title, 9_000_000, view).join, [0]);
}
