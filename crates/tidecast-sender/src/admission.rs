//! Whether a console may be served a title now.

use std::sync::Arc;

use super::Moment;
use super::hub::Outlook;
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::refusal::Refusal;

pub(super) fn in_service(moment: Moment<'_>, outlook: &Outlook) -> Result<(), Refusal> {
    if outlook.draining {
        Err(Refusal::Draining)
    } else if !outlook.in_touch || moment.lease().is_none() {
        Err(Refusal::NoQuorum)
    } else {
        Ok(())
    }
}

/// The title, if this console may be served it now. Nothing hands out a key without this.
pub(super) fn standing<'a>(
    moment: Moment<'a>,
    outlook: &Outlook,
    console: &ConsoleId,
    name: &Name,
) -> Result<&'a Arc<Title>, Refusal> {
    if moment.catalogue.revoked.contains(console) {
        return Err(Refusal::Revoked);
    }
    in_service(moment, outlook)?;
    let title = moment.catalogue.titles.get(name).ok_or(Refusal::UnknownTitle)?;
    if title.withdrawn { Err(Refusal::Withdrawn) } else { Ok(title) }
}
