//! What a console's line and the shared link allowed it, from the scenario alone.

use std::time::Duration;

use tidecast_fabric::Change;

use crate::{Fault, Scenario, Trouble};

/// A console's supply between its arrival and some later time.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Supply {
    /// What it could have received. Beside another download that is half of its line, and a link
    /// is shared evenly among titles.
    pub bits: f64,
    /// The seconds in which another download ran.
    pub rival_seconds: f64,
}

impl Supply {
    pub fn new(scenario: &Scenario, console: usize, until: Duration) -> Self {
        let customer = &scenario.customers[console];
        let matters = |fault: &&Fault| match fault.trouble {
            Trouble::Line(of, _) | Trouble::PauseDownload(of) | Trouble::StopRival(of) => {
                of == console && fault.at < until
            }
            Trouble::Backbone(_) => fault.at < until,
            _ => false,
        };
        let mut faults: Vec<_> = scenario.faults.iter().filter(matters).collect();
        faults.sort_by_key(|fault| fault.at);
        let ends = faults.iter().flat_map(|fault| [fault.at, fault.at + fault.lasts]);
        let mut cuts: Vec<_> = ends
            .chain([Duration::ZERO, until])
            .map(|at| at.clamp(customer.arrives, until))
            .collect();
        cuts.sort_unstable();
        let mut supply = Self::default();
        for pair in cuts.windows(2) {
            let (mut line, mut link, mut running) = (1.0, 1.0, 1.0);
            let mut has_rival = customer.line.rival.is_some();
            for fault in faults.iter().filter(|f| (f.at..f.at + f.lasts).contains(&pair[0])) {
                match fault.trouble {
                    Trouble::Line(_, Change::Rate { factor }) => line = factor,
                    Trouble::Backbone(Change::Rate { factor }) => link = factor,
                    Trouble::PauseDownload(_) => running = 0.0,
                    Trouble::StopRival(_) => has_rival = false,
                    _ => {}
                }
            }
            let line_bps = customer.rate_bps as f64 * line * if has_rival { 0.5 } else { 1.0 };
            let link_bps = scenario.provider.backbone_bps as f64 * link / scenario.titles() as f64;
            let seconds = (pair[1] - pair[0]).as_secs_f64();
            supply.bits += seconds * running * line_bps.min(link_bps);
            supply.rival_seconds += if has_rival { seconds } else { 0.0 };
        }
        supply
    }
}

#[cfg(test)]
mod tests {
    use tidecast_fabric::Rival;

    use super::*;

    #[test]
    fn the_narrower_of_line_and_link_counts_and_a_pause_counts_nothing() {
        let mut scenario = Scenario::steady(1, 2);
        scenario.customers[0].line.rival = Some(Rival::Bbr);
        let fault = |at, lasts, trouble| Fault {
            at: Duration::from_secs(at),
            lasts: Duration::from_secs(lasts),
            trouble,
        };
        scenario.faults = vec![
            fault(0, 9, Trouble::StopRival(0)),
            fault(2, 2, Trouble::Line(0, Change::Rate { factor: 0.5 })),
            fault(3, 2, Trouble::Backbone(Change::Rate { factor: 0.005 })),
            fault(6, 1, Trouble::PauseDownload(0)),
            fault(7, 1, Trouble::PauseDownload(1)),
        ];
        let mbit = 2.0 + 1.0 + 0.5 + 0.5 + 2.0 + 0.0 + 2.0 + 2.0 + 1.0;
        let supply = Supply::new(&scenario, 0, Duration::from_secs(10));
        assert_eq!(supply, Supply { bits: mbit * 1e6, rival_seconds: 1.0 });
    }
}
