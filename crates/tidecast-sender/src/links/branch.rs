//! A link's *branches*: the links directly below it, and the homes on it.

use std::collections::BTreeMap;

use tidecast_wire::network_map::NetworkMap;
use twox_hash::XxHash3_64;

const BITS: usize = u64::BITS as usize;

/// A branch, as one bit of 64, so that edges can count branches together without listing them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Branch(pub(super) u8);

impl Branch {
    /// The branch that has this identity or link's name.
    pub fn named(name: &str) -> Self {
        Self((XxHash3_64::oneshot(name.as_bytes()) % BITS as u64) as u8)
    }

    /// For each link, its bit as a witness of its parent. None shares one, so only some of many are witnesses.
    pub(super) fn of_witnesses(map: &NetworkMap) -> Vec<Option<Self>> {
        let mut children = vec![0_usize; map.indices().len()];
        let mut rank = |link| {
            let parent = map.link(link).parent? as usize;
            children[parent] += 1;
            Some((parent, children[parent] - 1))
        };
        let ranks = Vec::from_iter(map.indices().map(&mut rank));
        let bit = |(parent, rank): (usize, usize)| {
            let stride = children[parent].div_ceil(BITS);
            rank.is_multiple_of(stride).then_some(Self((rank / stride) as u8))
        };
        ranks.into_iter().map(|it| it.and_then(bit)).collect()
    }

    pub(super) fn is_in(self, bits: u64) -> bool {
        bits.checked_shr(self.0.into()).is_some_and(|it| it & 1 == 1)
    }
}

/// How many consoles of some kind each branch has.
#[derive(Default)]
pub(super) struct Branches(BTreeMap<Branch, u32>);

impl Branches {
    pub fn count(&mut self, branch: Branch) {
        *self.0.entry(branch).or_default() += 1;
    }

    pub fn uncount(&mut self, branch: Branch) {
        let count = self.0.get_mut(&branch).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&branch);
        }
    }

    /// Those that have any.
    pub fn bits(&self) -> u64 {
        self.0.keys().fold(0, |bits, branch| bits | 1 << branch.0)
    }
}
