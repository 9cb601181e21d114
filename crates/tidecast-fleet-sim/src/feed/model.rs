//! What a read of the feed may say: for each home, the link of no command that began before a confirmed one.
//!
//! Each command puts its homes on a link that is named by its number.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::network_map::{AddressLines, AddressTable, Feed};
use tidecast_wire::time::Time;

use crate::checks::Breach;

pub const HOMES: usize = 6;

#[derive(Default)]
pub struct Model {
    commands: Vec<Command>,
    pub reads: u64,
}

struct Command {
    homes: Vec<usize>,
    began: Time,
    /// It began by this time at the latest.
    ticketed: Option<Time>,
    confirmed: Option<Time>,
    /// Whether a fault beyond the promise may have lost it.
    is_excused: bool,
}

impl Command {
    fn is_binding(&self) -> bool {
        self.confirmed.is_some() && !self.is_excused
    }
}

impl Model {
    /// Returns the command's number and its table.
    pub fn begin(&mut self, homes: Vec<usize>, now: Time) -> (usize, Arc<AddressTable>) {
        let (number, mut lines) = (self.commands.len(), AddressLines::default());
        for home in &homes {
            let line = (*home as u32, address_of(*home).into(), Some(&*number.to_string()));
            lines
                .add(line, |name| Ok(name.parse().expect("it is a name")))
                .expect("it is a prefix");
        }
        self.commands.push(Command {
            homes,
            began: now,
            ticketed: None,
            confirmed: None,
            is_excused: false,
        });
        (number, lines.finish(drop).into())
    }

    pub fn note_ticket(&mut self, number: usize, now: Time) {
        self.commands[number].ticketed = Some(now);
    }

    /// Takes each command that may still act to be as late as any other.
    pub fn forget_order(&mut self) {
        let open =
            self.commands.iter_mut().filter(|it| it.confirmed.is_none() && it.ticketed.is_some());
        open.for_each(|it| it.ticketed = Some(Time(Duration::MAX)));
    }

    pub fn note_confirmed(&mut self, number: usize, now: Time) {
        self.commands[number].confirmed = Some(now);
    }

    pub fn confirmed(&self) -> u64 {
        self.commands.iter().filter(|it| it.confirmed.is_some()).count() as u64
    }

    /// Checks what a read gave that began at this time.
    pub fn check(&mut self, feed: &Feed, began: Time) -> Result<(), Breach> {
        self.reads += 1;
        let is_binding = |it: &Command| it.is_binding() && it.confirmed < Some(began);
        let mut binding = self.commands.iter().enumerate().filter(|(_, it)| is_binding(it));
        let found = commands_in(feed);
        match binding.rfind(|(number, _)| !self.is_kept(*number, &found)) {
            Some((number, Command { homes, .. })) => Err(Breach::LostFeed(format!(
                "command {number} moved the homes {homes:?}, and a read at {:?} has those of {found:?}",
                began.0
            ))),
            None => Ok(()),
        }
    }

    /// Excuses every command so far, unless it is confirmed and the feeds that have kept it are `enough`.
    pub fn excuse(&mut self, feeds: &[&Feed], is_enough: impl Fn(&[bool]) -> bool) {
        let found = Vec::from_iter(feeds.iter().map(|feed| commands_in(feed)));
        for number in (0..self.commands.len()).rev() {
            let has = Vec::from_iter(found.iter().map(|it| self.is_built_on(number, it)));
            let command = &mut self.commands[number];
            command.is_excused |= command.confirmed.is_none() || !is_enough(&has);
        }
    }

    /// Whether a feed has kept a command, and not merely by way of one that may yet fail.
    fn is_built_on(&self, number: usize, found: &[Option<usize>; HOMES]) -> bool {
        let firm = found
            .map(|it| it.filter(|other| *other == number || self.commands[*other].is_binding()));
        self.is_kept(number, &firm)
    }

    /// Whether each of a command's homes is where it put them, or where one did that may have begun later.
    fn is_kept(&self, number: usize, found: &[Option<usize>; HOMES]) -> bool {
        let command = &self.commands[number];
        let is_as_late = |other: usize| self.commands[other].ticketed >= Some(command.began);
        command.homes.iter().all(|home| found[*home].is_some_and(is_as_late))
    }
}

/// The command that each home is placed by.
pub fn commands_in(feed: &Feed) -> [Option<usize>; HOMES] {
    std::array::from_fn(|home| feed.name_of(address_of(home))?.as_str().parse().ok())
}

fn address_of(home: usize) -> IpAddr {
    Ipv4Addr::new(10, 0, 0, home as u8).into()
}
