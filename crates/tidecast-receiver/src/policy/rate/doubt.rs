//! A finding that is tested again, after twice as long each time.

use std::time::Duration;

use tidecast_wire::time::Time;

#[derive(Clone, Copy, Default)]
pub(super) struct Doubt {
    pub at: Time,
    tests: u32,
}

impl Doubt {
    pub fn is_untested(&self) -> bool {
        self.tests == 0
    }

    pub fn put_off(&mut self, now: Time, first: Duration) {
        self.at = now + first * (1 << self.tests.min(3));
        self.tests += 1;
    }
}
