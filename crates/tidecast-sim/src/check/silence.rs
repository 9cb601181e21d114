//! Promise 3: a console that can reach a running edge gets a block or a refusal every 10 s.
//! Where its connection is too poor for that, its application must still be told why it waits.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::Breach;
use crate::world::START;

const LONGEST: Duration = Duration::from_secs(10);

pub(crate) struct Silence {
    /// For each console, the time that it has waited, and when the retry time it was given ends.
    waits: Vec<(Duration, Time)>,
    /// For each console, the time for which its application has been told nothing at all.
    untold: Vec<Duration>,
    pub longest: Duration,
}

impl Silence {
    pub fn new(consoles: usize) -> Self {
        Self {
            waits: vec![Default::default(); consoles],
            untold: vec![Duration::ZERO; consoles],
            longest: Duration::ZERO,
        }
    }

    /// A block or a refusal came, and no more is owed before `until`.
    pub fn answered(&mut self, console: usize, until: Time) {
        self.waits[console] = (Duration::ZERO, until);
        self.explained(console);
    }

    /// The library said why nothing comes.
    pub fn explained(&mut self, console: usize) {
        self.untold[console] = Duration::ZERO;
    }

    /// Waits add up until there is an answer, whatever excused time lies between them.
    pub fn waited(&mut self, console: usize, now: Time, span: Duration) -> Result<(), Breach> {
        let (waited, excused_until) = &mut self.waits[console];
        let span = span.min(now - *excused_until);
        *waited += span;
        self.untold[console] += span;
        self.longest = self.longest.max(*waited);
        if self.untold[console] > LONGEST {
            return Err(Breach::Untold { console, at: now - START });
        }
        (*waited <= LONGEST).then_some(()).ok_or(Breach::Silence { console, at: now - START })
    }
}
