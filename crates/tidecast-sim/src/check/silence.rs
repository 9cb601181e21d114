//! Promise 3: a console that can reach a running edge gets a block or a refusal every 10 s.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::Breach;
use crate::world::START;

const LONGEST: Duration = Duration::from_secs(10);

pub(crate) struct Silence {
    /// For each console, the time that it has waited, and when the retry time it was given ends.
    waits: Vec<(Duration, Time)>,
    pub longest: Duration,
}

impl Silence {
    pub fn new(consoles: usize) -> Self {
        Self { waits: vec![Default::default(); consoles], longest: Duration::ZERO }
    }

    /// A block or a refusal came, and no more is owed before `until`.
    pub fn answered(&mut self, console: usize, until: Time) {
        self.waits[console] = (Duration::ZERO, until);
    }

    /// Waits add up until there is an answer, whatever excused time lies between them.
    pub fn waited(&mut self, console: usize, now: Time, span: Duration) -> Result<(), Breach> {
        let (waited, excused_until) = &mut self.waits[console];
        *waited += span.min(now - *excused_until);
        self.longest = self.longest.max(*waited);
        (*waited <= LONGEST).then_some(()).ok_or(Breach::Silence { console, at: now - START })
    }
}
