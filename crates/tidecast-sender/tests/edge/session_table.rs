//! Admission, keys and unicast.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::{CONNECTIONS_PER_IDENTITY, Connections, Limits, SessionId, SessionTable};
use tidecast_wire::catalogue::Title;
use tidecast_wire::frame::Frame;
use tidecast_wire::ids::ConsoleId;
use tidecast_wire::message::{Fetch, Message, Notice, Report, Request, ToConsole};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::{Edge, moment, room_for};

/// What a console was told.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Offer,
    Refused(Refusal),
    JoinRefused,
    Key(u64),
    Leave,
    Symbols,
}

#[derive(Default)]
struct Transcript(Vec<(SessionId, Told)>);

impl Connections for Transcript {
    fn tell(&mut self, session_id: SessionId, message: &ToConsole<'_>) {
        let told = match message {
            Message::Own(Notice::Offer(_)) => Told::Offer,
            Message::Own(Notice::Refused { reason, .. }) => Told::Refused(*reason),
            Message::Own(Notice::JoinRefused { .. }) => Told::JoinRefused,
            Message::Draft(Frame::Key(key)) => Told::Key(key.sequence),
            Message::Draft(Frame::Leave(_)) => Told::Leave,
            _ => return,
        };
        self.0.push((session_id, told));
    }

    fn has_room(&mut self, _: SessionId) -> bool {
        true
    }

    fn take_loss(&mut self, _: SessionId) -> u8 {
        0
    }

    fn send_data(
        &mut self,
        session_id: SessionId,
        _: &ToConsole<'_>,
        _: Option<&Arc<ProvenBlock>>,
    ) {
        self.0.push((session_id, Told::Symbols));
    }

    fn address(&self, _: SessionId) -> Option<SocketAddr> {
        None
    }

    fn close(&mut self, _: SessionId) {}

    fn identify(&self, token: &str) -> Option<ConsoleId> {
        token.parse().ok()
    }

    fn wall_clock(&self) -> u64 {
        0
    }
}

/// A lone edge with two session tables, of which the first has the even session IDs and always runs first.
struct Office {
    edge: Edge,
    session_tables: [SessionTable; 2],
    transcript: Transcript,
}

impl Office {
    fn new(limits: Limits) -> Self {
        let mut edge = Edge::new(1, limits);
        edge.tick();
        let session_tables = [0, 1].map(|seed| SessionTable::new(edge.shared.clone(), seed));
        Self { edge, session_tables, transcript: Transcript::default() }
    }

    fn say(&mut self, session_id: SessionId, request: Request) -> Vec<Told> {
        let Edge { now, catalogue, store, .. } = &mut self.edge;
        let message = Message::Own(request);
        self.session_tables[session_id % 2].hear(
            moment(*now, catalogue),
            session_id,
            message,
            store,
            &mut self.transcript,
        );
        self.transcript.0.drain(..).map(|(_, told)| told).collect()
    }

    fn hello(&mut self, session_id: SessionId, token: &str) -> Told {
        self.session_tables[session_id % 2].connect(self.edge.now, session_id);
        self.say(
            session_id,
            Request::Hello {
                token: token.into(),
                name: "patch".parse().unwrap(),
                wants_probe: true,
            },
        )[0]
    }

    /// Admits a console, puts it on the channel and has it confirm the first key.
    fn enrol(&mut self, session_id: SessionId) {
        assert_eq!(self.hello(session_id, &session_id.to_string()), Told::Offer);
        assert_eq!(self.say(session_id, Request::Join(0)), [Told::Key(1)]);
        self.say(session_id, Request::HasKeys(1));
    }

    fn run_until(&mut self, millis: u64) -> Vec<(SessionId, Told)> {
        while self.edge.now < Time(Duration::from_millis(millis)) {
            self.edge.tick();
            let Edge { now, catalogue, store, .. } = &mut self.edge;
            for session_table in &mut self.session_tables {
                session_table.run(moment(*now, catalogue), store, &mut self.transcript);
            }
        }
        std::mem::take(&mut self.transcript.0)
    }

    fn title(&mut self) -> &mut Title {
        Arc::make_mut(self.edge.catalogue.titles.values_mut().next().unwrap())
    }

    fn revoke(&mut self, console: &str) {
        Arc::make_mut(&mut self.edge.catalogue.revoked).insert(console.parse().unwrap());
    }
}

#[test]
fn a_complaint_that_overtakes_its_hello_is_answered() {
    let mut office = Office::new(room_for(1));
    office.session_tables[0].connect(office.edge.now, 0);
    assert_eq!(office.say(0, Request::Stalled(Duration::from_secs(1))), []);
    let answer = office.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
}

#[test]
fn of_several_reasons_to_refuse_the_weightiest_is_given() {
    let mut office = Office::new(room_for(0));
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Overloaded));
    office.edge.store.0.clear();
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Filling));
    office.title().release_at = Some(1);
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::NotReleased));
    office.title().withdrawn = true;
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Withdrawn));
    office.revoke("a");
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Revoked));
    assert_eq!(office.hello(0, ""), Told::Refused(Refusal::BadToken));
    // An edge with no lease passes no final judgement.
    office.edge.catalogue.epochs.clear();
    assert_eq!(office.hello(0, ""), Told::Refused(Refusal::NoQuorum));
}

#[test]
fn joins_are_refused_before_consoles_are() {
    let mut office = Office::new(Limits { members: 1, connections: 2 });
    office.enrol(0);
    assert_eq!(office.hello(1, "1"), Told::Offer);
    assert_eq!(office.say(1, Request::Join(0)), [Told::JoinRefused]);
    assert_eq!(office.hello(2, "2"), Told::Refused(Refusal::Overloaded));
    office.session_tables[0].disconnect(0);
    office.run_until(100);
    assert_eq!(office.say(1, Request::Join(0)), [Told::Key(1)]);
}

#[test]
fn the_next_key_goes_once_to_each_member_spread_over_seconds() {
    let mut office = Office::new(room_for(20));
    (0..20).for_each(|session_id| office.enrol(session_id));
    assert_eq!(office.run_until(1400), []);
    let mut told = office.run_until(3000);
    assert!((5..15).contains(&told.len()), "{told:?}");
    told.extend(office.run_until(5000));
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, (0..20).map(|session_id| (session_id, Told::Key(2))).collect::<Vec<_>>());
}

#[test]
fn only_the_member_that_does_not_confirm_is_taken_off_before_the_switch() {
    let mut office = Office::new(room_for(2));
    (0..2).for_each(|session_id| office.enrol(session_id));
    // Confirming a key before it has come counts for nothing.
    office.say(1, Request::HasKeys(2));
    office.run_until(8000);
    office.say(0, Request::HasKeys(2));
    assert_eq!(office.run_until(9900), [(1, Told::Leave)]);
    assert_eq!(office.run_until(18_000), [(0, Told::Key(3))]);
}

#[test]
fn a_hung_disk_delays_no_key_or_refusal_and_is_asked_for_little() {
    let mut office = Office::new(room_for(1));
    office.enrol(0);
    office.edge.store.hang();
    office.say(0, Request::Allow(u64::MAX));
    office.say(0, Request::Fetch(vec![Fetch { block: 9, symbols: Vec::new() }; 100]));
    assert_eq!(office.run_until(6000), [(0, Told::Key(2))]);
    let answer = office.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
    let reads = office.edge.store.recover().into_iter().filter(|block| *block == 9).count();
    assert!((1..=5).contains(&reads), "{reads}");
    assert!(office.run_until(6300).contains(&(0, Told::Symbols)));
}

#[test]
fn a_revoked_member_is_refused_and_gets_no_further_key() {
    let mut office = Office::new(room_for(1));
    office.enrol(0);
    office.revoke("0");
    assert_eq!(office.run_until(2000), [(0, Told::Refused(Refusal::Revoked))]);
    assert_eq!(office.say(0, Request::Join(0)), []);
    assert_eq!(office.run_until(25_000), []);
}

#[test]
fn session_tables_share_a_tight_unicast_budget_evenly() {
    let mut office = Office::new(room_for(2));
    for session_id in 0..2 {
        office.hello(session_id, "any");
        office.say(session_id, Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 100]));
    }
    let told = office.run_until(3000);
    let second = told.iter().filter(|(session_id, _)| *session_id == 1).count();
    assert!(
        (0.45..0.55).contains(&(second as f64 / told.len() as f64)),
        "{second} of {}",
        told.len()
    );
}

#[test]
fn an_identity_with_all_its_connections_loses_its_oldest_at_either_session_table() {
    let most = CONNECTIONS_PER_IDENTITY;
    let mut office = Office::new(room_for(most as u64 + 1));
    for session_id in 0..most + 3 {
        assert_eq!(office.hello(session_id, "greedy"), Told::Offer);
    }
    // It gets nothing more on a connection that it has lost, and others still find room.
    assert_eq!(office.say(0, Request::Join(0)), [Told::Refused(Refusal::Superseded)]);
    assert_eq!(office.hello(20, "modest"), Told::Offer);
    let mut told = office.run_until(1000);
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, [1, 2].map(|session_id| (session_id, Told::Refused(Refusal::Superseded))));

    // The edge is full, yet a console that restarts gets in past its own dead connections.
    assert_eq!(office.hello(21, "late"), Told::Refused(Refusal::Overloaded));
    assert_eq!(office.hello(22, "greedy"), Told::Offer);
    office.session_tables[1].disconnect(3);
    assert_eq!(office.hello(21, "late"), Told::Refused(Refusal::Overloaded));
    office.session_tables[0].disconnect(4);
    assert_eq!(office.hello(21, "late"), Told::Offer);
}

/// Whether the edge sends parity after three connections with these identities report heavy loss.
fn sways_parity(identities: [&str; 3]) -> bool {
    let mut office = Office::new(room_for(3));
    for (session_id, identity) in identities.into_iter().enumerate() {
        office.hello(session_id, identity);
        office.say(session_id, Request::Join(0));
        office.say(session_id, Request::HasKeys(1));
    }
    office.run_until(1000);
    let slot = Numbering::slot(*office.edge.air.numbers.last().unwrap()) - 1;
    let parity = Numbering::in_slot(slot, 20);
    for session_id in 0..3 {
        let shortfalls = vec![(0, parity)];
        office.say(
            session_id,
            Request::Report(Report { losses: vec![], shortfalls, wants_channel_status: false }),
        );
    }
    office.run_until(2000);
    office.edge.air.numbers.contains(&parity)
}

#[test]
fn an_identity_has_one_say_however_many_connections_it_has() {
    assert!(sways_parity(["a", "b", "c"]));
    assert!(!sways_parity(["a", "b", "a"]));
}

#[test]
fn a_console_that_has_had_the_object_is_slowed_and_after_a_second_copy_gets_a_trickle() {
    let mut office = Office::new(room_for(1));
    office.hello(0, "endless");
    office.say(0, Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 500]));
    let at_first = office.run_until(5000).len();
    office.run_until(15_000);
    let slowed = office.run_until(20_000).len();
    assert!((at_first / 5..at_first / 3).contains(&slowed), "{slowed} after {at_first}");
    office.run_until(24_000);
    let later = office.run_until(29_000).len();
    assert!((1..at_first / 20).contains(&later), "{later} after {at_first}");
}
