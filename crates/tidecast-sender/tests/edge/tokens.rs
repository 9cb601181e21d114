//! What a token allows, and for how long.

use tidecast_wire::grace::GraceProof;
use tidecast_wire::message::Request;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::secret::Secret;
use tidecast_wire::token::{Claims, PublicKey, TokenKey, TokenKeys};

use crate::room_for;
use crate::test_shard::{TestShard, Told};

fn claims() -> Claims {
    Claims::unlimited("0".parse().unwrap())
}

/// Console 0 is a member, with a token that expires at second 100.
fn member() -> TestShard {
    let mut shard = TestShard::new(room_for(1));
    shard.transcript.tokens.insert("0", Claims { expires: 100, ..claims() });
    shard.enrol(0);
    shard.confirms_keys = true;
    shard
}

fn renew(shard: &mut TestShard, claims: Claims) -> Vec<Told> {
    shard.transcript.tokens.insert("new", claims);
    shard.say(0, Request::RenewToken("new".into()))
}

#[track_caller]
fn assert_gets_nothing_more(shard: &mut TestShard) {
    assert_eq!(shard.say(0, Request::Join(0)), []);
    assert_eq!(shard.say(0, Request::Fetch(vec![0])), []);
    assert_eq!(shard.run_until(45_000), []);
}

#[track_caller]
fn assert_keeps_only_its_first_token(shard: &mut TestShard) {
    assert_eq!(shard.run_until(15_000), [(0, Told::Key(3))]);
    shard.transcript.wall_clock = 100;
    assert_eq!(shard.run_until(16_000), [(0, Told::Refused(Refusal::TokenExpired))]);
    assert_gets_nothing_more(shard);
}

#[test]
fn a_member_is_warned_once_and_gets_no_key_from_the_second_of_expiry() {
    let mut shard = member();
    shard.transcript.wall_clock = 39;
    assert_eq!(shard.run_until(15_000), [(0, Told::Key(3))]);
    shard.transcript.wall_clock = 40;
    assert_eq!(shard.run_until(16_000), [(0, Told::TokenExpiring)]);
    shard.transcript.wall_clock = 99;
    assert_eq!(shard.run_until(19_000), []);
    shard.transcript.wall_clock = 100;
    assert_eq!(shard.say(0, Request::Join(0)), [Told::Refused(Refusal::TokenExpired)]);
    assert_gets_nothing_more(&mut shard);
}

#[test]
fn a_member_that_says_nothing_is_refused_at_expiry_too() {
    let mut shard = member();
    (shard.consoles, shard.confirms_keys, shard.transcript.wall_clock) = (0, false, 100);
    assert_eq!(shard.run_until(1000), [(0, Told::Refused(Refusal::TokenExpired))]);
}

#[test]
fn a_renewed_token_keeps_the_keys_coming_until_its_own_end() {
    let mut shard = member();
    assert_eq!(renew(&mut shard, Claims { expires: 300, ..claims() }), []);
    shard.transcript.wall_clock = 200;
    assert_eq!(shard.run_until(25_000), [(0, Told::Key(3)), (0, Told::Key(4))]);
    shard.transcript.wall_clock = 300;
    assert_eq!(shard.run_until(26_000), [(0, Told::Refused(Refusal::TokenExpired))]);
}

#[test]
fn a_hello_and_a_renewal_are_held_to_the_same_rules() {
    let other = || Some("other".parse().unwrap());
    for (claims, reason) in [
        (Claims { expires: 0, ..claims() }, Refusal::TokenExpired),
        (Claims { not_before: 1, ..claims() }, Refusal::TokenNotYetValid),
        (Claims { titles: Some(vec!["patch-2".into()]), ..claims() }, Refusal::NotEntitled),
        (Claims { titles: Some(Vec::new()), ..claims() }, Refusal::NotEntitled),
        (
            Claims { titles: Some(vec!["patch".into()]), title_prefix: other(), ..claims() },
            Refusal::NotEntitled,
        ),
    ] {
        let mut shard = member();
        assert_eq!(renew(&mut shard, claims), [Told::RenewalRefused(reason)]);
        assert_keeps_only_its_first_token(&mut shard);
        shard.transcript.wall_clock = 0;
        assert_eq!(shard.hello(0, "new"), Told::Refused(reason));
        assert_gets_nothing_more(&mut shard);
    }
}

#[test]
fn a_token_for_a_branch_gets_no_more_of_a_build_that_the_branch_has_left() {
    for (listed, told) in
        [(&["live"][..], Told::Refused(Refusal::NotEntitled)), (&["live", "patch"], Told::Key(3))]
    {
        let mut shard = TestShard::new(room_for(1));
        let titles = Some(listed.iter().map(|it| it.to_string()).collect());
        shard.transcript.tokens.insert("0", Claims { titles, ..claims() });
        shard.set_live("patch");
        shard.enrol(0);
        shard.confirms_keys = true;
        shard.set_live("earlier");
        assert_eq!(shard.run_until(15_000), [(0, told)]);
    }
}

#[test]
fn a_token_for_two_branches_keeps_a_build_that_passes_from_one_to_the_other() {
    let mut shard = TestShard::new(room_for(1));
    let titles = Some(vec!["live".into(), "stable".into()]);
    shard.transcript.tokens.insert("0", Claims { titles, ..claims() });
    shard.set_live("patch");
    shard.enrol(0);
    shard.confirms_keys = true;
    let (_, branch) = shard.edge.catalogue.branches.pop_first().unwrap();
    shard.edge.catalogue.branches.insert("stable".parse().unwrap(), branch);
    assert_eq!(shard.run_until(15_000), [(0, Told::Key(3))]);
}

#[test]
fn another_consoles_token_renews_nothing() {
    let mut shard = member();
    let borrowed = Claims::unlimited("1".parse().unwrap());
    assert_eq!(renew(&mut shard, borrowed), [Told::Refused(Refusal::BadToken)]);
    assert_gets_nothing_more(&mut shard);
}

#[test]
fn a_revoked_consoles_token_ends_no_other_consoles_session() {
    let mut shard = member();
    shard.edge.catalogue.revoked.insert_cow("1".parse().unwrap());
    let revoked = Claims::unlimited("1".parse().unwrap());
    assert_eq!(renew(&mut shard, revoked), [Told::RenewalRefused(Refusal::Revoked)]);
    assert_keeps_only_its_first_token(&mut shard);
}

#[test]
fn renewals_are_rationed() {
    let mut shard = member();
    shard.run_until(5000);
    let taken = (0..100).take_while(|_| renew(&mut shard, claims()).is_empty()).count();
    assert_eq!(taken, 5);
}

#[test]
fn a_member_is_refused_once_its_tokens_key_is_removed() {
    let key = PublicKey::EdDSA(vec![1; 32]);
    let mut shard = member();
    renew(&mut shard, Claims { key: key.fingerprint(), ..claims() });
    shard.edge.catalogue.token_keys =
        Some(TokenKeys::from([(key.fingerprint(), key.into())]).into());
    assert_eq!(shard.run_until(15_000), [(0, Told::Key(3))]);
    shard.edge.catalogue.token_keys = Some(Default::default());
    assert_eq!(shard.run_until(16_000), [(0, Told::Refused(Refusal::BadToken))]);
    assert_gets_nothing_more(&mut shard);
}

#[test]
fn a_member_is_refused_if_its_key_comes_back_with_other_settings() {
    let key = TokenKey::from(PublicKey::EdDSA(vec![1; 32]));
    let trusting = |key: &TokenKey| Some(TokenKeys::from([(key.id(), key.clone())]).into());
    let mut shard = member();
    shard.edge.catalogue.token_keys = trusting(&key);
    renew(&mut shard, Claims { key: key.id(), ..claims() });
    shard.edge.catalogue.token_keys = trusting(&key);
    assert_eq!(shard.run_until(15_000), [(0, Told::Key(3))]);
    let narrowed = TokenKey { title_prefix: Some("red-".parse().unwrap()), ..key };
    shard.edge.catalogue.token_keys = trusting(&narrowed);
    assert_eq!(shard.run_until(16_000), [(0, Told::Refused(Refusal::BadToken))]);
    assert_gets_nothing_more(&mut shard);
}

#[test]
fn an_edge_that_is_not_current_passes_no_judgement_on_a_new_token() {
    let mut shard = member();
    shard.transcript.is_stale = true;
    let unknown = Request::RenewToken(String::new());
    assert_eq!(shard.say(0, unknown), [Told::Refused(Refusal::NoQuorum)]);
}

#[test]
fn a_token_that_has_expired_by_one_clock_of_two_gets_nothing_but_is_not_refused_for_good() {
    let mut shard = member();
    shard.transcript.clock_doubt = 100;
    assert_eq!(shard.say(0, Request::Join(0)), [Told::Refused(Refusal::ClocksDisagree)]);
    assert_gets_nothing_more(&mut shard);
    assert_eq!(shard.hello(0, "0"), Told::Refused(Refusal::ClocksDisagree));
    assert!(!Refusal::ClocksDisagree.is_final());
    shard.transcript.wall_clock = 100;
    assert_eq!(shard.hello(0, "0"), Told::Refused(Refusal::TokenExpired));
}

/// A member at second 120, whose token `new` expired at 100 under a key with a grace of 50.
fn member_in_grace() -> TestShard {
    let key = TokenKey { grace: Some(50), ..PublicKey::EdDSA(vec![1; 32]).into() };
    let mut shard = member();
    assert_eq!(shard.transcript.grace, None);
    shard.edge.catalogue.token_keys = Some(TokenKeys::from([(key.id(), key.clone())]).into());
    renew(&mut shard, Claims { key: key.id(), expires: 100, ..claims() });
    shard.transcript.wall_clock = 120;
    assert_eq!(shard.run_until(15_000), [(0, Told::TokenExpiring), (0, Told::Key(3))]);
    shard
}

#[test]
fn a_grace_ends_on_time_and_gives_way_to_every_ban() {
    for reason in [Refusal::TokenExpired, Refusal::Revoked, Refusal::BadToken] {
        let mut shard = member_in_grace();
        match reason {
            Refusal::TokenExpired => shard.transcript.wall_clock = 150,
            Refusal::Revoked => _ = shard.edge.catalogue.revoked.insert_cow(claims().console),
            _ => shard.edge.catalogue.token_keys = Some(Default::default()),
        }
        assert_eq!(shard.run_until(16_000), [(0, Told::Refused(reason))]);
        assert_gets_nothing_more(&mut shard);
        assert!(matches!(shard.hello(0, "new"), Told::Refused(why) if why.is_final()));
    }
}

#[test]
fn an_expired_token_needs_the_proof_for_its_own_console_and_title() {
    let mut shard = member_in_grace();
    let title = (**shard.edge.catalogue.titles.values().next().unwrap()).clone();
    let mut other_title = title.clone();
    other_title.incarnation = Secret::new([99; 32]);
    let (given, expired) = (shard.transcript.grace, Told::Refused(Refusal::TokenExpired));
    // The member leaves, and frees its place.
    shard.transcript.wall_clock = 150;
    shard.run_until(16_000);
    shard.transcript.wall_clock = 120;
    for (proof, answer) in [
        (None, expired),
        (Some(GraceProof::new(&title, &"1".parse().unwrap())), expired),
        (Some(GraceProof::new(&other_title, &claims().console)), expired),
        (given, Told::Offer),
    ] {
        shard.transcript.grace = proof;
        assert_eq!(shard.hello(0, "new"), answer);
    }
}

/// No console has come yet. The token `0` expires at second 100, under a key with a grace of 50.
fn shard_with_grace() -> TestShard {
    let key = TokenKey { grace: Some(50), ..PublicKey::EdDSA(vec![1; 32]).into() };
    let mut shard = TestShard::new(room_for(2));
    shard.transcript.tokens.insert("0", Claims { key: key.id(), expires: 100, ..claims() });
    shard.edge.catalogue.token_keys = Some(TokenKeys::from([(key.id(), key)]).into());
    shard
}

#[test]
fn a_console_that_only_looked_its_title_up_has_no_grace() {
    let mut shard = shard_with_grace();
    assert_eq!(shard.hello(0, "0"), Told::Offer);
    shard.say(0, Request::Stalled(Default::default()));
    shard.transcript.wall_clock = 100;
    assert_eq!(shard.say(0, Request::Join(0)), [Told::Refused(Refusal::TokenExpired)]);
    assert_eq!(shard.transcript.grace, None);
}

#[test]
fn a_console_that_waits_for_its_title_has_no_grace() {
    let mut shard = shard_with_grace();
    let titles = std::mem::take(&mut shard.edge.catalogue.titles);
    assert_ne!(shard.hello(0, "0"), Told::Offer);
    (shard.edge.catalogue.titles, shard.transcript.wall_clock) = (titles, 100);
    assert_eq!(shard.run_until(2000), [(0, Told::Refused(Refusal::TokenExpired))]);
}

#[test]
fn a_revoked_console_is_told_so_though_its_token_has_expired_or_is_for_other_titles() {
    for claims in [Claims { expires: 0, ..claims() }, Claims { titles: Some(vec![]), ..claims() }] {
        let mut shard = TestShard::new(room_for(1));
        shard.transcript.tokens.insert("0", claims);
        shard.revoke("0");
        assert_eq!(shard.hello(0, "0"), Told::Refused(Refusal::Revoked));
    }
}

#[test]
fn a_renewal_that_an_edge_could_not_judge_counts_before_the_old_token_when_its_majority_returns() {
    let mut shard = member();
    shard.run_until(2000);
    shard.transcript.is_stale = true;
    // No edge takes this for a token until it has learnt of its key.
    let unknown = Request::RenewToken(String::new());
    assert_eq!(shard.say(0, unknown), [Told::Refused(Refusal::NoQuorum)]);
    shard.transcript.tokens.insert("", claims());
    (shard.transcript.is_stale, shard.transcript.wall_clock) = (false, 101);
    assert_eq!(shard.run_until(15_000), [(0, Told::Key(3))]);
}
