//! Which token a download shows, and when it warns of expiry.

use Refusal::{BadToken, NotEntitled, TokenExpired, TokenNotYetValid};

use super::*;
use crate::outbox::Output;
use crate::token_scope::tests::jwt;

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

fn download_of(title: &str, tokens: &Tokens, second: u64) -> Token {
    let mut token = Token::new("");
    token.share(at(second), &title.parse().unwrap(), tokens.clone(), |_| None);
    token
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
fn a_renewal_whose_key_was_not_trusted_is_shown_once_more_when_the_old_token_ends() {
    for end in [TokenExpired, BadToken] {
        let mut token = renewed(&["of.old.key", "of.new.key"]);
        assert_eq!(refuse(&mut token, BadToken), ("of.new.key".into(), AT_ONCE));
        assert_eq!(accept(&mut token, 0, 60), "of.old.key");
        assert_eq!(refuse(&mut token, end), ("of.old.key".into(), AT_ONCE));
        assert_eq!(refuse(&mut token, BadToken), ("of.new.key".into(), AT_ONCE));
        assert_eq!(refuse(&mut token, end), ("of.old.key".into(), Some(RENEWAL_WAIT)));
    }
}

#[test]
fn a_refused_renewal_of_a_revoked_identity_still_ends_the_download_with_no_wait() {
    let mut token = renewed(&["of.old.key", "of.new.key"]);
    refuse(&mut token, BadToken);
    accept(&mut token, 0, 60);
    assert_eq!(refuse(&mut token, TokenExpired), ("of.old.key".into(), AT_ONCE));
    assert_eq!(refuse(&mut token, Refusal::Revoked), ("of.new.key".into(), None));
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
fn the_token_of_a_removed_key_does_not_hide_the_expiry_of_its_successor() {
    let (tokens, _) = with_game_served();
    refuse(&mut download_of("game", &tokens, 0), BadToken);
    tokens.renew(&FORMS[2]("new-key", 0));
    accept(&mut download_of("game", &tokens, 0), 0, 10);
    assert_eq!(refuse(&mut download_of("game", &tokens, 0), TokenExpired).1, Some(RENEWAL_WAIT));
}

#[test]
fn the_token_of_a_key_that_was_never_trusted_does_not_hide_the_expiry_of_its_successor() {
    let tokens = Tokens::default();
    give(&tokens, &["game"]);
    refuse(&mut download_of("game", &tokens, 0), BadToken);
    tokens.renew(&FORMS[2]("new-key", 0));
    accept(&mut download_of("game", &tokens, 0), 0, 10);
    assert_eq!(refuse(&mut download_of("game", &tokens, 0), TokenExpired).1, Some(RENEWAL_WAIT));
}

#[test]
fn a_titles_token_whose_key_was_not_trusted_is_still_lost_to_that_of_another() {
    let tokens = Tokens::default();
    let own = give(&tokens, &["game"]);
    refuse(&mut download_of("game", &tokens, 0), BadToken);
    give(&tokens, &["other"]);
    accept(&mut download_of("other", &tokens, 0), 0, 100);
    assert_eq!(trials(&tokens, ("game", 0), &own), None);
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
    let shown = Vec::from_iter((0..KEPT).map(|_| refuse(&mut later, BadToken).0));
    assert_eq!(shown[KEPT - 2..], ["a.likely.one", "accepted"]);
}

#[test]
fn a_download_keeps_its_own_token_when_a_newer_one_is_for_other_titles() {
    let mut token = renewed(&["both"]);
    accept(&mut token, 0, 3600);
    token.tokens.renew("other");
    assert_eq!(accept(&mut another_download(&token), 0, 3600), "other");
    assert_eq!(refuse(&mut token, NotEntitled), ("other".into(), AT_ONCE));
    assert_eq!(token.for_hello(at(0)), "both");
}

#[test]
fn a_titles_next_download_has_its_token_until_that_expires() {
    let tokens = Tokens::default();
    let download = |second, title: &str| download_of(title, &tokens, second);
    for title in (0..20).map(|number| number.to_string()) {
        tokens.renew(&title);
        accept(&mut download(0, &title), 0, 100);
    }
    let mut again = download(99, "0");
    assert_eq!(refuse(&mut again, NotEntitled), ("19".into(), AT_ONCE));
    assert_eq!(again.for_hello(at(99)), "0");
    assert_eq!(refuse(&mut download(100, "0"), NotEntitled).1, Some(RENEWAL_WAIT));
}

#[test]
fn one_titles_token_does_not_replace_the_untried_renewal_of_another() {
    let tokens = Tokens::new("first.for.a");
    accept(&mut download_of("a", &tokens, 0), 0, 100);
    ["second.for.a", "first.for.b"].into_iter().for_each(|text| tokens.renew(text));
    accept(&mut download_of("b", &tokens, 0), 0, 100);
    let mut again = download_of("a", &tokens, 0);
    assert_eq!(refuse(&mut again, NotEntitled).0, "first.for.b");
    assert_eq!(again.for_hello(at(0)), "second.for.a");
}

/// Gives a token for these titles, which differs from every one before it.
fn give(tokens: &Tokens, titles: &[&str]) -> String {
    let serial = tokens.held().last().map_or(0, |newest| newest.number + 1);
    let text = jwt(&format!(r#"{{"jti":{serial},"titles":{titles:?}}}"#));
    tokens.renew(&text);
    text
}

/// Tokens that have served the title `game`, and the one that did.
fn with_game_served() -> (Tokens, String) {
    let tokens = Tokens::default();
    give(&tokens, &["game"]);
    let first = accept(&mut download_of("game", &tokens, 0), 0, 100);
    (tokens, first)
}

fn games_second_choice(tokens: &Tokens) -> String {
    let mut download = download_of("game", tokens, 0);
    refuse(&mut download, NotEntitled);
    download.for_hello(at(0))
}

#[test]
fn a_titles_token_or_its_renewal_comes_second_after_any_number_for_other_titles() {
    for is_renewed in [false, true] {
        let (tokens, first) = with_game_served();
        let own = if is_renewed { give(&tokens, &["game"]) } else { first };
        (2..KEPT_IN_ALL).for_each(|number| _ = give(&tokens, &[&format!("other{number}")]));
        assert_eq!(games_second_choice(&tokens), own);
    }
}

#[test]
fn few_renewals_are_kept_and_only_so_many_tokens_in_all() {
    let tokens = Tokens::default();
    (0..20).for_each(|_| _ = give(&tokens, &["game"]));
    assert_eq!(tokens.held().len(), KEPT);
    give(&tokens, &["game", "patch"]);
    accept(&mut download_of("patch", &tokens, 0), 0, 100);
    assert_eq!(tokens.held().len(), 1);
    (0..2 * KEPT_IN_ALL).for_each(|number| _ = give(&tokens, &[&number.to_string()]));
    assert_eq!(tokens.held().len(), KEPT_IN_ALL);
}

#[test]
fn a_renewal_that_one_title_has_used_stays_for_its_other_title() {
    let (tokens, _) = with_game_served();
    let renewal = give(&tokens, &["game", "patch"]);
    accept(&mut download_of("patch", &tokens, 0), 0, 100);
    give(&tokens, &["other"]);
    accept(&mut download_of("other", &tokens, 0), 0, 100);
    assert_eq!(games_second_choice(&tokens), renewal);
}

/// The tokens that a new download of `title` shows, up to `good`, if edges refuse all others.
fn trials(tokens: &Tokens, (title, second): (&str, u64), good: &str) -> Option<usize> {
    let mut download = download_of(title, tokens, second);
    (1..100).find(|_| {
        let shown = download.for_hello(at(second));
        download.refused(at(second), NotEntitled, true);
        shown == good
    })
}

/// The ways in which a token can show that it is for other titles than another.
const FORMS: [fn(&str, u32) -> String; 3] = [
    |title, serial| jwt(&format!(r#"{{"jti":{serial},"titles":["{title}"]}}"#)),
    |issuer, serial| jwt(&format!(r#"{{"jti":{serial},"iss":"{issuer}"}}"#)),
    |header, serial| format!("{header}{}", jwt(&format!(r#"{{"jti":{serial}}}"#))),
];

#[test]
fn no_token_is_lost_to_those_for_other_titles_whichever_have_been_used() {
    for (own, others) in FORMS.into_iter().flat_map(|own| FORMS.map(|others| (own, others))) {
        for (is_served, are_others_used) in
            [(true, false), (true, true), (false, false), (false, true)]
        {
            let tokens = Tokens::new(&own("game", 0));
            is_served.then(|| accept(&mut download_of("game", &tokens, 0), 0, 100));
            tokens.renew(&own("game", 1));
            for other in (0..20).map(|number| format!("other{number}")) {
                tokens.renew(&others(&other, 0));
                are_others_used.then(|| accept(&mut download_of(&other, &tokens, 0), 0, 1000));
            }
            let trials = trials(&tokens, ("game", 100), &own("game", 1));
            assert!(trials.is_some_and(|trials| trials == 2 || !is_served), "{trials:?}");
        }
    }
}

#[test]
fn a_renewal_that_lists_no_titles_takes_over_when_a_token_that_did_expires() {
    let (tokens, first) = with_game_served();
    tokens.renew(&jwt("{}"));
    (0..=KEPT).for_each(|_| _ = give(&tokens, &["other"]));
    assert_eq!(trials(&tokens, ("game", 99), &first), Some(2));
    assert_eq!(trials(&tokens, ("game", 100), &jwt("{}")), Some(2));
}

#[test]
fn another_titles_token_costs_one_vain_trial_and_not_one_for_each_download() {
    for form in FORMS {
        let (tokens, own) = with_game_served();
        tokens.renew(&form("other", 0));
        assert_eq!([(); 3].map(|()| trials(&tokens, ("game", 0), &own)), [2, 1, 1].map(Some));
    }
}

#[test]
fn an_early_renewal_costs_a_vain_trial_now_and_then_and_not_one_for_each_download() {
    let (tokens, old) = with_game_served();
    let early = give(&tokens, &["game"]);
    refuse(&mut download_of("game", &tokens, 0), TokenNotYetValid);
    let shown = [1, 2].map(|second| download_of("game", &tokens, second).for_hello(at(second)));
    assert_eq!(shown, [old, early]);
}

#[test]
fn a_revocation_is_final_only_once_no_newer_token_may_allow_the_title() {
    let (tokens, first) = with_game_served();
    tokens.renew(&jwt("{}"));
    give(&tokens, &["other"]);
    let mut download = download_of("game", &tokens, 0);
    refuse(&mut download, NotEntitled);
    assert_eq!(refuse(&mut download, Refusal::Revoked), (first, AT_ONCE));
    assert_eq!(refuse(&mut download, Refusal::Revoked), (jwt("{}"), None));
}

#[test]
fn a_wider_token_replaces_none_before_an_edge_has_accepted_it() {
    let (tokens, titles) = (Tokens::default(), ["a", "b", "c", "d", "e", "f", "g", "h"]);
    let own = titles.map(|title| give(&tokens, &[title]));
    give(&tokens, &titles);
    assert_eq!(trials(&tokens, ("a", 0), &own[0]), Some(2));
}

#[test]
fn tokens_that_seem_to_have_expired_are_tried_after_one_that_does_not() {
    let guess_life: GuessLife = |text| (text == "long").then_some(Duration::MAX);
    let mut token = Token { guess_life, ..renewed(&["long", "short", "newest"]) };
    assert_eq!([(); 3].map(|()| refuse(&mut token, TokenExpired).0), ["newest", "long", "short"]);
}

#[test]
fn a_token_that_names_no_key_issuer_or_title_is_still_lost_to_those_of_another_key() {
    let nameless = |serial| jwt(&format!(r#"{{"jti":{serial}}}"#));
    let tokens = Tokens::new(&nameless(0));
    (1..KEPT).for_each(|serial| tokens.renew(&nameless(serial)));
    assert_eq!(trials(&tokens, ("game", 0), &nameless(0)), Some(KEPT));
    tokens.renew(&nameless(KEPT));
    assert_eq!(trials(&tokens, ("game", 0), &nameless(0)), None);
}

#[test]
fn an_early_renewal_is_shown_again_before_the_old_token_ends_with_no_second_warning() {
    let mut token = renewed(&["old"]);
    accept(&mut token, 0, 60);
    assert!(warns(&mut token, 0));
    token.tokens.renew("early");
    assert_eq!(refuse(&mut token, TokenNotYetValid), ("early".into(), AT_ONCE));
    assert_eq!(accept(&mut token, 1, 59), "old");
    assert!(!warns(&mut token, 1));
    assert_eq!((1..60).find(|second| token.has_untried(at(*second))), Some(30));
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
        let mut token = Token { guess_life, ..Token::new("first") };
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
    let mut token = Token { guess_life: |_| Some(Duration::from_secs(9)), ..Token::new("good") };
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
