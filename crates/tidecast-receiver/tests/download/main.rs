//! The console's state machine, driven by hand.

mod silence;

use std::time::Duration;

use tidecast_receiver::{Command, DownloadState, Failure, Output, Settings};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::Plan;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{ChannelStatus, Message, Notice, Offer, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

fn at(millis: u64) -> Time {
    Time(Duration::from_millis(100_000 + millis))
}

fn plan(layers: &[u32]) -> Plan {
    Plan {
        layers: layers.to_vec(),
        channels: std::iter::once(0..1).collect(),
        dwell_ms: None,
        short_dwell: None,
    }
}

fn offer() -> Offer {
    Offer {
        layout: Layout::new(ObjectId([0; 32]), 256 << 14, 14).unwrap(),
        plan: plan(&[800]),
        slowest_line_bps: 1_000_000,
        fastest_line_bps: 1_000_000,
        edges: Vec::new(),
        now: Default::default(),
        lineage: None,
        channel_status: ChannelStatus { open_layers: vec![1], ..ChannelStatus::default() },
    }
}

fn settings() -> Settings {
    Settings {
        token: "a".into(),
        name: "patch".parse().unwrap(),
        multicast: true,
        hashes: false,
        reveal_channel_keys: false,
        seed: 1,
    }
}

/// A download that began at time 0 and has just been made an offer.
fn offered(millis: u64) -> DownloadState {
    let mut download = DownloadState::new(at(0), settings());
    (0..=millis).step_by(100).for_each(|millis| _ = download.run(at(millis)));
    download.connected(at(millis));
    download.hear_edge(at(millis), Message::Own(Notice::Offer(offer().into()))).unwrap();
    download
}

fn refuse(download: &mut DownloadState, millis: u64, reason: Refusal) {
    let refusal = Notice::Refused {
        reason,
        retry_after: Duration::from_secs(2),
        edges: Vec::new(),
        lacks_cpu: None,
    };
    download.hear_edge(at(millis), Message::Own(refusal)).unwrap();
}

/// Runs from `from` until it puts out what `awaited` picks, and returns when that was.
fn first(download: &mut DownloadState, from: u64, awaited: fn(&Command) -> bool) -> Option<u64> {
    (from..from + 15_000).step_by(100).find(|millis| {
        let mut found = false;
        while let Some(output) = download.poll() {
            if let Output::Opened(layout) = output {
                download.resume(BlockSet::empty(layout.blocks()).into());
            }
        }
        while let Some(command) = download.poll_command() {
            found |= awaited(&command);
        }
        download.run(at(*millis));
        found
    })
}

fn hangs_up(output: &Command) -> bool {
    matches!(output, Command::HangUp(_))
}

fn complains(output: &Command) -> bool {
    matches!(output, Command::Send(Message::Own(Request::Stalled(_))))
}

#[test]
fn a_refusal_may_come_in_the_same_packet_as_the_first_offer() {
    let mut download = offered(0);
    refuse(&mut download, 0, Refusal::NoQuorum);
    assert_eq!(first(&mut download, 0, hangs_up), Some(0));
}

#[test]
fn an_edge_that_answers_no_complaint_is_left_in_time_to_ask_another() {
    let mut download = offered(0);
    first(&mut download, 0, |output| matches!(output, Command::LearnEdges(_)));
    let wants_another = |millis: &u64| {
        download.run(at(*millis));
        download.wants_another_edge(at(*millis))
    };
    let left = (100..15_000).step_by(100).find(wants_another).unwrap();
    assert!((6000..8000).contains(&left), "{left}");
}

#[test]
fn pieces_of_the_hash_list_may_come_twice_but_leave_no_gap() {
    let mut download = offered(0);
    first(&mut download, 0, |output| matches!(output, Command::LearnEdges(_)));
    let heard = [(0, 2), (0, 1), (1, 2), (3, 1), (5, 1)].map(|(first, nodes)| {
        download.hear_edge(at(100), Message::Hashes { first, bytes: &vec![0; 32 * nodes] }).is_ok()
    });
    assert_eq!(heard, [true, true, true, true, false]);
}

#[test]
fn a_busy_edge_is_not_left() {
    let (mut download, mut now) = (offered(0), 0);
    while now < 15_000 {
        now = first(&mut download, now, |output| complains(output) || hangs_up(output)).unwrap();
        assert!(!download.wants_another_edge(at(now)));
        refuse(&mut download, now, Refusal::Busy);
    }
    assert!(first(&mut download, now, complains).is_some(), "it had hung up");
}

#[test]
fn a_stalled_console_orders_a_block_and_another_if_that_is_unavailable() {
    let (mut download, mut orders) = (offered(0), Vec::new());
    first(&mut download, 0, |output| matches!(output, Command::LearnEdges(_)));
    for millis in (200..5700).step_by(100) {
        download.run(at(millis));
        while let Some(output) = download.poll_command() {
            let Command::Send(Message::Own(Request::Fetch(blocks))) = output else { continue };
            for block in blocks {
                orders.push((millis, block));
                download.hear_edge(at(millis), Message::Own(Notice::Unavailable(block))).unwrap();
            }
        }
    }
    assert_eq!(orders, [(4500, 0), (5000, 1), (5500, 2)]);
}

#[test]
fn time_spent_finding_an_edge_counts_toward_a_stall() {
    let complained = first(&mut offered(4000), 4000, complains).unwrap();
    assert!(complained < 5000, "{complained}");
}

#[test]
fn a_console_that_has_had_no_offer_asks_ever_faster_until_its_time_is_up() {
    let mut download = DownloadState::new(at(0), settings());
    let (mut now, mut each_second) = (at(0), [0; 12]);
    while now < at(12_000) {
        let next = download.run(now);
        let outputs: Vec<_> = std::iter::from_fn(|| download.poll_command()).collect();
        let second = (now - at(0)).as_secs() as usize;
        each_second[second] += outputs.iter().filter(|output| complains(output)).count();
        if now == at(0) || download.wants_another_edge(now) {
            download.connected(now);
        }
        assert_eq!(download.is_pressed(now), (at(4500)..at(10_000)).contains(&now));
        now = next;
    }
    assert!(each_second[1] <= 4 && each_second[11] <= 4, "{each_second:?}");
    assert!(each_second[6..10].iter().sum::<usize>() > 40, "{each_second:?}");
}

/// A download that holds one block and is made a second offer, as by a fleet that was restored.
fn offered_again(again: Offer) -> DownloadState {
    let (mut download, mut have) = (offered(0), BlockSet::empty(256));
    have.insert(7);
    download.resume(have.into());
    download.connected(at(100));
    while download.poll().is_some() || download.poll_command().is_some() {}
    download.hear_edge(at(100), Message::Own(Notice::Offer(again.into()))).unwrap();
    download
}

#[test]
fn the_same_object_on_other_channels_is_taken_up_with_the_blocks_so_far() {
    let mut download = offered_again(Offer { plan: plan(&[400, 400]), ..offer() });
    assert_eq!(download.progress().proven_bytes, 1 << 14);
    let joins_the_new_one =
        |command: &Command| matches!(command, Command::Send(Message::Own(Request::Join(0))));
    assert!(first(&mut download, 100, joins_the_new_one).is_some());
}

#[test]
fn other_bytes_under_the_same_name_end_the_download() {
    let layout = Layout::new(ObjectId([1; 32]), 256 << 14, 14).unwrap();
    let mut download = offered_again(Offer { layout, ..offer() });
    let replaced = Err(Failure::Refused(Refusal::Replaced));
    let mut outputs = std::iter::from_fn(|| download.poll());
    assert!(outputs.any(|output| matches!(output, Output::Finished(end) if end == replaced)));
}

fn ended(download: &mut DownloadState) -> Option<Result<Layout, Failure>> {
    std::iter::from_fn(|| download.poll()).find_map(|output| match output {
        Output::Finished(end) => Some(end),
        _ => None,
    })
}

fn says_hello_with_b(command: &Command) -> bool {
    matches!(command, Command::Send(Message::Own(Request::Hello { token, .. })) if token == "b")
}

#[test]
fn a_token_that_is_wrong_from_the_start_ends_the_download_at_once() {
    let mut download = offered(0);
    refuse(&mut download, 0, Refusal::BadToken);
    assert_eq!(ended(&mut download), Some(Err(Failure::Refused(Refusal::BadToken))));
}

#[test]
fn a_refused_token_ends_a_download_under_way_unless_another_comes_in_time() {
    for (reason, is_renewed) in
        [Refusal::NotEntitled, Refusal::BadToken].into_iter().flat_map(|r| [(r, false), (r, true)])
    {
        let mut download = offered(0);
        download.resume(BlockSet::empty(256).into());
        refuse(&mut download, 0, reason);
        download.run(at(29_000));
        assert_eq!(ended(&mut download), None);
        download.renew_token(at(29_000), if is_renewed { "b" } else { "a" });
        download.run(at(30_000));
        assert_eq!(ended(&mut download), (!is_renewed).then_some(Err(Failure::Refused(reason))));
    }
}

#[test]
fn a_download_under_way_outwaits_a_login_outage() {
    let mut download = offered(0);
    download.resume(BlockSet::empty(256).into());
    refuse(&mut download, 0, Refusal::TokenExpired);
    download.run(at(86_400_000));
    assert_eq!(ended(&mut download), None);
    download.renew_token(at(86_400_000), "b");
    download.connected(at(86_400_000));
    assert_eq!(first(&mut download, 86_400_000, says_hello_with_b), Some(86_400_000));
}

#[test]
fn a_refusal_that_crosses_a_renewal_is_not_taken_for_the_new_tokens() {
    let mut download = offered(0);
    download.renew_token(at(0), "b");
    let renews = |command: &Command| matches!(command, Command::Send(Message::Own(Request::RenewToken(token))) if token == "b");
    assert_eq!(first(&mut download, 0, renews), Some(0));
    refuse(&mut download, 0, Refusal::TokenExpired);
    download.run(at(60_000));
    assert_eq!(ended(&mut download), None);
    download.connected(at(60_000));
    assert_eq!(first(&mut download, 60_000, says_hello_with_b), Some(60_000));
}
