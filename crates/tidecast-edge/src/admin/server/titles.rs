//! The edge's side of publishing and rescheduling.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quinn::{RecvStream, SendStream};
use tidecast_fleet::{Edit, Error, Format, Intent, Rejection, Stamp};
use tidecast_sender::plan;
use tidecast_store::Lender;
use tidecast_trust::Certificate;
use tidecast_wire::catalogue::{Provider, Title};
use tidecast_wire::ids::{BlockIndex, EdgeId, Name, ObjectId};
use tidecast_wire::layout::{BLOCK_LOG2, Layout};
use tidecast_wire::product::{Product, build_in};
use tidecast_wire::proof::lone_block_hash;
use tidecast_wire::secret::Secret;
use tidecast_wire::studio::CopyId;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::indexes::MAX_INDEX_BYTES;
use super::{Server, agreed, confirmed, refused, reply};
use crate::admin::TitleStatus;
use crate::admin::protocol::{
    Answer, Basis, BuildIndex, Done, Failure, Listed, Prepared, PublishOptions, Queued,
};

/// How often a held object's progress is looked at.
const PROGRESS_GAP: Duration = Duration::from_millis(10);

impl Server {
    pub(super) async fn prepare(
        &self,
        name: Name,
        length: u64,
        channels: Option<u32>,
    ) -> Answer<Prepared> {
        let title = self.title(&name).filter(|title| !title.is_reserved());
        let block_log2 = match &title {
            Some(title) if title.layout.length() == length => title.layout.block_log2(),
            _ => plan::block_log2(length, &self.provider_for(length, channels)?),
        };
        let index = match &title {
            Some(title) => agreed(Box::pin(self.fleet.index(title.layout.object()))).await?,
            None => None,
        };
        // Whether the history has the same bytes for another build is not for a studio to learn.
        let is_own = |index: &Bytes| {
            build_in(index).is_some_and(|(_, build)| build.as_str() == name.whole())
        };
        let index = index.filter(is_own);
        let existing = title.map(|title| TitleStatus::new(name, &title));
        let revoked = self.fleet.credentials().revocations();
        Ok(Prepared { block_log2, edges: self.edges(), existing, index, revoked })
    }

    /// The copy that a publish under a name fills: that of the title if it is up, and otherwise the caller's own.
    pub(super) fn copy_for(
        &self,
        caller: &Certificate,
        name: Option<&Name>,
        layout: Layout,
    ) -> CopyId {
        match name.and_then(|name| self.title(name)) {
            Some(title) if !title.withdrawn && title.layout.stored() == layout => {
                title.copy().stored()
            }
            _ => CopyId { studio: caller.studio().map(|studio| studio.id), layout },
        }
    }

    /// The layout of a new title. An edge of 0.6 can't read one with long runs, so those wait for the fleet's format.
    fn new_layout(&self, name: &Name, stored: Layout) -> Layout {
        let layout = match name.is_part() {
            _ if self.fleet.committed().format < Format::V0_7 => stored,
            true => stored.in_long_runs(),
            false => stored.in_runs_of_a_file(),
        };
        layout.with_mtu(self.mtu)
    }

    pub(super) async fn hold(&self, name: &Name, copy: CopyId, send: &mut SendStream) {
        let repeated = self.title(name).map(|it| it.layout).filter(|it| it.stored() == copy.layout);
        let layout = repeated.unwrap_or_else(|| self.new_layout(name, copy.layout));
        let hold = match self.store.hold_precoded(CopyId { layout, ..copy }).await {
            Ok(hold) => hold,
            Err(error) => return reply::<Done>(send, Err(refused(error))).await,
        };
        let check = hold.check();
        let report = async {
            let mut told = None;
            loop {
                let state = check.state();
                if told.as_ref() != Some(&state) {
                    reply(send, Ok(told.insert(state))).await;
                }
                sleep(PROGRESS_GAP).await;
            }
        };
        // A command that exits may leave its stream to time out, which must not delay a withdrawal.
        let release = async {
            let listed = |title: &Arc<Title>| title.copy().stored() == copy && !title.withdrawn;
            let mut catalogues = self.fleet.catalogue();
            let _ = catalogues.wait_for(|now| now.titles.get(name).is_some_and(listed)).await;
            drop(hold);
        };
        tokio::join!(check.run(), report, release);
    }

    pub(super) async fn upload(
        &self,
        (copy, basis): (CopyId, Option<Basis>),
        runs: &[Range<BlockIndex>],
        send: &mut SendStream,
        from: &mut RecvStream,
    ) -> Answer<Done> {
        let hold = self.store.hold(copy).await.map_err(refused)?;
        let (lender, moved) = (basis.and_then(|basis| self.lender(basis)), Notify::new());
        let mut waiting = pin!(hold.turn(|| moved.notify_one()));
        let turn = loop {
            let turn = tokio::select! {
                turn = &mut waiting => Some(turn),
                () = moved.notified() => None,
            };
            reply(send, Ok(Queued { may_send: turn.is_some(), has_basis: lender.is_some() })).await;
            if let Some(turn) = turn {
                break turn;
            }
        };
        hold.receive(turn, runs, lender, from).await.map(|()| Done {}).map_err(refused)
    }

    /// A withdrawn title lends nothing, since its copy may have been kept only for another's title.
    fn lender(&self, Basis { title, shared }: Basis) -> Option<Lender> {
        let title = self.title(&title).filter(|title| !title.withdrawn)?;
        Some(Lender { object: self.store.object(&title.copy().stored())?, shared })
    }

    /// The end of a hold starts a copy's grace again.
    pub(super) async fn keep(&self, copy: CopyId) -> Answer<Done> {
        let has_it = || self.store.object(&copy).ok_or_else(|| refused("it has no whole copy"));
        has_it()?;
        let _hold = self.store.hold(copy).await.map_err(refused)?;
        has_it().map(|_| Done {})
    }

    pub(super) async fn publish(
        &self,
        stamp: Stamp,
        (name, caller): (Name, &Certificate),
        layout: Layout,
        (options, index): (PublishOptions, Option<BuildIndex>),
    ) -> Answer<Listed> {
        let intent =
            index.map_or(Ok(Intent::default()), |index| intent_of(index, layout, caller))?;
        // A studio's own copy is its proof that it has more than the hash. Another edge may have that copy.
        let studio = caller.studio().map(Arc::new);
        if studio.is_some() {
            let lacks_it = || Failure::NotNow("it has no whole copy".into());
            let copy = self.copy_for(caller, Some(&name), layout);
            self.store.object(&copy).ok_or_else(lacks_it)?;
            // Consoles take a title for an index by its bytes, whatever its publisher has called it.
            if layout.length() <= MAX_INDEX_BYTES
                && let Some(product) =
                    Product::stated_in(&self.read_whole(copy).await.ok_or_else(lacks_it)?)
            {
                self.check_may_state(&product, caller)?;
            }
        }
        let intent = Intent { states_time: options.release_at.is_some(), ..intent };
        let title = match self.title(&name) {
            // A repeat. The log still has the last word, since this edge's catalogue may lag.
            Some(title) if title.layout.stored() == layout => {
                Title { release_at: options.release_at, ..Title::clone(&title) }
            }
            _ => self.new_title(&name, layout, options).await?,
        };
        let outcome = self
            .edit_with(stamp, Edit::Publish(name.clone(), Title { studio, ..title }), intent)
            .await;
        if let Err(Error::Rejected(Rejection::GroupsTaken(other))) = &outcome
            && !other.as_str().starts_with(&caller.prefix())
        {
            return Err(refused(
                "another title has taken its multicast groups. Run this again, or use a new name",
            ));
        }
        confirmed(Box::pin(async { outcome })).await?;
        tracing::info!(name = name.as_str(), object = %layout.object(), "published");
        let mut title = self.edited(name)?;
        // A part follows its build, whatever was asked, and a publisher must not take that for a failure.
        if title.name.is_part() {
            (title.withdrawn, title.release_at) = (false, options.release_at);
        }
        Ok(Listed { title, edges: self.edges() })
    }

    pub(super) async fn reschedule(
        &self,
        stamp: Stamp,
        name: Name,
        release_at: u64,
    ) -> Answer<TitleStatus> {
        confirmed(self.edit(stamp, Edit::Reschedule(name.clone(), release_at))).await?;
        tracing::info!(name = name.as_str(), release_at, "rescheduled");
        self.edited(name)
    }

    /// Every title, or one and its parts, without their copies.
    pub(super) fn titles(&self, committed: bool, of: Option<Name>) -> Vec<TitleStatus> {
        let catalogue = self.catalogue(committed);
        let is_asked = |name: &Name| of.as_ref().is_none_or(|of| name.whole() == of.as_str());
        let status = |(name, title): (&Name, &Arc<Title>)| TitleStatus {
            number: committed.then_some(title.number.on_the_wire()),
            product: catalogue.product_of(name).cloned(),
            ..TitleStatus::new(name.clone(), title)
        };
        catalogue.titles.iter().filter(|(name, _)| is_asked(name)).map(status).collect()
    }

    fn edited(&self, name: Name) -> Answer<TitleStatus> {
        let title = self.title(&name).ok_or_else(|| Failure::NotNow("it lost its log".into()))?;
        Ok(TitleStatus::new(name, &title))
    }

    async fn new_title(
        &self,
        name: &Name,
        layout: Layout,
        options: PublishOptions,
    ) -> Answer<Title> {
        let provider = self.provider_for(layout.length(), options.channels)?;
        let block_log2 = plan::block_log2(layout.length(), &provider);
        if block_log2 != layout.block_log2() {
            return Err(refused(format_args!(
                "the object is stored in blocks of 2^{} bytes, and this edge plans for 2^{block_log2}; \
                 did the network map change meanwhile?",
                layout.block_log2()
            )));
        }
        let layout = self.new_layout(name, layout);
        let plan = plan::derive(&layout, &provider, options.channels);
        let catalogue = self.catalogue(true);
        let others = catalogue.titles.values().map(|title| &**title);
        let first_group =
            self.groups.place(plan.channels.len(), others, rand::random()).map_err(refused)?;
        let title = tokio::task::spawn_blocking(move || {
            Title::new(layout, plan, Secret::new(rand::random()))
        });
        let title = title.await.map_err(|error| Failure::NotNow(error.to_string()))?;
        Ok(Title { first_group: Some(first_group), release_at: options.release_at, ..title })
    }

    /// What to plan for, if a title can have this length and this limit.
    fn provider_for(&self, length: u64, channels: Option<u32>) -> Answer<Provider> {
        // Only the length is in question here, and the largest blocks suit every length.
        Layout::new(ObjectId::of_nothing(), length, *BLOCK_LOG2.end()).map_err(refused)?;
        if channels == Some(0) {
            return Err(refused("a title needs one channel at least"));
        }
        self.planned_for()
    }

    fn edges(&self) -> Vec<EdgeId> {
        self.fleet.catalogue().borrow().edges.keys().copied().collect()
    }

    fn title(&self, name: &Name) -> Option<Arc<Title>> {
        self.catalogue(true).titles.get(name).cloned()
    }
}

fn intent_of(
    BuildIndex { bytes, mut parts, hold, keeps_withdrawal }: BuildIndex,
    layout: Layout,
    caller: &Certificate,
) -> Answer<Intent> {
    if bytes.len() as u64 > MAX_INDEX_BYTES || lone_block_hash(&bytes) != layout.object() {
        return Err(refused("the index is too long, or its bytes are not the title's"));
    }
    // A refusal that named another's build would show that it exists.
    parts.retain(|part| part.as_str().starts_with(&caller.prefix()));
    Ok(Intent {
        hold,
        keeps_withdrawal,
        parts: Some(parts),
        indexes: vec![bytes],
        ..Intent::default()
    })
}
