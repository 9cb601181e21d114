//! A build's titles: the index, which has the build's name, and the parts that carry its bytes.

use std::sync::Arc;

use super::{Catalogue, Title};
use crate::ids::Name;
use crate::network_map::Relay;

/// The release time of a build that waits for a branch: the start of the year 9999.
pub const HELD: u64 = 253_370_764_800;

impl Catalogue {
    /// The parts of `build`, withdrawn ones too. Its index need not be listed.
    pub fn parts<'a>(
        &'a self,
        build: &'a Name,
    ) -> impl Iterator<Item = (&'a Name, &'a Arc<Title>)> {
        // The preview's name comes before that of any other part.
        let alike = build.preview().into_iter().flat_map(|first| {
            let start = first.as_str().trim_end_matches('0').to_owned();
            self.titles.range(first..).take_while(move |it| it.0.as_str().starts_with(&start))
        });
        alike.filter(|(part, _)| part.is_part() && part.whole() == build.as_str())
    }

    /// Whether a title is the index of a build.
    pub fn is_build(&self, name: &Name) -> bool {
        self.parts(name).next().is_some()
    }

    /// The preview of a build that is a preload.
    pub fn preview_of(&self, build: &Name) -> Option<&Arc<Title>> {
        self.titles.get(&build.preview()?)
    }

    /// Whether a relay may have a title. None may have the index of a preload, which has its keys.
    pub fn may_relay(&self, relay: &Relay, name: &Name) -> bool {
        relay.may_hold(name) && self.preview_of(name).is_none()
    }

    /// Whether a part is *open*: one of a preload's that consoles may have before the release. Such a part
    /// has no release time. They all get one if the build is put off once its keys have been out.
    pub fn is_open(&self, build: &Name, part: &Title) -> bool {
        part.release_at.is_none()
            && self.preview_of(build).is_some_and(|preview| preview.release_at.is_none())
    }

    /// Puts off every part that would be out before its build. One is held while its index is absent or withdrawn.
    pub fn hold_parts_to_their_builds(&mut self) {
        let too_early =
            self.titles.iter().filter(|it| !it.1.withdrawn).filter_map(|(name, part)| {
                let build = name.owner()?;
                let earliest = match self.titles.get(&build).filter(|index| !index.withdrawn) {
                    None => HELD,
                    Some(_) if self.is_open(&build, part) => return None,
                    Some(index) => index.release_at?,
                };
                let later = || Title { release_at: Some(earliest), ..Title::clone(part) };
                (part.release_at < Some(earliest)).then(|| (name.clone(), Arc::new(later())))
            });
        let too_early = Vec::from_iter(too_early);
        self.titles.extend(too_early);
    }
}
