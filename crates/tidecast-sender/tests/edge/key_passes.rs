//! What a key pass gets from an edge that has never seen its holder.

use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tidecast_wire::catalogue::{MAX_CHANNELS, MAX_LAYERS};
use tidecast_wire::crowding::LinkAdvice;
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::ChannelId;
use tidecast_wire::key_pass::{Ask, KeyPass, KeyRequest, RENEWALS};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::{
    ChannelStatus, MAX_NOTICE_LEN, MAX_SOURCES, Message, NAMED_REPEATERS, Notice, ToConsole,
};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::FleetTime;
use tidecast_wire::token::{Claims, PublicKey, TokenKey, TokenKeys};

use crate::test_shard::{TestShard, console_address};
use crate::{LAYERS, LINE_BPS, moment, room_for};

const HOME: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);

/// Console 0, whose token is for the branch `live` and expires at second 100, and an edge with no room for it.
struct Orphan {
    shard: TestShard,
    pass: KeyPass,
    ask: Ask,
    home: IpAddr,
    refusal: Option<Refusal>,
    told_open: Option<u8>,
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
        [&mut first, &mut shard].into_iter().for_each(|it| it.set_live("patch"));
        let titles = Some(vec!["live".into()]);
        let (key, console) = (token_key(grace).id(), "0".parse().unwrap());
        first
            .transcript
            .tokens
            .insert("0", Claims { key, titles, expires: 100, ..Claims::unlimited(console) });
        first.enrol(0);
        shard.run_until(15_000);
        Self {
            shard,
            pass: first.transcript.key_pass.unwrap(),
            ask: Ask { has: Some(2), layers: 1, channel: 0, hashes_from: None },
            home: HOME,
            refusal: None,
            told_open: None,
        }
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
            (self.home, &request),
            &mut edge.store,
            transcript,
        )?;
        let answer = answer.inspect_err(|reason| self.refusal = Some(*reason)).ok()?;
        let mut messages = &answer[..];
        while let Some(message) = ToConsole::decode(&mut messages, MAX_NOTICE_LEN).unwrap() {
            match message {
                Message::Draft(Frame::Key(key)) => self.ask.has = Some(key.sequence),
                Message::Own(Notice::KeyPass(next)) => self.pass = next,
                Message::Own(Notice::ChannelStatus(it)) => self.told_open = Some(it.open_layers[0]),
                _ => {}
            }
        }
        self.ask.has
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
fn each_key_comes_with_the_status_though_nothing_has_changed() {
    let mut orphan = Orphan::new(None);
    orphan.shard.run_until(16_000);
    for sequence in [3, 4] {
        assert_eq!(orphan.show(), Some(sequence));
        assert!(orphan.told_open.take().is_some());
    }
}

#[test]
fn a_join_gets_the_keys_that_a_member_has_and_only_for_a_channel_of_its_title() {
    let join = |channel| {
        let mut orphan = Orphan::new(None);
        orphan.ask = Ask { has: None, channel, ..orphan.ask };
        [orphan.show(), orphan.show()]
    };
    assert_eq!([0, 9, u16::MAX].map(join), [[Some(3), None], [None; 2], [None; 2]]);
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
        let [mut first, mut renewed, mut joining] = [None; 3].map(Orphan::new);
        joining.ask.has = None;
        assert_eq!(renewed.show(), Some(3));
        renewed.shard.run_until(25_000);
        [&mut first.shard, &mut renewed.shard, &mut joining.shard].into_iter().for_each(cause);
        assert_eq!([first.show(), renewed.show(), joining.show()], [None; 3], "cause {nth}");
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
    let answer =
        |_| table.answer_pass(moment(edge.now, &edge.catalogue), copy, &mut edge.store, transcript);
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
    let mut orphan = Orphan::new(None);
    let (channel, sequence, end) = (u16::MAX, u64::MAX, FleetTime(Duration::MAX));
    let (sender, secret) = (IpAddr::V6(Ipv6Addr::from_bits(u128::MAX)), Secret::new([0; 32]));
    let (id, standbys) = (ChannelId([0; 8]), vec![sender; MAX_SOURCES - 1]);
    let bytes = |messages: &[ToConsole<'_>]| {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| message.encode(&mut bytes));
        bytes.len()
    };
    let announce = frame::Announce {
        channel: id,
        source: sender,
        group: (sender, u16::MAX).into(),
        cipher_suite: u16::MAX,
        header_secret: secret.clone(),
        max_rate_kibps: u32::MAX.into(),
        max_authentication_delay: Duration::from_secs(3600),
        max_ack_delay: Duration::from_secs(3600),
        ack_eliciting_threshold: u32::MAX.into(),
        reordering_threshold: 0,
    };
    let announcement = bytes(&[
        Message::Draft(Frame::Announce(announce)),
        Message::Own(Notice::Announced { id, channel, standbys: standbys.clone() }),
    ]);
    let sources = bytes(&[Message::Own(Notice::Sources { channel, sender, standbys })]);
    let key = frame::Key { channel: id, sequence, from_packet_number: 0, secret };
    let key = bytes(&[
        Message::Own(Notice::Epoch { sequence, start: end, end }),
        Message::Own(Notice::Anchor { channel, sequence, anchor: Default::default() }),
        Message::Draft(Frame::Key(key)),
    ]);
    // The next pass's epoch may have a longer number.
    let pass = 7 + bytes(&[Message::Own(Notice::KeyPass(orphan.pass.clone()))]);
    let layers = LayerSet::first(MAX_LAYERS as u8);
    let status = bytes(&[Message::Own(Notice::ChannelStatus(ChannelStatus {
        at: end,
        open_layers: vec![u8::MAX; MAX_CHANNELS],
        spare_unicast: true,
        has_relays: true,
        jammed: true,
        repeaters: vec![(sender, u16::MAX).into(); NAMED_REPEATERS],
        advice: LinkAdvice {
            gaps: layers,
            full_ms: u16::MAX,
            is_witness: true,
            is_short: true,
            on_trial: layers,
            trial_gap_ms: u32::MAX,
            is_crowded: true,
            lower_effort: true,
            lost: u16::MAX,
            queue_ms: u16::MAX,
            age_ms: u16::MAX,
        },
    }))]);
    for (has, keys) in [(Some(2), sources + key), (None, announcement + 3 * key)] {
        let bytes = keys + pass + status;
        orphan.ask.has = has;
        assert!(orphan.request().reply.seal(&vec![0; bytes]).is_some(), "{bytes} bytes");
    }
}

#[test]
fn a_pass_gets_no_key_once_its_branch_has_left_the_title() {
    let mut orphan = Orphan::new(None);
    orphan.shard.set_live("earlier");
    assert_eq!(orphan.show(), None);
}

#[test]
fn a_holder_is_told_of_a_ban_but_not_of_a_token_that_it_may_have_replaced() {
    let causes: [fn(&mut TestShard); _] =
        [|it| it.revoke("0"), |it| it.title().withdrawn = true, |it| trust(it, None)];
    let refusals = causes.map(|cause| {
        let mut orphan = Orphan::new(None);
        cause(&mut orphan.shard);
        orphan.show();
        orphan.refusal
    });
    assert_eq!(refusals, [Some(Refusal::Revoked), Some(Refusal::Withdrawn), None]);
}

#[test]
fn a_holder_is_kept_to_what_a_new_map_allows_and_is_told_so() {
    let mut orphan = Orphan::new(None);
    (orphan.home, orphan.ask.layers) = (console_address(0).ip(), LAYERS.len() as u8);
    orphan.shard.edge.catalogue.network = Some(crate::links::map(100 * LINE_BPS));
    orphan.shard.run_until(15_500);
    assert_eq!(orphan.show(), Some(3));
    let mut layers_until = |millis, west_bps| {
        orphan.shard.edge.catalogue.network = Some(crate::links::map(west_bps));
        orphan.shard.run_until(millis - 1000);
        orphan.shard.edge.output.take_layers();
        orphan.shard.run_until(millis);
        orphan.shard.edge.output.take_layers().len() as u8
    };
    assert_eq!(layers_until(18_000, 100 * LINE_BPS), LAYERS.len() as u8);
    let left = layers_until(22_000, LINE_BPS / 4);
    assert!(left < LAYERS.len() as u8);
    assert_eq!((orphan.show(), orphan.told_open), (Some(4), Some(left)));
}
