//! What the fleet has said of each access, and how long that holds.
//!
//! Only an edge renews an answer, and each is dated from before the edge gave it. So no answer outlasts
//! a ban by more than the lockout. The one exception is an *outage*, in which edges are being dialled
//! and none makes a sound. An answer that was fresh when the outage began stands in while it lasts.

use std::collections::HashMap;
use std::time::Duration;

use tidecast_console::Layout;
use tidecast_wire::time::Time;

use crate::access::Access;
use crate::problem::Problem;

/// Each question costs an edge a handshake, so its answer is fresh for this long. A refusal is kept
/// briefly, unless only another token would change it.
const FRESH: Duration = Duration::from_secs(10);
const REFUSAL_FRESH: Duration = Duration::from_secs(1);
/// How long the fleet has to answer, which is enough to find one live edge among 24. An answer is
/// still good for as long after it was fresh.
pub(crate) const PATIENCE: Duration = Duration::from_secs(8);
/// A block may have come from a relay, whose tickets end up to 21 s into the lockout of 25 s. So it keeps
/// an answer fresh, and good, only this long.
const AFTER_A_BLOCK: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(4));
/// An outage is this long a silence.
const SILENCE: Duration = Duration::from_secs(7);
/// It is taken to last this long after it was last seen. One that nobody has looked at for the second
/// time may have ended meanwhile, so a silence after that is another outage.
const UNWATCHED: (Duration, Duration) = (Duration::from_secs(2), SILENCE.saturating_add(FRESH));
/// How long a question may wait to connect, after the answer before it has stopped being fresh.
pub(crate) const QUEUEING: Duration = Duration::from_secs(4);
/// A gateway that has not run for this long was paused.
const PAUSE: Duration = Duration::from_secs(1);
/// What has waited in a socket is read this soon after that.
const BACKLOG: Duration = Duration::from_secs(3);
/// No key ends later than this after it is read.
const KEY_LIFE: Duration = Duration::from_secs(25);
const MAX_ANSWERS: usize = 4096;

#[derive(Default)]
pub(crate) struct Answers {
    by_access: HashMap<Access, Answer>,
    /// When an edge last made a sound.
    heard: Time,
    /// When the outage began, and when it was last seen.
    outage: Option<(Time, Time)>,
    /// When the gateway last ran, and when it last woke from a pause.
    ran: Time,
    woke: Time,
    /// How long that pause was, with those shortly before it.
    slept: Duration,
}

struct Answer {
    outcome: Result<Layout, Problem>,
    /// No question from before this may replace it.
    dated: Time,
    fresh_until: Time,
    good_until: Time,
}

/// Whether a name may be served. The fleet is due to be asked in each case but the first.
#[derive(Debug, PartialEq)]
pub(crate) enum Standing {
    Fresh(Result<Layout, Problem>),
    /// Good enough for a response that has begun.
    Ageing(Layout),
    StandsIn(Layout),
    Unknown,
}

/// What a running download has been given. It spares the fleet questions, and a full one would not
/// answer them.
pub(crate) enum Service {
    /// A channel's key, which ends then. None ends after the lockout.
    Key(Time),
    Block,
}

impl Answers {
    pub fn standing(&self, now: Time, access: &Access) -> Standing {
        let Some(answer) = self.by_access.get(access) else { return Standing::Unknown };
        let covers =
            |(began, seen)| now - seen < UNWATCHED.0 && began < answer.fresh_until + QUEUEING;
        match &answer.outcome {
            outcome if now < answer.fresh_until => Standing::Fresh(outcome.clone()),
            Ok(layout) if self.outage.is_some_and(covers) => Standing::StandsIn(*layout),
            Ok(layout) if now < answer.good_until => Standing::Ageing(*layout),
            _ => Standing::Unknown,
        }
    }

    /// The object that the fleet last allowed an access, however long ago, unless it has refused that since.
    pub fn last_layout(&self, access: &Access) -> Option<Layout> {
        self.by_access.get(access)?.outcome.as_ref().ok().copied()
    }

    /// Takes in the outcome of a question that was put at `asked`.
    pub fn answer(
        &mut self,
        (asked, now): (Time, Time),
        access: &Access,
        outcome: Result<Layout, Problem>,
    ) {
        let fresh_until = match &outcome {
            Ok(_) => asked + FRESH,
            Err(Problem::Refused(reason)) if reason.needs_another_token() => now + FRESH,
            Err(_) => now + REFUSAL_FRESH,
        };
        outcome.as_ref().err().inspect(|problem| self.doubt_all(asked, access, problem));
        if self.by_access.get(access).is_none_or(|last| last.dated <= asked) {
            let good_until = fresh_until + PATIENCE;
            self.keep(now, access, Answer { outcome, dated: asked, fresh_until, good_until });
        }
    }

    /// Takes in a refusal that a download has had. Only a new question lets the name be served again.
    pub fn doubt(&mut self, now: Time, access: &Access, problem: &Problem) {
        self.doubt_all(now, access, problem);
        if let Some(answer) = self.by_access.get_mut(access).filter(|_| problem.is_verdict()) {
            answer.void(now, problem);
        }
    }

    /// Call it several times a second, so that a pause shows.
    pub fn note_running(&mut self, now: Time) {
        if self.ran > Time::default() && now - self.ran >= PAUSE {
            let earlier =
                if self.ran - self.woke < BACKLOG + KEY_LIFE { self.slept } else { Duration::ZERO };
            (self.woke, self.slept) = (now, earlier + (now - self.ran));
        }
        self.ran = self.ran.max(now);
    }

    /// What a download is given after a pause may have waited in its socket all that time, so it counts
    /// as that much older. A key is told again at each join, so only its end shows that it is later.
    pub fn renew(&mut self, now: Time, (access, layout): (&Access, Layout), service: Service) {
        self.note_running(now);
        let (fresh_until, good_until, may_have_waited) = match service {
            Service::Key(ends) => (ends - PATIENCE, ends, ends - self.woke <= BACKLOG + KEY_LIFE),
            Service::Block => {
                (now + AFTER_A_BLOCK.0, now + AFTER_A_BLOCK.1, now - self.woke <= BACKLOG)
            }
        };
        let age = if may_have_waited { self.slept } else { Duration::ZERO };
        if let Some(answer) = self.by_access.get_mut(access)
            && answer.outcome.as_ref().is_ok_and(|it| it.object() == layout.object())
        {
            // A question that was put since has shown that no ban fell in the pause.
            let age = if answer.dated < self.woke { age } else { Duration::ZERO };
            answer.fresh_until = answer.fresh_until.max(fresh_until - age);
            answer.good_until = answer.good_until.max(good_until - age);
        }
    }

    pub fn token_changed(&mut self, access: &Access) {
        let outcome = self.by_access.get(access).map(|answer| answer.outcome.as_ref());
        if outcome.is_some_and(|it| it.is_err_and(Problem::depends_on_the_token)) {
            self.by_access.remove(access);
        }
    }

    /// An edge made a sound then, even if only to say that it can't serve.
    pub fn hear_edge(&mut self, at: Time) {
        if at > self.heard {
            (self.heard, self.outage) = (at, None);
        }
    }

    /// A question has been dialling edges in vain `since` then.
    pub fn hear_nothing(&mut self, now: Time, since: Time) {
        if now - since.max(self.heard) >= SILENCE {
            let going_on = self.outage.filter(|(_, seen)| now - *seen < UNWATCHED.1);
            self.outage = Some((going_on.map_or(now - SILENCE, |(began, _)| began), now));
        }
    }

    fn doubt_all(&mut self, at: Time, access: &Access, problem: &Problem) {
        if problem.is_about_the_console() {
            let its_holders =
                self.by_access.iter_mut().filter(|(it, _)| it.holder == access.holder);
            let earlier = its_holders.map(|(_, answer)| answer).filter(|it| it.dated <= at);
            earlier.for_each(|answer| answer.void(at, problem));
        }
    }

    fn keep(&mut self, now: Time, access: &Access, answer: Answer) {
        if self.by_access.len() >= MAX_ANSWERS {
            let oldest = self.outage.map_or(now, |(began, _)| began);
            self.by_access.retain(|_, answer| answer.good_until > oldest);
        }
        self.by_access.insert(access.clone(), answer);
    }
}

impl Answer {
    fn void(&mut self, at: Time, problem: &Problem) {
        if self.outcome.is_ok() {
            (self.outcome, self.dated, self.fresh_until) = (Err(problem.clone()), at, at);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_console::{ObjectId, Refusal};

    use super::Standing::{Ageing, Fresh, StandsIn, Unknown};
    use super::*;
    use crate::access::Holder;

    fn at(seconds: u64) -> Time {
        Time(Duration::from_secs(100 + seconds))
    }

    fn own(name: &str) -> Access {
        Access::of_gateway(&name.parse().unwrap())
    }

    fn run_until(answers: &mut Answers, second: u64) {
        while answers.ran < at(second) {
            answers.note_running(answers.ran + PAUSE / 2);
        }
    }

    /// With one name, which was answered at 0 s.
    fn answered() -> (Answers, Access, Layout) {
        let (mut answers, access) = (Answers::default(), own("patch"));
        answers.note_running(at(0));
        let layout = Layout::new(ObjectId([1; 32]), 1, 14).unwrap();
        answers.answer((at(0), at(0)), &access, Ok(layout));
        (answers, access, layout)
    }

    fn dial_in_vain(answers: &mut Answers, from: u64, to: u64) {
        (from..=to).for_each(|second| answers.hear_nothing(at(second), at(from)));
    }

    #[test]
    fn an_answer_runs_out_within_the_lockout_however_late_it_came() {
        let (mut answers, access, layout) = answered();
        answers.answer((at(0), at(9)), &access, Ok(layout));
        let standings = [9, 17, 18].map(|second| answers.standing(at(second), &access));
        assert_eq!(standings, [Fresh(Ok(layout)), Ageing(layout), Unknown]);
    }

    #[test]
    fn an_answer_stands_in_only_if_it_was_fresh_when_the_outage_began() {
        for (began, stands_in) in [(10, true), (40, false)] {
            let (mut answers, access, layout) = answered();
            dial_in_vain(&mut answers, began, 500);
            assert_eq!(
                answers.standing(at(500), &access),
                if stands_in { StandsIn(layout) } else { Unknown }
            );
        }
    }

    #[test]
    fn an_outage_ends_with_any_sound_from_an_edge_or_once_nobody_watches_it() {
        for is_heard in [true, false] {
            let (mut answers, access, _) = answered();
            dial_in_vain(&mut answers, 10, 60);
            is_heard.then(|| answers.hear_edge(at(60)));
            assert_eq!(answers.standing(at(if is_heard { 60 } else { 63 }), &access), Unknown);
            dial_in_vain(&mut answers, if is_heard { 61 } else { 90 }, 120);
            assert_eq!(answers.standing(at(120), &access), Unknown);
        }
    }

    #[test]
    fn a_key_keeps_an_answer_good_only_until_the_key_ends() {
        let (mut answers, access, layout) = answered();
        run_until(&mut answers, 5);
        answers.renew(at(5), (&access, layout), Service::Key(at(30)));
        run_until(&mut answers, 21);
        answers.renew(at(21), (&access, layout), Service::Block);
        let standings = [21, 29, 30].map(|second| answers.standing(at(second), &access));
        assert_eq!(standings, [Fresh(Ok(layout)), Ageing(layout), Unknown]);
    }

    #[test]
    fn a_block_that_waited_out_a_pause_renews_nothing_until_the_fleet_has_been_asked() {
        let (mut answers, access, layout) = answered();
        for _block in 0..2 {
            answers.renew(at(30), (&access, layout), Service::Block);
            assert_eq!(answers.standing(at(30), &access), Unknown);
        }
        answers.answer((at(30), at(30)), &access, Ok(layout));
        run_until(&mut answers, 60);
        answers.renew(at(60), (&access, layout), Service::Block);
        assert_eq!(answers.standing(at(60), &access), Fresh(Ok(layout)));
    }

    #[test]
    fn a_download_that_is_served_after_a_pause_keeps_its_answer_good_with_no_question() {
        for pause in [2, 60] {
            let (mut answers, access, layout) = answered();
            answers.note_running(at(pause));
            run_until(&mut answers, pause + 20);
            answers.renew(at(pause + 20), (&access, layout), Service::Block);
            assert_eq!(answers.standing(at(pause + 20), &access), Fresh(Ok(layout)));
            answers.renew(at(pause + 20), (&access, layout), Service::Key(at(pause + 40)));
            assert_eq!(answers.standing(at(pause + 39), &access), Ageing(layout));
        }
    }

    #[test]
    fn a_key_that_may_have_waited_out_pauses_ends_that_much_sooner_however_late_it_is_told() {
        let (mut answers, access, layout) = answered();
        [10, 12].into_iter().for_each(|second| answers.note_running(at(second)));
        run_until(&mut answers, 17);
        answers.renew(at(17), (&access, layout), Service::Key(at(36)));
        let standings = [23, 24].map(|second| answers.standing(at(second), &access));
        assert_eq!(standings, [Ageing(layout), Unknown]);
    }

    #[test]
    fn a_clients_revoked_token_takes_back_nobody_elses_answer() {
        let (mut answers, access, layout) = answered();
        let thief = Access { holder: Holder::Client(1), ..access.clone() };
        answers.answer((at(3), at(3)), &thief, Err(Problem::Refused(Refusal::Revoked)));
        assert_eq!(answers.standing(at(4), &access), Fresh(Ok(layout)));
    }

    #[test]
    fn one_titles_expired_token_takes_back_no_other_titles_answer() {
        let (mut answers, access, layout) = answered();
        answers.doubt(at(3), &own("other"), &Problem::Refused(Refusal::TokenExpired));
        assert_eq!(answers.standing(at(4), &access), Fresh(Ok(layout)));
    }

    #[test]
    fn a_revocation_that_one_name_meets_holds_for_all_and_no_older_word_undoes_it() {
        let (mut answers, access, layout) = answered();
        answers.answer((at(3), at(3)), &own("other"), Err(Problem::Refused(Refusal::Revoked)));
        answers.answer((at(2), at(4)), &access, Ok(layout));
        run_until(&mut answers, 4);
        answers.renew(at(4), (&access, layout), Service::Block);
        assert_eq!(answers.standing(at(4), &access), Unknown);
        dial_in_vain(&mut answers, 4, 20);
        assert_eq!(answers.standing(at(20), &access), Unknown);
    }
}
