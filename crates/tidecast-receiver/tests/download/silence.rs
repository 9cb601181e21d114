//! What counts as silence, and what makes a console give up the block that is arriving.

use std::ops::Range;
use std::time::Duration;

use tidecast_receiver::{Command, DownloadState, Event, Output, Settings, Turn};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::message::{Message, Notice, Release, Request, TOO_LONG};
use tidecast_wire::refusal::Refusal;

use crate::{at, offer, refuse, settings};

/// A download, and what it has sent and told, with the times in milliseconds.
struct Console {
    download: DownloadState,
    requests: Vec<(u64, Request)>,
    refusals: Vec<(u64, Option<Refusal>)>,
}

impl Console {
    fn told(settings: Settings, notice: Notice) -> Self {
        let mut download = DownloadState::new(at(0), settings);
        download.connected(at(0));
        download.hear_edge(at(0), Message::Own(notice)).unwrap();
        Self { download, requests: Vec::new(), refusals: Vec::new() }
    }

    fn offered(settings: Settings) -> Self {
        Self::told(settings, Notice::Offer(offer().into()))
    }

    /// Runs for these milliseconds, and lets `edge` answer each request.
    fn run(&mut self, span: Range<u64>, mut edge: impl FnMut(&mut DownloadState, u64, &Request)) {
        for millis in span.step_by(100) {
            self.download.run(at(millis));
            let commands = Vec::from_iter(std::iter::from_fn(|| self.download.poll_command()));
            for command in commands {
                if let Command::Send(Message::Own(request)) = command {
                    edge(&mut self.download, millis, &request);
                    self.requests.push((millis, request));
                }
            }
            while let Some(output) = self.download.poll() {
                match output {
                    Output::Opened(it) => self.download.resume(BlockSet::empty(it.blocks()).into()),
                    Output::Event(Event::Refused { reason, .. }) => {
                        self.refusals.push((millis, reason))
                    }
                    _ => {}
                }
            }
        }
    }

    fn first(&self, is_it: fn(&Request) -> bool) -> Option<u64> {
        self.requests.iter().find(|(_, request)| is_it(request)).map(|(millis, _)| *millis)
    }

    fn first_complaint(&self) -> Option<u64> {
        self.first(|request| matches!(request, Request::Stalled(_)))
    }
}

fn mute(_: &mut DownloadState, _: u64, _: &Request) {}

fn busy(download: &mut DownloadState, millis: u64, request: &Request) {
    if let Request::Stalled(_) = request {
        refuse(download, millis, Refusal::Busy);
    }
}

#[test]
fn an_unknown_title_is_refused_again_only_when_the_edge_has_answered_a_check() {
    let refusals = |edge: fn(&mut DownloadState, u64, &Request)| {
        let mut console = Console::told(settings(), Notice::Wait(None));
        console.run(0..80_000, edge);
        let times = Vec::from_iter(console.refusals.iter().map(|(millis, _)| *millis));
        (times, console.download.wants_another_edge(at(80_000)))
    };
    assert_eq!(refusals(mute), (vec![0], true));
    let answered = refusals(|download, millis, request| {
        if let Request::ReportInterval(_) = request {
            download.hear_edge(at(millis), Message::Own(Notice::Wait(None))).unwrap();
        }
    });
    assert_eq!(answered, (vec![0, 25_000, 50_000, 75_000], false));
}

#[test]
fn in_a_tunnel_the_edge_owes_an_answer_while_7_s_are_left() {
    let owed_from = |is_tunnelled| {
        let mut console = Console::offered(settings());
        console.download.note_tunnel(is_tunnelled);
        console.run(0..10_000, mute);
        console.first(|request| matches!(request, Request::Stalled(waited) if *waited >= TOO_LONG))
    };
    assert_eq!([owed_from(false), owed_from(true)], [Some(5500), Some(3000)]);
}

#[test]
fn silence_counts_from_the_release_time() {
    let release = Release { at: 0, left: Duration::from_secs(20) };
    let mut console = Console::told(settings(), Notice::Wait(Some(release)));
    console.run(0..27_000, mute);
    assert_eq!(console.first_complaint(), None, "an edge ignores a waiting console's complaints");
    console.download.hear_edge(at(27_000), Message::Own(Notice::Offer(offer().into()))).unwrap();
    console.run(27_000..27_200, mute);
    assert_eq!(console.first_complaint(), Some(27_000));
}

#[test]
fn a_title_is_awaited_until_it_is_offered_whatever_becomes_of_the_connection() {
    let mut download = Console::told(settings(), Notice::Wait(None)).download;
    download.disconnected();
    download.connected(at(100));
    assert!(download.awaits_release());
    download.hear_edge(at(200), Message::Own(Notice::Offer(offer().into()))).unwrap();
    assert!(!download.awaits_release());
}

#[test]
fn an_early_release_ends_the_wait_that_the_edge_named() {
    let release = Release { at: 0, left: Duration::from_secs(3600) };
    let mut console = Console::told(settings(), Notice::Wait(Some(release)));
    console.run(0..10_000, mute);
    console.download.hear_edge(at(10_000), Message::Own(Notice::Offer(offer().into()))).unwrap();
    console.run(10_000..20_000, mute);
    assert_eq!(console.first_complaint(), Some(14_500));
}

#[test]
fn a_console_that_pauses_for_the_hash_list_is_owed_that() {
    for (hashes, complaint) in [(true, Some(4500)), (false, None)] {
        let mut console = Console::offered(Settings { hashes, ..settings() });
        console.run(0..100, mute);
        console.download.restrain(None, true);
        console.run(100..9000, mute);
        assert_eq!(console.first_complaint(), complaint);
    }
}

#[test]
fn a_wanted_block_is_owed_even_between_orders_for_it() {
    for (wanted, complaint) in [(0..1, Some(4600)), (0..0, None)] {
        let mut console = Console::offered(settings());
        console.download.set_turn(Turn::Waiting { borrowed_bps: 1_000_000 });
        console.download.want(vec![wanted]);
        console.run(0..9000, |download, millis, request| {
            if let Request::Fetch(blocks) = request {
                let unavailable = Message::Own(Notice::Unavailable(blocks[0]));
                download.hear_edge(at(millis), unavailable).unwrap();
            }
        });
        assert_eq!(console.first_complaint(), complaint);
    }
}

#[test]
fn asking_again_for_a_channel_that_was_refused_cancels_no_block() {
    let mut console = Console::offered(settings());
    console.run(0..9000, |download, millis, request| {
        if let &Request::Join(channel) = request {
            let refusal = Notice::JoinRefused { channel, retry_after: Duration::from_secs(2) };
            download.hear_edge(at(millis), Message::Own(refusal)).unwrap();
        }
    });
    let joins = console.requests.iter().filter(|(_, it)| matches!(it, Request::Join(_))).count();
    assert!(joins > 3 && console.first(|it| matches!(it, Request::Fetch(_))).is_some());
    assert_eq!(console.first(|it| matches!(it, Request::CancelFetches)), None);
}

#[test]
fn an_edge_is_kept_while_pieces_of_a_block_come_and_left_once_they_stop() {
    let mut console = Console::offered(Settings { multicast: false, ..settings() });
    let leaves = |second: &u64| {
        console.run(1000 * second..1000 * (second + 1), busy);
        if *second <= 90 && second.is_multiple_of(15) {
            let (offset, bytes) = (*second as u32, &[0; 15][..]);
            let piece = Message::Block { block: 0, offset, bytes };
            console.download.hear_edge(at(1000 * second), piece).unwrap();
        }
        console.download.wants_another_edge(at(1000 * second))
    };
    assert_eq!((0..200).find(leaves), Some(131));
    assert!(console.refusals.len() > 25, "the application hears nothing of pieces");
}

#[test]
fn a_cap_keeps_no_console_at_an_edge_that_is_only_ever_busy() {
    let mut console = Console::offered(Settings { multicast: false, ..settings() });
    console.download.restrain(Some(1_000_000), false);
    console.run(0..21_000, busy);
    assert!(console.download.wants_another_edge(at(21_000)));
}

#[test]
fn a_download_by_unicast_lends_part_of_its_cap_to_waiting_titles() {
    let mut console = Console::offered(Settings { multicast: false, ..settings() });
    console.download.restrain(Some(800_000), false);
    console.download.set_turn(Turn::Own { others_want_bps: 300_000, carried_bps: 0 });
    console.run(0..1000, mute);
    assert_eq!(console.download.line_use().lent_bps, 300_000);
    assert!(console.first(|it| matches!(it, Request::Allow(500_000))).is_some());
}

#[test]
fn the_hash_list_is_held_to_the_cap_as_that_changes() {
    let mut console = Console::offered(Settings { multicast: false, hashes: true, ..settings() });
    for (second, cap_bps) in (0..).zip([Some(0), Some(200_000), Some(8000), None]) {
        console.download.restrain(cap_bps, false);
        console.run(1000 * second..1000 * (second + 1), mute);
    }
    let caps = console.requests.iter().filter_map(|(millis, request)| match request {
        Request::CapHashes(bps) => Some((*millis, *bps)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(caps), [(1000, 200_000), (2000, 8000), (3000, u64::MAX)]);
    assert_eq!(
        console.first(|it| matches!(it, Request::Hashes { .. } | Request::Fetch(_))),
        Some(1000)
    );
}

#[test]
fn a_suspended_console_shows_its_new_token_at_once() {
    let mut console = Console::offered(settings());
    console.run(0..500, mute);
    console.download.hear_edge(at(500), Message::Own(Notice::Suspended)).unwrap();
    console.download.renew_token(at(500), "new");
    console.run(500..700, mute);
    assert_eq!(console.first(|request| matches!(request, Request::RenewToken(_))), Some(500));
}

#[test]
fn a_console_that_has_no_room_to_wait_at_its_edge_counts_no_silence_until_the_time_named() {
    let release = Release { at: 0, left: Duration::from_secs(600) };
    let mut console = Console::told(settings(), Notice::Wait(Some(release)));
    let (reason, retry_after) = (Refusal::NotReleased, Duration::from_secs(30));
    let refusal = Notice::Refused { reason, retry_after, edges: Vec::new(), lacks_cpu: None };
    console.download.hear_edge(at(0), Message::Own(refusal)).unwrap();
    let is_pressed = [0..6000, 6000..36_000].map(|span| {
        console.run(span.clone(), mute);
        console.download.is_pressed(at(span.end))
    });
    assert_eq!(is_pressed, [false, true]);
}

#[test]
fn a_console_that_has_moved_says_so_before_it_asks_for_its_channel() {
    let mut console = Console::offered(settings());
    console.run(0..500, mute);
    console.requests.clear();
    console.download.connected(at(500));
    console.download.hear_edge(at(500), Message::Own(Notice::Offer(offer().into()))).unwrap();
    console.run(500..1500, mute);
    let place = |is_it: fn(&Request) -> bool| console.requests.iter().position(|it| is_it(&it.1));
    let moved = place(|request| matches!(request, Request::Moved(_))).unwrap();
    assert!(moved < place(|request| matches!(request, Request::Join(_))).unwrap());
}
