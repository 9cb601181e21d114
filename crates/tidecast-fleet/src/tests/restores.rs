//! Random histories, losses and restores, against a model that knows which command came after which.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tidecast_wire::relay::RelayKey;

use super::cluster::name;
use super::log::{Call, Log, Wish, key};
use crate::log::command::Command;
use crate::{Advice, Ban, Edit, Fact, Lift, Showing, Subject, UNMARKED};

const RELAYS: [u8; 2] = [1, 2];
const FOLDERS: usize = 3;
const ADMINS: [&str; FOLDERS] = ["admin", "admin-ana", "admin-bo"];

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
    /// The commands whose bans it has taken over.
    covers: BTreeSet<u64>,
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
    runs_0_3: bool,
    made_by_0_3: BTreeSet<u64>,
    /// Such a lift is newer than any ban of 0.3, even one that it did not know of, so it may be advised.
    lifted_by_0_4: BTreeSet<Subject>,
}

impl World {
    fn new(seed: u64) -> Self {
        let now = Branch { log: Log::new(), known: BTreeSet::new() };
        let (folders, running, late, live, lifted, made, made_by_0_3, lifted_by_0_4) =
            Default::default();
        let (random, backups) = (StdRng::seed_from_u64(seed), vec![now.clone()]);
        Self {
            random,
            now,
            backups,
            folders,
            running,
            late,
            live,
            lifted,
            made,
            runs_0_3: false,
            made_by_0_3,
            lifted_by_0_4,
        }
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

    fn map(&mut self) -> Wish {
        Wish::SetNetwork(RELAYS.into_iter().filter(|_| self.random.random()).collect())
    }

    fn run(&mut self, wish: Wish) {
        let command = self.begin(wish);
        self.finish(command);
    }

    fn begin(&mut self, wish: Wish) -> Running {
        let (call, mut after) =
            (self.now.log.begin(wish, self.random.random()), self.now.known.clone());
        // It has seen a release time of 0.3 that a publish passed on with no mark.
        for ((subject, mark), until) in self.live.iter().filter(|(_, until)| until.is_some()) {
            let is_seen = self.made_by_0_3.contains(mark)
                && self.now.log.0.standing(subject).bans.contains(&Ban::new(UNMARKED, *until));
            after.extend(is_seen.then_some(mark));
        }
        Running { call, folder: self.random.random_range(0..FOLDERS), after }
    }

    /// Returns whether the log took it.
    fn send(&mut self, Running { call, after, .. }: &Running) -> bool {
        let before = self.now.log.0.catalogue.clone();
        let log = &mut self.now.log;
        let outcome = match self.runs_0_3 {
            true => (log.apply(Command::Edits(vec![(call.stamp.seen, call.edit.clone())])))
                .and_then(|()| log.apply(Command::Mark(vec![call.mark]))),
            false => log.send(call),
        };
        if outcome.is_err() {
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
                Fact::Lift(lift) => {
                    let named = self.folders[0].iter().filter(|it| lift.undoes.contains(&it.mark));
                    let after = after.iter().chain(named.flat_map(|file| &file.covers));
                    self.lifted.extend(after.map(|mark| (fact.subject(), *mark)));
                    self.lifted_by_0_4.extend((!self.runs_0_3).then(|| fact.subject()));
                }
            }
        }
        if let (Edit::SetNetwork(map), true) = (&call.edit, is_first) {
            for relay in map.relays() {
                self.lifted
                    .extend(after.iter().map(|mark| (Subject::Network(Some(relay.key)), *mark)));
            }
        }
        // A late copy of a revocation gives way to an undo in another history too.
        if let (Edit::Revoke(_), [fact]) = (&call.edit, &call.facts[..])
            && self.lifted_by_0_4.contains(&fact.subject())
            && !is_first
            && !self.is_in_force(&fact.subject(), None)
        {
            self.lifted.insert((fact.subject(), call.mark));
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
        let facts = if self.runs_0_3 { self.facts_of_0_3(call) } else { call.facts.clone() };
        self.folders[*folder].push(File {
            mark: call.mark,
            facts,
            is_intent,
            covers: BTreeSet::new(),
        });
    }

    /// What a restore reads in the file that 0.3 wrote once the call was made.
    fn facts_of_0_3(&self, Call { mark, facts, edit, .. }: &Call) -> Vec<Fact> {
        let lift = |lift| Fact::lift(lift, &[Ban::new(UNMARKED, None)]).unsure();
        let ban = |subject, until| Fact::Ban(subject, Ban::old(*mark, until));
        match (edit, &facts[0]) {
            (Edit::Publish(name, _) | Edit::Reschedule(name, _), _) => {
                let title = &self.now.log.0.catalogue.titles[name];
                let release = title.release_at.into_iter().flat_map(|time| {
                    [
                        lift(Lift::Reschedule(name.clone(), time)),
                        ban(Subject::Release(name.clone()), Some(time)),
                    ]
                });
                release
                    .chain([lift(Lift::Publish(name.clone(), title.layout.object(), None))])
                    .collect()
            }
            (Edit::SetNetwork(_), _) => {
                vec![ban(Subject::Network(None), None), lift(Lift::SetNetwork)]
            }
            (_, Fact::Ban(subject, _)) => vec![ban(subject.clone(), None)],
            (_, Fact::Lift(lifted)) => vec![lift(lifted.lift.clone())],
        }
    }

    /// An admin leaves, and the folder is lost once the first has taken over the fleet's bans.
    fn revoke_admin(&mut self, folder: usize) {
        self.show_all();
        let (state, mark) = (&self.now.log.0, self.random.random());
        let mut subjects = BTreeSet::from_iter(state.subjects());
        subjects.extend(state.catalogue.revoked.into_iter().cloned().map(Subject::Console));
        let (keys, mut facts) = (state.catalogue.token_keys.as_ref().unwrap(), Vec::new());
        subjects.extend(keys.keys().copied().map(Subject::TokenKey));
        for (name, title) in state.catalogue.titles.iter() {
            subjects.extend([Subject::Title, Subject::Release].map(|of| of(name.clone())));
            facts.push(Fact::lift(Lift::Publish(name.clone(), title.layout.object(), None), &[]));
        }
        for subject in subjects {
            let bans = state.standing(&subject).bans;
            match &subject {
                Subject::TokenKey(id) if let Some(key) = keys.get(id) => {
                    facts.push(Fact::lift(Lift::AddTokenKey(*id, Some(key.clone().into())), &bans));
                }
                Subject::Network(_) => facts.push(Fact::ban(subject, UNMARKED)),
                _ => facts.extend(
                    bans.into_iter().map(|ban| Fact::Ban(subject.clone(), ban.taken_over(mark))),
                ),
            }
        }
        let relays = RELAYS.map(|number| Subject::Network(Some(RelayKey([number; 32]))));
        let absent = relays.into_iter().filter(|relay| self.is_in_force(relay, None));
        facts.extend(absent.map(|relay| Fact::ban(relay, mark)));
        let covers = self.now.known.clone();
        self.now.log.apply(Command::Mark(vec![mark])).unwrap();
        self.folders[0].push(File { mark, facts, is_intent: false, covers });
        self.folders[folder].clear();
        self.late.retain(|command| command.folder != folder);
    }

    /// Runs `restore` with one folder, and returns whether that ended the hold.
    fn restore(&mut self, folder: usize, asks_to_resume: bool) -> bool {
        self.show(folder, false);
        let showing = Showing {
            shown: vec![ADMINS[folder].into()],
            admins: ADMINS.iter().filter(|_| folder == 0).map(|it| it.to_string()).collect(),
            resume_without: asks_to_resume.then(Vec::new),
            ..Showing::default()
        };
        self.now.log.edit(Edit::Show(showing)).unwrap();
        let records = &self.now.log.0.records;
        let resumes = records.resume_without.is_some() && records.unshown().next().is_none();
        resumes && self.now.log.edit(Edit::Resume).is_ok()
    }

    fn knows_every_ban(&self) -> bool {
        self.live.keys().all(|(_, mark)| self.now.known.contains(mark))
    }

    /// Whether the edges would keep their copies. Every title has the same bytes.
    fn keeps_copies(&self) -> bool {
        let state = &self.now.log.0;
        state.catalogue.titles.is_empty()
            || state.catalogue.titles.values().any(|title| !title.withdrawn)
            || state.objects_in_doubt().next().is_some()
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
            // A map may have dropped several relays.
            Fact::Ban(Subject::Network(_), _) if is_interrupted => Vec::new(),
            Fact::Ban(subject, ban) => vec![(subject.clone(), ban.mark)],
            // An addition of a key passes on the removals that it names.
            Fact::Lift(it) if matches!(it.lift, Lift::AddTokenKey(..)) => {
                it.undoes.iter().map(|mark| (fact.subject(), *mark)).collect()
            }
            Fact::Lift(_) => Vec::new(),
        });
        known.extend(told.map(|(_, mark)| mark));
        log.take_back(facts, most);
        if !is_interrupted {
            known.extend(lost.iter().flat_map(|file| &file.covers));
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
            Subject::Network(Some(key)) => {
                catalogue.network.iter().all(|map| map.relay(*key).is_none())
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
            let undoes = known.iter().any(|((subject, mark), until)| {
                *subject == lift.subject()
                    && !(self.made_by_0_3.contains(mark) && self.lifted_by_0_4.contains(subject))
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
        self.run(wish);
        true
    }

    fn step(&mut self, seed: u64) {
        let (wish, folder) = (self.wish(), self.random.random_range(0..FOLDERS));
        let command = self.begin(wish);
        self.running.shuffle(&mut self.random);
        self.late.shuffle(&mut self.random);
        match self.random.random_range(0..24) {
            0..8 => self.finish(command),
            8 | 9 => self.running.push(command),
            10 | 11 => self.running.pop().into_iter().for_each(|it| self.finish(it)),
            12 | 13 => {
                self.file(&command, true);
                self.random.random::<bool>().then(|| self.send(&command));
                self.late.push(command);
            }
            14 => self.late.pop().iter().for_each(|command| _ = self.send(command)),
            15 => self.backups.push(self.now.clone()),
            16 => self.lose(),
            17 | 18 => self.show(folder, false),
            19 => self.show(folder, true),
            20 => self.now.log.edit(Edit::Resume).unwrap(),
            21 | 22 => _ = self.follow_advice(),
            _ => {
                self.lose();
                self.show_all();
                assert!(self.knows_every_ban(), "seed {seed}: a ban is in no record");
            }
        }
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
            world.step(seed);
            checked += world.check(seed);
        }
    }
    assert!(checked > 10_000, "only {checked} bans were checked");
}

#[test]
fn nor_does_one_with_an_upgrade_maps_power_cuts_daily_lists_and_admins_who_leave() {
    const ONCE_FAILED: [u64; 4] = [449, 1345, 115_877, 4_004_173];
    let (mut checked, mut resumes) = (0, 0);
    for seed in (0..400).chain(ONCE_FAILED) {
        let mut world = World { runs_0_3: true, ..World::new(seed) };
        for _ in 0..world.random.random_range(0..16_u64) {
            let (wish, map) = (world.wish(), world.map());
            match world.random.random_range(0..8) {
                0 => world.backups.push(world.now.clone()),
                1 => world.run(map),
                _ => world.run(wish),
            }
        }
        (world.runs_0_3, world.made_by_0_3) = (false, world.made.clone());
        for _ in 0..80 {
            let (wish, map) = (world.wish(), world.map());
            let folder = world.random.random_range(0..FOLDERS);
            match world.random.random_range(0..32) {
                0..3 => world.run(map),
                3 => (0..18).for_each(|_| world.run(wish.clone())),
                4 => world.now.log = world.now.log.restored(),
                5 if folder > 0 => world.revoke_admin(folder),
                6 => {
                    world.show_all();
                    let titles = &world.now.log.0.catalogue.titles;
                    let was_listed = titles.values().any(|title| !title.withdrawn);
                    world.lose();
                    world.show_all();
                    // An interrupted withdrawal may be made, and a folder that is gone takes its publishes with it.
                    let withdraws = |it: &Fact| matches!(it, Fact::Ban(Subject::Title(_), _));
                    let is_excused = world.folders.iter().flatten().any(|file| {
                        !file.covers.is_empty()
                            || file.is_intent && file.facts.iter().any(withdraws)
                    });
                    assert!(
                        !was_listed || is_excused || world.keeps_copies(),
                        "seed {seed} deletes a title"
                    );
                }
                draw @ 7..14 => {
                    if world.restore(folder, draw < 10) {
                        assert!(world.knows_every_ban(), "seed {seed} resumed without a ban");
                        resumes += 1;
                    }
                }
                _ => world.step(seed),
            }
            checked += world.check(seed);
        }
    }
    assert!(checked > 10_000 && resumes > 200, "only {checked} bans and {resumes} resumes");
}

#[test]
fn following_the_advice_brings_back_exactly_what_was_lost() {
    let mut steps = 0;
    for seed in 0..400 {
        let mut world = World::new(seed);
        for _ in 0..3 {
            for _ in 0..world.random.random_range(0..20) {
                let wish = world.wish();
                world.run(wish);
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
