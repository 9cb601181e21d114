//! How long a console takes to regain its rate after a link has collapsed.

use tidecast_fabric::Change;

use crate::{Fault, Intake, Scenario};

/// A link with less than this share of its rate has collapsed.
const COLLAPSED: f64 = 0.1;
/// A console's earlier rate is its mean over this many seconds before that.
const EARLIER: usize = 10;
/// It is back once it gets this share of that rate, over this many seconds.
const BACK: (f64, usize) = (0.9, 5);

/// The longest that it took, in whole seconds from the end of a collapse. If it finished first, that counts as back.
pub(super) fn seconds(scenario: &Scenario, console: usize, intake: &[Intake]) -> Option<f64> {
    let customer = &scenario.customers[console];
    let is_collapse = |fault: &&Fault| {
        let Some((link, change)) = fault.trouble.of_link() else { return false };
        let is_deep = matches!(change, Change::Cut | Change::Rate { factor: ..COLLAPSED });
        is_deep && scenario.path_up(customer.link).any(|it| it == link)
    };
    let took = |fault: &Fault| {
        let began = fault.at.as_secs() as usize;
        let from =
            began.checked_sub(EARLIER).filter(|it| *it as u64 > customer.arrives.as_secs())?;
        let healed = (fault.at + fault.lasts).as_secs_f64().ceil() as usize;
        let after = intake.get(healed..).filter(|it| !it.is_empty())?;
        let wanted = BACK.0 * rate(&intake[from..began]);
        Some(after.windows(BACK.1).position(|it| rate(it) >= wanted).unwrap_or(after.len()))
    };
    scenario.faults.iter().filter(is_collapse).filter_map(took).max().map(|it| it as f64)
}

fn rate(seconds: &[Intake]) -> f64 {
    seconds.iter().map(|it| it.needed_bytes as f64).sum::<f64>() / seconds.len() as f64
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Trouble;

    #[test]
    fn a_console_is_back_once_it_holds_nine_tenths_of_its_rate() {
        let took = |factor, after: &[u64]| {
            let [at, lasts] = [15, 5].map(Duration::from_secs);
            let faults =
                vec![Fault { at, lasts, trouble: Trouble::Backbone(Change::Rate { factor }) }];
            let bytes = [&[100; 15][..], &[0; 5], after].concat();
            let second = |needed_bytes| Intake { needed_bytes, channel_bytes: 0 };
            let intake = Vec::from_iter(bytes.into_iter().map(second));
            seconds(&Scenario { faults, ..Scenario::steady(1, 1) }, 0, &intake)
        };
        let with_a_false_start = [0, 100, 100, 0, 0, 0, 90, 90, 90, 90, 90];
        assert_eq!(took(0.01, &with_a_false_start), Some(6.0));
        assert_eq!(took(0.01, &[80; 30]), Some(30.0));
        assert_eq!(took(0.01, &[]), None);
        assert_eq!(took(0.5, &with_a_false_start), None);
    }
}
