use serde::Serialize;
use tidecast_trust::ArchiveKey;
use tidecast_wire::ids::ConsoleId;

use super::chain::{BadEntry, Chain};
use super::edit::Edit;
use super::entry::{Appendix, ArchiveId, Body, Genesis, Start, Verdict, entry_name};
use super::guard::Subject;
use super::lists::RestOfList;
use super::memory::MemoryLimit;
use super::seal::Flaw;
use crate::format::Format;

fn begin(key: u8) -> Chain {
    Chain::begin(&ArchiveKey::new([key; 32]), Genesis::default(), [0; 12])
}

fn with(chain: &Chain, bodies: impl IntoIterator<Item = Body>) -> Chain {
    let mut chain = chain.clone();
    bodies.into_iter().for_each(|body| chain.push(chain.seal_next(body, [0; 12])).unwrap());
    chain
}

fn start(generation: u32, first_epoch: u64) -> Body {
    Body::Start(Start {
        archive: ArchiveId { generation, random: 0 },
        first_epoch,
        ..Start::default()
    })
}

#[test]
fn a_chain_takes_no_entry_of_another_fleet_slot_or_history() {
    let chains =
        [(1, 1), (2, 1), (1, 2)].map(|(key, n)| with(&begin(key), [n, 5, 6].map(Body::Reserve)));
    let mut chain = chains[0].prefix(2);
    for (from, slot, flaw) in [(1, 3, Flaw::Damaged), (0, 4, Flaw::Damaged), (2, 3, Flaw::Diverges)]
    {
        assert_eq!(chain.push(chains[from].sealed(slot).clone()), Err(BadEntry { slot: 3, flaw }));
    }
    assert_eq!((chain.head().slot, chain.state().reserved), (2, 1));
}

#[test]
fn a_chain_stops_at_an_entry_that_only_a_later_build_can_read() {
    #[derive(Serialize)]
    struct Later {
        previous: [u8; 32],
        body: Body,
        region: u8,
    }
    let mut chain = begin(1);
    let later = Later { previous: chain.head().hash, body: Body::Reserve(1), region: 1 };
    let error = chain.push(chain.seal().close(&entry_name(2), &later, [0; 12])).unwrap_err();
    assert_eq!(error.flaw, Flaw::TooNew("unknown field `region`".into()));
}

#[test]
fn a_copy_in_a_later_format_is_not_taken_for_one_that_ends_early() {
    let (key, mut later) = (ArchiveKey::new([1; 32]), begin(1));
    let next = Format(Format::NEWEST.0 + 1);
    later.limit_to(next);
    let later = with(&later, [Body::Format(next), Body::Reserve(1)]);
    let folder = tempfile::tempdir().unwrap();
    crate::LocalCopy::open(folder.path()).unwrap().save(&later, 0).unwrap();
    let error = crate::LocalCopy::chain_in(folder.path(), &key).err().unwrap();
    assert!(error.to_string().contains("needs a later build"), "{error}");
}

#[test]
fn the_newest_copy_is_not_always_the_longest() {
    let first = with(&begin(1), [start(0, 1)]);
    let long = with(&first, [1, 2, 3].map(Body::Reserve));
    let [restarted, rival, reseeded] =
        [start(0, 2), start(0, 3), start(1, 4)].map(|it| with(&first, [it]));
    let newest = |copies: &[&Chain]| {
        Chain::newest(&Vec::from_iter(copies.iter().copied().cloned())).map(Chain::head)
    };
    assert_eq!(newest(&[&long, &first]), Ok(long.head()));
    assert_eq!(newest(&[&restarted, &long]), Ok(restarted.head()));
    assert_eq!(newest(&[&restarted, &rival]), Err(BadEntry { slot: 3, flaw: Flaw::Diverges }));
    assert_eq!(newest(&[&restarted, &reseeded, &rival]), Ok(reseeded.head()));
}

#[test]
fn an_index_is_kept_after_an_entry_where_a_reader_of_entries_alone_does_not_see_it() {
    let (mut chain, index) = (begin(1), bytes::Bytes::from("an index"));
    let object = tidecast_wire::ids::ObjectId(blake3::hash(&index).into());
    let appendix = Appendix { indexes: vec![index.clone()], ..Appendix::default() };
    chain.push(chain.seal_with(Body::Reserve(1), appendix, [0; 12])).unwrap();
    assert!(chain.seal().open::<super::entry::Entry>(&entry_name(2), chain.sealed(2)).is_ok());
    assert_eq!(with(&chain, [Body::Reserve(2)]).index(object), Some(index));
    assert_eq!(with(&chain.prefix(1), [Body::Reserve(2)]).index(object), None);
}

#[test]
fn a_list_is_unfinished_until_an_edit_names_its_last_console() {
    let rest = RestOfList { revokes: true, consoles: 1, last: "z".parse().unwrap() };
    let mut chain = begin(1);
    let steps = [("z", false, 0), ("a", true, 1), ("b", false, 1), ("z", false, 0)];
    for (id, (console, is_part, open)) in (0..).zip(steps) {
        let made = Verdict::Made(Edit::Revoke(vec![console.parse().unwrap()]));
        let appendix = Appendix {
            lists: Vec::from_iter(is_part.then(|| rest.clone())),
            ..Appendix::default()
        };
        chain.push(chain.seal_with(Body::Verdicts(vec![(id, made)]), appendix, [0; 12])).unwrap();
        assert_eq!(chain.unfinished_lists().len(), open, "after {console}");
    }
    assert_eq!(chain.prefix(4).unfinished_lists(), [rest]);
}

fn consoles(numbers: impl Iterator<Item = u32>) -> Vec<ConsoleId> {
    numbers.map(|number| format!("console-{number:032}").parse().unwrap()).collect()
}

fn made(edits: impl IntoIterator<Item = Edit>) -> Body {
    Body::Verdicts((0..).zip(edits.into_iter().map(Verdict::Made)).collect())
}

#[test]
fn a_repeated_list_takes_little_room_and_still_defeats_an_older_edit() {
    let [even, odd] = [0, 1].map(|first| consoles((first..3000).step_by(2)));
    let first = with(&begin(1), [made([Edit::Revoke(even), Edit::Unrevoke(odd)])]);
    let [revoked, let_in] = [0, 3].map(|first| consoles((first..3000).step_by(6)));
    let again =
        with(&first, [made([Edit::Revoke(revoked), Edit::Unrevoke(let_in)]), Body::Reserve(1)]);
    assert!(again.bytes() - first.bytes() < 1000);
    for state in [again.state(), again.prefix(3).state()] {
        assert_eq!(state.catalogue.revoked, first.state().catalogue.revoked);
        for (number, console) in consoles(0..3000).into_iter().enumerate() {
            let last = state.guard.last(&Subject::Console(console));
            let any = if number % 3 == 0 { 3 } else { 2 };
            assert_eq!((last.any, last.grant), (any, if number % 2 == 1 { any } else { 0 }));
        }
    }
}

#[test]
fn a_repeated_list_is_proposed_again_whole_if_its_entry_is_given_up() {
    let revoke = Edit::Revoke(consoles(0..1000));
    let first = with(&begin(1), [made([revoke.clone()])]);
    let winner = with(&first, [made([Edit::Unrevoke(consoles(7..8))])]);
    let orphans = with(&first, [made([revoke])]).orphans(first.head(), &winner);
    let [(_, Edit::Revoke(named))] = &orphans[..] else { panic!("it is one list") };
    assert_eq!(named.len(), 1000);
}

#[test]
fn a_list_that_one_entry_lets_in_and_revokes_again_stays_revoked() {
    let [revoke, unrevoke] = [Edit::Revoke, Edit::Unrevoke].map(|edit| edit(consoles(0..500)));
    let chain = with(&begin(1), [made([revoke.clone()]), made([unrevoke, revoke])]);
    assert_eq!(chain.state().catalogue.revoked.len(), 500);
}

#[test]
fn a_first_entry_that_would_outgrow_an_edge_is_not_read() {
    for (count, flaw) in [(1000, None), (300_000, Some(Flaw::NoRoom))] {
        let (key, revoked) = (ArchiveKey::new([1; 32]), consoles(0..count).into_iter().collect());
        let whole = Chain::begin(&key, Genesis { revoked, ..Genesis::default() }, [0; 12]);
        let mut small = Chain::new(&key).within(Some(MemoryLimit::least()));
        assert_eq!(small.push(whole.sealed(1).clone()).err().map(|it| it.flaw), flaw);
    }
}
