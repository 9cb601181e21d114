//! What a key pass gets from an edge that has never seen its holder.

use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::ChannelId;
use tidecast_wire::key_pass::{Ask, KeyPass, KeyRequest, RENEWALS};
use tidecast_wire::message::{MAX_NOTICE_LEN, MAX_SOURCES, Message, Notice, ToConsole};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::FleetTime;
use tidecast_wire::token::{Claims, PublicKey, TokenKey, TokenKeys};

use crate::test_shard::TestShard;
use crate::{moment, room_for};

const HOME: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);

/// Console 0, whose token expires at second 100, and an edge with no room for it.
struct Orphan {
    shard: TestShard,
    pass: KeyPass,
    ask: Ask,
}

fn token_key(grace: Option<u64>) -> TokenKey {
    TokenKey { grace, ..PublicKey::EdDSA(vec![1; 32]).into() }
}

fn trust(shard: &mut TestShard, key: Option<TokenKey>) {
    let keys = TokenKeys::from_iter(key.map(|key| (key.id(), key)));
    shard.edge.catalogue.token_keys = Some(keys.into());
}

impl Orphan {
    fn new(grace: Option<u64>) -> Self {
        let [mut first, mut shard] = [1, 0].map(|room| TestShard::new(room_for(room)));
        trust(&mut first, Some(token_key(grace)));
        trust(&mut shard, Some(token_key(grace)));
        let (key, console) = (token_key(grace).id(), "0".parse().unwrap());
        first
            .transcript
            .tokens
            .insert("0", Claims { key, expires: 100, ..Claims::unlimited(console) });
        first.enrol(0);
        shard.run_until(15_000);
        Self { shard, pass: first.transcript.key_pass.unwrap(), ask: Ask { has: 2, layers: 1 } }
    }

    fn request(&self) -> KeyRequest {
        KeyRequest::open(&self.pass.request(self.ask), &self.shard.edge.catalogue).unwrap()
    }

    /// Shows its pass, keeps the next, and returns the epoch whose key it got.
    fn show(&mut self) -> Option<u64> {
        let (request, TestShard { edge, session_tables, transcript, .. }) =
            (self.request(), &mut self.shard);
        let answer = session_tables[0].answer_pass(
            moment(edge.now, &edge.catalogue),
            (HOME, &request),
            transcript,
        )?;
        let mut messages = &answer[..];
        while let Some(message) = ToConsole::decode(&mut messages, MAX_NOTICE_LEN).unwrap() {
            match message {
                Message::Draft(Frame::Key(key)) => self.ask.has = key.sequence,
                Message::Own(Notice::KeyPass(next)) => self.pass = next,
                _ => {}
            }
        }
        Some(self.ask.has)
    }
}

#[test]
fn a_pass_gets_each_key_no_sooner_than_a_member_would() {
    let mut orphan = Orphan::new(None);
    assert_eq!([orphan.show(), orphan.show()], [Some(3), None]);
    orphan.shard.run_until(16_000);
    assert_eq!([orphan.show(), orphan.show()], [Some(4), None]);
}

#[test]
fn whatever_ends_a_session_ends_a_pass_and_those_that_follow_from_it() {
    let causes: [fn(&mut TestShard); _] = [
        |it| it.revoke("0"),
        |it| it.transcript.wall_clock = 100,
        |it| it.transcript.clock_doubt = 100,
        |it| it.title().withdrawn = true,
        |it| it.title().release_at = Some(50),
        |it| trust(it, None),
        |it| it.edge.catalogue.token_keys = None,
        |it| trust(it, Some(token_key(Some(60)))),
        |it| trust(it, Some(TokenKey { title_prefix: "x".parse().ok(), ..token_key(None) })),
        |it| it.transcript.is_stale = true,
    ];
    for (nth, cause) in causes.into_iter().enumerate() {
        let (mut first, mut renewed) = (Orphan::new(None), Orphan::new(None));
        assert_eq!(renewed.show(), Some(3));
        renewed.shard.run_until(25_000);
        [&mut first.shard, &mut renewed.shard].into_iter().for_each(cause);
        assert_eq!([first.show(), renewed.show()], [None; 2], "cause {nth}");
    }
}

#[test]
fn a_pass_lasts_through_its_tokens_grace_and_no_longer() {
    let shown_at = |second| {
        let mut orphan = Orphan::new(Some(60));
        orphan.shard.transcript.wall_clock = second;
        orphan.show()
    };
    assert_eq!([159, 160].map(shown_at), [Some(3), None]);
}

#[test]
fn renewals_come_to_an_end() {
    let mut orphan = Orphan::new(None);
    // As after an outage, numbers are skipped.
    orphan.shard.edge.catalogue.epochs[2..].iter_mut().for_each(|it| it.sequence += RENEWALS - 1);
    orphan.shard.run_until(16_000);
    assert_eq!([orphan.show(), orphan.show()], [Some(2 + RENEWALS), None]);
}

#[test]
fn copies_of_a_request_get_few_answers_and_leave_its_holder_its_own() {
    let mut orphan = Orphan::new(None);
    orphan.shard.run_until(16_000);
    let copy = orphan.request();
    let copy = (IpAddr::from([192, 0, 2, 1]), &copy);
    let TestShard { edge, session_tables: [table, _], transcript, .. } = &mut orphan.shard;
    let answer = |_| table.answer_pass(moment(edge.now, &edge.catalogue), copy, transcript);
    assert_eq!((0..100).filter_map(answer).count(), 5);
    assert_eq!([orphan.show(), orphan.show()], [Some(3), Some(4)]);
}

#[test]
fn a_channel_runs_for_a_holder_alone_until_its_key_ends() {
    let mut orphan = Orphan::new(None);
    assert_eq!(orphan.show(), Some(3));
    let sending_at = |millis| {
        orphan.shard.run_until(millis);
        orphan.shard.edge.stats.channels_sending.get()
    };
    assert_eq!([29_000, 32_000].map(sending_at), [1, 0]);
}

#[test]
fn a_request_pays_for_the_longest_answer() {
    let orphan = Orphan::new(None);
    let (channel, sequence, end) = (u16::MAX, u64::MAX, FleetTime(Duration::MAX));
    let (sender, secret) = (IpAddr::V6(Ipv6Addr::from_bits(u128::MAX)), Secret::new([0; 32]));
    let key = frame::Key { channel: ChannelId([0; 8]), sequence, from_packet_number: 0, secret };
    // The next pass's epoch may have a longer number.
    let mut messages = vec![0; 7];
    ToConsole::Draft(Frame::Key(key)).encode(&mut messages);
    for notice in [
        Notice::Epoch { sequence, start: end, end },
        Notice::Anchor { channel, sequence, anchor: Default::default() },
        Notice::Sources { channel, sender, standbys: vec![sender; MAX_SOURCES - 1] },
        Notice::KeyPass(orphan.pass.clone()),
    ] {
        ToConsole::Own(notice).encode(&mut messages);
    }
    assert!(orphan.request().reply.seal(&messages).is_some(), "{} bytes", messages.len());
}
