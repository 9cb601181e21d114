//! `tidecast plan`, on maps whose answers follow by arithmetic.

use std::fs;

use serde_json::Value;

use crate::harness::Workdir;

/// Every line has 100 Mbit/s. The east has a link of 10 Gbit/s, and the west's is as given.
fn with_west(west: &str) -> Workdir {
    let work = Workdir::new();
    let map = format!(
        "slowest_line = '100Mbit'\nfastest_line = '100Mbit'\n\
         [[link]]\nname = 'backbone'\nrate = '40Gbit'\n\
         [[link]]\nname = 'east'\nparent = 'backbone'\nrate = '10Gbit'\nprefixes = ['192.0.2.0/25']\n\
         [[link]]\nname = 'west'\nparent = 'backbone'\nprefixes = ['192.0.2.128/25']\n{west}\n"
    );
    fs::write(work.path("map.toml"), map).unwrap();
    work
}

/// Each console's line needs 800 s for the bare bytes.
fn plan(work: &Workdir, options: &str) -> Value {
    serde_json::from_str(&work.run(&format!("plan map.toml --size 10GB --json {options}"))).unwrap()
}

#[track_caller]
fn assert_near(figure: &Value, expected: f64) {
    assert!((figure.as_f64().unwrap() / expected - 1.0).abs() < 0.05, "{figure}, not {expected}");
}

fn link<'a>(answer: &'a Value, name: &str) -> &'a Value {
    answer["links"].as_array().unwrap().iter().find(|link| link["name"] == name).unwrap()
}

#[test]
fn a_crowd_on_channels_costs_each_link_one_line_and_its_repair() {
    let answer =
        plan(&with_west("rate = '10Gbit'"), "--consoles 1000000 --over 2000s --repair 0.01");
    assert_near(&answer["completion"]["stretch"]["p99"], 1.1);
    assert_near(&answer["completion"]["finish_s"]["p50"], 1000.0 + 880.0);
    assert_near(&answer["consoles_at_once"], 500.0 * 880.0);
    assert_near(&link(&answer, "west")["multicast_bps"], 100e6);
    assert_near(&link(&answer, "backbone")["unicast_bps"], 500.0 * 880.0 * 10e3);
    assert_eq!(
        (&answer["edges"]["needed"], &answer["edges"]["with_spares"]),
        (&5.into(), &6.into())
    );
    assert_eq!(answer["relays_to_add"], 0);
}

#[test]
fn a_sweep_costs_a_link_only_the_layers_that_its_members_take() {
    let work = Workdir::new();
    let map = "slowest_line = '25Mbit'\nfastest_line = '1Gbit'\n\
               [[link]]\nname = 'backbone'\nrate = '100Gbit'\nprefixes = ['10.0.0.0/8']";
    fs::write(work.path("map.toml"), map).unwrap();
    let lines =
        link(&plan(&work, "--consoles 800"), "backbone")["multicast_bps"].as_f64().unwrap() / 1e9;
    // Six channels fill the fastest line, and ten sweeps take a quarter to a half of it.
    assert!((8.0..11.5).contains(&lines), "{lines}");
}

#[test]
fn homes_without_multicast_wait_for_their_link_until_it_has_relays() {
    let work = with_west("rate = '1Gbit'\nmulticast = false");
    let crowd = "--consoles 100 --over 0s --relay-rate 1Gbit";
    let answer = plan(&work, crowd);
    assert_near(&answer["completion"]["stretch"]["max"], 5.5);
    assert_near(&answer["completion_with_them"]["stretch"]["max"], 1.1);
    assert_eq!(answer["links"][0]["name"], "west");
    assert_eq!(
        (&answer["links"][0]["relays_to_add"], &answer["relays_to_add"]),
        (&6.into(), &6.into())
    );
    assert!(work.run(&format!("plan map.toml --size 10GB {crowd}")).contains("With 6 more relays"));

    let relay = format!(
        "[[relay]]\nname = 'one'\nlink = 'west'\naddress = '192.0.2.200:4433'\nrate = '2400Mbit'\n\
         key = '{:064}'",
        1
    );
    let answer = plan(&with_west(&format!("rate = '1Gbit'\nmulticast = false\n{relay}")), crowd);
    assert_near(&answer["completion"]["stretch"]["max"], 2.2 / 0.9);
    assert_near(&link(&answer, "west")["relayed_bps"], 0.9 * 2.4e9);
}

#[test]
fn only_those_for_whom_a_relay_has_no_place_load_the_links_above_it() {
    let work = with_west(&format!(
        "rate = '10Gbit'\nmulticast = false\n[[relay]]\nname = 'one'\nlink = 'west'\n\
         address = '192.0.2.200:4433'\nrate = '2Gbit'\nkey = '{:064}'",
        1
    ));
    // It has 20 places, and these lines are twice as fast as the map's.
    let lines = "--over 0s --repair 0 --slowest-line 200Mbit --fastest-line 200Mbit";
    let from_edges = |consoles| {
        let answer = plan(&work, &format!("--consoles {consoles} {lines}"));
        link(&answer, "backbone")["unicast_bps"].clone()
    };
    assert!(from_edges(38).as_u64().unwrap() < 1000);
    assert_near(&from_edges(60), 10.0 * 194e6);
}

#[test]
fn a_given_fleets_ports_limit_its_unicast() {
    let crowd = "--consoles 100 --over 0s --without-multicast 100% --port-rate 1Gbit";
    let work = with_west("rate = '10Gbit'");
    assert_eq!(plan(&work, crowd)["edges"]["needed"], 11);
    assert_near(&plan(&work, &format!("{crowd} --edges 2"))["completion"]["stretch"]["p50"], 5.9);
}

#[test]
fn bad_input_is_named() {
    let work = with_west("rate = '10Gbit'");
    let refuse =
        |options, cause| work.refuse(&format!("plan map.toml --consoles 5 {options}"), cause);
    refuse("--size 0B", "above 0");
    refuse("--size 900GB", "the limit is");
    refuse("--size 1GB --slowest-line 1Gbit", "above the fastest");
    with_west("rate = 'fast'").refuse("plan map.toml --size 1GB --consoles 5", "fast");
}

#[test]
fn no_time_is_promised_that_a_full_link_or_port_forbids() {
    let work = with_west("rate = '1Gbit'");
    // The west's half of the crowd takes 0.1% of 10 GB each by unicast, which is 40,000 Gbit.
    for (options, least_s) in [
        ("", 40_000.0),
        ("--without-multicast 1", 39_600.0),
        ("--edges 10 --port-rate 10Mbit", 800_000.0),
    ] {
        let answer = plan(&work, &format!("--consoles 1000000 --over 10m {options}"));
        for times in ["completion", "completion_with_them"] {
            assert!(answer[times]["finish_s"]["max"].as_f64().unwrap() > least_s, "{answer}");
        }
        for link in answer["links"].as_array().unwrap() {
            assert!(link["load_bps"].as_u64() <= link["rate_bps"].as_u64(), "{link}");
        }
        assert!(answer["warnings"].to_string().contains("repair does not fit"), "{answer}");
    }
}

#[test]
fn no_more_relays_are_advised_than_a_map_holds() {
    let crowd = "--consoles 100000 --over 0s --without-multicast 100 --relay-rate 1Gbit";
    let answer = plan(&with_west("rate = '10Gbit'"), crowd);
    assert_eq!(answer["relay_rate_bps"], 2_000_000_000_u64);
    assert_near(&answer["relays_to_add"], 100_000.0 * 97e6 / (0.9 * 2e9));
    assert!(answer["warnings"].to_string().contains("at most 8192 relays"), "{answer}");
}

#[test]
fn repeaters_in_the_map_or_in_homes_take_the_place_of_relays() {
    let crowd = "--consoles 100 --over 0s --relay-rate 1Gbit --without-multicast 100";
    let work = with_west("rate = '1Gbit'\nrepeaters = ['192.0.2.200:2268', '[2001:db8::1]:2268']");
    let answer = plan(&work, crowd);
    assert_near(&answer["completion"]["stretch"]["max"], 1.1);
    assert_near(&link(&answer, "west")["relayed_bps"], 50.0 * 97e6);
    assert_eq!(answer["relays_to_add"], 0);
    assert_eq!(plan(&work, &format!("{crowd} --repeater-rate 2500Mbit"))["relays_to_add"], 3);
    let answer = plan(&with_west("rate = '1Gbit'"), &format!("{crowd} --home-repeaters 50"));
    assert_eq!(answer["relays_to_add"], 3);
}

#[test]
fn a_preload_thins_the_crowd_of_the_release() {
    let work = with_west("rate = '10Gbit'");
    let crowd = "--consoles 100000 --over 2000s --repair 0.01 --preload 100000s";
    let most = plan(&work, &format!("{crowd} --preloaded 80"));
    assert_near(&most["consoles_at_once"], 10.0 * 880.0);
    assert_near(&most["completion"]["finish_s"]["max"], 2000.0 + 880.0);
    assert_eq!(most["completion"]["finish_s"]["p50"], 0.0);
    assert_near(&plan(&work, &format!("{crowd} --preloaded 100"))["consoles_at_once"], 880.0);
}

#[test]
fn a_repeater_that_could_not_work_is_refused_with_its_line() {
    for (west, cause) in [
        ("repeaters = ['192.0.2.200']", "line 15: \"192.0.2.200\" is not an address and port"),
        ("repeaters = ['232.0.0.1:2268']", "not an address at which a repeater can be reached"),
        ("repeaters = ['192.0.2.200:2268']\nmulticast = false", "no multicast reaches \"west\""),
    ] {
        with_west(&format!("{west}\nrate = '1Gbit'"))
            .refuse("plan map.toml --size 1GB --consoles 1", cause);
    }
}

#[test]
fn a_lost_site_leaves_enough_edges() {
    let (work, crowd) = (with_west("rate = '10Gbit'"), "--consoles 1000000 --over 2000s");
    let edges = |options| {
        let edges = &plan(&work, &format!("{crowd} --repair 0.01 {options}"))["edges"];
        ["needed", "with_spares"].map(|it| edges[it].as_u64().unwrap())
    };
    assert_eq!([edges("--sites 3"), edges("--sites 3 --edges 7")], [[5, 9], [4, 7]]);
    work.refuse("plan map.toml --size 1GB --consoles 1 --sites 3 --edges 2", "each site");
}

#[test]
fn a_small_release_still_needs_most_voters() {
    let work = with_west("rate = '10Gbit'");
    let edges = |options| {
        let answer = plan(&work, &format!("--consoles 100 {options}"));
        let counts = ["needed", "with_spares"].map(|it| answer["edges"][it].as_u64().unwrap());
        (counts, answer["warnings"].to_string().contains("no majority"))
    };
    assert_eq!(edges(""), ([2, 3], false));
    assert_eq!(edges("--sites 5"), ([3, 5], false));
    assert_eq!(edges("--sites 3 --edges 4"), ([3, 4], true));
    assert_eq!(edges("--sites 3 --edges 5"), ([3, 5], false));
}

#[test]
fn plain_caches_need_room_for_every_homes_line() {
    let answer = plan(&with_west("rate = '10Gbit'"), "--consoles 2000 --over 1s");
    // Each link has 1,000 homes, which want ten times its rate.
    let caches = &answer["plain_caches"];
    let stretch = |name: &str| caches[name]["stretch"]["p99"].as_f64().unwrap();
    assert!((10.0..13.0).contains(&stretch("completion")), "{caches}");
    assert!(stretch("completion_with_them") < 1.15, "{caches}");
    assert_eq!((&caches["caches_to_add"], &answer["relays_to_add"]), (&6.into(), &0.into()));
}

#[test]
fn an_edge_has_cores_for_what_its_consoles_cost_under_load() {
    let answer = plan(&with_west("rate = '10Gbit'"), "--consoles 1000000 --over 2000s --repair 0");
    let figure = |it: &Value| it.as_f64().unwrap();
    let cores = figure(&answer["edges"]["needed"]) * figure(&answer["edges"]["cores"]);
    // The lab measured up to 30 µs a second.
    assert!(cores >= 30e-6 * figure(&answer["consoles_at_once"]), "{}", answer["edges"]);
}
