//! Works out which frames an update applies, so that all can be on the disk before the old build goes.

use std::collections::HashSet;
use std::sync::Arc;

use super::needs::{Needs, pieces_of};
use super::route::Route;
use super::site::{Site, UNREADABLE};
use super::source::Stage;
use super::supply::Title;
use super::survey::Survey;
use super::work::{Work, make_folder};
use crate::disk::{Change, Disk, Stat, remove_all};
use crate::error::{Error, Result};
use crate::manifest::{Entry, Manifest};
use crate::pack::Buffers;

/// The frames of one title that are to be applied.
pub struct Batch {
    /// The leg whose pieces they give.
    pub leg: usize,
    pub build: Arc<Manifest>,
    pub title: Arc<Title>,
    pub needs: Needs,
}

/// For each build on the way and then the target, whether each of its pieces is staged.
pub type Staged = Vec<Vec<bool>>;

/// The old files that a [`forecast`] has counted on, with the stamps that they had before they were hashed.
#[derive(Default)]
pub struct Sources(Vec<(String, u64)>);

impl Sources {
    /// Fails if the forecast may no longer hold. A survey can't tell, since it skips the files that stay as they are.
    pub fn check_unchanged(&self, site: &mut Site) -> Result<()> {
        for (path, stamp) in &self.0 {
            site.advance(0)?;
            if !matches!(site.disk.stat(path)?, Some(Stat::File(now)) if now.stamp == *stamp) {
                return Err(Error::Changed(path.clone()));
            }
        }
        Ok(())
    }
}

/// Finds what earlier runs have staged. `is_resumed` says that they may have freed some of it again.
pub fn find_staged(
    site: &mut Site,
    route: &Route,
    target: &Manifest,
    is_resumed: bool,
) -> Result<Staged> {
    let builds = route.on_the_way().iter().map(|leg| &*leg.build).chain([target]);
    let find = |(leg, build): (usize, &Manifest)| {
        let work = route.stage_of(leg);
        make_folder(&mut site.disk, work.path())?;
        if is_resumed && site.disk.stat(&work.passed_mark())?.is_some() {
            return Ok(Vec::from_iter(route.legs[leg].is_unchanged.iter().map(|it| !it)));
        }
        remove_all(&mut site.disk, &work.passed_mark())?;
        let (mut is_staged, mut numbers) =
            (vec![false; build.hashes().len()], work.staged_numbers(&mut site.disk)?);
        numbers.retain(|number| *number < build.entries().len());
        numbers.sort_unstable();
        let (mut files, mut found) = (Vec::new(), Vec::new());
        for file in numbers.into_iter().map(|number| build.entry(number)) {
            match site.disk.stat(&work.staged(file))? {
                Some(Stat::File(stat)) if !stat.is_shared && stat.size <= file.kind.size() => {
                    files.push(file);
                    found.push((work.staged(file), stat));
                }
                // A move that was cut short may have given it a name in the game, where it may be a save by now.
                _ => remove_all(&mut site.disk, &work.staged(file))?,
            }
        }
        site.enter(Stage::Checking, found.iter().map(|(_, stat)| stat.size).sum());
        for (file, hashes) in files.into_iter().zip(site.fresh_hashes_of_all(&found)?) {
            let mut worn_at = None;
            for (piece, hash) in file.pieces().zip(hashes.iter()) {
                is_staged[piece.number] = *hash == build.hashes()[piece.number];
                worn_at = (*hash == UNREADABLE).then_some(piece.offset).or(worn_at);
            }
            if let Some(offset) = worn_at {
                stage_elsewhere(site, (&work, file), offset, &mut is_staged)?;
            }
        }
        Ok(is_staged)
    };
    builds.enumerate().map(find).collect()
}

/// Moves the sound pieces of a staged file to a new one, since to write an unreadable piece again may not mend it.
/// The old one stays until the update ends, so that no other gets its bad sector.
fn stage_elsewhere(
    site: &mut Site,
    (work, file): (&Work, Entry),
    worn_at: u64,
    is_staged: &mut [bool],
) -> Result<()> {
    let (staged, worn, mut bytes) = (work.staged(file), work.worn(file, worn_at), Vec::new());
    site.disk.change(&staged, Change::Replace(&worn))?;
    let can_punch = site.disk.room()?.can_punch;
    for piece in file.pieces() {
        site.advance(0)?;
        bytes.resize(piece.len, 0);
        let is_staged = &mut is_staged[piece.number];
        *is_staged = *is_staged && site.disk.read(&worn, piece.offset, &mut bytes).is_ok();
        if *is_staged {
            site.disk.change(&staged, Change::Write(piece.offset, &bytes))?;
        }
        // A crash may lose some, which the full title then gives again.
        if *is_staged && can_punch {
            site.disk.change(&worn, Change::Punch(piece.offset..piece.end()))?;
        }
    }
    Ok(())
}

/// What it takes to make these pieces of the target along the route.
pub fn batches(
    route: &Route,
    staged: &Staged,
    is_wanted: impl Fn(usize) -> bool,
) -> Result<Vec<Batch>> {
    let batch = |leg: usize, title: &Arc<Title>, is_wanted: &dyn Fn(usize) -> bool| {
        let build = route.legs[leg].build.clone();
        Batch {
            leg,
            needs: Needs::new(&title.table, &build, is_wanted),
            build,
            title: title.clone(),
        }
    };
    let (number, Some(last)) = (route.on_the_way().len(), route.legs.last()) else {
        return Ok(Vec::new());
    };
    let ending = match route.carried()? {
        None => vec![batch(number, &last.title, &is_wanted)],
        Some(carried) => vec![
            batch(number, &carried.into(), &|it| is_wanted(it) && last.is_unchanged[it]),
            batch(number, &last.title, &|it| is_wanted(it) && !last.is_unchanged[it]),
        ],
    };
    if ending.iter().all(|batch| batch.needs.places.is_empty()) {
        return Ok(Vec::new());
    }
    let on_the_way = route.on_the_way().iter().enumerate().map(|(number, leg)| {
        batch(number, &leg.title, &|piece| !leg.is_unchanged[piece] && !staged[number][piece])
    });
    Ok(on_the_way.chain(ending).collect())
}

/// What will be staged once these batches are applied, given the damage that the base has.
pub fn forecast(
    (site, survey): (&mut Site, &Survey),
    route: &Route,
    (batches, mut made): (&[Batch], Staged),
) -> Result<(Staged, Sources)> {
    let ((is_sound, sources), buffers) =
        (check_sources((site, survey), route, batches)?, &mut Buffers::default());
    for Batch { leg, build, title, needs } in batches {
        let mut given = HashSet::new();
        for frame in needs.frames(&title.table) {
            site.advance(0)?;
            let mut read = frame.recipe.sources().flat_map(|it| route.trace(*leg, it.range()));
            if read.all(|span| span.leg.map_or(&is_sound, |leg| &made[leg])[span.piece()]) {
                given.extend(frame.recipe.piece_numbers());
            } else if *leg == 0 {
                // It may read only the sound bytes of a damaged piece, and the base is there to try.
                let packed = title.frame(&mut site.disk, frame.at.clone())?;
                let output =
                    route.follow((site, survey), (0, build), (&frame.recipe, &packed), buffers)?;
                given.extend(
                    pieces_of(build, &frame.recipe, output).filter_map(|it| it.1.map(|_| it.0)),
                );
            }
        }
        given
            .into_iter()
            .flat_map(|it| needs.twins(build, it))
            .for_each(|it| made[*leg][it] = true);
    }
    Ok((made, sources))
}

/// For each piece of the base, whether these batches read it and it has the right bytes.
fn check_sources(
    (site, survey): (&mut Site, &Survey),
    route: &Route,
    batches: &[Batch],
) -> Result<(Vec<bool>, Sources)> {
    let mut is_sound = vec![false; route.base.hashes().len()];
    let (mut is_read, mut sources) = (is_sound.clone(), Sources::default());
    for Batch { leg, title, needs, .. } in batches {
        for frame in needs.frames(&title.table) {
            let spans = frame.recipe.sources().flat_map(|it| route.trace(*leg, it.range()));
            spans.filter(|span| span.leg.is_none()).for_each(|span| is_read[span.piece()] = true);
        }
    }
    for file in route.base.files().filter(|file| is_read[file.piece_numbers()].contains(&true)) {
        let (path, first) = (survey.old(site, file.path), file.piece_numbers().start);
        let Some(Stat::File(found)) = site.disk.stat(&path)? else { continue };
        let read = file.pieces().filter(|it| is_read[it.number] && it.offset < found.size);
        let read = Vec::from_iter(read.map(|piece| piece.number - first));
        for (at, hash) in read.iter().zip(site.hashes_at(&path, found, &read)?) {
            is_sound[first + at] = hash == route.base.hashes()[first + at];
            if !is_sound[first + at] {
                site.stamps.iter_mut().for_each(|stamps| stamps.discard(file.path));
            }
        }
        sources.0.push((path, found.stamp));
    }
    Ok((is_sound, sources))
}
