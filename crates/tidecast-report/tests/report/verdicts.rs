//! Planted faults, and the exit code that each must give.

use tidecast_report::record::{Outcome, Revocation};
use tidecast_report::{ConsoleMonitor, ObjectBytes, Record};
use tidecast_wire::ids::ChannelId;

use crate::run::*;

const CHANNEL: ChannelId = ChannelId([1; 8]);

#[test]
fn a_clean_run_exits_0() {
    let report = report("[expect]\n'stretch.max' = { min = 2, max = 2 }", |_| {});
    assert_eq!(report.exit_code(), 0, "{report}");
}

#[test]
fn a_wrong_byte_is_caught() {
    let object = ObjectBytes::open(&scenario(""), 0).unwrap();
    let mut block = vec![0; 16_384];
    object.fill(32_768, &mut block).unwrap();
    block[9_000] ^= 1;
    let wrong = object.differing(32_768, &block).unwrap();
    assert_caught(&report("", |run| run.consoles[7].wrong_bytes = wrong), "promises.wrong_bytes");
}

#[test]
fn a_stall_is_caught_just_past_ten_seconds() {
    let stalled = |until| report("", |run| run.consoles[7].observations = blocks_at(&[1.0, until]));
    assert_eq!(stalled(11.0).exit_code(), 0);
    assert_caught(&stalled(11.01), "promises.longest_silence_s");
}

#[test]
fn a_console_that_never_hears_anything_is_a_stall() {
    let silent = ConsoleMonitor::new(s(3.0)).observations(s(14.0));
    assert_caught(
        &report("", |run| run.consoles[0].observations = silent),
        "promises.longest_silence_s",
    );
}

fn revoke(run: &mut Record, last_decrypt: f64, opened_in_epoch: u64) {
    run.consoles[3].outcome = Outcome::Revoked;
    run.consoles[3].revocation = Some(Revocation {
        asked: s(5.0),
        locked_out_from: Some(3),
        last_decrypt: Some(s(last_decrypt)),
        last_locked_out: Some(s(65.0)),
        last_block: None,
        opened: [(1, 500), (opened_in_epoch, 7)].into(),
    });
}

#[test]
fn a_late_lockout_is_caught() {
    assert_eq!(report("", |run| revoke(run, 35.0, 2)).exit_code(), 0);
    assert_caught(&report("", |run| revoke(run, 35.1, 2)), "promises.longest_lockout_s");
}

#[test]
fn a_late_block_by_unicast_is_caught() {
    let served_until = |at| {
        report("", |run| {
            let revocation =
                Revocation { asked: s(5.0), last_block: Some(s(at)), ..Revocation::default() };
            (run.consoles[3].outcome, run.consoles[3].revocation) =
                (Outcome::Revoked, Some(revocation));
        })
    };
    assert_eq!(served_until(35.0).exit_code(), 0);
    assert_caught(&served_until(35.1), "promises.longest_lockout_s");
}

#[test]
fn a_lockout_is_tested_only_if_the_run_saw_it() {
    let is_tested = |locked_out: Option<f64>, refusals, end| {
        let report = report("", |run| {
            revoke(run, 9.0, 2);
            let console = &mut run.consoles[3];
            let mut monitor = ConsoleMonitor::new(s(0.0));
            (0..refusals).for_each(|_| monitor.refused(s(6.0), None));
            (console.end, console.observations) = (s(end), monitor.observations(s(6.0)));
            console.revocation.as_mut().unwrap().last_locked_out = locked_out.map(s);
            console.revocation.as_mut().unwrap().last_block = Some(s(6.0));
        });
        let mut promises = report.verdict.promises.iter();
        promises.find(|check| check.path == "promises.longest_lockout_s").unwrap().tested
    };
    assert!(!is_tested(None, 1, 9.0), "it opened packets to the end");
    assert!(!is_tested(Some(7.0), 1, 9.0), "it opened one after one had failed");
    assert!(is_tested(Some(12.0), 1, 12.0));
    assert!(is_tested(None, 1, 35.1));
    assert!(!is_tested(None, 0, 35.1), "it had finished, and was never refused");
}

#[test]
fn a_packet_opened_in_the_lockout_epoch_is_caught() {
    let report = report("", |run| revoke(run, 20.0, 3));
    assert_caught(&report, "promises.opened_after_lockout");
    assert_eq!(report.figures.promises.opened_after_lockout, 7);
}

/// Joined from 1 s with a key until 10 s. `then` says what it does about the switch.
fn member(then: impl FnOnce(&mut ConsoleMonitor)) -> impl FnOnce(&mut Record) {
    let mut monitor = ConsoleMonitor::new(s(0.0));
    monitor.key(s(1.0), CHANNEL, s(10.0));
    monitor.joined(s(1.0), CHANNEL);
    monitor.verified(s(8.0));
    then(&mut monitor);
    move |run| run.consoles[0].observations = monitor.observations(s(15.0))
}

#[test]
fn a_member_without_a_key_at_a_switch_is_caught() {
    let promise = "promises.members_without_key_at_switch";
    assert_caught(&report("", member(|_| {})), promise);
    assert_caught(&report("", member(|w| w.key(s(10.1), CHANNEL, s(20.0)))), promise);
    assert_caught(&report("", member(|w| w.left(s(10.1), CHANNEL, true))), promise);
    assert_caught(&report("", member(|w| w.key(s(9.0), ChannelId([2; 8]), s(20.0)))), promise);
    assert_eq!(report("", member(|w| w.key(s(9.9), CHANNEL, s(20.0)))).exit_code(), 0);
}

#[test]
fn a_member_without_a_key_is_named_with_when_it_ran_and_when_it_was_due() {
    let late_to_leave = member(|w| {
        [9.9, 10.1, 10.4].into_iter().for_each(|at| w.verified(s(at)));
        w.left(s(10.5), CHANNEL, true);
    });
    let whole = report("", late_to_leave).to_string();
    let line = "on host 0 had none from 10.00 to 10.50 s. It ran at 9.90 and ran next at 10.10.";
    assert!(whole.contains(line), "{whole}");
    let held_up = member(|w| {
        w.takes_turn(s(9.0), s(9.1));
        w.takes_turn(s(9.6), s(10.5));
        w.verified(s(10.4));
        w.left(s(10.5), CHANNEL, true);
    });
    let summary = report("", held_up).to_string();
    assert!(
        summary.contains("It ran at 9.10, was due at 9.60 and ran next at 10.50."),
        "{summary}"
    );
}

#[test]
fn only_those_on_an_edge_as_it_is_killed_have_lost_it() {
    let report = report(&event("at = '25s'; do = 'kill'; edge = 1; for = '5s'"), |run| {
        run.events.push(played(0, 25.0, 30.0, &[1], &[]));
        // The first has finished by then, and the next two are on the other edge.
        run.consoles[0].connections = vec![(0.1, 1)];
        run.consoles[50].connections = vec![(0.1, 1), (20.0, 0)];
        run.consoles[51].connections = vec![(0.1, 0), (31.0, 1)];
        run.consoles[59].connections = vec![(0.1, 0), (20.0, 1), (29.0, 0)];
    });
    let lost = &report.figures.lost_edge;
    assert_eq!((lost.consoles, lost.stretch.max, lost.stretch_of_others.max), (1, 1.6, 2.0));
}

#[test]
fn a_member_that_leaves_in_time_is_an_eviction() {
    let report = report("", member(|monitor| monitor.left(s(9.9), CHANNEL, true)));
    assert_eq!((report.exit_code(), report.figures.channels.evictions), (0, 1));
}

#[test]
fn only_a_stopped_member_is_excused_a_key() {
    for (action, exit_code) in [("pause", 0), ("block-unicast", 1)] {
        let event = event(&format!("at='9s'; do='{action}'; crowd='homes'; for='3s'"));
        let report = report(&event, |run| {
            member(|monitor| monitor.left(s(12.1), CHANNEL, true))(run);
            run.events.push(played(0, 9.0, 12.0, &[], &[0]));
        });
        assert_eq!(report.exit_code(), exit_code, "{action}");
    }
}

#[test]
fn a_missed_expectation_exits_3() {
    for bound in ["'stretch.p99' = { max = 1.98 }", "'links.backbone.peak_bps' = { min = 2e6 }"] {
        assert_eq!(report(&format!("[expect]\n{bound}"), |_| {}).exit_code(), 3, "{bound}");
    }
    let unknown_cause = "[expect]\n'breakdown.median.causes.gremlins' = { max = 1 }";
    assert_eq!(report(unknown_cause, |_| {}).exit_code(), 3);
}

#[test]
fn only_completing_or_being_revoked_or_killed_is_ending_well() {
    use Outcome::*;
    for (outcome, exit_code) in [(Revoked, 0), (Killed, 0), (Refused, 3), (Unfinished, 3)] {
        let report = report("", |run| run.consoles[99].outcome = outcome);
        assert_eq!(report.exit_code(), exit_code, "{outcome:?}");
        let worst = if exit_code == 0 { 1.99 } else { 1e9 };
        assert!((report.figures.stretch.max - worst).abs() < 1e-9, "{outcome:?}");
    }
}

#[test]
fn an_overloaded_host_voids_the_run() {
    assert_eq!(report("", |run| run.unplanned_drops = 1000).exit_code(), 0);
    assert_eq!(report("", |run| run.unplanned_drops = 1001).exit_code(), 2);
}

#[test]
fn a_void_run_excuses_a_stall_but_not_a_wrong_byte() {
    let void = |wrong_bytes| {
        report("", |run| {
            run.void.push("edge 1 could not start".to_owned());
            run.consoles[0].observations = blocks_at(&[15.0]);
            run.consoles[0].wrong_bytes = wrong_bytes;
        })
    };
    assert_eq!((void(0).exit_code(), void(1).exit_code()), (2, 1));
}

#[test]
fn an_event_with_no_target_voids_the_run() {
    let pause = event("at='5s'; do='pause'; crowd='homes'");
    let hit_nobody = report(&pause, |run| run.events.push(played(0, 5.0, 5.0, &[], &[])));
    assert_eq!(hit_nobody.verdict.void, ["the `pause` event at 5 s found no target"]);
    assert_eq!(hit_nobody.exit_code(), 2);
    let exit_code_if_unplayed = |keys| report(&event(keys), |_| {}).exit_code();
    assert_eq!(exit_code_if_unplayed("at='4m'; do='kill'; edge='sender'"), 2);
    assert_eq!(exit_code_if_unplayed("at='5s'; do='cut'; link='metro'"), 2);
    assert_eq!(exit_code_if_unplayed("at='4m'; do='cut'; link='metro'"), 0);
}

#[test]
fn an_edge_that_no_record_covers_voids_the_run() {
    assert_eq!(report("", |run| run.edges.truncate(1)).exit_code(), 2);
}
