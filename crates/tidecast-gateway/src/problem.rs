//! Why a request gets no bytes, and the status that says so.

use std::time::Duration;

use hyper::StatusCode;
use tidecast_console::{Error, Event, Refusal, SinkError, Wait};

/// When to come back, if nobody has named a time.
const RETRY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Problem {
    #[error("{0}")]
    BadName(String),
    #[error("the request must have one valid Host")]
    NoHost,
    #[error(
        "this gateway does not answer as {0:?}: use its address, or start it with --allow-host"
    )]
    ForeignHost(String),
    #[error("this gateway does not serve web pages of other hosts")]
    WebPage,
    /// Its text is HTML, since the link's request has the gateway as its `Referer`.
    #[error("this browser did not say which page asked: <a href=\"?go-on\">go on</a> if you did")]
    UnnamedPage,
    #[error("only GET and HEAD are served")]
    Method,
    #[error("the title is not the one that If-Match names")]
    Precondition,
    #[error("the title has {length} bytes, and these ranges of it can't be served")]
    Range { length: u64 },
    #[error(
        "this is a build, and a gateway serves only single files: install it with `tidecast get`"
    )]
    Build,
    #[error(transparent)]
    Refused(Refusal),
    #[error(transparent)]
    Unreachable(Wait),
    /// The fleet is not the profile's, or not of this version.
    #[error("{0}")]
    Fleet(String),
    #[error("the title needs {needed} bytes, and the whole store has {limit}: raise --store-size")]
    TooLarge { needed: u64, limit: u64 },
    #[error("the store's disk is full: {needed} more bytes are needed")]
    DiskFull { needed: u64 },
    /// No client is told this, since its response then goes by way of memory.
    #[error("the store has no room until other titles are no longer being read")]
    NoRoom,
    /// Nor this.
    #[error("the store can't be used: {0}")]
    BadStore(String),
    #[error("the store's disk does not answer")]
    LateDisk,
    #[error("too many titles are being asked for at once")]
    TooManyTitles,
    #[error("the gateway has as many clients as it can take")]
    TooManyClients,
    #[error("the gateway is still checking what its store has of the title")]
    Opening,
    #[error("the first bytes have not come yet, as the line is slow or busy with other titles")]
    NoFirstBlock,
    #[error("the newest token was refused, and earlier ones are still being tried")]
    TryingTokens,
    #[error(
        "the download must begin again, as its files were deleted or damaged, or its token was refused"
    )]
    Restarting,
    #[error("the download was stopped")]
    Stopped,
    #[error("{0}")]
    Local(String),
}

impl Problem {
    /// What holds a download up, if the event tells of that.
    pub fn of_event(event: &Event) -> Option<Self> {
        match event {
            Event::Refused { reason, retry_after } => {
                let problem = Self::Refused(reason.unwrap_or(Refusal::Overloaded));
                let has_another_token =
                    problem.depends_on_the_token() && *retry_after == Some(Duration::ZERO);
                (!has_another_token).then_some(problem)
            }
            // These are the gateway's own doing, and pass.
            Event::Waiting(Wait::Turn | Wait::Storage | Wait::Cap) => None,
            // The refusal that began this wait still stands.
            Event::Waiting(Wait::Token) => None,
            Event::Waiting(wait) => Some(Self::Unreachable(*wait)),
            _ => None,
        }
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::BadName(_) | Self::NoHost => StatusCode::BAD_REQUEST,
            Self::ForeignHost(_) | Self::WebPage | Self::UnnamedPage => StatusCode::FORBIDDEN,
            Self::Method => StatusCode::METHOD_NOT_ALLOWED,
            Self::Precondition => StatusCode::PRECONDITION_FAILED,
            Self::Range { .. } => StatusCode::RANGE_NOT_SATISFIABLE,
            Self::Build => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Refused(Refusal::UnknownTitle) => StatusCode::NOT_FOUND,
            Self::Refused(Refusal::Withdrawn) => StatusCode::GONE,
            Self::Refused(Refusal::Lost | Refusal::NoQuorum) | Self::Fleet(_) => {
                StatusCode::BAD_GATEWAY
            }
            Self::Refused(Refusal::Revoked | Refusal::Outsider) => StatusCode::FORBIDDEN,
            Self::Refused(reason) if reason.needs_another_token() => StatusCode::FORBIDDEN,
            Self::Refused(_)
            | Self::NoRoom
            | Self::BadStore(_)
            | Self::LateDisk
            | Self::TooManyTitles
            | Self::TooManyClients
            | Self::Opening
            | Self::NoFirstBlock
            | Self::TryingTokens
            | Self::Restarting
            | Self::Stopped => StatusCode::SERVICE_UNAVAILABLE,
            Self::Unreachable(_) => StatusCode::GATEWAY_TIMEOUT,
            Self::TooLarge { .. } | Self::DiskFull { .. } => StatusCode::INSUFFICIENT_STORAGE,
            Self::Local(_) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }

    pub fn retry_after(&self) -> Option<Duration> {
        (self.status() == StatusCode::SERVICE_UNAVAILABLE).then_some(RETRY)
    }

    /// Whether a response is to go by way of memory. If its title could never fit, only one that
    /// `must_be_served` does: a range, or a response that has begun.
    pub fn is_a_miss(&self, must_be_served: bool) -> bool {
        matches!(self, Self::NoRoom | Self::BadStore(_) | Self::LateDisk)
            || (must_be_served && matches!(self, Self::TooLarge { .. } | Self::DiskFull { .. }))
    }

    /// Whether the bytes are only late.
    pub fn is_delay(&self) -> bool {
        matches!(
            self,
            Self::Opening
                | Self::NoFirstBlock
                | Self::Refused(Refusal::Busy)
                | Self::Unreachable(Wait::SlowLink | Wait::NoReply)
        )
    }

    /// Whether it may hold for every name. A token's other faults need not, as each title may have its own.
    pub fn is_about_the_console(&self) -> bool {
        *self == Self::Refused(Refusal::Revoked)
    }

    /// Whether another token, or time, may mend it.
    pub fn is_about_the_token(&self) -> bool {
        matches!(self, Self::Refused(it) if it.needs_another_token() || *it == Refusal::TokenNotYetValid)
    }

    /// Whether another token, which may be of another identity, could get another answer.
    pub fn depends_on_the_token(&self) -> bool {
        self.is_about_the_token() || self.is_about_the_console()
    }

    /// Whether it is the fleet's word on the title or the console, and not on one edge's state.
    pub fn is_verdict(&self) -> bool {
        use Refusal::{Lost, NotReleased, Replaced, Revoked, UnknownTitle, Withdrawn};
        self.is_about_the_token()
            || matches!(
                self,
                Self::Refused(Lost | NotReleased | Replaced | Revoked | UnknownTitle | Withdrawn)
            )
    }

    /// Whether edges have been dialled, and none has made a sound.
    pub fn is_silence(&self) -> bool {
        matches!(
            self,
            Self::Unreachable(Wait::NoAnswer { .. } | Wait::NoRoute | Wait::SendsRefused(_))
        )
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(reason) => Self::Refused(reason),
            Error::UnexpectedHash { .. } => Self::Refused(Refusal::Replaced),
            Error::Cancelled => Self::Stopped,
            Error::Sink(SinkError::DiskFull { needed }) => Self::DiskFull { needed },
            Error::Sink(SinkError::Io(error)) => Self::BadStore(error.to_string()),
            Error::Untrusted(_) | Error::Incompatible => Self::Fleet(error.to_string()),
            _ => Self::Local(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_edge_counts_even_if_it_names_no_time() {
        let status = |reason| {
            let event = Event::Refused { reason: Some(reason), retry_after: Some(Duration::ZERO) };
            Problem::of_event(&event).map(|problem| problem.status().as_u16())
        };
        assert_eq!([Refusal::Overloaded, Refusal::BadToken].map(status), [Some(503), None]);
    }
}
