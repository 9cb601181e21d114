//! The releases and moves that were called off only after their times had come, so that a command can say what is out.
//!
//! No edge makes a release that was called off before its time. An edge applies a change only once it is committed,
//! so one that it has applied by then was in time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_wire::catalogue::{Branch, Catalogue, Move};
use tidecast_wire::ids::Name;

use super::Server;
use crate::admin::protocol::{Answer, Failure, LateCallOffs, TimedRelease};

/// A command asks as soon as its change is made, so few need to be kept.
const MOST_KEPT: usize = 256;
/// Edges whose clocks agree may release a title this much apart.
const SKEW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CallOffs {
    catalogue: Arc<Catalogue>,
    /// Each branch's last timed move, while it stands. A branch may cease to show it before it is undone.
    made: BTreeMap<Name, Move>,
    late: VecDeque<TimedRelease>,
}

impl Server {
    pub(super) async fn follow_call_offs(self: Arc<Self>) {
        let mut changes = self.fleet.catalogue();
        loop {
            self.note_call_offs().await;
            if changes.changed().await.is_err() {
                return;
            }
        }
    }

    /// A command returns only once every edge that is current has its change.
    pub(super) async fn late_call_offs(&self, name: &Name, age: Duration) -> Answer<LateCallOffs> {
        let began = since_1970(*self.fleet.wall_clock().start()).saturating_sub(age);
        if !self.fleet.is_current(tidecast_net::now()) {
            return Err(Failure::NotNow("it is not current".into()));
        }
        self.note_call_offs().await;
        let is_meant = |it: &&TimedRelease| {
            began.as_secs() < it.at && (it.title == *name || it.branch.as_ref() == Some(name))
        };
        let late = &self.call_offs.lock().await.late;
        Ok(LateCallOffs { releases: late.iter().filter(is_meant).cloned().collect() })
    }

    async fn note_call_offs(&self) {
        let mut call_offs = self.call_offs.lock().await;
        let catalogue = self.catalogue(false);
        let (earliest, latest) = self.fleet.wall_clock().into_inner();
        call_offs.follow(catalogue, since_1970(latest.min(earliest + SKEW)).as_secs());
    }
}

impl CallOffs {
    fn follow(&mut self, new: Arc<Catalogue>, now: u64) {
        let old = std::mem::replace(&mut self.catalogue, new.clone());
        let titles = old.titles.iter().filter(|(name, it)| !it.withdrawn && !name.is_part());
        let releases = titles.filter_map(|(name, title)| {
            let at = title.release_at.filter(|at| *at <= now)?;
            let is_off =
                new.titles.get(name).is_some_and(|it| it.withdrawn || it.release_at > Some(now));
            is_off.then(|| TimedRelease { branch: None, title: name.clone(), at })
        });
        // Players are refused a build that is put off, wherever its branch is.
        let is_out = |build| old.titles.get(build).is_some_and(|it| it.release_at <= Some(now));
        let made = old.branches.iter().filter_map(|(name, branch)| {
            let next = branch.next.as_ref().filter(|it| it.at <= now && is_out(&it.build))?;
            Some((name.clone(), next.clone()))
        });
        self.made.extend(made);
        let is_off = |name: &Name, made: &mut Move| {
            !new.branches.get(name).is_some_and(|it| stands(made, it, now))
        };
        let moves = self.made.extract_if(.., is_off).map(|(name, Move { build, at })| {
            TimedRelease { branch: Some(name), title: build, at }
        });
        self.late.extend(releases.chain(moves));
        self.late.drain(..self.late.len().saturating_sub(MOST_KEPT));
    }
}

/// Whether a move that has come is not undone, and has no later one in its place, which would have called it off.
fn stands(made: &Move, branch: &Branch, now: u64) -> bool {
    branch.current(now) == Some(&made.build) && branch.coming(now).is_none()
}

fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::Title;

    use super::*;

    const DUE: u64 = 50;

    fn name(text: &str) -> Name {
        text.parse().unwrap()
    }

    /// The branch `live` is to move from `old` to `new`, which is released then.
    fn scheduled() -> Catalogue {
        let title = Title { withdrawn: false, ..Title::reserved(0, None, Some(DUE)) };
        let branch = Branch::new(vec![name("old")], Some(Move { build: name("new"), at: DUE }));
        Catalogue {
            titles: [(name("new"), title.into())].into_iter().collect(),
            branches: [(name("live"), branch)].into_iter().collect(),
            ..Catalogue::default()
        }
    }

    fn late_after(change: fn(&mut Catalogue), now: u64) -> usize {
        let (mut call_offs, mut changed) = (CallOffs::default(), scheduled());
        call_offs.follow(scheduled().into(), 0);
        change(&mut changed);
        call_offs.follow(changed.into(), now);
        call_offs.late.len()
    }

    fn set_live(catalogue: &mut Catalogue, builds: &[&str], next: Option<Move>) {
        let builds = builds.iter().copied().map(name).collect();
        catalogue.branches.insert(name("live"), Branch::new(builds, next));
    }

    fn new_build(catalogue: &mut Catalogue) -> &mut Title {
        Arc::make_mut(catalogue.titles.get_mut(&name("new")).unwrap())
    }

    #[test]
    fn every_way_to_call_a_release_off_is_late_from_its_time_on() {
        let changes: [fn(&mut Catalogue); 7] = [
            |it| set_live(it, &["old"], None),
            |it| set_live(it, &["old", "new", "newer"], None),
            |it| set_live(it, &["old", "new"], Some(Move { build: name("new"), at: 2 * DUE })),
            |it| set_live(it, &["old", "new"], Some(Move { build: name("fix"), at: 2 * DUE })),
            |it| it.branches.clear(),
            |it| new_build(it).withdrawn = true,
            |it| new_build(it).release_at = Some(2 * DUE),
        ];
        for change in changes {
            assert_eq!([DUE - 1, DUE].map(|now| late_after(change, now)), [0, 1]);
        }
    }

    #[test]
    fn a_move_is_late_to_be_replaced_even_if_it_is_first_written_down_as_made() {
        let (mut call_offs, mut catalogue) = (CallOffs::default(), scheduled());
        call_offs.follow(catalogue.clone().into(), 0);
        for next in [None, Some(Move { build: name("fix"), at: 2 * DUE })] {
            set_live(&mut catalogue, &["old", "new"], next);
            call_offs.follow(catalogue.clone().into(), DUE);
        }
        assert_eq!(call_offs.late.len(), 1);
    }

    #[test]
    fn a_move_that_is_only_written_down_as_made_was_not_called_off() {
        assert_eq!(late_after(|_| {}, DUE), 0);
        assert_eq!(late_after(|it| set_live(it, &["old", "new"], None), DUE), 0);
    }
}
