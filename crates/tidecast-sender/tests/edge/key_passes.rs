//! What a key pass gets from an edge that has never seen its holder.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{MAX_CHANNELS, MAX_LAYERS};
use tidecast_wire::crowding::LinkAdvice;
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::{ChannelId, EdgeId};
use tidecast_wire::key_pass::Errand;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::{
    ChannelStatus, MAX_SOURCES, MAX_TOKEN_LEN, Measurements, Message, NAMED_REPEATERS, Notice,
    Request, ToConsole,
};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::{MAX_NAMED_RELAYS, NamedRelay, RelayKey, RelayNotice, Ticket};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::FleetTime;
use tidecast_wire::token::{Claims, PublicKey, TokenKey, TokenKeys};

use crate::holder::{Answered, Holder, deliver};
use crate::outages::strict_map;
use crate::test_shard::TestShard;
use crate::{LAYERS, LINE_BPS, room_for};

const ELSEWHERE: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);

/// Console 0, whose token is for the branch `live` and expires at second 100, and an edge with no room for it.
struct Orphan {
    shard: TestShard,
    holder: Holder,
    /// The last epoch whose key it has. With none, it joins.
    has: Option<u64>,
    layers: u8,
    told: Answered,
}

fn token_key(grace: Option<u64>) -> TokenKey {
    TokenKey { grace, ..PublicKey::EdDSA(vec![1; 32]).into() }
}

fn trust(shard: &mut TestShard, key: Option<TokenKey>) {
    let keys = TokenKeys::from_iter(key.map(|key| (key.id(), key)));
    shard.edge.catalogue.token_keys = Some(keys.into());
}

fn claims(console: &str, expires: u64) -> Claims {
    let (key, titles) = (token_key(None).id(), Some(vec!["live".into()]));
    Claims { key, titles, expires, ..Claims::unlimited(console.parse().unwrap()) }
}

impl Orphan {
    fn new(grace: Option<u64>) -> Self {
        Self::expiring(100, grace)
    }

    fn expiring(expires: u64, grace: Option<u64>) -> Self {
        let [mut first, mut shard] = [1, 0].map(|room| TestShard::new(room_for(room)));
        for edge in [&mut first, &mut shard] {
            trust(edge, Some(token_key(grace)));
            edge.set_live("patch");
        }
        first.run_until(200);
        first.transcript.tokens.insert("0", claims("0", expires));
        first.enrol(0);
        shard.run_until(15_000);
        let holder = Holder::of(&first);
        Self { shard, holder, has: Some(2), layers: 1, told: Answered::default() }
    }

    fn report(&self) -> Request {
        Request::Report(Measurements {
            missing_blocks: 1,
            layers: self.layers,
            ..Default::default()
        })
    }

    /// Shows its pass, and returns the epoch of the last key that it got.
    fn show(&mut self) -> Option<u64> {
        let (errand, said) = (self.has.map_or(Errand::Join, Errand::NextKey), [self.report()]);
        self.told = self.holder.show(&mut self.shard, errand, &said).unwrap_or_default();
        let key = self.told.keys.last().copied();
        self.has = key.or(self.has);
        key
    }

    /// Whether it is answered at a time of day, as it asks for nothing in particular.
    fn is_served_at(&mut self, second: u64) -> bool {
        self.shard.transcript.wall_clock = second;
        self.shard.run_until(self.shard.edge.now.0.as_millis() as u64 + 300);
        self.holder.show(&mut self.shard, Errand::News, &[]).is_some()
    }

    fn told_open(&self) -> Option<u8> {
        self.told.notices.iter().find_map(|notice| match notice {
            Notice::ChannelStatus(status) => Some(status.open_layers[0]),
            _ => None,
        })
    }

    fn holders(&self) -> u64 {
        self.shard.edge.stats.pass_holders.get()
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
        assert!(orphan.told_open().is_some());
    }
}

#[test]
fn a_pass_serves_no_outsider() {
    let mut orphan = Orphan::new(None);
    orphan.shard.edge.catalogue.network = strict_map(LINE_BPS);
    assert!(orphan.is_served_at(0));
    orphan.holder.address = ELSEWHERE;
    assert!(!orphan.is_served_at(0));
}

#[test]
fn an_allowance_comes_with_the_keys_of_a_holder_that_asks() {
    for asks in [false, true] {
        let Orphan { mut shard, mut holder, .. } = Orphan::new(None);
        let said = Vec::from_iter(asks.then_some(Request::Allowance));
        let told = holder.show(&mut shard, Errand::NextKey(2), &said).unwrap();
        let is_given = told.notices.iter().any(|it| matches!(it, Notice::Allowance(_)));
        assert_eq!((is_given, told.keys), (asks, vec![3]));
    }
}

#[test]
fn a_join_gets_the_keys_that_a_member_has_and_only_for_a_channel_of_its_title() {
    let join = |channel| {
        let mut orphan = Orphan::new(None);
        (orphan.has, orphan.holder.channel) = (None, Some(channel));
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
        |it| it.title().release_at = Some(99),
        |it| it.title().incarnation = Secret::new([9; 32]),
        |it| it.set_live("earlier"),
        |it| trust(it, None),
        |it| it.edge.catalogue.token_keys = None,
        |it| trust(it, Some(token_key(Some(60)))),
        |it| trust(it, Some(TokenKey { title_prefix: "x".parse().ok(), ..token_key(None) })),
        |it| it.transcript.is_stale = true,
        |it| it.edge.catalogue.expulsions.revoked = 1,
    ];
    for (nth, cause) in causes.into_iter().enumerate() {
        let [mut first, mut renewed, mut joining] = [None; 3].map(Orphan::new);
        (joining.has, renewed.shard.transcript.wall_clock) = (None, 70);
        assert_eq!((renewed.show(), renewed.holder.since), (Some(3), 70));
        renewed.shard.run_until(25_000);
        [&mut first.shard, &mut renewed.shard, &mut joining.shard].into_iter().for_each(cause);
        assert_eq!([first.show(), renewed.show(), joining.show()], [None; 3], "cause {nth}");
        let hashes = first.holder.show(
            &mut first.shard,
            Errand::Hashes(0, tidecast_wire::code::Detail::Spans),
            &[],
        );
        assert!(hashes.is_none_or(|it| matches!(it.notices[..], [Notice::Refused { .. }])));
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
fn a_pass_is_renewed_for_as_long_as_its_token_is_good_and_one_that_is_not_soon_ends() {
    let mut orphan = Orphan::expiring(10_000, None);
    let first = orphan.holder.clone();
    assert!((1..20).all(|step| orphan.is_served_at(500 * step)));
    assert!(!orphan.is_served_at(10_000));
    let mut orphan = Orphan { holder: first, ..Orphan::expiring(10_000, None) };
    assert!(!orphan.is_served_at(601));
}

#[test]
fn a_pass_outlasts_a_restart_of_its_edge_unless_every_disk_is_lost() {
    for has_disk in [true, false] {
        let mut orphan = Orphan::new(None);
        let keys = &orphan.shard.edge.shared.pass_keys;
        keys.start(EdgeId(0), [8; 32], if has_disk { keys.all().to_vec() } else { Vec::new() });
        assert_eq!(orphan.is_served_at(90), has_disk);
    }
}

/// A removed edge can forge any pass under the key that it had, and read all that follow from that.
#[test]
fn what_follows_from_a_pass_of_before_a_removal_ends_after_an_hour_whatever_tokens_it_shows() {
    let mut orphan = Orphan::expiring(10_000, None);
    orphan.shard.transcript.tokens.insert("later", claims("0", 20_000));
    orphan.shard.edge.catalogue.expulsions.removed = 1;
    assert!((1..8).all(|step| orphan.is_served_at(500 * step)));
    let verdict = orphan.holder.show_token(&mut orphan.shard, "later").unwrap();
    assert!(matches!(verdict.notices[..], [Notice::TokenAccepted { .. }, Notice::KeyPass(_)]));
    assert!(orphan.is_served_at(3599) && !orphan.is_served_at(3600));
}

#[test]
fn a_session_gets_a_new_pass_with_its_next_key_after_an_edge_is_revoked() {
    let mut shard = TestShard::new(room_for(1));
    shard.run_until(200);
    shard.enrol(0);
    let first = shard.transcript.key_pass.take();
    shard.run_until(11_000);
    assert!(
        first.is_some() && shard.transcript.key_pass.is_none(),
        "a fresh pass is not sent again"
    );
    shard.edge.catalogue.expulsions.revoked = 1;
    shard.run_until(14_000);
    assert!(shard.transcript.key_pass.is_none(), "it costs no packet of its own");
    shard.run_until(21_000);
    assert!(shard.transcript.key_pass.is_some());
}

#[test]
fn a_holder_shows_a_token_of_any_length_though_its_last_has_lapsed() {
    for length in [20, 1500, MAX_TOKEN_LEN] {
        let mut orphan = Orphan::new(None);
        let token = &*"t".repeat(length).leak();
        orphan.shard.transcript.tokens.insert(token, claims("0", 300));
        assert!(!orphan.is_served_at(110));
        orphan.holder.show_token(&mut orphan.shard, token).unwrap();
        assert!(orphan.is_served_at(299) && !orphan.is_served_at(300), "{length} bytes");
    }
}

#[test]
fn no_token_lengthens_a_pass_unless_a_connection_would_take_it_for_the_same_identity() {
    let other_title = Claims { titles: Some(vec!["other".into()]), ..claims("0", 300) };
    type Cause = fn(&mut TestShard);
    let cases: [(Claims, Cause); _] = [
        (claims("1", 300), |_| {}),
        (claims("0", 105), |_| {}),
        (other_title, |_| {}),
        (claims("0", 300), |it| it.revoke("0")),
        (claims("0", 300), |it| it.title().withdrawn = true),
        (claims("0", 300), |it| it.title().release_at = Some(200)),
        (claims("0", 300), |it| it.title().incarnation = Secret::new([9; 32])),
        (claims("0", 300), |it| it.transcript.is_stale = true),
    ];
    for (nth, (claims, cause)) in cases.into_iter().enumerate() {
        let mut orphan = Orphan::new(None);
        orphan.shard.transcript.tokens.insert("next", claims);
        orphan.shard.transcript.wall_clock = 110;
        cause(&mut orphan.shard);
        let told = orphan.holder.show_token(&mut orphan.shard, "next").unwrap_or_default().notices;
        let is_gain = |it: &Notice| matches!(it, Notice::TokenAccepted { .. } | Notice::KeyPass(_));
        assert!(!told.iter().any(is_gain), "case {nth}: {told:?}");
    }
}

#[test]
fn a_revoked_holder_is_refused_with_its_own_token_and_not_with_another_players() {
    let told = ["0", "1"].map(|player| {
        let mut orphan = Orphan::new(None);
        orphan.shard.transcript.tokens.insert("next", claims(player, 300));
        orphan.shard.revoke("0");
        orphan.holder.show_token(&mut orphan.shard, "next").unwrap().notices
    });
    assert!(matches!(told[0][..], [Notice::Refused { reason: Refusal::Revoked, .. }]), "{told:?}");
    assert_eq!(told[1], []);
}

#[test]
fn a_holder_has_only_about_one_signature_a_second_checked() {
    let mut orphan = Orphan::new(None);
    let verdicts = (0..30).filter_map(|_| orphan.holder.show_token(&mut orphan.shard, " "));
    assert!((9..=14).contains(&verdicts.count()), "in 9 s, with a burst of five");
}

#[test]
fn copies_of_a_request_get_few_answers_leave_its_holder_its_own_and_end_within_a_minute() {
    let mut orphan = Orphan::new(None);
    orphan.shard.run_until(16_000);
    let copy = orphan.holder.request(0, Errand::NextKey(2), &[]);
    assert_eq!((0..100).filter_map(|_| deliver(&mut orphan.shard, ELSEWHERE, &copy)).count(), 5);
    assert_eq!([orphan.show(), orphan.show()], [Some(3), Some(4)]);
    orphan.shard.run_until(20_000);
    orphan.shard.transcript.wall_clock = 59;
    assert!(deliver(&mut orphan.shard, ELSEWHERE, &copy).is_none());
}

#[test]
fn a_copy_of_an_earlier_request_neither_moves_its_holder_nor_ends_its_visit() {
    let mut orphan = Orphan::new(None);
    orphan.shard.edge.catalogue.network = Some(crate::links::map(LINE_BPS / 4));
    orphan.layers = LAYERS.len() as u8;
    let leave = orphan.holder.request(0, Errand::Leave, &[]);
    let news = orphan.holder.request(0, Errand::News, &[orphan.report()]);
    orphan.shard.run_until(15_500);
    orphan.show();
    orphan.shard.run_until(18_000);
    orphan.show();
    let open = orphan.told_open();
    deliver(&mut orphan.shard, ELSEWHERE, &leave);
    orphan.told = deliver(&mut orphan.shard, ELSEWHERE, &news).unwrap();
    assert_eq!((orphan.holders(), orphan.told_open()), (1, open));
}

#[test]
fn a_channel_runs_for_a_holder_alone_until_its_key_ends() {
    let mut orphan = Orphan::new(None);
    assert_eq!(orphan.show(), Some(3));
    let sending_at = |millis| {
        orphan.shard.run_until(millis);
        (orphan.shard.edge.stats.channels_sending.get(), orphan.holders())
    };
    assert_eq!([29_000, 32_000].map(sending_at), [(1, 1), (0, 0)]);
}

#[test]
fn one_identity_counts_as_eight_holders_at_most_and_none_takes_a_place() {
    let mut orphan = Orphan::new(None);
    for download in 0..40 {
        orphan.holder.download = download * (u32::MAX / 40);
        assert!(orphan.is_served_at(0));
    }
    let stats = Arc::clone(&orphan.shard.edge.stats);
    assert_eq!(
        [&stats.pass_holders, &stats.connections, &stats.members].map(|it| it.get()),
        [8, 0, 0]
    );
    orphan.holder.show(&mut orphan.shard, Errand::Leave, &[]);
    assert_eq!(orphan.holders(), 7);
}

#[test]
fn an_edge_with_no_room_to_count_a_holder_answers_it_all_the_same() {
    let mut orphan = Orphan::new(None);
    orphan.shard.edge.shared.set_room_for_holders(0);
    assert_eq!((orphan.show(), orphan.holders()), (Some(3), 0));
}

#[test]
fn a_pass_brings_no_block() {
    let mut orphan = Orphan::new(None);
    for said in [Request::Fetch(vec![0]), Request::Hashes { from: 0 }, Request::Join(0)] {
        assert!(orphan.holder.show(&mut orphan.shard, Errand::News, &[said]).is_none());
    }
    assert_eq!(orphan.shard.run_until(17_000), []);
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
    // The next pass's second may have a longer number.
    let pass = 7 + bytes(&[Message::Own(Notice::KeyPass(orphan.holder.pass.clone()))]);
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
            beat: Some(u8::MAX),
            is_crowded: true,
            lower_effort: true,
            lost: u16::MAX,
            queue_ms: u16::MAX,
            age_ms: u16::MAX,
        },
    }))]);
    let relay = NamedRelay {
        address: (sender, u16::MAX).into(),
        key: RelayKey([0; 32]),
        ticket: Ticket { sequence, holder: u64::MAX, tag: [0; 16], rate_bps: u64::MAX },
        is_cache: true,
        prefers_https: true,
    };
    let tickets =
        bytes(&[Message::Own(Notice::Relay(RelayNotice::Named(vec![relay; MAX_NAMED_RELAYS])))]);
    for (errand, asked) in [
        (Errand::News, 0),
        (Errand::NextKey(2), sources + key),
        (Errand::Join, announcement + 3 * key),
        (Errand::Tickets, tickets),
    ] {
        let (bytes, (_, reply)) = (asked + pass + status, orphan.holder.request(0, errand, &[]));
        assert!(bytes <= reply.room(), "{bytes} bytes, with room for {}", reply.room());
    }
}

#[test]
fn a_holder_is_told_of_a_ban_but_not_of_a_token_that_it_may_have_replaced() {
    let causes: [fn(&mut TestShard); _] =
        [|it| it.revoke("0"), |it| it.title().withdrawn = true, |it| trust(it, None)];
    let refusals = causes.map(|cause| {
        let mut orphan = Orphan::new(None);
        cause(&mut orphan.shard);
        orphan.show();
        match orphan.told.notices[..] {
            [Notice::Refused { reason, .. }] => Some(reason),
            _ => None,
        }
    });
    assert_eq!(refusals, [Some(Refusal::Revoked), Some(Refusal::Withdrawn), None]);
}

#[test]
fn a_holder_is_kept_to_what_a_new_map_allows_and_is_told_so() {
    let mut orphan = Orphan::new(None);
    orphan.layers = LAYERS.len() as u8;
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
    assert_eq!((orphan.show(), orphan.told_open()), (Some(4), Some(left)));
}

#[test]
fn a_pass_lasts_while_any_branch_of_its_token_has_its_title() {
    let mut shard = TestShard::new(room_for(1));
    trust(&mut shard, Some(token_key(None)));
    shard.set_live("patch");
    let branches = &mut shard.edge.catalogue.branches;
    branches.insert("beta".parse().unwrap(), branches.values().next().unwrap().clone());
    let titles = Some(vec!["beta".into(), "live".into()]);
    shard.transcript.tokens.insert("0", Claims { titles, ..claims("0", 100) });
    shard.run_until(200);
    shard.enrol(0);
    let mut holder = Holder::of(&shard);
    let is_served = [(); 2].map(|()| {
        shard.edge.catalogue.branches.pop_first();
        holder.show(&mut shard, Errand::News, &[]).is_some()
    });
    assert_eq!(is_served, [true, false]);
}

#[test]
fn a_limit_on_members_keeps_out_only_a_holder_that_is_none_yet() {
    let Orphan { mut shard, mut holder, .. } = Orphan::new(None);
    let catalogue = shard.edge.catalogue;
    shard = TestShard::new(tidecast_sender::Limits { members: 0, connections: 1 });
    shard.edge.catalogue = catalogue;
    shard.run_until(15_000);
    let joins = [0, 1000].map(|channel_packets| {
        let measured = Measurements { missing_blocks: 1, channel_packets, ..Default::default() };
        let answer = holder.show(&mut shard, Errand::Join, &[Request::Report(measured)]);
        !answer.unwrap().keys.is_empty()
    });
    assert_eq!(joins, [false, true]);
}
