//! Whether a link is *jammed*: so many consoles below it are deaf that their own lines are not to blame.
//!
//! If the deaf are in only a few of its
//! [branches](super::branch), the fault may be those branches' own, so the jam is *local*: it holds off the deaf,
//! which relieves the link if that is at fault after all, and it costs the others nothing.

use tidecast_wire::time::Time;

use super::branch::Branches;
use super::usage::LinkUsage;
use crate::base::tuning::{FEW, HOLD, JAM_ONE_IN};

/// The branches that must have deaf consoles, for a jam to be the whole link's. [`FEW`] homes
/// nearly always have this many different bits.
const MANY_BRANCHES: u32 = 6;

#[derive(Default)]
pub(super) struct Jam {
    /// This edge's deaf consoles.
    pub deaf: Branches,
    /// When the jam ends for the deaf, and for all, unless it shows again.
    local_ends: Option<Time>,
    ends: Option<Time>,
}

impl Jam {
    /// Whether it holds for a console that has or has not been deaf.
    pub fn holds_for(&self, was_deaf: bool) -> bool {
        if was_deaf { self.local_ends } else { self.ends }.is_some()
    }

    /// Takes in all the edges' consoles. A jam lasts as long as a hold after its last sign, so that
    /// slow leaves take effect and the queue drains before any console starts again.
    pub fn review(&mut self, now: Time, total: &LinkUsage) {
        let has_many = total.deaf >= (FEW as u32).max(total.consoles / JAM_ONE_IN);
        // Once it is the whole link's, those that are held off no longer show which branches suffer.
        let is_wide = self.ends.is_some() || total.deaf_branches.count_ones() >= MANY_BRANCHES;
        for (ends, shows) in
            [(&mut self.local_ends, has_many), (&mut self.ends, has_many && is_wide)]
        {
            *ends = if shows { Some(now + HOLD) } else { ends.filter(|end| now < *end) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::branch::Branch;

    /// Whether a jam holds for the healthy and for the deaf, when ten of eleven are deaf in so many branches.
    fn holds(branches: usize) -> [bool; 2] {
        let mut jam = Jam::default();
        (0..10).for_each(|console| {
            jam.deaf.count(Branch::named(&format!("home-{}", console % branches)))
        });
        let deaf_branches = jam.deaf.bits();
        let total = LinkUsage { consoles: 11, deaf: 10, deaf_branches, ..LinkUsage::default() };
        jam.review(Time::default(), &total);
        let holds = [false, true].map(|was_deaf| jam.holds_for(was_deaf));
        jam.review(Time::default() + HOLD, &LinkUsage::default());
        assert!(!jam.holds_for(true) && !jam.holds_for(false));
        holds
    }

    #[test]
    fn one_home_or_a_few_branches_jam_a_link_only_for_their_own_deaf_consoles() {
        assert_eq!([1, 2, 10].map(holds), [[false, true], [false, true], [true, true]]);
    }
}
