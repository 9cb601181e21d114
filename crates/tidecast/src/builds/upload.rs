//! Puts a build's titles on the fleet. Edges hold the parts until the index, which comes last, is listed.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidecast_builds::{Index, Part};
use tidecast_edge::admin::{
    self, Basis, BuildIndex, Client, OpenFile, PublishOptions, Published, TitleStatus, Upload,
};
use tidecast_fleet::HELD;
use tidecast_wire::ids::Name;

use crate::stray_keys::Searched;
use crate::titles::{check_taken, put};

pub(super) struct Uploader<'a> {
    pub client: &'a Client,
    pub name: &'a Name,
    pub options: PublishOptions,
    /// Whether the build waits for a branch.
    pub holds: bool,
    /// Whether the fleet is to refuse a build that it has withdrawn.
    pub keeps_withdrawal: bool,
    pub is_preload: bool,
    pub searched: Searched,
}

impl Uploader<'_> {
    /// A repeat keeps the `index` that it had, and checks or mends the titles that this lists.
    /// The full title is sent without what it shares with any `basis`.
    /// `last_check` comes once the build's own parts are sent. It also returns the parts that it sent.
    pub(super) fn upload(
        &self,
        (parts, index, keyless): (&[(Part, PathBuf)], &Index, &Index),
        basis: Option<Basis>,
        spool: &Path,
        last_check: impl Fn() -> Result<()>,
    ) -> Result<(Published, BTreeSet<Name>)> {
        assert!(self.searched.build() == index.build, "another build was searched for keys");
        let titles = self.client.committed_titles(Some(self.name))?;
        let old = titles.into_iter().find(|title| title.name == *self.name);
        if let Some(TitleStatus { name, object, .. }) = old.clone()
            && object != blake3::hash(&index.encode()).to_string()
        {
            return Err(admin::Error::NameTaken { name, object }.into());
        }
        let (hold, keeps_withdrawal) = (self.holds, self.keeps_withdrawal);
        let release_at = self.options.release_at.or((hold && old.is_none()).then_some(HELD));
        let named = [&index.full].into_iter().chain(index.patches.iter().map(|patch| &patch.part));
        let preview = self.name.preview().filter(|_| self.is_preload);
        let named = BTreeSet::from_iter(named.map(|part| part.name()).chain(preview.clone()));
        let mut sent = BTreeSet::from_iter(preview.clone());
        let send = |(part, path): &(Part, PathBuf), release_at: Option<u64>| {
            // A plain part has its build's time from the start, so that it never passes for a preload's.
            let release_at = release_at.filter(|_| part.owner == *self.name && part.key.is_none());
            let options = PublishOptions { release_at, ..self.options };
            let basis = basis.clone().filter(|_| *part == index.full);
            put(
                self.client,
                Upload { file: OpenFile::open(path)?, expected: Some(part.object), basis },
                &part.name(),
                options,
            )
        };
        let mut confirmed = Vec::new();
        let mut send_all = |parts: Vec<_>| {
            parts.into_iter().try_for_each(|part| {
                let outcome = send(part, release_at);
                confirmed.extend(outcome.is_ok().then_some(part));
                sent.insert(part.0.name());
                check_taken(outcome)
            })
        };
        // A patch back is the earlier build's, so no withdrawal of this one would free it after a refusal.
        let parts = parts.iter().filter(|it| named.contains(&it.0.name()));
        let (own, back) = parts.partition(|(part, _)| part.owner == *self.name);
        send_all(own)?;
        last_check()?;
        send_all(back)?;
        // Edges can lose a part while the later ones are sent, or while the command is paused.
        let send_lost = |release_at| {
            let status = self.client.status();
            let mut lost = confirmed.iter().filter(|(part, _)| !status.is_stored(&part.name()));
            lost.try_for_each(|part| check_taken(send(part, release_at)))
        };
        send_lost(release_at)?;
        let put_index = |index: &Index, name: &Name, release_at| -> Result<_> {
            let (path, bytes) = (spool.join("index"), index.encode());
            fs::write(&path, &bytes)?;
            let index =
                BuildIndex { bytes: bytes.into(), parts: named.clone(), hold, keeps_withdrawal };
            Ok(self.client.publish_index((&path, index), name.clone(), release_at))
        };
        // The preview comes first, since it is what keeps the index from relays.
        if let Some(name) = &preview {
            check_taken(put_index(keyless, name, None)?)?;
        }
        let published = put_index(index, self.name, release_at)??;
        send_lost(None).context("the build is listed, but the edges have lost a part of it")?;
        Ok((published, sent))
    }
}
