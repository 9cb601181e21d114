//! Operators who keep banning consoles and titles, and lifting those bans, through any edge.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidecast_fleet::node::Call;
use tidecast_fleet::{Edit, Error, Outcome, Rejection, Stamp, Standing};
use tidecast_wire::time::Time;

use crate::access::{ALL, Access};
use crate::checks::Checks;
use crate::cluster::Cluster;
use crate::map_file::MapFile;

/// How long a command waits for one edge, and for how long it goes on asking.
const PATIENCE: Duration = Duration::from_secs(8);
const LIFETIME: Duration = Duration::from_secs(25);

#[derive(Default)]
pub struct Operators {
    commands: Vec<Command>,
    map: MapFile,
    /// When a command to lift each ban last read the history.
    lifted_at: BTreeMap<Access, Time>,
    /// When a disk was last harmed.
    pub harmed_at: Option<Time>,
    /// How many commands ended in each way.
    pub outcomes: BTreeMap<Standing, u64>,
}

struct Command {
    access: Access,
    /// A map is worked out with each stamp.
    edit: Option<Edit>,
    is_ban: bool,
    began: Time,
    stamp: Option<Stamp>,
    /// Its call's number, machine and time.
    call: Option<(u64, usize, Time)>,
}

impl Operators {
    pub fn begin_command(&mut self, cluster: &mut Cluster) {
        let access = ALL.choose(&mut cluster.rng).expect("there are some").clone();
        let is_ban = cluster.rng.random_bool(0.6) || !access.can_be_granted();
        let edit = || if is_ban { access.ban(&mut cluster.rng) } else { access.grant() };
        self.commands.push(Command {
            edit: (!access.is_in_map()).then(edit),
            access,
            is_ban,
            began: cluster.now,
            stamp: None,
            call: None,
        });
    }

    pub fn step(&mut self, cluster: &mut Cluster, checks: &mut Checks) {
        let mut commands = std::mem::take(&mut self.commands);
        commands.retain_mut(|command| {
            if let Some((call, index, at)) = command.call {
                match cluster.answers.remove(&call) {
                    Some(Ok(Some(outcome))) => {
                        self.report(command, index, outcome, (cluster, checks));
                        return false;
                    }
                    // `revoke` reads the history again, and an operator repeats any other ban.
                    Some(Err(Error::Rejected(Rejection::Overtaken(_)))) if command.is_ban => {
                        command.stamp = None;
                    }
                    Some(Err(Error::Rejected(_))) => return false,
                    None if cluster.now - at < PATIENCE => return true,
                    _ => {}
                }
            }
            self.ask(command, cluster, checks);
            cluster.now - command.began < LIFETIME
        });
        self.commands = commands;
    }

    fn ask(&mut self, command: &mut Command, cluster: &mut Cluster, checks: &mut Checks) {
        let running = Vec::from_iter(cluster.running());
        command.call = running.into_iter().choose(&mut cluster.rng).map(|index| {
            if command.stamp.is_none() && !command.is_ban {
                self.lifted_at.insert(command.access.clone(), cluster.now);
                checks.release_ban(&command.access);
            }
            if command.stamp.is_none() && command.access.is_in_map() {
                let map = self.map.with(&command.access, !command.is_ban);
                command.edit = Some(cluster.node(index).chain().state().map_edit(map));
            }
            let stamp = *command.stamp.get_or_insert_with(|| cluster.stamp(index));
            let call = Call::Edit(stamp, command.edit.clone().expect("it has a stamp").into());
            (cluster.begin(index, call), index, cluster.now)
        });
    }

    fn report(
        &mut self,
        command: &Command,
        index: usize,
        outcome: Outcome,
        (cluster, checks): (&mut Cluster, &mut Checks),
    ) {
        tracing::info!(at = ?cluster.now.0, index, ?command.access, command.is_ban, ?outcome);
        *self.outcomes.entry(outcome.standing).or_default() += 1;
        let (slot, is_confirmed) = (outcome.position.slot, outcome.standing == Standing::Confirmed);
        match is_confirmed {
            true => checks.promise_entry(slot, index, cluster),
            false => cluster.keep_in_folder(index),
        }
        // A map waits, since it may grant too. What it takes away does not.
        let acts_at_once = matches!(command.edit, Some(Edit::ChangeNetwork(_)));
        // Only a command that read the history after this one began may undo it.
        if command.is_ban
            && (outcome.standing >= Standing::InForce || acts_at_once)
            && self.lifted_at.get(&command.access).is_none_or(|at| *at < command.began)
            && let Some(entry) =
                cluster.machines[index].running().and_then(|it| it.chain().place(slot))
        {
            checks.promise_ban(command.access.clone(), entry, outcome, index, cluster);
            if self.harmed_at >= Some(command.began) {
                checks.excuse_if_overtaken_by_harm(&command.access, cluster);
            }
        }
    }
}
