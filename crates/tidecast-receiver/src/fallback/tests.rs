use super::*;
use crate::event::Progress;

const NEWCOMER: Allowance = Allowance { wait: Duration::from_secs(30), rate_bps: 100_000 };
const SILENCE: Event = Event::Waiting(Wait::NoAnswer { foreign: 0 });

struct Console {
    fallback: Fallback,
    now: Time,
}

fn refusal(reason: Refusal) -> Event {
    Event::Refused { reason: Some(reason), retry_after: None }
}

fn allowance(rate_bps: u64) -> Event {
    Event::Allowance(Allowance { wait: Duration::from_secs(10), rate_bps })
}

impl Console {
    fn new(seed: u64) -> Self {
        Self { fallback: Fallback::new(NEWCOMER, seed), now: Time::default() }
    }

    fn after(events: &[Event]) -> Self {
        let mut console = Self::new(1);
        events.iter().for_each(|event| console.fallback.hear(console.now, event));
        console
    }

    /// Hears these events in turn, one a second. Returns when and how it left the fleet, if it did.
    fn hears(&mut self, events: &[Event], seconds: usize) -> Option<(usize, Way)> {
        (0..seconds).zip(events.iter().cycle()).find_map(|(second, event)| {
            self.fallback.hear(self.now, event);
            let way = self.fallback.run(self.now);
            self.now += Duration::from_secs(1);
            (way != Way::Fleet).then_some((second, way))
        })
    }

    fn rate_in_outage(&mut self) -> Option<u64> {
        self.hears(&[SILENCE], 600).map(|(_, way)| match way {
            Way::Outage { rate_bps } => rate_bps,
            _ => unreachable!(),
        })
    }
}

#[test]
fn silence_or_no_majority_leads_to_the_mirror_after_the_wait_and_at_the_rate_that_was_given() {
    for sign in [SILENCE, refusal(Refusal::NoQuorum), Event::Waiting(Wait::NoRoute)].chunks(1) {
        let (after, way) = Console::after(&[allowance(7)]).hears(sign, 60).unwrap();
        assert!((10..=15).contains(&after) && way == Way::Outage { rate_bps: 7 });
        let (after, way) = Console::new(1).hears(sign, 60).unwrap();
        assert!((30..=45).contains(&after) && way == Way::Outage { rate_bps: 100_000 });
    }
}

#[test]
fn a_handshake_that_is_refused_with_no_reason_leaves_the_verdict_to_the_next_probe() {
    let bare = || Event::Refused { reason: None, retry_after: None };
    let turns = |next| Console::new(1).hears(&[bare(), next], 600).is_some();
    assert_eq!(
        [refusal(Refusal::NoQuorum), refusal(Refusal::Overloaded), bare()].map(turns),
        [true, false, false]
    );
}

#[test]
fn an_outsider_turns_at_once() {
    assert_eq!(Console::new(1).hears(&[refusal(Refusal::Outsider)], 1), Some((0, Way::Outsider)));
}

#[test]
fn no_other_refusal_leads_there_however_long_it_lasts() {
    let every = (0..=u8::MAX).filter_map(|n| minicbor::decode(&minicbor::to_vec(n).ok()?).ok());
    let leading = every.filter(|it| Console::new(1).hears(&[refusal(*it)], 600).is_some());
    assert_eq!(Vec::from_iter(leading), [Refusal::NoQuorum, Refusal::Outsider]);
}

#[test]
fn a_final_refusal_stands_through_an_outage_until_an_edge_serves() {
    use Refusal::*;
    let barring = [Revoked, Withdrawn, NotReleased, UnknownTitle, NotEntitled];
    for event in barring.map(refusal) {
        // The last bytes may be counted after the refusal that ended them.
        let late = Event::Progress(Progress::default());
        let mut console = Console::after(&[allowance(7), event, late]);
        assert_eq!(console.hears(&[SILENCE, refusal(NoQuorum)], 600), None);

        let mut restarted = Console::new(1);
        restarted.fallback.recall(restarted.now, console.fallback.bar().unwrap(), Duration::MAX);
        assert_eq!(restarted.rate_in_outage(), None);
        restarted.fallback.hear(restarted.now, &Event::Offered);
        assert_eq!(restarted.rate_in_outage(), Some(NEWCOMER.rate_bps));
    }
}

#[test]
fn a_full_fleet_bars_the_mirror_for_a_minute_and_shortens_no_other_bar() {
    let [full, ban] = [Refusal::Overloaded, Refusal::Revoked].map(refusal);
    let mut console = Console::after(&[allowance(7), full]);
    assert_eq!(console.hears(&[SILENCE], 600), Some((60, Way::Outage { rate_bps: 7 })));

    let mut restarted = Console::after(&[allowance(7)]);
    restarted.fallback.recall(restarted.now, Refusal::Overloaded, Duration::from_secs(20));
    assert_eq!(restarted.hears(&[SILENCE], 600).unwrap().0, 40);
    assert_eq!(Console::after(&[ban, refusal(Refusal::Overloaded)]).rate_in_outage(), None);
}

#[test]
fn a_cut_off_edge_is_no_outage_while_any_other_shows_life() {
    let progress = Event::Progress(Progress::default());
    let signs =
        [progress, Event::Waiting(Wait::NoHandshake), refusal(Refusal::Filling), allowance(7)];
    for life in signs {
        let mut events = vec![refusal(Refusal::NoQuorum); 9];
        events.push(life);
        assert_eq!(Console::after(&[allowance(7)]).hears(&events, 600), None);
    }
}

#[test]
fn time_in_which_nobody_asked_the_fleet_is_no_part_of_the_wait() {
    let mut paused = Console::after(&[SILENCE]);
    assert_eq!(paused.hears(&[Event::Waiting(Wait::Storage)], 600), None);
    let mut woken = Console::after(&[SILENCE]);
    woken.now += Duration::from_secs(600);
    assert_eq!(woken.hears(&[SILENCE], 29), None);
}

#[test]
fn an_allowance_falls_at_once_rises_when_it_is_repeated_and_lapses() {
    let rate = |rates: &[u64]| {
        Console::after(&Vec::from_iter(rates.iter().copied().map(allowance))).rate_in_outage()
    };
    assert_eq!(
        [rate(&[9, 5]), rate(&[5, 9]), rate(&[5, 9, 9]), rate(&[0])],
        [Some(5), Some(5), Some(9), None]
    );
    let mut yesterdays = Console::after(&[allowance(1 << 30)]);
    yesterdays.now += 2 * ALLOWANCE_LIFE;
    assert_eq!(yesterdays.rate_in_outage(), Some(NEWCOMER.rate_bps));
}

#[test]
fn any_answer_but_that_of_an_outage_ends_the_mirrors_transfers_at_once() {
    for answer in [Event::Offered, refusal(Refusal::Revoked), refusal(Refusal::Overloaded)] {
        let mut console = Console::new(1);
        console.rate_in_outage().unwrap();
        for event in [SILENCE, refusal(Refusal::NoQuorum), Event::Progress(Progress::default())] {
            assert!(console.hears(&[event], 1).is_some());
        }
        assert_eq!(console.hears(&[answer], 1), None);
    }
}

#[test]
fn a_crowd_returns_spread_out_and_all_within_the_lockout() {
    let mut returned = [0; 25];
    for seed in 0..1000 {
        let mut console = Console::new(seed);
        console.rate_in_outage().unwrap();
        let mut is_checking = |second| {
            let now = Time(Duration::from_secs(second));
            console.fallback.run(now);
            console.fallback.is_checking(now)
        };
        (50..300).for_each(|second| _ = is_checking(second));
        returned[(300..).position(is_checking).unwrap()] += 1;
    }
    assert!(returned[0] < 450 && returned[8..].iter().sum::<u32>() > 100, "{returned:?}");
}
