//! What a studio's certificate may do: see and change the names with its prefix, and nothing else.

use futures_util::FutureExt;
use tidecast_fleet::{Edit, Format, Stamp};
use tidecast_trust::Certificate;
use tidecast_wire::ids::Name;
use tidecast_wire::pass::{Bearer, Pass};
use tidecast_wire::studio::Studio;

use super::{Server, agreed, refused};
use crate::admin::finished::Finished;
use crate::admin::protocol::{Answer, Failure, Passed, Report, Request, Titles};
use crate::admin::{EdgeReport, TitleStatus};

/// A call that is not listed here is refused.
pub(super) fn check_call(studio: &Studio, request: &Request) -> Answer<()> {
    let own = |name: &Name| match studio.owns(name) {
        true => Ok(()),
        false => Err(refused(format!(
            "this certificate is only for names that start with {:?}",
            studio.prefix()
        ))),
    };
    match request {
        // Only the holder of a private key can ask about it.
        Request::IsByTokenKey { .. } => Ok(()),
        Request::Ready {} | Request::Head {} | Request::TimeOfDay {} | Request::Members {} => {
            Ok(())
        }
        // Its uploads must end at an edge that is revoked.
        Request::FollowRevocations {} => Ok(()),
        // Their answers have only the studio's own.
        Request::Titles { .. }
        | Request::Figures {}
        | Request::Copies { .. }
        | Request::Branches { .. }
        | Request::Pass { .. } => Ok(()),
        Request::Prepare { name, .. }
        | Request::Read { name, .. }
        | Request::Hold { name, .. }
        | Request::Publish { name, .. }
        | Request::Reschedule { name, .. }
        | Request::LateCallOffs { name, .. }
        | Request::Withdraw { name, .. } => own(name),
        Request::GiveProduct { names, .. } => names.iter().try_for_each(own),
        Request::SetBranch { name, to, .. } => {
            own(name).and(to.iter().try_for_each(|next| own(&next.build)))
        }
        // Without a name, they are about the studio's own copy.
        Request::Keep { name, .. } => name.iter().try_for_each(own),
        Request::Upload { name, basis, .. } => {
            name.iter().chain(basis.iter().map(|basis| &basis.title)).try_for_each(own)
        }
        _ => Err(refused("a studio's certificate does not allow that")),
    }
}

impl Server {
    /// Refuses a studio whose names the history has given to another. It adds one that the history lacks, as it was
    /// issued while the fleet was down, by an earlier release, or since the backup that the archive was restored from.
    pub(super) async fn admit_studio(&self, studio: Studio, request: &Request) -> Answer<()> {
        // A refusal ends the command, so an edge that may be behind must not give it.
        if self.fleet.committed().check_studio(&studio).is_err() {
            agreed(self.fleet.catch_up().boxed()).await?;
        }
        let state = self.fleet.committed();
        state.check_studio(&studio).map_err(refused)?;
        let moves_bytes = matches!(
            request,
            Request::Hold { .. }
                | Request::Upload { .. }
                | Request::Keep { .. }
                | Request::Publish { .. }
        );
        if state.format < Format::V0_7 {
            // An edge of 0.6 would fill a studio's copy from any that it has of the object.
            return match moves_bytes {
                true => agreed(self.fleet.require(Format::V0_7).boxed()).await,
                false => Ok(()),
            };
        }
        // Neither a call that must work in an outage nor a rollback waits for this.
        let can_wait = request.needs_confirmed_caller() && !request.is_urgent();
        if can_wait && !state.has_studio(&studio) {
            let edit = Edit::AddStudio { studio, in_place_of: Vec::new() };
            agreed(self.edit(Stamp::new(state.head), edit)).await?;
        }
        Ok(())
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
        let bearer = Box::new(Bearer { holder, serial });
        let token = epoch.and_then(|it| {
            Pass { console, prefix, expires, epoch: it.sequence, bearer }.seal(&catalogue)
        });
        Ok(Passed { token: token.ok_or_else(|| Failure::NotNow("it has no key epoch".into()))? })
    }
}

/// Those of `titles` that the caller may see.
pub(super) fn visible(mut titles: Vec<TitleStatus>, caller: &Certificate) -> Answer<Titles> {
    let prefix = caller.prefix();
    titles.retain(|title| title.name.as_str().starts_with(&prefix));
    if caller.studio().is_some() {
        // A common copy may outlast a title because another has the same bytes.
        for title in titles.iter_mut().filter(|title| title.withdrawn) {
            (title.held_by, title.damaged_on) = Default::default();
        }
    }
    Ok(Titles { titles })
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::layout::Layout;

    use super::*;
    use crate::admin::protocol::Basis;

    #[test]
    fn a_studios_upload_takes_bytes_only_from_its_own_titles() {
        let is_allowed = ["hawk-1", "kite-1", "hawk"].map(|title| {
            let basis = Some(Basis { title: title.parse().unwrap(), shared: Default::default() });
            let layout = Layout::new(ObjectId([1; 32]), 1, 14).unwrap();
            let upload = Request::Upload { name: None, layout, runs: Vec::new(), basis };
            check_call(&Studio::without_id("hawk"), &upload).is_ok()
        });
        assert_eq!(is_allowed, [true, false, false]);
    }
}
