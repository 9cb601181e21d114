//! Which archive a store holds, and where the fleet has gone from it.
//!
//! `moves/ID` names the place of each archive that was seeded to replace this one. The highest counts, unless this
//! store has been seeded since. `moved` is written last, so that one read shows whether there is any. It is all that
//! version 0.5 wrote or reads.

use futures_util::future::{try_join, try_join_all};

use super::{Archive, ArchiveError, Move};
use crate::history::entry::ArchiveId;

const MOVED: &str = "moved";

impl Archive {
    /// The ID with which it was last founded or seeded. The name says it all, so damage to the object does no harm.
    pub async fn id(&self) -> Result<ArchiveId, ArchiveError> {
        self.ids_in("ids").await?.pop().ok_or(ArchiveError::Empty)
    }

    /// Its successors, the latest last. There are several only if operators have raced.
    pub async fn moves(&self) -> Result<Vec<Move>, ArchiveError> {
        let Some(moved) = self.store.get(MOVED).await? else { return Ok(Vec::new()) };
        let first = self.seal.open::<String>(MOVED, &moved);
        let first = first.map_err(|flaw| ArchiveError::Store(format!("{MOVED} {flaw}")));
        let (mut ids, own) = try_join(self.ids_in("moves"), self.ids_in("ids")).await?;
        if ids.is_empty() {
            return Ok(vec![Move { place: first?, id: None }]);
        }
        ids.retain(|id| Some(id) > own.last());
        let read = async |id| {
            let name = name_in("moves", id);
            let place = self.store.get(&name).await?.and_then(|it| self.seal.open(&name, &it).ok());
            Ok(Move { place: place.map_or_else(|| first.clone(), Ok)?, id: Some(id) })
        };
        try_join_all(Vec::from_iter(ids.into_iter().map(&read))).await
    }

    /// Leaves word of its successor, so that edges which are rolled back to before the move don't start from it.
    ///
    /// Returns false, with nothing written, if this is that archive by another name, or a later one.
    pub async fn retire(&self, place: &str, id: ArchiveId) -> Result<bool, ArchiveError> {
        if self.id().await? >= id {
            return Ok(false);
        }
        for name in [&name_in("moves", id), MOVED] {
            self.claim(name, &self.seal.close(name, &place, rand::random())).await?;
        }
        Ok(true)
    }

    /// Voids a word that has no ID, by giving it the lowest.
    pub async fn reopen(&self) -> Result<(), ArchiveError> {
        let name = name_in("moves", ArchiveId::default());
        self.claim(&name, &self.seal.close(&name, &"", rand::random())).await.map(drop)
    }

    /// Fails if the fleet has left it.
    pub(super) async fn check_not_moved(&self) -> Result<(), ArchiveError> {
        self.moves().await?.pop().map_or(Ok(()), |to| Err(ArchiveError::Moved(to.place)))
    }

    /// Fails unless this is the archive that a running group means. Version 0.5 could mark one as moved to itself.
    pub(super) async fn check_is(&self, id: ArchiveId) -> Result<(), ArchiveError> {
        let name = name_in("ids", id);
        let held = async { Ok(self.store.get(&name).await?) };
        let (held, mut moves) = try_join(held, self.moves()).await?;
        match (moves.pop().filter(|to| to.id.is_some()), held) {
            (Some(to), _) => Err(ArchiveError::Moved(to.place)),
            (None, Some(_)) => Ok(()),
            (None, None) => self.id().await.and(Err(ArchiveError::Replaced)),
        }
    }

    pub(super) async fn write_id(&self, id: ArchiveId) -> Result<(), ArchiveError> {
        let name = name_in("ids", id);
        self.claim(&name, &self.seal.close(&name, &id, rand::random())).await.map(drop)
    }

    /// In ascending order. Other programs' objects are skipped.
    async fn ids_in(&self, folder: &str) -> Result<Vec<ArchiveId>, ArchiveError> {
        let parse = |name: &String| {
            let (generation, random) = name.split_once('-')?;
            let random = u32::from_str_radix(random, 16).ok()?;
            Some(ArchiveId { generation: generation.parse().ok()?, random })
                .filter(|id| name_in(folder, *id) == format!("{folder}/{name}"))
        };
        Ok(self.store.list(folder).await?.iter().filter_map(parse).collect())
    }
}

fn name_in(folder: &str, id: ArchiveId) -> String {
    format!("{folder}/{:010}-{:08x}", id.generation, id.random)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidecast_archive::Folder;
    use tidecast_trust::ArchiveKey;

    use super::*;

    #[tokio::test]
    async fn the_latest_seeding_decides_whether_an_archive_has_moved_and_where() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::new(Arc::new(Folder::new(folder.path())), &ArchiveKey::new([1; 32]));
        let id = |generation| ArchiveId { generation, random: 0 };
        let moved_to = |place: &str| Err(ArchiveError::Moved(place.into()));
        archive.write_id(id(2)).await.unwrap();
        assert_eq!(archive.retire("itself", id(1)).await, Ok(false));

        archive.claim(MOVED, &archive.seal.close(MOVED, &"itself", [0; 12])).await.unwrap();
        assert_eq!(archive.check_not_moved().await, moved_to("itself"));
        assert_eq!(archive.check_is(id(2)).await, Ok(()));
        archive.reopen().await.unwrap();
        assert_eq!(archive.check_not_moved().await, Ok(()));

        for (place, generation) in [("winner", 4), ("loser", 3)] {
            assert_eq!(archive.retire(place, id(generation)).await, Ok(true));
            assert_eq!(archive.check_is(id(2)).await, moved_to("winner"));
        }
        archive.write_id(id(5)).await.unwrap();
        assert_eq!(archive.check_not_moved().await, Ok(()));
    }

    #[test]
    fn a_new_id_outranks_those_of_earlier_seedings_that_it_does_not_know_of() {
        assert!(ArchiveId::default().next() > ArchiveId { generation: 1000, random: u32::MAX });
    }
}
