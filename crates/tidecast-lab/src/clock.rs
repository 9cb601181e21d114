//! Time 0, which hosts agree on by the time of day and then keep by their own steady clocks.

use std::time::{Duration, SystemTime};

use tidecast_net::now;
use tidecast_wire::time::Time;

use crate::error::Error;

/// How far a host may be from hearing of time 0 at the right moment, by its own time of day.
const TOLERANCE: Duration = Duration::from_secs(1);
/// Leaves the operator time to set release times, which count from time 0.
const LEAST_NOTICE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub zero: Time,
    /// The fabric counts by seconds of the day, so time 0 is at the start of one.
    pub unix_second: u64,
}

impl Clock {
    /// The second to propose as time 0, which leaves every host time to hear of it.
    pub fn propose(hosts: usize) -> u64 {
        (time_of_day() + notice(hosts)).as_secs() + 1
    }

    pub fn starting_at(unix_second: u64, hosts: usize) -> Result<Self, Error> {
        let (steady, day) = (now(), time_of_day());
        let zero = Duration::from_secs(unix_second);
        if day.abs_diff(zero) > notice(hosts) + Duration::from_secs(1) + TOLERANCE
            || day > zero + TOLERANCE
        {
            let off = zero.as_secs_f64() - day.as_secs_f64();
            return Err(Error::Start(format!(
                "time 0 is {off:+.1} s from now: this host came late, or its clock is wrong"
            )));
        }
        Ok(Self { zero: steady + zero - day, unix_second })
    }

    /// From time 0.
    pub fn elapsed(&self) -> Duration {
        now() - self.zero
    }
}

fn notice(hosts: usize) -> Duration {
    LEAST_NOTICE + Duration::from_millis(20) * (hosts as u32 - 1)
}

fn time_of_day() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
