//! An honest console: the real download, driven as the console library drives it.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_receiver::{Command, Download, Event, Failure, Output, Settings};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::message::{MAX_NOTICE_LEN, Message, Notice};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::edge_link::{EdgeLink, News};
use crate::network::{Arrival, v4};
use crate::object::title_name;
use crate::world::{START, Surroundings};
use crate::{Breach, Sabotage, Scenario};

pub(crate) struct Console {
    index: usize,
    pub fate: Option<Fate>,
    pub restraints: Restraints,
    process: Option<Box<Process>>,
    /// The blocks that outlive a kill.
    stored: Option<BlockSet>,
    rng: SmallRng,
}

/// How a download ended.
#[derive(Clone, Copy)]
pub(crate) enum Fate {
    /// It completed, this long after it arrived.
    Complete(Duration),
    Revoked,
}

/// What the faults now in force do to a console.
#[derive(Default)]
pub(crate) struct Restraints {
    pub dead: bool,
    pub frozen: bool,
    pub paused: bool,
    pub cut_off: bool,
    pub cap_bps: Option<u64>,
}

struct Process {
    download: Download,
    link: EdgeLink,
    due: Time,
}

impl Console {
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        let rng = scenario.generator(&format!("console {index}"));
        Self {
            index,
            fate: None,
            restraints: Restraints::default(),
            process: None,
            stored: None,
            rng,
        }
    }

    /// Whether it is owed a block or a refusal, provided that some edge is up.
    pub fn is_waiting(&self) -> bool {
        let Restraints { frozen, paused, cut_off, .. } = self.restraints;
        self.process.is_some() && !(frozen || paused || cut_off)
    }

    pub fn step(&mut self, around: &mut Surroundings<'_>) {
        let (now, index) = (around.now, self.index);
        let customer = &around.scenario.customers[index];
        if self.restraints.dead || self.fate.is_some() || now < START + customer.arrives {
            if self.process.take().is_some() {
                around.network.lines[index].leave(now, |_| true);
            }
            return around.network.at_consoles[index].clear();
        }
        if self.restraints.frozen {
            return;
        }
        let mut process = self.process.take().unwrap_or_else(|| {
            let (token, name, seed) = (index.to_string(), title_name(), self.rng.random());
            let settings = Settings {
                token,
                name,
                multicast: customer.multicast,
                reveal_channel_keys: false,
                seed,
            };
            let link = EdgeLink::new(index, around.scenario.edges, self.rng.random());
            Box::new(Process { download: Download::new(now, settings), link, due: now })
        });
        process.download.restrain(self.restraints.cap_bps, self.restraints.paused);
        if self.listen(&mut process, around) || now >= process.due {
            self.obey(&mut process, around);
            process.download.finish_if_complete(now);
            if process.download.is_finished() && self.fate.is_none() {
                let spent = process.download.time_spent();
                around.checks.trace(now, format_args!("console {index} ends: {spent:.2?}"));
                around.checks.finished(index);
                self.fate = Some(Fate::Complete(now - (START + customer.arrives)));
            } else if self.fate.is_none() {
                process.due = process.download.run(now);
                self.obey(&mut process, around);
            }
        }
        if self.fate.is_some() {
            process.link.close();
        }
        process.link.dialer.press(process.download.is_pressed(now));
        process.link.transmit(now, &mut around.network);
        self.process = Some(process);
    }

    /// Passes on what has arrived, and returns whether anything had.
    fn listen(&self, process: &mut Process, around: &mut Surroundings<'_>) -> bool {
        let (Process { download, link, .. }, now, index) = (process, around.now, self.index);
        let (checks, mut woken) = (&mut around.checks, false);
        while let Some((arrived, arrival)) = around.network.at_consoles[index].take(now) {
            woken = true;
            match arrival {
                Arrival::Channel(arrived, packet) => {
                    download.hear_channel(arrived, &mut packet.to_vec())
                }
                Arrival::Unicast(packet) => {
                    download.note_unicast(arrived, packet.len());
                    match link.take(now, packet) {
                        Some(News::Connected) => download.connected(now),
                        Some(News::Refused) => checks.silence.answered(index, now),
                        Some(News::Lost) => download.disconnected(),
                        None => {}
                    }
                }
            }
        }
        if let Some((_, connection)) = link.current.as_mut().filter(|_| woken) {
            if let Some((latest, least)) = connection.round_trip {
                download.note_round_trip(latest, least);
            }
            let mut fault = None;
            let read = connection.read::<Notice>(MAX_NOTICE_LEN, &mut |message| {
                if let Message::Own(notice) = &message {
                    checks.trace(now, format_args!("console {index} hears {notice:?}"));
                }
                fault =
                    fault.take().or(download.hear_edge(now, message).err().map(|e| e.to_string()));
            });
            if let Some(why) = fault.or(read.err().map(|error| error.to_string())) {
                checks.record(Err(Breach::Misunderstood { console: index, why }));
            }
        }
        if link.has_failed(now) {
            checks.trace(now, format_args!("console {index} gives up on its edge"));
            link.lose(now);
            download.disconnected();
        }
        woken
    }

    fn obey(&mut self, process: &mut Process, around: &mut Surroundings<'_>) {
        let (Process { download, link, .. }, now, index) = (process, around.now, self.index);
        let (checks, line) = (&mut around.checks, &mut around.network.lines[index]);
        while let Some(output) = download.poll() {
            if !matches!(output, Output::Event(Event::Progress(_) | Event::Key { .. })) {
                checks.trace(now, format_args!("console {index} {output:?}"));
            }
            match output {
                Output::Join(group, sources) => {
                    line.join(now, v4(group.ip()), sources.into_iter().map(v4).collect());
                }
                Output::Leave(group) => line.leave(now, |joined| joined == group.ip()),
                Output::Opened(layout) => {
                    let empty = BlockSet::empty(layout.blocks());
                    download.resume(self.stored.get_or_insert(empty).clone());
                }
                Output::Block(block) => {
                    let mut bytes = block.data().to_vec();
                    bytes[0] ^= u8::from(around.scenario.sabotage == Some(Sabotage::WrongByte));
                    checks.delivered(
                        now,
                        index,
                        block.layout().block_range(block.index()).start,
                        &bytes,
                    );
                    self.stored.as_mut().expect("the object was opened").insert(block.index());
                    download.recycle(block);
                }
                Output::Event(Event::Progress(_)) => link.dialer.served(),
                Output::Event(Event::Refused { retry_after, .. }) => {
                    checks.silence.answered(index, now + retry_after.unwrap_or_default());
                }
                Output::Event(_) => {}
                Output::Finished(Ok(_)) => {}
                Output::Finished(Err(Failure::Refused(Refusal::Revoked)))
                    if checks.lockout.is_revoked(index) =>
                {
                    self.fate = Some(Fate::Revoked);
                }
                Output::Finished(Err(reason)) => {
                    checks.record(Err(Breach::Misunderstood {
                        console: index,
                        why: format!("{reason:?}"),
                    }));
                }
            }
        }
        while let Some(command) = download.poll_command() {
            match command {
                Command::Send(message) => link.tell(now, &message),
                Command::LearnEdges(edges) => link.dialer.learn(&edges),
                Command::HangUp(retry_after) => link.hang_up(now, retry_after),
            }
        }
    }
}
