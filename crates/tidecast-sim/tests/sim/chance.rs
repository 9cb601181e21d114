//! Checks that fail on some seeds, since a known issue shows in them by chance.
//!
//! Any change of a packet's length deals such seeds anew, so one seed would show only luck.

use std::panic::{RefUnwindSafe, catch_unwind};

use tidecast_sim::{Breach, Trial, in_parallel};

/// `ceiling` may only be lowered. `journal/lucky-seeds.md` says where each came from.
/// A failure that lacks the `expected` words is no matter of chance.
pub fn assert_fails_at_most(
    (ceiling, expected): (usize, &str),
    seeds: impl IntoIterator<Item = u64>,
    check: impl Fn(u64) + Sync + RefUnwindSafe,
) {
    let seeds = Vec::from_iter(seeds);
    let failed = in_parallel(&seeds, 2, |&seed| {
        let panic = catch_unwind(|| check(seed)).err()?;
        let said = panic.downcast_ref::<String>();
        assert!(said.is_some_and(|said| said.contains(expected)), "seed {seed}: {said:?}");
        Some(seed)
    });
    let failed = Vec::from_iter(failed.into_iter().flatten());
    assert!(failed.len() <= ceiling, "seeds {failed:?} failed, of {}", seeds.len());
}

/// One of the seeds may have a console that is slow to fill its line again. None may break a promise.
pub fn assert_consoles_recover(seeds: &[u64]) {
    let breaches =
        in_parallel(seeds, 2, |&seed| Some((seed, Trial::Recovery.run(seed, false).err()?)));
    let breaches = Vec::from_iter(breaches.into_iter().flatten());
    assert!(matches!(breaches[..], [] | [(_, Breach::NoRecovery { .. })]), "{breaches:?}");
}
