//! Starting, stopping, pausing and copying machines.

use std::time::Duration;

use rand::Rng;
use tidecast_fleet::ArchiveError;
use tidecast_fleet::node::{CopyBytes, Input, Node, TICK};
use tidecast_wire::ids::EdgeId;

use super::{Cluster, Event, Own};
use crate::machine::{CLONE_GRACE, Disk, Machine, NOTICE_JUMP, Process, WAKING};

impl Cluster {
    /// Adds a machine for a new edge, and returns its index. It does not run yet.
    pub fn add_machine(&mut self) -> usize {
        let index = self.machines.len();
        self.machines.push(Machine::new(EdgeId(index as u16), self.store.clone()));
        index
    }

    /// Starts a machine's edge from its disk, unless it has a process, is kept off or can't read that disk.
    pub fn start(&mut self, index: usize) {
        let (number, machine) = (self.number(), &self.machines[index]);
        if machine.process.is_none() && self.now >= machine.off_until {
            let configured = self.machines.iter().take(machine.configured.unwrap_or(usize::MAX));
            let node = self.node_from_disk(index).among(configured.map(|it| it.edge));
            if node.chain().state().format > machine.reads {
                return;
            }
            let node = node.reading(machine.reads);
            self.machines[index].process =
                Some(Process { node, number, write: None, awaits_archive: false, feed: None });
            let phase = TICK.mul_f64(self.rng.random());
            self.schedule(index, phase, Event::Own(number, Own::Tick));
        }
    }

    pub(crate) fn node_from_disk(&self, index: usize) -> Node {
        self.node_of(&self.machines[index])
    }

    pub(crate) fn node_of(&self, machine: &Machine) -> Node {
        self.node_with(machine.edge, machine.disk.clone())
    }

    pub(crate) fn node_with(&self, edge: EdgeId, disk: Disk) -> Node {
        let Disk { history, checkpoint, notes, synced, .. } = disk;
        Node::new(edge, &self.key, CopyBytes { history: history.into(), notes, checkpoint, synced })
    }

    /// Has a machine store a checkpoint, as a real edge does when one is due. Returns whether it had one to store.
    pub fn store_checkpoint(&mut self, index: usize) -> bool {
        let machine = &mut self.machines[index];
        let Some(checkpoint) = machine.running().and_then(Node::checkpoint) else { return false };
        machine.disk.checkpoint = checkpoint.sealed([0; 12]).0;
        true
    }

    /// Cuts a machine's power, which tears any write that is under way.
    pub fn stop(&mut self, index: usize) {
        self.end_write(index, true);
        (self.machines[index].process, self.machines[index].paused_at) = (None, None);
        self.backlog.retain(|(machine, _)| *machine != index);
    }

    /// Starts every edge that has no process.
    pub fn start_all(&mut self) {
        (0..self.machines.len()).for_each(|index| self.start(index));
    }

    /// Cuts every machine's power.
    pub fn stop_all(&mut self) {
        (0..self.machines.len()).for_each(|index| self.stop(index));
    }

    /// Freezes a machine. What is sent to it waits.
    pub fn pause(&mut self, index: usize) {
        if self.machines[index].running().is_some() {
            self.machines[index].paused_at = Some(self.now);
        }
    }

    /// Wakes a machine whose boot clock has counted the pause.
    pub fn resume(&mut self, index: usize) {
        self.machines[index].may_lose_time = false;
        let Machine { paused_at, woke_at, unaware_until, .. } = &mut self.machines[index];
        // One that was frozen again as it woke has had no time to find that out.
        if let Some((paused, woke)) = paused_at.take().zip(woke_at.as_mut())
            && (*woke..*woke + NOTICE_JUMP).contains(&paused)
        {
            *woke += self.now - paused;
            *unaware_until += self.now - paused;
        }
        for (_, event) in Vec::from_iter(self.backlog.extract_if(.., |(it, _)| *it == index)) {
            self.schedule(index, Duration::ZERO, event);
        }
    }

    /// Wakes one whose boot clock has stood still. Its hardware clock may show that a moment later.
    pub fn resume_with_stopped_clock(&mut self, index: usize, is_shown: bool) {
        let machine = &mut self.machines[index];
        let Some(gap) = machine.paused_at.map(|since| self.now - since) else { return };
        (machine.lag, machine.woke_at) = (machine.lag + gap, Some(self.now));
        self.resume(index);
        // With no clock to show it, only the end of its last read does.
        let mut unaware_for = WAKING;
        if is_shown {
            unaware_for = NOTICE_JUMP.mul_f64(self.rng.random());
            self.deliver(index, unaware_for, Input::ClockJumped(gap));
        }
        self.machines[index].unaware_until = self.now + unaware_for;
    }

    /// An image of a machine's disk and memory.
    pub fn image(&self, index: usize) -> Machine {
        let machine = self.machines[index].clone();
        Machine { paused_at: machine.paused_at.or(Some(self.now)), ..machine }
    }

    /// Rolls a machine back to an image, with its memory and its boot clock.
    pub fn restore(&mut self, index: usize, image: &Machine, is_shown: bool) {
        self.load(index, image, is_shown);
        if !is_shown {
            // Images of most voters bear each other out, until their leader has read the archive. They also
            // mislead a machine that was off when they were taken.
            self.machines[index].unaware_until = self.now + CLONE_GRACE;
            self.machines[index].replays_from = Some(self.now);
        }
    }

    fn load(&mut self, index: usize, image: &Machine, is_shown: bool) {
        self.stop(index);
        let (number, machine) = (self.number(), &mut self.machines[index]);
        (machine.disk, machine.lag) = (image.disk.clone(), image.lag);
        let Some(process) = image.process.as_ref().filter(|_| self.now >= machine.off_until) else {
            return;
        };
        machine.process = Some(Process { number, ..process.clone() });
        machine.paused_at = image.paused_at;
        let broken_off = Own::Reply(Err(ArchiveError::Store("the connection broke".into())));
        let unfinished = [
            Some(Own::Tick),
            process.write.as_ref().map(|_| Own::Written),
            process.awaits_archive.then_some(broken_off),
        ];
        self.backlog
            .extend(unfinished.into_iter().flatten().map(|own| (index, Event::Own(number, own))));
        self.resume_with_stopped_clock(index, is_shown);
    }

    /// Runs a copy of every machine, on a network of their own from which they reach the same archive.
    pub fn clone_fleet(&mut self) {
        for index in 0..self.machines.len() {
            // The clock of a machine runs on while its process is paused.
            let image = Machine { paused_at: Some(self.now), ..self.machines[index].clone() };
            self.machines.push(Machine { fleet: image.fleet + 1, process: None, ..image.clone() });
            self.restore(self.machines.len() - 1, &image, false);
            // It has missed no more than its original.
            let clone = self.machines.last_mut().expect("it was just added");
            (clone.woke_at, clone.unaware_until) = (image.woke_at, image.unaware_until);
            clone.replays_from = image.replays_from;
        }
    }
}
