//! What the fleet has of one title's bytes.

use std::ops::Range;

use tidecast_wire::ids::Name;

use super::Client;
use crate::admin::protocol::{Excerpt, MAX_EXCERPT_BYTES, Prepared, Report, Request};
use crate::admin::{Error, TitleStatus};

impl Client {
    /// The bytes of an index or a preview, if the history keeps them. It may be withdrawn or lost.
    pub fn kept_index(&self, title: &TitleStatus) -> Result<Option<Vec<u8>>, Error> {
        let (name, length) = (title.name.clone(), title.bytes);
        let Prepared { index, .. } = self.ask(Request::Prepare { name, length, channels: None })?;
        Ok(index.map(Vec::from))
    }

    /// A range of a title that may still wait for the archive, a part at a time. Only the edge proves these bytes.
    pub fn read_committed(
        &self,
        name: &Name,
        range: Range<u64>,
    ) -> impl Iterator<Item = Result<Vec<u8>, Error>> {
        let end = range.end;
        range.step_by(MAX_EXCERPT_BYTES as usize).map(move |start| {
            let range = start..end.min(start + MAX_EXCERPT_BYTES);
            self.ask(Request::Read { name: name.clone(), range })
                .map(|Excerpt { bytes }| bytes.into())
        })
    }

    /// Those of a title and its parts that no edge has a good copy of. Every edge is asked only if one has a doubt,
    /// since that waits for those that are down.
    pub fn lost_titles(&self, of: &Name) -> Result<Vec<Name>, Error> {
        let lost = |titles: Vec<TitleStatus>| {
            let own = titles.into_iter().filter(|title| title.name.whole() == of.as_str());
            Vec::from_iter(own.filter(|title| title.lost && !title.withdrawn).map(|it| it.name))
        };
        let Report { titles, .. } = self.ask(Request::Figures {})?;
        if lost(titles).is_empty() { Ok(Vec::new()) } else { self.list().map(lost) }
    }
}
