//! Which hosts are set aside, and what that changes.

use tidecast_report::record::Outcome;
use tidecast_report::{Record, Report};

use crate::run::*;

/// A clean run, with its edges on host 0 and ten consoles on each of ten more, after `plant`.
fn on_hosts(plant: impl FnOnce(&mut [Record])) -> Report {
    let scenario = scenario("");
    let mut records = vec![clean_run(&scenario)];
    records[0].run.hosts = 11;
    for host in 1..=10 {
        let consoles = records[0].consoles.drain(..10).collect();
        records.push(Record { consoles, ..Record::new(&scenario, false, host, 11) });
    }
    plant(&mut records);
    Report::merge(records).unwrap()
}

fn stall(record: &mut Record) {
    record.consoles[0].observations = blocks_at(&[15.0, 20.0]);
}

#[test]
fn a_host_is_set_aside_for_stolen_time_and_never_for_its_load_or_results() {
    let with = |load, stolen| {
        on_hosts(|hosts| {
            (hosts[10].peak_load, hosts[10].peak_stolen) = (load, stolen);
            stall(&mut hosts[10]);
        })
    };
    assert_caught(&with(1.0, 0.1), "promises.longest_silence_s");
    let report = with(0.5, 0.11);
    let (healthy, aside) = (&report.figures.healthy_hosts, &report.figures.set_aside);
    assert_eq!((report.exit_code(), healthy.hosts, healthy.complete), (0, 9, 90));
    assert_eq!((aside.hosts, aside.consoles, aside.longest_silence_s), (1, 10, 15.0));
    assert_eq!((report.figures.stretch.max, aside.stretch.max), (1.9, 2.0));
    assert!(report.to_string().contains("{10} had time stolen, so their 10 consoles"), "{report}");
}

#[test]
fn a_host_that_is_set_aside_must_still_finish_with_right_bytes_and_excuses_no_other() {
    let exit_code = |plant: fn(&mut [Record])| {
        let report = on_hosts(|hosts| {
            hosts[1].peak_stolen = 0.5;
            plant(hosts);
        });
        report.exit_code()
    };
    assert_eq!(exit_code(|hosts| hosts[1].consoles[0].wrong_bytes = 1), 1);
    assert_eq!(exit_code(|hosts| hosts[1].consoles[0].outcome = Outcome::Unfinished), 3);
    assert_eq!(exit_code(|hosts| stall(&mut hosts[2])), 1);
    assert_eq!(
        exit_code(|hosts| (hosts[1].worst_lag, hosts[1].unplanned_drops) = (s(9.0), 9000)),
        0
    );
    assert_eq!(exit_code(|hosts| hosts[2].worst_lag = s(9.0)), 2);
    assert_eq!(exit_code(|hosts| hosts[2].unplanned_drops = 9000), 2);
}

#[test]
fn a_starved_host_of_edges_excuses_nothing() {
    let report = on_hosts(|hosts| {
        hosts[0].peak_stolen = 0.5;
        stall(&mut hosts[1]);
    });
    assert_caught(&report, "promises.longest_silence_s");
}

#[test]
fn too_many_starved_hosts_void_only_a_run_whose_breach_they_could_have_caused() {
    let exit_code = |plant: fn(&mut Record)| {
        let report = on_hosts(|hosts| {
            (hosts[1].peak_stolen, hosts[2].peak_stolen) = (0.5, 0.5);
            plant(&mut hosts[1]);
        });
        assert_eq!(report.figures.set_aside.hosts, 0);
        report.exit_code()
    };
    assert_eq!(exit_code(stall), 2);
    assert_eq!(exit_code(|host| host.consoles[0].wrong_bytes = 1), 1);
    assert_eq!(exit_code(|_| {}), 0);
}

#[test]
fn the_verdict_names_a_host_whose_confined_edges_shared_their_cores_and_excuses_nothing() {
    let report = on_hosts(|hosts| hosts[0].confined_edges_shared_cores = true);
    assert_eq!((report.exit_code(), report.verdict.caveats.len()), (0, 1));
    assert!(report.to_string().contains("shared their cores with the lab on host 0"), "{report}");
    let report = on_hosts(|hosts| {
        hosts[0].confined_edges_shared_cores = true;
        stall(&mut hosts[2]);
    });
    assert_eq!(report.exit_code(), 1);
}
