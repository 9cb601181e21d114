use super::*;
use crate::catalogue::{Catalogue, Epoch};
use crate::code::Detail;
use crate::time::TimeOfDay;

const MADE: u64 = 1_000_000;

fn key(random: u8) -> SealingKey {
    SealingKey::new([random; 32], Expulsions::default(), (MADE, 0))
}

fn terms(console: &str) -> Terms {
    let [console, name] = [console, "patch"].map(|it| it.parse().unwrap());
    let (title, token_key, lapses, max_channels, branch, other_branches) = Default::default();
    Terms { console, name, title, token_key, lapses, max_channels, branch, other_branches }
}

fn pass(console: &str) -> KeyPass {
    KeyPass::new(&terms(console), &key(1), MADE)
}

fn ask(errand: Errand) -> Ask {
    Ask { download: 7, serial: 1, age: 0, errand, channel: Some(0), messages: Vec::new() }
}

fn request(pass: &KeyPass) -> (Vec<u8>, Reply) {
    pass.request(&ask(Errand::NextKey(5)), [0; 3])
}

fn reply_to(datagram: &[u8]) -> Option<Reply> {
    KeyRequest::open(datagram, [&key(1)], MADE).map(|request| request.reply)
}

#[test]
fn a_pass_opens_only_with_the_key_that_sealed_it() {
    let ((datagram, _), keys) = (request(&pass("den")), [key(2), key(1)]);
    let request = KeyRequest::open(&datagram, &keys, MADE).unwrap();
    assert_eq!((request.terms, request.ask), (terms("den"), ask(Errand::NextKey(5))));
    assert!(KeyRequest::open(&datagram, &keys[..1], MADE).is_none());
}

#[test]
fn no_changed_or_shortened_datagram_opens() {
    let (request, holders) = request(&pass("den"));
    let answer = reply_to(&request).unwrap().seal(FleetTime(PASS_LIFE), b"keys").unwrap();
    assert_eq!(holders.open(&answer).unwrap(), (FleetTime(PASS_LIFE), b"keys".to_vec()));
    let either_opens = |it: &[u8]| reply_to(it).is_some() || holders.open(it).is_some();
    for datagram in [request, answer] {
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 1;
            assert!(!either_opens(&changed) && !either_opens(&datagram[..at]), "byte {at}");
        }
    }
}

#[test]
fn an_onlooker_can_neither_use_a_pass_nor_read_it_or_its_answer() {
    let (seen, _) = request(&pass("living-room"));
    assert!(!seen.windows(5).any(|it| it == b"patch" || it == b"livin"));
    // It has a true pass of its own, and puts the one that it saw with that one's secret.
    let copied = KeyPass { sealed: pass("living-room").sealed, ..pass("onlooker") };
    assert!(reply_to(&request(&copied).0).is_none());
    let answer = reply_to(&seen).unwrap().seal(FleetTime::default(), b"keys").unwrap();
    assert_eq!(Reply::new(&copied.secret, &seen).open(&answer), None);
}

#[test]
fn an_answer_does_not_pass_for_that_of_a_later_request() {
    let (first, _) = request(&pass("den"));
    let (_, later) = pass("den").request(&Ask { serial: 2, ..ask(Errand::NextKey(5)) }, [0; 3]);
    let answer = reply_to(&first).unwrap().seal(FleetTime::default(), b"keys").unwrap();
    assert_eq!(later.open(&answer), None);
}

#[test]
fn a_request_ends_within_a_minute_and_a_pass_after_ten() {
    let opens = |(age, shown_at)| {
        let (datagram, _) = pass("den").request(&Ask { age, ..ask(Errand::News) }, [0; 3]);
        KeyRequest::open(&datagram, [&key(1)], MADE + shown_at).is_some()
    };
    let cases = [(0, 45), (0, 46), (300, 345), (300, 346), (600, 600), (601, 601), (u16::MAX, 601)];
    assert_eq!(cases.map(opens), [true, false, true, false, true, false, false]);
}

#[test]
fn no_answer_is_longer_than_its_request() {
    for errand in [Errand::Leave, Errand::News, Errand::Join, Errand::Hashes(0, Detail::Spans)] {
        let (request, _) = pass("den").request(&ask(errand), [0; 3]);
        let reply = reply_to(&request).unwrap();
        let answers = (0..1500).filter_map(|len| reply.seal(FleetTime::default(), &vec![0; len]));
        assert_eq!(answers.map(|it| it.len()).max(), Some(request.len()));
    }
}

#[test]
fn the_longest_names_leave_every_request_shorter_than_a_handshake() {
    let name: Name = "n".repeat(Name::MAX_BYTES).parse().unwrap();
    let terms = Terms { console: name.clone(), branch: Some(name.clone()), name, ..terms("den") };
    let pass = KeyPass::new(&terms, &key(1), MADE);
    let bytes = vec![0; pass.room_for_token()];
    let piece = TokenPiece { length: u16::MAX, offset: u16::MAX, bytes };
    for errand in [Errand::Join, Errand::Hashes(u32::MAX, Detail::Outline), Errand::Token(piece)] {
        let ask = Ask { download: u32::MAX, serial: u32::MAX, age: u16::MAX, ..ask(errand) };
        let (request, _) = pass.request(&ask, [0; 3]);
        assert!(request.len() <= LONGEST_REQUEST && reply_to(&request).is_some());
    }
}

#[test]
fn a_revocation_ends_a_key_at_once_and_a_removal_within_an_hour_by_any_clock() {
    let is_good = |(revoked, removed, seconds, doubt)| {
        let catalogue =
            Catalogue { expulsions: Expulsions { revoked, removed }, ..Catalogue::default() };
        let earliest = MADE + seconds;
        key(1).is_good(&catalogue, TimeOfDay { earliest, latest: earliest + doubt })
    };
    let cases = [(0, 0, 0, 9999), (1, 0, 0, 0), (0, 1, 3599, 0), (0, 1, 3600, 0), (0, 1, 0, 3600)];
    assert_eq!(cases.map(is_good), [true, false, true, false, false]);
}

#[test]
fn an_expelled_edge_can_neither_learn_a_key_nor_plant_one() {
    let with = |last: u8, exposed_epoch| {
        let epoch = |sequence: u8| {
            let ((start, end), secret) = (Default::default(), Secret::new([sequence; 32]));
            Epoch { sequence: sequence.into(), start, end, secret }
        };
        Catalogue { epochs: (1..=last).map(epoch).collect(), exposed_epoch, ..Catalogue::default() }
    };
    let (expelled, fleet) = (with(3, 0), with(4, 3));
    let shared = key(1).to_share(&fleet).unwrap();
    assert_eq!(SealingKey::from_shared(&shared, &fleet), Some(key(1)));
    assert_eq!(SealingKey::from_shared(&shared, &expelled), None);
    assert_eq!(SealingKey::from_shared(&key(2).to_share(&expelled).unwrap(), &fleet), None);
    assert_eq!(key(1).to_share(&with(3, 3)), None);
}

#[test]
fn a_pass_with_many_branches_is_no_longer_than_one_with_the_longest() {
    let pass = |branches: Vec<String>| {
        let terms = terms("den").covered_by(branches.iter().map(|it| it.parse().unwrap()));
        (terms.branches().unwrap().len(), KeyPass::new(&terms, &key(1), MADE).room_for_token())
    };
    let (kept, room) = pass((100..200).map(|number| format!("beta{number}")).collect());
    assert!(kept == 14 && room >= pass(vec!["n".repeat(Name::MAX_BYTES)]).1);
}
