use std::time::SystemTime;

use Refusal::{NotEntitled, NotReleased, Overloaded, Revoked, UnknownTitle, Withdrawn};
use tempfile::TempDir;
use tidecast_console::Relatives;

use super::*;

/// A player whose token lists only `owned`.
fn player() -> (TempDir, Refusals) {
    let claims = BASE64_URL_SAFE_NO_PAD.encode(r#"{"sub": "den", "titles": ["owned"]}"#);
    let folder = tempfile::tempdir().unwrap();
    let refusals = Refusals::new(Some(folder.path().into()), b"fleet", &format!("a.{claims}.b"));
    (folder, refusals)
}

/// `live>b2` has led to the build `b2`, and `live+` is a preload.
fn names(text: &str) -> Names {
    let (asked, build) = text.split_once('>').map_or((text, None), |it| (it.0, it.1.parse().ok()));
    let name: Name = asked.trim_end_matches('+').parse().unwrap();
    Names { asked: if asked.ends_with('+') { name.preview().unwrap() } else { name }, build }
}

#[test]
fn a_refusal_bars_its_build_by_any_name_and_an_offer_by_that_name_lifts_it() {
    for (refused, reason, wanted, is_barred) in [
        ("live", NotEntitled, "live+", true),
        ("live+", NotEntitled, "live", true),
        ("live+>b2", NotEntitled, "live>b1", false),
        ("live", Withdrawn, "live+>b2", false),
        ("b2", Withdrawn, "live+>b2", true),
        ("b2", Withdrawn, "b2+>b2", true),
        ("b2+", Withdrawn, "live>b2", true),
        ("b2+", Withdrawn, "live+>b2", true),
        ("live+>b2", Withdrawn, "b2>b2", true),
        ("b2", NotReleased, "live+>b2", false),
        ("b2", NotReleased, "b2+>b2", false),
        ("b2", NotReleased, "live>b2", true),
        ("b2+", UnknownTitle, "b2>b2", false),
        ("beta", NotEntitled, "live>b1", false),
        ("beta", Revoked, "live>b1", true),
    ] {
        let ((_folder, refusals), case) = (player(), format!("{refused} {reason:?} {wanted}"));
        refusals.store(&names(refused), reason);
        assert_eq!(refusals.find(&names(wanted), &[]).is_some(), is_barred, "{case}");
        refusals.lift(&names(wanted));
        assert!(refusals.find(&names(wanted), &[]).is_none(), "{case}");
        assert!(is_barred || refusals.find(&names(refused), &[]).is_some(), "{case}");
    }
}

#[test]
fn a_refused_branch_bars_a_peer_unless_the_token_lists_that() {
    for (reason, wanted, is_barred) in [
        (NotEntitled, "second>b2", true),
        (NotEntitled, "b2>b2", true),
        (NotEntitled, "owned>b2", false),
        (Withdrawn, "owned>b2", true),
        (Withdrawn, "b2>b2", false),
        (NotReleased, "second>b2", false),
    ] {
        let ((_folder, refusals), wanted) = (player(), names(wanted));
        refusals.store(&names("beta"), reason);
        let peers = vec![NameMark::of(&names("beta").asked)];
        let related = wanted.related(Relatives { branches: Vec::new(), peers });
        assert_eq!(refusals.find(&wanted, &related).is_some(), is_barred, "{}", wanted.asked);
    }
}

#[test]
fn a_full_fleets_refusal_ends_after_a_minute_and_hides_no_ban() {
    let ((folder, refusals), live) = (player(), &names("live"));
    let found_later = || {
        let file = fs::File::open(refusals.path(folder.path(), None)).unwrap();
        file.set_modified(SystemTime::now() - Fallback::FULL_BAR).unwrap();
        refusals.find(live, &[]).map(|it| it.reason)
    };
    refusals.store(live, Overloaded);
    assert!(refusals.find(live, &[]).is_some());
    assert_eq!(found_later(), None);
    [Revoked, Overloaded].into_iter().for_each(|reason| refusals.store(live, reason));
    assert_eq!(found_later(), Some(Revoked));
}

#[test]
fn a_player_whose_refusals_cannot_be_stored_is_barred() {
    let refusals = Refusals::new(Some("/dev/null/state".into()), b"fleet", "");
    assert!(refusals.find(&names("live"), &[]).is_some());
}
