//! Known issues in real homes and on crowded links. Each test asserts the right behaviour, and is expected to fail.

use tidecast_sim::bench::table::rows;
use tidecast_sim::bench::{Figures, Size, play};

fn figures(home: &str) -> Figures {
    figures_in(home, 0)
}

fn figures_in(home: &str, seed: u64) -> Figures {
    play(
        &format!("bare+line=50+fastest=200+gb=0.08+scale=1+{home}").parse().unwrap(),
        Size::USUAL,
        seed,
        false,
    )
}

fn assert_as_quick_as_by_unicast(home: &str) {
    let [channels, unicast] =
        [home, &format!("{home}+unicast-only")].map(|home| figures(home).downloads[0].seconds);
    assert!(channels < 1.1 * unicast, "slower than by unicast: {channels} s and {unicast} s");
}

#[test]
fn channels_at_a_basic_rate_cost_a_console_on_wifi_little() {
    for home in ["fair-air", "plain-air+basic=1", "plain-air+basic=12", "fair-air+basic=24"] {
        assert_as_quick_as_by_unicast(home);
    }
}

#[test]
#[should_panic(expected = "slower than by unicast")]
fn a_short_download_on_wifi_with_slow_leaves_is_as_quick_as_by_unicast() {
    assert_as_quick_as_by_unicast("plain-air+slow-leave");
}

#[test]
#[should_panic(expected = "slower than by unicast")]
fn wifi_below_a_lower_effort_class_is_as_quick_as_by_unicast() {
    assert_as_quick_as_by_unicast("fair-air+link=1000+lower-effort");
}

fn assert_all_as_quick_as_by_unicast(air: &str) {
    for seed in 7000..7024 {
        let [channels, unicast] = ["", "+unicast-only"].map(|way| {
            let case = format!("{air}+line=40-120+gb=0.15+scale=1{way}").parse().unwrap();
            play(&case, Size::USUAL, seed, false).downloads[0].seconds
        });
        assert!(channels < 1.1 * unicast, "slower than by unicast: {channels} s and {unicast} s");
    }
}

#[test]
#[should_panic(expected = "slower than by unicast")]
fn wifi_that_converts_multicast_is_as_quick_as_by_unicast() {
    assert_all_as_quick_as_by_unicast("converting-air");
}

#[test]
#[should_panic(expected = "slower than by unicast")]
fn every_basic_rate_is_found_out_at_once() {
    assert_all_as_quick_as_by_unicast("plain-air");
}

/// A trial of unicast may bring a tenth of so short a title, and a wrong verdict nearly all of it.
#[test]
fn a_console_on_a_busy_line_or_a_crowded_link_keeps_to_multicast() {
    for home in ["cubic+stays+queue=500", "video", "consoles=3+link=40+cubic-neighbours+gb=0.04"] {
        for download in figures(home).downloads {
            assert!(download.unicast_percent < 20.0, "{home}: {download:?}");
        }
    }
}

#[test]
fn a_sender_that_stutters_sends_no_console_to_unicast() {
    let case = "stuttering+slow-leave+line=25-50+fastest=200+gb=0.08+scale=2".parse().unwrap();
    for seed in 0..6 {
        let download = &play(&case, Size::USUAL, seed, false).downloads[0];
        assert!(download.unicast_percent < 1.0, "seed {seed}: {download:?}");
    }
}

#[test]
fn a_console_whose_multicast_fills_an_access_points_queue_keeps_hearing_its_edge() {
    assert_eq!(figures("plain-air+basic=1+queue=400+gb=0.02").breaches, []);
}

#[test]
fn a_console_keeps_the_packets_that_a_fair_queue_delays() {
    let carried = figures("fq+queue=400").downloads[0].carried;
    assert!(carried < 1.2, "{carried} titles were carried");
}

#[test]
fn probes_give_a_game_no_lag() {
    let game = figures("game+queue=500").downloads[0].game.unwrap();
    assert!(game.late_share == 0.0, "the game lagged: {game:?}");
}

#[test]
#[should_panic(expected = "the game lagged")]
fn a_start_with_slow_leaves_gives_a_game_no_lag() {
    let game = figures("game+slow-leave+queue=500").downloads[0].game.unwrap();
    assert!(game.late_share == 0.0, "the game lagged: {game:?}");
}

#[test]
fn a_later_download_with_slow_leaves_gives_a_game_no_lag() {
    let game = figures("game+slow-leave+queue=500+remembers").downloads[0].game.unwrap();
    assert!(game.late_share == 0.0, "the game lagged: {game:?}");
}

#[test]
fn a_wrong_memory_costs_a_download_only_seconds() {
    for seed in 0..12 {
        let [right, wrong] =
            ["remembers", "misremembers"].map(|it| figures_in(it, seed).downloads[0].seconds);
        assert!(wrong < right + 2.0, "{wrong} s for {right} s, in seed {seed}");
    }
}

#[test]
fn a_console_takes_only_what_a_video_leaves() {
    crate::chance::assert_fails_at_most((17, "the video"), 0..32, |seed| {
        let download = &figures_in("video+gb=0.2+scale=2", seed).downloads[0];
        let video = download.video.unwrap();
        assert!(
            download.line_stretch < 1.1 * download.best_stretch,
            "slow beside the video: {download:?}"
        );
        assert!(video.quality > 0.95 && video.stalled.is_zero(), "the video suffered: {video:?}");
    });
}

#[test]
fn a_console_follows_a_line_that_changes_every_few_seconds() {
    let download = &figures("quick-steps+gb=0.2+scale=2").downloads[0];
    assert!(download.stretch < 1.2, "{download:?}");
}

/// The mean stretch of a home's first six seeds, over the best that is possible.
fn mean_over_best(home: &str) -> f64 {
    let over_best = |seed| {
        let download = &play(&home.parse().unwrap(), Size::USUAL, seed, false).downloads[0];
        download.line_stretch / download.best_stretch
    };
    (0..6).map(over_best).sum::<f64>() / 6.0
}

#[test]
fn a_long_download_uses_most_of_wifi_that_fades() {
    let over_best = mean_over_best("converting-air+line=100-250+gb=3+scale=20");
    assert!(over_best < 1.1, "{over_best}");
}

#[test]
#[should_panic(expected = "far from the best")]
fn a_first_download_on_wifi_that_batches_is_near_the_best() {
    let over_best = mean_over_best("batching+line=20-80+gb=0.15+scale=4");
    assert!(over_best < 1.06, "far from the best: {over_best}");
}

#[test]
#[should_panic(expected = "far from the best")]
fn a_line_whose_rate_drifts_is_followed_closely() {
    let over_best = mean_over_best("wander+line=100+gb=3+scale=40");
    assert!(over_best < 1.03, "far from the best: {over_best}");
}

#[test]
#[should_panic(expected = "channels kept the line")]
fn a_sleeping_console_frees_its_line_within_a_minute() {
    let seconds = figures("asleep+consoles=2+gb=4+scale=50").downloads[1].unheard_seconds;
    assert!(seconds < 60.0, "channels kept the line for {seconds} s");
}

/// Each seed of a row of the table.
fn runs(name: &str) -> impl Iterator<Item = Figures> {
    let row = rows().into_iter().find(|row| row.name == name).unwrap();
    (0..row.seeds).map(move |seed| play(&row.case, Size::USUAL, seed, false))
}

fn assert_near_the_best(name: &str) {
    for download in runs(name).flat_map(|run| run.downloads) {
        assert!(
            download.line_stretch < 1.25 * download.best_stretch,
            "far from the best: {download:?}"
        );
    }
}

fn assert_neighbours_keep_their_share(name: &str) {
    for run in runs(name) {
        let kept = run.neighbours_keep.unwrap();
        assert!(kept > 0.95, "the neighbours kept {kept}");
        assert!(run.unicast_percent < 2.0, "{}% came by unicast", run.unicast_percent);
    }
}

#[test]
fn unicast_fills_uneven_wifi() {
    assert_near_the_best("homes/air-by-unicast");
}

#[test]
#[should_panic(expected = "far from the best")]
fn two_consoles_of_a_home_get_one_title_as_fast_as_one_does() {
    assert_near_the_best("homes/second-console");
}

#[test]
#[should_panic(expected = "the neighbours kept")]
fn neighbours_keep_what_they_would_beside_tcp() {
    assert_neighbours_keep_their_share("links/one-among-neighbours");
}

/// A known issue. Consoles join less than the neighbours' lulls have room for.
#[test]
#[should_panic(expected = "far from the best")]
fn a_starved_lower_effort_class_costs_its_consoles_little_more_than_it_must() {
    for tail in runs("links/lower-effort").map(|run| run.tail_over_best()) {
        assert!(tail < 1.25, "far from the best: {tail}");
    }
}

#[test]
fn a_lower_effort_class_costs_neighbours_nothing() {
    assert_neighbours_keep_their_share("links/lower-effort");
}

/// A known issue, on about half of all seeds.
#[test]
#[should_panic(expected = "the video suffered")]
fn a_console_always_leaves_a_video_its_quality() {
    for seed in 0..8 {
        let video = figures_in("video+gb=0.2+scale=2", seed).downloads[0].video.unwrap();
        assert!(video.quality > 0.95, "the video suffered: {video:?}");
    }
}
