//! Taking what is available, and watching for that to change.

use super::gauge::Congestion;
use super::view::View;
use crate::tuning::{ALONE_AFTER, LOSS, PATIENCE};

pub(super) enum Outcome {
    Congested(Congestion),
    /// There is no congestion now, and perhaps there has been no queue for long.
    Calm {
        is_long: bool,
    },
}

pub(super) fn review(view: &View<'_>) -> Option<Outcome> {
    let View { gauge, clear, .. } = view;
    if let Some(congestion) = gauge.congestion(clear, PATIENCE, LOSS) {
        return Some(Outcome::Congested(congestion));
    }
    let is_long = clear.last(ALONE_AFTER / 2).is_some_and(|long| gauge.queued(&long) == 0.0);
    gauge.is_calm(&clear.last(gauge.span(3))?).then_some(Outcome::Calm { is_long })
}
