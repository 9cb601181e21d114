//! What a studio's certificate may do: see and change the names with its prefix, and nothing else.

use tidecast_trust::Certificate;
use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::pass::{Bearer, Pass};
use tidecast_wire::proof::ProvenBlock;

use super::{Server, refused};
use crate::admin::finished::Finished;
use crate::admin::protocol::{Answer, Failure, Passed, Report, Request, Titles};
use crate::admin::{EdgeReport, TitleStatus};

impl Server {
    /// A call that is not listed here is refused. No answer depends on what the edges have of an
    /// object until the caller has shown a block of it, which a hash alone does not give.
    pub(super) fn check_studio(&self, prefix: &str, request: &Request) -> Answer<()> {
        let own = |name: &Name| match name.as_str().starts_with(prefix) {
            true => Ok(()),
            false => Err(refused(format!(
                "this certificate is only for names that start with {prefix:?}"
            ))),
        };
        const UNPROVEN: &str = "it has no proof that you have the file";
        // Another edge may have the claim, or this one once the caller's hold is back.
        let require = |is_so: bool| is_so.then_some(()).ok_or(Failure::NotNow(UNPROVEN.into()));
        match request {
            // Only the holder of a private key can ask about it.
            Request::IsByTokenKey { .. } => Ok(()),
            Request::Ready {} | Request::Head {} | Request::TimeOfDay {} | Request::Members {} => {
                Ok(())
            }
            // Their answers have only the studio's own.
            Request::Titles { .. }
            | Request::Figures {}
            | Request::Copies { .. }
            | Request::Branches { .. }
            | Request::Pass { .. } => Ok(()),
            Request::Prepare { name, .. }
            | Request::Reschedule { name, .. }
            | Request::Withdraw { name, .. } => own(name),
            Request::GiveProduct { names, .. } => names.iter().try_for_each(own),
            Request::SetBranch { name, to, .. } => {
                own(name).and(to.iter().try_for_each(|next| own(&next.build)))
            }
            Request::Upload { layout, .. } | Request::Keep { layout } => {
                require(self.claims.is_open(prefix, layout))
            }
            Request::Hold { name, layout, proof } => {
                own(name)?;
                let shown = proof.as_ref().filter(|it| is_last_block(layout, &it.last_block));
                shown.map(drop).ok_or_else(|| refused(UNPROVEN))
            }
            Request::Publish { name, layout, .. } => {
                own(name).and(require(self.claims.is_open(prefix, layout)))?;
                require(self.claims.is_proven(name, layout))?;
                let absent = || Failure::NotNow("it has no whole copy".into());
                self.store.object(layout).map(drop).ok_or_else(absent)
            }
            _ => Err(refused("a studio's certificate does not allow that")),
        }
    }

    /// This edge's health, and its copies and counts of the caller's titles.
    pub(super) fn figures(&self, caller: &Certificate) -> Answer<Report> {
        let Self { fleet, store, stats, .. } = self;
        let titles = visible(TitleStatus::through_restarts(fleet, store, stats), caller)?.titles;
        Ok(Report {
            edge: EdgeReport::gather(fleet, store, stats, *self.drain.borrow()).for_studio(),
            members: fleet.known_members(),
            finished: Finished::of(stats, &titles, Vec::new()),
            titles,
            ..Report::default()
        })
    }

    /// `serial` tells apart the downloads of one holder, which would otherwise share a few connections.
    pub(super) fn pass(&self, caller: &Certificate, serial: u32) -> Answer<Passed> {
        let (catalogue, prefix) = (self.fleet.catalogue().borrow().clone(), caller.prefix());
        let console = format!("{}-{serial:08x}", caller.holder).parse().map_err(refused)?;
        // The newest may not have reached the other edges.
        let epoch = catalogue.epochs.iter().nth_back(1).or(catalogue.epochs.last());
        let expires = self.seconds() + Pass::LIFE.as_secs();
        let (holder, serial) = (caller.holder.clone(), caller.serial.as_bytes().into());
        let bearer = Some(Box::new(Bearer { holder, serial }));
        let token = epoch.and_then(|it| {
            Pass { console, prefix, expires, epoch: it.sequence, bearer }.seal(&catalogue)
        });
        Ok(Passed { token: token.ok_or_else(|| Failure::NotNow("it has no key epoch".into()))? })
    }
}

fn is_last_block(layout: &Layout, proven: &[u8]) -> bool {
    match layout.blocks().checked_sub(1) {
        Some(last) => ProvenBlock::prove(layout, last, proven.to_vec()).is_ok(),
        None => layout.object() == ObjectId::of_nothing(),
    }
}

/// Those of `titles` that the caller may see.
pub(super) fn visible(mut titles: Vec<TitleStatus>, caller: &Certificate) -> Answer<Titles> {
    let prefix = caller.prefix();
    titles.retain(|title| title.name.as_str().starts_with(&prefix));
    Ok(Titles { titles })
}

#[cfg(test)]
mod tests {
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;

    #[test]
    fn only_the_true_last_block_is_evidence() {
        let bytes = [7; 40_000];
        let layout = Layout::new(lone_block_hash(&bytes), 40_000, 14).unwrap();
        let last = prove_all(&layout, &bytes).unwrap().pop().unwrap().into_buffer();
        assert!(is_last_block(&layout, &last));
        assert!(!is_last_block(&layout, &[]) && !is_last_block(&layout, &vec![7; last.len()]));
    }
}
