//! Sets of finished downloads, against a plain set of every ID.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_sender::finished::{FinishedId, FinishedSet, Place, Record, Update};

const SECOND: Duration = Duration::from_secs(1);
const EDGES: usize = 5;

fn record(id: u64, repeats: u8, place: &Arc<Place>) -> Record {
    let (id, place) = (FinishedId(id), place.clone());
    Record { id, repeats, second: 0, place, seconds_taken: 1, bytes: Default::default() }
}

fn place() -> Arc<Place> {
    Place { title: "patch".parse().unwrap(), links: vec!["backbone".parse().unwrap()] }.into()
}

/// Sets that have met.
fn fleet<const EDGES: usize>() -> [FinishedSet; EDGES] {
    let mut sets = [(); EDGES].map(|()| FinishedSet::default());
    (1..EDGES).chain(1..EDGES).for_each(|edge| ask(&mut sets, edge, 0));
    sets
}

fn carried(update: &Update) -> Update {
    Update::from_bytes(&update.to_bytes()).unwrap()
}

fn ask(sets: &mut [FinishedSet], asker: usize, other: usize) {
    let question = carried(&sets[asker].question());
    let answer = carried(&sets[other].answer(question));
    sets[asker].merge(answer);
}

/// In each second, a few consoles finish, and repeat their reports until one is copied, and sometimes after that.
/// One edge at a time is cut off, and may then come back from its disk or with none.
#[test]
fn a_download_that_was_copied_is_counted_and_none_is_counted_twice() {
    for seed in 0..40 {
        let (mut rng, place) = (SmallRng::seed_from_u64(seed), place());
        let mut sets = fleet::<EDGES>();
        let (mut reporting, mut reported) = (Vec::new(), BTreeSet::new());
        let (mut away, mut returns_at, mut next_fault) = (None, 0, 0);
        for second in 0..700 {
            if second == next_fault && second < 400 {
                (away, returns_at) =
                    (Some(rng.random_range(0..EDGES)), second + rng.random_range(1..150));
                next_fault = returns_at + 20;
            }
            if let Some(edge) = away.take_if(|_| second == returns_at) {
                sets[edge].forget_saved();
                let disk = carried(&sets[edge].take_unsaved().unwrap());
                sets[edge] = FinishedSet::default();
                rng.random_bool(0.7).then(|| sets[edge].merge(disk));
                ask(&mut sets, edge, (edge + 1) % EDGES);
            }
            let up = Vec::from_iter((0..EDGES).filter(|edge| Some(*edge) != away));
            if second < 580 {
                reporting.extend((0..rng.random_range(0..4)).map(|_| (rng.random::<u64>(), 0)));
            }
            reporting.retain_mut(|(id, repeats)| {
                let edge = if *repeats < 4 { rng.random_range(0..EDGES) } else { up[0] };
                let mut records = vec![record(*id, *repeats, &place)];
                sets[edge].insert_new(&mut records);
                reported.insert(*id);
                *repeats += 1;
                if !up.contains(&edge) {
                    return true;
                }
                let offer = carried(&sets[edge].offer(records));
                let other = *up.iter().rfind(|other| **other != edge).unwrap();
                let answer = sets[other].answer(offer.clone());
                let is_kept = answer.keeps(&offer);
                sets[edge].merge(answer);
                !is_kept || (*repeats < 4 && rng.random_bool(0.2))
            });
            for &edge in &up {
                sets[edge].advance(if edge == up[0] { SECOND } else { Duration::ZERO });
                let other = up[rng.random_range(0..up.len())];
                ask(&mut sets, edge, other);
                assert!(sets[edge].sums().downloads <= reported.len() as u64, "seed {seed}");
            }
        }
        let totals = Vec::from_iter(sets.iter().map(|set| set.sums().downloads));
        assert_eq!(totals, [reported.len() as u64; EDGES], "seed {seed}");
    }
}

#[test]
fn a_repeat_is_known_though_its_report_has_just_gone_into_the_checkpoint() {
    let (mut sets, place) = (fleet::<2>(), place());
    sets[0].advance(19 * SECOND);
    sets[0].insert_new(&mut [record(1, 0, &place)]);
    sets[1].advance(25 * SECOND);
    sets[1].insert_new(&mut [record(1, 1, &place)]);
    sets[0].advance(61 * SECOND);
    for _ in 0..10 {
        ask(&mut sets, 1, 0);
        ask(&mut sets, 0, 1);
        assert_eq!(sets.each_ref().map(|set| set.sums().downloads), [1, 1]);
        sets[0].advance(20 * SECOND);
    }
}

#[test]
fn a_later_checkpoint_with_fewer_downloads_does_not_replace_the_fleets() {
    let (mut sets, place) = (fleet::<2>(), place());
    sets[0].insert_new(&mut [1, 2].map(|id| record(id, 0, &place)));
    sets[0].advance(100 * SECOND);
    sets[1].insert_new(&mut [record(1, 1, &place)]);
    sets[1].advance(1000 * SECOND);
    ask(&mut sets, 0, 1);
    ask(&mut sets, 1, 0);
    assert_eq!(sets.each_ref().map(|set| set.sums().downloads), [2, 2]);
}

#[test]
fn what_new_disks_have_counted_is_added_to_what_an_old_one_brings_back() {
    for seconds_apart in [15, 500] {
        let (mut sets, place) = ([(); 2].map(|()| FinishedSet::default()), place());
        sets[0].advance(1000 * SECOND);
        sets[0].insert_new(&mut [1, 2].map(|id| record(id, 0, &place)));
        sets[0].advance(100 * SECOND);
        sets[1].insert_new(&mut [3, 4, 5].map(|id| record(id, 0, &place)));
        sets[1].advance(seconds_apart * SECOND);
        for id in 6..10 {
            ask(&mut sets, 0, 1);
            ask(&mut sets, 1, 0);
            sets[1].insert_new(&mut [record(id, 0, &place)]);
            sets.iter_mut().for_each(|set| set.advance(30 * SECOND));
        }
        ask(&mut sets, 0, 1);
        let mut restarted = FinishedSet::default();
        restarted.merge(carried(&sets[0].take_unsaved().unwrap()));
        assert_eq!([&sets[0], &sets[1], &restarted].map(|set| set.sums().downloads), [9; 3]);
    }
}

#[test]
fn clocks_that_keep_hearing_each_other_run_no_faster() {
    let (mut sets, tick) = (fleet::<EDGES>(), Duration::from_millis(25));
    for edge in (0..EDGES).cycle().take(EDGES * 40 * 30) {
        sets[edge].advance(tick);
        ask(&mut sets, (edge + 1) % EDGES, edge);
    }
    let mut records = [record(1, 0, &place())];
    sets[0].insert_new(&mut records);
    assert_eq!(records[0].second, 30);
}

#[test]
fn a_flood_is_counted_within_a_bounded_size_and_little_is_left_of_it() {
    let (mut set, place) = (FinishedSet::default(), place());
    let size = |set: &mut FinishedSet| {
        set.forget_saved();
        set.take_unsaved().unwrap().to_bytes().len()
    };
    for second in 0..20 {
        let ids = second * 50_000..(second + 1) * 50_000;
        set.insert_new(&mut Vec::from_iter(ids.map(|id| record(id, 0, &place))));
        set.advance(SECOND);
    }
    assert!(size(&mut set) < 16_000_000);
    for id in u64::MAX - 2..=u64::MAX {
        set.insert_new(&mut [record(id, 0, &place)]);
        (0..100).for_each(|_| set.advance(SECOND));
    }
    assert_eq!(set.sums().downloads, 1_000_003);
    assert!(size(&mut set) < 200);
}
