//! What each call needs before an edge answers it, and how a command sends it.

use tidecast_fleet::Format;

use super::Request;

impl Request {
    /// Whether a majority must first say that the caller's certificate is not revoked. The others
    /// change nothing in the log and must work in an outage.
    pub fn needs_confirmed_caller(&self) -> bool {
        !matches!(
            self,
            Self::Ready {}
                | Self::Report { .. }
                | Self::Log { .. }
                | Self::Figures {}
                | Self::Copies { .. }
                | Self::Titles { .. }
                | Self::Network { .. }
                | Self::TokenKeys { .. }
                | Self::Hold { .. }
                | Self::Upload { .. }
                | Self::Keep { .. }
                | Self::Lock {}
                | Self::Drain {}
                | Self::ContinueWithout { .. }
                | Self::InstallCertificate { .. }
                | Self::AwaitLockout { .. }
                | Self::Head {}
                | Self::Confirmed { .. }
                | Self::OwnCopy { .. }
                | Self::LeaveArchive { .. }
                | Self::Offer { .. }
                | Self::NoteLoss { .. }
                | Self::FollowRevocations {}
                | Self::LateCallOffs { .. }
                | Self::TimeOfDay {}
        )
    }

    /// Whether it is answered from the edge's catalogue, which a majority must then confirm first.
    pub fn reads_catalogue(&self) -> bool {
        matches!(
            self,
            Self::Titles { .. }
                | Self::Branches { .. }
                | Self::SetBranch { .. }
                | Self::GiveProduct { .. }
                | Self::Pass { .. }
                | Self::Studios {}
                | Self::Network { .. }
                | Self::TokenKeys { .. }
                | Self::IsByTokenKey { .. }
                | Self::Prepare { .. }
                | Self::Read { .. }
                | Self::HasEdited { .. }
                | Self::IsRevoked { .. }
                | Self::Confirmed { .. }
        )
    }

    /// Whether it may take access away, or comes before such a call. It then goes to every edge at once,
    /// since one that has just been cut off still says that it is ready.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::Head {}
                | Self::TimeOfDay {}
                | Self::Titles { of: Some(_), .. }
                | Self::Branches { .. }
                | Self::TokenKeys { .. }
                | Self::HasEdited { .. }
                | Self::SetBranch { .. }
                | Self::Reschedule { .. }
                | Self::Withdraw { .. }
                | Self::RemoveTokenKey { .. }
                | Self::RevokeCertificates { .. }
        )
    }

    /// The newest format that its command reads, if that command acts on the history's entries. Version 0.6 takes
    /// an entry that it can't read for a loss, and would seed an archive or hand on bans without the rest.
    pub fn reads(&self) -> Option<Format> {
        match self {
            Self::Confirmed { reads, .. }
            | Self::OwnCopy { reads, .. }
            | Self::LeaveArchive { reads, .. }
            | Self::ContinueWithout { reads, .. } => Some(*reads),
            _ => None,
        }
    }

    /// Whether only the fleet's own folder may make it, since no other has the archive's key.
    pub fn needs_owner(&self) -> bool {
        matches!(
            self,
            Self::Confirmed { .. }
                | Self::OwnCopy { .. }
                | Self::LeaveArchive { .. }
                | Self::Offer { .. }
                | Self::NoteLoss { .. }
        )
    }
}
