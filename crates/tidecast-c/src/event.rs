//! Tells C what happens during a download.

use std::ffi::{CString, c_char};
use std::time::Duration;

use tidecast_receiver as receiver;

use crate::status::{Status, c_text};

/// Something that happened to a download. None needs an answer, and none ends the download.
#[repr(C)]
pub struct Event {
    /// The library's `sizeof(tidecast_event)`.
    pub size: usize,
    /// What happened. Fields that its comment does not name are 0.
    pub kind: EventKind,
    /// Why an edge refused.
    pub reason: Status,
    /// The same in English, or "" for progress.
    pub message: *const c_char,
    /// A time from now.
    pub milliseconds: u64,
    /// Bytes proven, those from before a resume included.
    pub proven_bytes: u64,
    /// The title's length.
    pub total_bytes: u64,
    /// Bytes proven, or received and waiting to be decoded.
    pub received_bytes: u64,
    /// The name of the provider that a launcher's download has turned to, or else "".
    pub provider: *const c_char,
}

/// The kinds of event. The numbers never change.
#[repr(i32)]
pub enum EventKind {
    /// The title became known, or more of it arrived or was proven: see the counts of bytes.
    Progress = 0,
    /// An edge turned the console away for `reason`, and may have asked it to wait `milliseconds`.
    Refused = 1,
    /// Nothing has come for a few seconds. This holds until the next progress or refusal. It has a `reason` only if a
    /// mirror denies access.
    Waiting = 2,
    /// The token expires in `milliseconds`, so call `tidecast_download_renew_token`.
    TokenExpiring = 3,
    /// Multicast does not arrive, so everything comes by unicast.
    NoMulticast = 4,
    /// An edge sent what no correct edge would, so the console is moving to another.
    EdgeMisbehaved = 5,
    /// Channels now come by the route that `message` names: a repeater, or native multicast.
    Rerouted = 6,
    /// A launcher's download now comes from where `message` says: a `provider`, or the mirror.
    Supplier = 7,
    /// The download is far slower than its line, for the cause in `message`.
    Slow = 8,
}

/// An event, and the text that it points to.
pub(crate) struct Happening {
    pub event: Event,
    _texts: [CString; 2],
}

impl Happening {
    pub fn of(happened: receiver::Event) -> Option<Self> {
        let mut event = Event {
            size: size_of::<Event>(),
            kind: EventKind::Progress,
            reason: Status::Ok,
            message: c"".as_ptr(),
            milliseconds: 0,
            proven_bytes: 0,
            total_bytes: 0,
            received_bytes: 0,
            provider: c"".as_ptr(),
        };
        let milliseconds = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
        let mut provider = CString::default();
        let message: CString;
        (event.kind, message) = match happened {
            receiver::Event::Progress(progress) => {
                event.proven_bytes = progress.proven_bytes;
                event.total_bytes = progress.total_bytes;
                event.received_bytes = progress.received_bytes;
                (EventKind::Progress, CString::default())
            }
            receiver::Event::Refused { reason, retry_after } => {
                event.reason = reason.map_or(Status::Refused, Status::from);
                event.milliseconds = retry_after.map_or(0, milliseconds);
                (EventKind::Refused, reason.map_or_else(|| c_text("the edge is too busy"), c_text))
            }
            receiver::Event::Waiting(why) => {
                if why == receiver::Wait::Mirror(receiver::MirrorFault::Denied) {
                    event.reason = Status::MirrorDenied;
                }
                (EventKind::Waiting, c_text(why))
            }
            receiver::Event::Supplier(supplier) => {
                if let receiver::Supplier::Provider(name) = &supplier {
                    provider = c_text(name);
                }
                (EventKind::Supplier, c_text(supplier))
            }
            receiver::Event::TokenExpiring { left } => {
                event.milliseconds = milliseconds(left);
                (EventKind::TokenExpiring, c_text("the token is about to expire"))
            }
            receiver::Event::NoMulticast(why) => (EventKind::NoMulticast, c_text(why)),
            receiver::Event::EdgeMisbehaved(how) => (EventKind::EdgeMisbehaved, c_text(how)),
            receiver::Event::Slow(cause) => (EventKind::Slow, c_text(cause)),
            receiver::Event::Rerouted(route) => (EventKind::Rerouted, c_text(route)),
            // The rest are for the lab and audits.
            _ => return None,
        };
        (event.message, event.provider) = (message.as_ptr(), provider.as_ptr());
        Some(Self { event, _texts: [message, provider] })
    }
}
