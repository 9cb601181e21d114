//! Whether a link is full, by the word of a few of the consoles below it.
//!
//! A link's queue delays all of them alike, so it is to blame only if most agree. It does not drop
//! all layers alike, so those that hold the most know best what it carries. A console has no say in
//! whether it is a *witness*. A minority can't make a verdict, nor bring one below what another witness gets.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tidecast_wire::crowding::{Testimony, WORSE};

use super::jam::Branch;

/// An access link has between so many witnesses and twice as many, if it has the consoles.
const WITNESSES: u32 = 8;
/// A verdict takes witnesses from this many branches.
const FEWEST_BRANCHES: usize = 3;
/// Two queues that differ by less than this share may be the same one.
const ALIKE: f64 = 0.25;

/// An overflow is slight while over this share gets through.
pub(super) const SLIGHT: f64 = 0.91;

/// Whether a console that has drawn this lot is a witness, among so many.
pub(super) fn is_witness(lot: u32, consoles: u32) -> bool {
    lot.is_multiple_of(1 << (consoles / WITNESSES).max(1).ilog2())
}

/// What one witness says, if anything, and the rate of the layers that it holds.
pub(super) type Witness = (Option<Testimony>, u64);

/// One edge's witnesses below a link. The sums of each branch are in the order of [`BranchEvidence`].
#[derive(Default)]
pub(super) struct Witnesses(BTreeMap<Branch, [u64; 6]>);

/// What one edge's witnesses say. Each branch has one vote, however many of them it has.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub(super) struct Evidence {
    #[n(0)]
    branches: Vec<BranchEvidence>,
}

/// How many witnesses a branch has, and how many are calm and in trouble. The rest are means over the last.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
struct BranchEvidence {
    #[n(0)]
    branch: u8,
    #[n(1)]
    all: u8,
    #[n(2)]
    calm: u8,
    #[n(3)]
    troubled: u8,
    #[n(4)]
    carried: u16,
    #[n(5)]
    queue_ms: u16,
    #[n(6)]
    held_kbps: u32,
}

/// That a link is full.
#[derive(Clone, Copy, Debug)]
pub(super) struct Verdict {
    /// The share of its load that it carries, and the most that it has brought to one witness.
    pub share: f64,
    pub least_bps: f64,
    /// Whether most see the same queue. Otherwise they may all have bad lines.
    pub is_firm: bool,
    /// Whether any sees one. Otherwise the link may lose as much at any load.
    pub has_queue: bool,
    pub queue_ms: u16,
    /// How many branches agree.
    pub branches: usize,
}

impl Witnesses {
    /// Counts a witness if `by` is 1, and takes it back if it is -1.
    pub fn change(&mut self, (testimony, held_bps): Witness, branch: Branch, by: i64) {
        let part = match testimony {
            None => [1, 0, 0, 0, 0, 0],
            Some(Testimony::Calm) => [1, 1, 0, 0, 0, 0],
            Some(Testimony::Trouble { carried, queue_ms }) => {
                [1, 0, 1, carried.clamp(1, 1000).into(), queue_ms.into(), held_bps / 1000]
            }
        };
        self.add(branch, part, by);
    }

    pub fn sees_trouble(&self) -> bool {
        self.0.values().any(|[_, _, troubled, ..]| *troubled > 0)
    }

    pub fn evidence(&self) -> Evidence {
        let of = |(&Branch(branch), &[all, calm, troubled, carried, queue_ms, held_kbps]): (
            _,
            &[u64; 6],
        )| {
            let count = |it: u64| (it / all.div_ceil(u8::MAX.into()).max(1)) as u8;
            let mean = |sum: u64| sum / troubled.max(1);
            let (carried, queue_ms, held_kbps) =
                (mean(carried) as u16, mean(queue_ms) as u16, mean(held_kbps) as u32);
            let [all, calm, troubled] = [all, calm, troubled].map(count);
            BranchEvidence { branch, all, calm, troubled, carried, queue_ms, held_kbps }
        };
        Evidence { branches: self.0.iter().map(of).collect() }
    }

    fn add(&mut self, Branch(branch): Branch, part: [u64; 6], by: i64) {
        // So many fit in a heartbeat.
        let branch = Branch(branch % 40);
        let sums = self.0.entry(branch).or_default();
        *sums = std::array::from_fn(|at| sums[at].saturating_add_signed(by * part[at] as i64));
        if sums[0] == 0 {
            self.0.remove(&branch);
        }
    }
}

impl Evidence {
    pub fn sees_trouble(&self) -> bool {
        self.branches.iter().any(|it| it.troubled > 0)
    }
}

/// Whether a link is full, by all the edges' evidence. Of an access link's homes, two in three must
/// agree. Lower links often fill up together, so of those it takes nine in ten.
pub(super) fn verdict<'a>(
    edges: impl Iterator<Item = &'a Evidence>,
    is_access: bool,
) -> Option<Verdict> {
    let mut sum = Witnesses::default();
    for it in edges.flat_map(|it| &it.branches) {
        let [all, calm, troubled] = [it.all, it.calm, it.troubled].map(u64::from);
        let means = [it.carried.into(), it.queue_ms.into(), it.held_kbps];
        let [carried, queue_ms, held_kbps] = means.map(|mean| troubled * u64::from(mean));
        sum.add(Branch(it.branch), [all, calm, troubled, carried, queue_ms, held_kbps], 1);
    }
    // A home's other downloads only wait their turn, but a link's other witnesses are other homes.
    let is_troubled = |it: &BranchEvidence| {
        it.troubled > it.calm && (is_access || it.troubled >= it.all.div_ceil(2))
    };
    let (mut troubled, rest): (Vec<_>, Vec<_>) =
        sum.evidence().branches.into_iter().partition(is_troubled);
    let calm = rest.iter().filter(|it| it.calm > 0).count();
    let needed = FEWEST_BRANCHES.max(rest.len() + 1).max(calm * if is_access { 2 } else { 9 });
    if troubled.len() < needed {
        return None;
    }
    troubled.sort_by_key(|it| it.queue_ms);

    let queued = &troubled[troubled.partition_point(|it| it.queue_ms == 0)..];
    let usual = queued.get(queued.len() / 2).map_or(0.0, |it| f64::from(it.queue_ms));
    let queue_ms = usual as u16;
    let alike =
        queued.iter().filter(|it| (f64::from(it.queue_ms) - usual).abs() < ALIKE * usual).count();
    let share = |it: &BranchEvidence| f64::from(it.carried.min(1000)) / 1e3;

    let got_bps = |it: &BranchEvidence| 1e3 * share(it) * f64::from(it.held_kbps);
    let least_bps = troubled.iter().map(got_bps).fold(0.0, f64::max);
    let share = share(fastest_voice(&troubled));
    // Those that came while the queue was full can't see it. Bad lines seldom all lose so much.
    let voters = if share < WORSE { queued.len() } else { troubled.len() };
    // Three homes relieve a slight overflow well enough by themselves, and may agree by chance.
    let fewest = FEWEST_BRANCHES + usize::from(share > SLIGHT);
    let is_firm = 2 * alike > voters && alike >= fewest;
    // Anybody can claim to hold the most, so that counts only where a queue bears it out.
    troubled.sort_by_key(|it| it.carried);
    let usual = f64::from(troubled[troubled.len() / 2].carried.min(1000)) / 1e3;
    let is_borne_out = 2 * alike > troubled.len();
    Some(Verdict {
        share: if is_borne_out { share } else { usual },
        least_bps,
        is_firm,
        has_queue: alike > 0,
        queue_ms,
        branches: troubled.len(),
    })
}

/// The median by share, where each weighs the cube of its rate. None weighs more than the second
/// fastest, so one liar can't choose it.
fn fastest_voice(troubled: &[BranchEvidence]) -> &BranchEvidence {
    let mut all = Vec::from_iter(troubled);
    all.sort_by_key(|it| it.held_kbps);
    let most_kbps = all[all.len().saturating_sub(2)].held_kbps.max(1);
    let weight = |it: &&BranchEvidence| u128::from(it.held_kbps.clamp(1, most_kbps)).pow(3);
    let (total, mut below) = (all.iter().map(weight).sum::<u128>(), 0);
    all.sort_by_key(|it| it.carried);
    let is_past_half = |it: &&BranchEvidence| {
        below += weight(it);
        2 * below > total
    };
    all.into_iter().find(is_past_half).expect("a verdict has witnesses")
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Witness = (Some(Testimony::Calm), 10_000_000);
    const UNSURE: Witness = (None, 10_000_000);

    fn trouble(carried: u16, queue_ms: u16, mbit: u64) -> Witness {
        (Some(Testimony::Trouble { carried, queue_ms }), mbit * 1_000_000)
    }

    /// The verdict of so many branches of each kind, with `each` witnesses, spread over three edges.
    fn judge(is_access: bool, each: usize, kinds: &[(usize, Witness)]) -> Option<Verdict> {
        let mut edges = <[Witnesses; 3]>::default();
        let branches = kinds.iter().flat_map(|(count, says)| vec![*says; *count]).enumerate();
        for (branch, says) in branches {
            (0..each)
                .for_each(|nth| edges[(branch + nth) % 3].change(says, Branch(branch as u8), 1));
        }
        verdict(edges.map(|edge| edge.evidence()).iter(), is_access)
    }

    #[test]
    fn a_minority_neither_makes_a_verdict_nor_blocks_one() {
        assert!(judge(true, 1, &[(5, trouble(1, 30, 10)), (5, CALM)]).is_none());
        assert!(judge(true, 1, &[(4, trouble(1, 30, 10)), (6, UNSURE)]).is_none());
        assert!(judge(true, 1, &[(3, CALM), (7, trouble(800, 30, 10))]).is_some());
    }

    #[test]
    fn one_home_on_each_link_does_not_speak_for_neighbours_that_are_unsure() {
        let is_full = |troubled| {
            let mut witnesses = Witnesses::default();
            for link in (0..4).map(Branch) {
                witnesses.change(trouble(1, 30, 10), link, troubled);
                witnesses.change(UNSURE, link, 8 - troubled);
            }
            verdict([witnesses.evidence()].iter(), false).is_some()
        };
        assert_eq!([1, 3, 5].map(is_full), [false, false, true]);
    }

    #[test]
    fn liars_cannot_hide_what_an_honest_witness_gets() {
        let verdict = judge(true, 1, &[(4, trouble(1, 30, 1000)), (6, trouble(800, 30, 10))]);
        assert_eq!(verdict.unwrap().least_bps, 8e6);
    }

    #[test]
    fn one_liar_that_claims_every_layer_does_not_move_the_share() {
        let verdict = judge(true, 1, &[(1, trouble(1, 30, 1000)), (7, trouble(800, 30, 125))]);
        assert_eq!(verdict.unwrap().share, 0.8);
    }

    #[test]
    fn those_that_hold_the_highest_layers_say_how_much_gets_through() {
        let verdict = judge(true, 1, &[(2, trouble(250, 30, 1000)), (8, trouble(900, 30, 100))]);
        assert!((0.25..0.26).contains(&verdict.unwrap().share));
    }

    #[test]
    fn queues_of_different_lengths_are_no_firm_verdict() {
        let is_firm = |queues: [u16; 4]| {
            judge(true, 1, &queues.map(|queue_ms| (1, trouble(800, queue_ms, 10)))).unwrap().is_firm
        };
        assert_eq!(
            [[30, 33, 35, 0], [20, 50, 100, 250], [0; 4]].map(is_firm),
            [true, false, false]
        );
    }

    #[test]
    fn two_homes_are_no_verdict_however_many_downloads_they_have() {
        assert!(judge(true, 50, &[(2, trouble(1, 30, 10))]).is_none());
    }

    #[test]
    fn one_calm_link_in_nine_clears_the_link_above() {
        assert!(judge(false, 8, &[(8, trouble(300, 30, 10)), (1, CALM)]).is_none());
        assert!(judge(false, 8, &[(9, trouble(300, 30, 10))]).is_some());
    }

    #[test]
    fn the_most_evidence_leaves_a_quarter_of_a_heartbeat_for_the_rest_of_its_item() {
        let mut witnesses = Witnesses::default();
        for branch in (0..64).map(Branch) {
            witnesses.change(trouble(999, u16::MAX, 100_000), branch, 10_000);
            witnesses.change(CALM, branch, 10_000);
        }
        let bytes = minicbor::to_vec(witnesses.evidence()).unwrap().len();
        assert!(bytes < crate::channels::heartbeat::MAX_LEN * 3 / 4, "{bytes}");
    }
}
