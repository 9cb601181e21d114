//! Random histories, losses and restores, against a model that knows which command came after which.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::cluster::name;
use super::log::{Call, Log, Wish, key};
use crate::log::command::Command;
use crate::{Advice, Edit, Fact, Lift, Subject};

const FOLDERS: usize = 3;

/// A log, and the commands that it has made or been told of.
#[derive(Clone)]
struct Branch {
    log: Log,
    known: BTreeSet<u64>,
}

struct Running {
    call: Call,
    folder: usize,
    /// The commands that came before it.
    after: BTreeSet<u64>,
}

struct File {
    mark: u64,
    facts: Vec<Fact>,
    is_intent: bool,
}

struct World {
    random: StdRng,
    now: Branch,
    backups: Vec<Branch>,
    folders: [Vec<File>; FOLDERS],
    running: Vec<Running>,
    /// Copies of calls that may still reach the log.
    late: Vec<Running>,
    /// Each ban that took effect in any history and that no later command has lifted, with its time.
    live: BTreeMap<(Subject, u64), Option<u64>>,
    lifted: BTreeSet<(Subject, u64)>,
    made: BTreeSet<u64>,
}

impl World {
    fn new(seed: u64) -> Self {
        let now = Branch { log: Log::new(), known: BTreeSet::new() };
        let (folders, running, late, live, lifted, made) = Default::default();
        let (random, backups) = (StdRng::seed_from_u64(seed), vec![now.clone()]);
        Self { random, now, backups, folders, running, late, live, lifted, made }
    }

    fn wish(&mut self) -> Wish {
        let random = &mut self.random;
        let (it, time) = (name(["a", "b"].choose(random).unwrap()), random.random_range(1..9));
        match random.random_range(0..8) {
            0 => Wish::Revoke(it),
            1 if self.now.log.0.catalogue.revoked.contains(&it) => Wish::Unrevoke(it),
            1 | 2 => Wish::Publish(it, None),
            3 => Wish::Publish(it, Some(time)),
            4 => Wish::Reschedule(it, time),
            5 => Wish::Withdraw(it),
            6 => Wish::AddKey(key(time as u8 % 2, random.random::<bool>().then_some("red-"))),
            _ => Wish::RemoveKey(time as u8 % 2),
        }
    }

    fn begin(&mut self, wish: Wish) -> Running {
        let (call, after) =
            (self.now.log.begin(wish, self.random.random()), self.now.known.clone());
        Running { call, folder: self.random.random_range(0..FOLDERS), after }
    }

    /// Returns whether the log took it.
    fn send(&mut self, Running { call, after, .. }: &Running) -> bool {
        let before = self.now.log.0.catalogue.clone();
        if self.now.log.send(call).is_err() {
            assert_eq!(self.now.log.0.catalogue, before, "a refused edit changed something");
            return false;
        }
        let is_first = self.made.insert(call.mark);
        for fact in call.facts.iter().filter(|_| is_first) {
            match fact {
                Fact::Ban(subject, ban) if ban.mark == call.mark => {
                    // A revocation gives way to an undo that came after it began.
                    if self.is_in_force(subject, ban.until) {
                        self.live.insert((subject.clone(), ban.mark), ban.until);
                    }
                }
                Fact::Ban(..) => {}
                Fact::Lift(_) => {
                    self.lifted.extend(after.iter().map(|mark| (fact.subject(), *mark)))
                }
            }
        }
        self.live.retain(|ban, _| !self.lifted.contains(ban));
        self.now.known.insert(call.mark);
        true
    }

    fn finish(&mut self, command: Running) {
        if self.send(&command) {
            self.file(&command, false);
        }
    }

    fn file(&mut self, Running { call, folder, .. }: &Running, is_intent: bool) {
        self.folders[*folder].push(File { mark: call.mark, facts: call.facts.clone(), is_intent });
    }

    fn show(&mut self, folder: usize, is_interrupted: bool) {
        let Branch { log, known } = &mut self.now;
        let lost =
            Vec::from_iter(self.folders[folder].iter().filter(|it| !log.0.has_mark(it.mark)));
        let mut facts = Vec::from_iter(lost.iter().flat_map(|file| {
            file.facts.iter().cloned().map(|fact| if file.is_intent { fact.unsure() } else { fact })
        }));
        // Clocks are wrong, so the files are in no order.
        facts.shuffle(&mut self.random);
        let most =
            if is_interrupted { self.random.random_range(0..=facts.len()) } else { facts.len() };
        facts.sort_by_key(Fact::precedence);
        // A later lift comes after whatever it can see, as it does a release time that a publish passed on.
        let told = facts[..most].iter().flat_map(|fact| match fact {
            Fact::Ban(subject, ban) => vec![(subject.clone(), ban.mark)],
            Fact::Lift(_) => Vec::new(),
        });
        known.extend(told.map(|(_, mark)| mark));
        log.take_back(facts, most);
        if !is_interrupted {
            let confirmed = lost.iter().filter(|file| !file.is_intent);
            log.apply(Command::Mark(confirmed.map(|file| file.mark).collect())).unwrap();
        }
    }

    fn lose(&mut self) {
        let backup = self.backups.choose(&mut self.random).unwrap();
        self.now = Branch { log: backup.log.restored(), known: backup.known.clone() };
    }

    fn show_all(&mut self) {
        let mut order = Vec::from_iter((0..FOLDERS).chain([self.random.random_range(0..FOLDERS)]));
        order.shuffle(&mut self.random);
        order.into_iter().for_each(|folder| self.show(folder, false));
    }

    fn is_in_force(&self, subject: &Subject, until: Option<u64>) -> bool {
        let catalogue = &self.now.log.0.catalogue;
        match subject {
            Subject::Console(id) => catalogue.revoked.contains(id),
            Subject::TokenKey(id) => !catalogue.token_keys.as_ref().unwrap().contains_key(id),
            Subject::Title(name) => match catalogue.titles.get(name) {
                Some(title) => title.withdrawn,
                None => self.now.log.restored().run(Wish::Publish(name.clone(), None)).is_err(),
            },
            Subject::Release(name) => {
                let mut log = self.now.log.clone();
                log.edit(Edit::Resume).unwrap();
                log.run(Wish::Publish(name.clone(), None)).unwrap();
                log.0.catalogue.titles[name].release_at >= until
            }
            _ => unreachable!("the model has no such ban"),
        }
    }

    /// Returns how many bans it has checked.
    fn check(&self, seed: u64) -> usize {
        let known =
            Vec::from_iter(self.live.iter().filter(|((_, it), _)| self.now.known.contains(it)));
        for ((subject, _), until) in &known {
            assert!(self.is_in_force(subject, **until), "seed {seed} lost a ban on {subject:?}");
        }
        for advice in self.now.log.0.advice() {
            let Advice::Redo { lift, .. } = advice else { continue };
            let undoes = known.iter().any(|((subject, _), until)| {
                *subject == lift.subject()
                    && !matches!(lift, Lift::Reschedule(_, time) if Some(time) >= **until)
            });
            assert!(!undoes, "seed {seed} advises {lift:?} against a newer ban");
        }
        known.len()
    }

    /// Returns whether there was any advice.
    fn follow_advice(&mut self) -> bool {
        let wish = self.now.log.0.advice().find_map(|advice| match advice {
            Advice::Redo { lift: Lift::Unrevoke(id), .. } => Some(Wish::Unrevoke(id)),
            Advice::Redo { lift: Lift::Publish(name, ..), .. } => Some(Wish::Publish(name, None)),
            Advice::Redo { lift: Lift::Reschedule(name, at), .. } => {
                Some(Wish::Reschedule(name, at))
            }
            Advice::Redo { lift: Lift::AddTokenKey(_, key), .. } => Some(Wish::AddKey(*key?)),
            _ => None,
        });
        let Some(wish) = wish else { return false };
        let command = self.begin(wish);
        self.finish(command);
        true
    }

    /// All that consoles can tell.
    fn view(&self) -> String {
        let catalogue = &self.now.log.0.catalogue;
        let titles = catalogue.titles.iter().filter(|(_, title)| !title.withdrawn);
        let titles = Vec::from_iter(titles.map(|(name, title)| (name, title.release_at)));
        format!("{titles:?} {:?} {:?}", Vec::from_iter(&catalogue.revoked), catalogue.token_keys)
    }
}

#[test]
fn no_history_loses_a_ban_or_is_advised_to_undo_one() {
    let mut checked = 0;
    for seed in 0..400 {
        let mut world = World::new(seed);
        for _ in 0..80 {
            let (wish, folder) = (world.wish(), world.random.random_range(0..FOLDERS));
            let command = world.begin(wish);
            world.running.shuffle(&mut world.random);
            world.late.shuffle(&mut world.random);
            match world.random.random_range(0..24) {
                0..8 => world.finish(command),
                8 | 9 => world.running.push(command),
                10 | 11 => world.running.pop().into_iter().for_each(|it| world.finish(it)),
                12 | 13 => {
                    world.file(&command, true);
                    world.random.random::<bool>().then(|| world.send(&command));
                    world.late.push(command);
                }
                14 => world.late.pop().iter().for_each(|command| _ = world.send(command)),
                15 => world.backups.push(world.now.clone()),
                16 => world.lose(),
                17 | 18 => world.show(folder, false),
                19 => world.show(folder, true),
                20 => world.now.log.edit(Edit::Resume).unwrap(),
                21 | 22 => _ = world.follow_advice(),
                _ => {
                    world.lose();
                    world.show_all();
                    let recorded = |(_, mark): &(_, u64)| world.now.known.contains(mark);
                    assert!(world.live.keys().all(recorded), "seed {seed}: a ban is in no record");
                }
            }
            checked += world.check(seed);
        }
    }
    assert!(checked > 10_000, "only {checked} bans were checked");
}

#[test]
fn following_the_advice_brings_back_exactly_what_was_lost() {
    let mut steps = 0;
    for seed in 0..400 {
        let mut world = World::new(seed);
        for _ in 0..3 {
            for _ in 0..world.random.random_range(0..20) {
                let wish = world.wish();
                let command = world.begin(wish);
                world.finish(command);
                if world.random.random_ratio(1, 8) {
                    world.backups.push(world.now.clone());
                }
            }
            let before = world.view();
            world.lose();
            world.show_all();
            let advice = Vec::from_iter(world.now.log.0.advice());
            world.now.log.edit(Edit::Resume).unwrap();
            world.show_all();
            assert!(world.now.log.0.advice().eq(advice), "seed {seed}: the advice is not repeated");
            let followed = (0..20).take_while(|_| world.follow_advice()).count();
            assert_eq!(world.now.log.0.advice().next(), None, "seed {seed}");
            assert_eq!(world.view(), before, "seed {seed}");
            steps += followed;
        }
    }
    assert!(steps > 400, "only {steps} steps were advised");
}
