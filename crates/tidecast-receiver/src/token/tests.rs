//! Which token a download shows, and when it warns of expiry.

use Refusal::{BadToken, NotEntitled, Revoked, TokenExpired, TokenNotYetValid};
use tidecast_wire::token::token_mark;

use super::held::KEPT;
use super::*;
use crate::outbox::Output;

const AT_ONCE: Option<Duration> = Some(Duration::ZERO);

fn at(seconds: u64) -> Time {
    Time(Duration::from_secs(seconds))
}

fn renewed(texts: &[&str]) -> Token {
    let token = Token::new(texts[0]);
    texts[1..].iter().for_each(|text| token.tokens.renew(text));
    token
}

/// The token that the next hello shows, and the wait after an edge refuses that.
fn refuse(token: &mut Token, reason: Refusal) -> (String, Option<Duration>) {
    (token.for_hello(at(0)), token.refused(at(0), reason, true))
}

/// The token that a hello shows at this second, which an edge accepts for so many.
fn accept(token: &mut Token, second: u64, life: u64) -> String {
    let shown = token.for_hello(at(second));
    token.accept(at(second), token_mark(&shown), Duration::from_secs(life));
    shown
}

fn warns(token: &mut Token, second: u64) -> bool {
    let mut outbox = Outbox::default();
    token.warn(at(second), &mut outbox);
    matches!(outbox.pop(), Some(Output::Event(Event::TokenExpiring { .. })))
}

/// The renewal that it shows its edge at this second.
fn renewal(token: &mut Token, second: u64) -> Option<String> {
    let mut outbox = Outbox::default();
    token.run(at(second), true, &mut outbox);
    match outbox.commands.pop_front()? {
        Command::Send(Message::Own(Request::RenewToken(text))) => Some(text),
        _ => None,
    }
}

fn another_download(token: &Token) -> Token {
    Token { tokens: token.tokens.clone(), ..Token::new("") }
}

#[test]
fn a_refused_renewal_gives_way_to_the_newest_token_before_it() {
    let mut token = renewed(&["first", "\u{feff}good\r\n", "cut", "damaged"]);
    assert_eq!(refuse(&mut token, BadToken), ("damaged".into(), AT_ONCE));
    assert_eq!(refuse(&mut token, BadToken), ("cut".into(), AT_ONCE));
    assert_eq!(token.for_hello(at(0)), "good");
    for text in ["a", "b", "c", "d", "e", "f", "g", "h", "i"] {
        token.tokens.renew(text);
        assert_eq!(refuse(&mut token, BadToken), (text.into(), AT_ONCE));
    }
    assert_eq!(refuse(&mut token, TokenExpired), ("good".into(), AT_ONCE));
    assert_eq!(refuse(&mut token, TokenExpired), ("first".into(), Some(RENEWAL_WAIT)));
    assert!(token.is_awaited());
}

#[test]
fn a_refused_renewal_is_shown_once_more_when_the_old_token_ends_and_hides_nothing() {
    for (end, last_word) in [(TokenExpired, BadToken), (TokenExpired, Revoked), (BadToken, Revoked)]
    {
        let mut token = renewed(&["of.old.key", "of.new.key"]);
        assert_eq!(refuse(&mut token, BadToken), ("of.new.key".into(), AT_ONCE));
        assert_eq!(accept(&mut token, 0, 60), "of.old.key");
        assert_eq!(refuse(&mut token, end), ("of.old.key".into(), AT_ONCE));
        assert_eq!(refuse(&mut token, last_word), ("of.new.key".into(), AT_ONCE));
        assert_eq!(refuse(&mut token, end), ("of.old.key".into(), Some(RENEWAL_WAIT)));
        let after = |second| (token.given_up(at(second)), token.is_overdue(at(second)));
        let last = if end == TokenExpired { (None, true) } else { (Some(end), false) };
        assert_eq!([29, 30].map(after), [(None, false), last]);
    }
}

#[test]
fn a_revocation_ends_a_download_only_if_it_has_no_other_identitys_token() {
    let mut token = renewed(&["the.first.one"]);
    accept(&mut token, 0, 60);
    token.tokens.renew("of.a.thief");
    assert_eq!(refuse(&mut token, Revoked), ("of.a.thief".into(), AT_ONCE));
    assert_eq!(refuse(&mut token, Revoked), ("the.first.one".into(), None));
}

#[test]
fn no_earlier_refusal_hides_that_a_fresh_token_is_revoked() {
    for earlier in [BadToken, TokenExpired, NotEntitled] {
        for was_accepted in [false, true] {
            let mut token = renewed(&["first"]);
            was_accepted.then(|| accept(&mut token, 0, 60));
            assert_eq!(refuse(&mut token, earlier).1, Some(RENEWAL_WAIT));
            token.tokens.renew("a.fresh.one");
            if earlier == BadToken {
                assert_eq!(refuse(&mut token, Revoked), ("a.fresh.one".into(), Some(RENEWAL_WAIT)));
                assert_eq!(token.given_up(at(30)), Some(Revoked));
            } else {
                assert_eq!(refuse(&mut token, Revoked), ("a.fresh.one".into(), AT_ONCE));
                assert_eq!(refuse(&mut token, Revoked), ("first".into(), None));
            }
        }
    }
}

#[test]
fn another_identitys_revoked_token_does_not_end_the_wait_of_a_download_or_its_next_part() {
    let mut token = renewed(&["its.own.one"]);
    accept(&mut token, 0, 60);
    refuse(&mut token, TokenExpired);
    token.tokens.renew("of.a.thief");
    let next =
        Token { tokens: token.tokens.for_another_title(), is_patient: true, ..Token::default() };
    for (mut token, has_begun) in [(token, true), (next, false)] {
        let answers = [Revoked, TokenExpired]
            .map(|reason| (token.for_hello(at(0)), token.refused(at(0), reason, has_begun)));
        assert_eq!(
            answers,
            [("of.a.thief".into(), AT_ONCE), ("its.own.one".into(), Some(RENEWAL_WAIT))]
        );
        assert_eq!(token.given_up(at(3600)), None);
    }
}

#[test]
fn revoked_tokens_neither_cut_short_nor_keep_prolonging_the_wait_after_a_bad_one() {
    let waiting = || {
        let mut token = renewed(&["of.removed.key"]);
        accept(&mut token, 0, 3600);
        refuse(&mut token, BadToken);
        for second in [1, 20] {
            token.tokens.renew(&format!("of.thief.{second}"));
            assert!(token.run(at(second), false, &mut Outbox::default()));
            token.for_hello(at(second));
            let left = Duration::from_secs(31 - second);
            assert_eq!(token.refused(at(second), Revoked, true), Some(left));
        }
        token
    };
    assert_eq!([30, 31].map(|second| waiting().given_up(at(second))), [None, Some(Revoked)]);
    let mut token = waiting();
    token.tokens.renew("its.own.one");
    assert!(token.run(at(29), false, &mut Outbox::default()));
    assert_eq!(accept(&mut token, 29, 3600), "its.own.one");
    assert_eq!(refuse(&mut token, Revoked), ("its.own.one".into(), None));
}

#[test]
fn a_damaged_renewal_hides_a_revocation_from_no_later_download() {
    let token = renewed(&["its.own.one", "damaged"]);
    for _ in 0..2 {
        let mut later = another_download(&token);
        let answers = [BadToken, Revoked]
            .map(|reason| (later.for_hello(at(0)), later.refused(at(0), reason, false)));
        assert_eq!(answers, [("damaged".into(), AT_ONCE), ("its.own.one".into(), None)]);
    }
}

#[test]
fn a_revoked_renewal_of_a_good_token_does_not_end_the_wait_for_another() {
    let mut token = renewed(&["the.first.one"]);
    accept(&mut token, 0, 60);
    token.tokens.renew("of.a.thief");
    assert_eq!(refuse(&mut token, Revoked), ("of.a.thief".into(), AT_ONCE));
    assert_eq!(refuse(&mut token, TokenExpired), ("the.first.one".into(), Some(RENEWAL_WAIT)));
}

#[test]
fn a_bad_token_is_shown_again_once_an_edge_has_accepted_it_for_another_download() {
    let mut token = renewed(&["only"]);
    assert_eq!(refuse(&mut token, BadToken).1, Some(RENEWAL_WAIT));
    assert!(!token.run(at(1), false, &mut Outbox::default()));
    accept(&mut another_download(&token), 2, 60);
    assert!(token.run(at(3), false, &mut Outbox::default()));
}

#[test]
fn the_token_of_a_key_that_is_not_trusted_does_not_hide_the_expiry_of_its_successor() {
    for was_trusted in [false, true] {
        let mut token = renewed(&["of.old.key"]);
        was_trusted.then(|| accept(&mut token, 0, 100));
        refuse(&mut token, BadToken);
        token.tokens.renew("of.new.key");
        accept(&mut another_download(&token), 0, 10);
        assert_eq!(refuse(&mut another_download(&token), TokenExpired).1, Some(RENEWAL_WAIT));
    }
}

#[test]
fn an_early_renewal_is_kept_until_the_old_token_ends() {
    let mut token = renewed(&["old", "early"]);
    assert_eq!(refuse(&mut token, TokenNotYetValid), ("early".into(), AT_ONCE));
    assert_eq!(refuse(&mut token, TokenExpired), ("old".into(), AT_ONCE));
    // The edge's own time to retry applies, so the console does not spin.
    assert_eq!(refuse(&mut token, TokenNotYetValid), ("early".into(), None));
    assert_eq!((token.for_hello(at(0)).as_str(), token.is_awaited()), ("early", false));
}

#[test]
fn no_run_of_untried_renewals_pushes_out_the_accepted_token_or_a_likely_one() {
    let mut token = renewed(&["accepted"]);
    accept(&mut token, 0, 3600);
    token.tokens.renew("a.likely.one");
    (0..100).for_each(|number| token.tokens.renew(&format!("error {number}")));
    let mut later = another_download(&token);
    let shown = Vec::from_iter((0..KEPT + 2).map(|_| refuse(&mut later, BadToken).0));
    assert_eq!(shown[KEPT..], ["a.likely.one", "accepted"]);
}

#[test]
fn no_run_of_other_titles_tokens_pushes_out_one_that_is_good_or_may_become_so() {
    for is_accepted in [true, false] {
        let mut token = renewed(&["its.own.one"]);
        if is_accepted {
            accept(&mut token, 0, 3600);
        } else {
            refuse(&mut token, BadToken);
        }
        for number in 0..100 {
            token.tokens.renew(&format!("for.title.{number}"));
            (number % 2 == 0).then(|| refuse(&mut token, NotEntitled));
        }
        let mut later = another_download(&token);
        assert!((0..=KEPT).any(|_| refuse(&mut later, NotEntitled).0 == "its.own.one"));
    }
}

#[test]
fn one_titles_verdicts_are_not_anothers() {
    let mut token = renewed(&["wide", "narrow"]);
    let mut other = Token { tokens: token.tokens.for_another_title(), ..Token::default() };
    assert_eq!(accept(&mut token, 0, 3600), "narrow");
    assert_eq!(refuse(&mut other, NotEntitled), ("narrow".into(), AT_ONCE));
    assert_eq!(accept(&mut other, 0, 3600), "wide");
    assert_eq!([other, token].map(|it| another_download(&it).for_hello(at(0))), ["wide", "narrow"]);
}

#[test]
fn a_refused_renewal_is_shown_again_on_its_connection_only_if_it_may_become_good() {
    let halving = [0, 30, 45, 53, 57, 59];
    for (reason, expected) in
        [(TokenNotYetValid, &halving[..]), (BadToken, &halving), (NotEntitled, &[0])]
    {
        let mut token = renewed(&["old"]);
        accept(&mut token, 0, 60);
        assert!(warns(&mut token, 0));
        token.tokens.renew("a.new.one");
        let is_shown = |second: &u64| {
            assert!(!warns(&mut token, *second));
            let shown = renewal(&mut token, *second).map(|text| token_mark(&text));
            shown.map(|mark| token.renewal_refused(mark, reason, &mut Outbox::default())).is_some()
        };
        assert_eq!(Vec::from_iter((0..60).filter(is_shown)), expected);
        assert_eq!(another_download(&token).for_hello(at(59)), "old");
    }
}

#[test]
fn a_warning_comes_a_minute_ahead_with_no_edge_and_short_tokens_cannot_spin() {
    for (life, expected) in [(100, &[40, 80][..]), (60, &[0, 15, 30, 45, 60, 75, 90])] {
        let mut token = renewed(&["first"]);
        accept(&mut token, 0, life);
        let renews = |second: &u64| {
            let is_warned = warns(&mut token, *second);
            if is_warned {
                token.tokens.renew(&second.to_string());
                accept(&mut token, *second, life);
            }
            is_warned
        };
        assert_eq!(Vec::from_iter((0..100).filter(renews)), expected);
    }
}

#[test]
fn tokens_that_no_edge_has_judged_are_warned_of_by_their_own_word() {
    for is_first_accepted in [false, true] {
        let guess_life: GuessLife = |_| Some(Duration::from_secs(99));
        let mut token = Token { guess_life: Some(guess_life), ..Token::new("first") };
        is_first_accepted.then(|| accept(&mut token, 0, 99));
        let renews = |second: &u64| {
            warns(&mut token, *second).then(|| token.tokens.renew(&second.to_string())).is_some()
        };
        let warned = Vec::from_iter((0..1000).filter(renews));
        assert_eq!(warned, Vec::from_iter((39..1000).step_by(40)));
    }
}

#[test]
fn a_wrong_clock_warns_of_no_token_that_an_edge_has_judged() {
    let mut token =
        Token { guess_life: Some(|_| Some(Duration::from_secs(9))), ..Token::new("good") };
    assert!(!warns(&mut token, 0));
    accept(&mut token, 1, 3600);
    assert!((1..100).all(|second| !warns(&mut token, second)));
}

#[test]
fn a_token_that_is_first_judged_as_expired_is_warned_of_and_cannot_spin() {
    let mut token = Token::new("first");
    let renews = |second: &u64| {
        refuse(&mut token, TokenExpired);
        warns(&mut token, *second).then(|| token.tokens.renew(&second.to_string())).is_some()
    };
    assert_eq!(Vec::from_iter((0..40).filter(renews)), [0, 15, 30]);
}

#[test]
fn a_download_that_has_not_begun_outwaits_an_expiry_only_if_it_is_told_to() {
    for is_patient in [false, true] {
        let mut token = Token { is_patient, ..Token::new("an.old.one") };
        token.for_hello(at(0));
        assert_eq!(token.refused(at(0), TokenExpired, false), Some(RENEWAL_WAIT));
        assert_eq!(token.given_up(at(3600)), (!is_patient).then_some(TokenExpired));
    }
}

#[test]
fn a_wait_for_a_token_is_not_called_an_expiry_since_any_refusal_begins_one() {
    let mut token = renewed(&["for.another.title"]);
    refuse(&mut token, NotEntitled);
    assert!(token.is_awaited() && !crate::Wait::Token.to_string().contains("expired"));
}

#[test]
fn a_titles_standing_in_the_queue_outlasts_a_download_but_not_a_long_break() {
    let (tokens, second) = (Tokens::new("a"), |seconds| Time(Duration::from_secs(seconds)));
    tokens.for_next_part().keep_seniority(second(50), second(5));
    assert_eq!([60, 700].map(|now| tokens.queued_since(second(now))), [Some(second(5)), None]);
    assert_eq!(tokens.for_another_title().queued_since(second(60)), None);
}
