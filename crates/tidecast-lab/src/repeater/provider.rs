//! The process of a repeater that is in the map.

use std::net::SocketAddr;
use std::path::Path;
use std::{fs, io, thread};

use serde::{Deserialize, Serialize};
use tidecast_amt::Replicator;
use tidecast_fabric::{AttachedSocket, FabricSockets};
use tidecast_net::{Network, Sockets, Waker, now};

use super::copier::Copier;
use crate::error::{At, Error, cannot};

#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub address: SocketAddr,
    pub serving: Network,
    pub upstream: Network,
}

pub(crate) fn main(path: &Path) -> Result<(), Error> {
    let setup = postcard::from_bytes(&fs::read(path).at(path)?);
    run(&setup.map_err(cannot("read a repeater's networks"))?).to("run a repeater")
}

fn run(Setup { address, serving, upstream }: &Setup) -> io::Result<()> {
    let mut homes = FabricSockets.edge(serving, *address, 1)?.remove(0);
    let (mut upstream, waker) = (AttachedSocket::console(upstream)?, Waker::new()?);
    let (mut copier, mut answers, mut due) = (Copier::new(address.ip()), Vec::new(), now());
    loop {
        due = now().max(due + Replicator::TICK);
        thread::sleep(due - now());
        homes.receive(due, &mut |message| {
            answers.extend(copier.answer(message.from, message.bytes).map(|it| (message.from, it)));
        })?;
        answers.drain(..).for_each(|(to, answer)| homes.send(to, &answer, 0));
        copier.follow_tunnels(&mut upstream)?;
        upstream.receive_with_groups(&waker, due, &mut |group, datagram| {
            group.into_iter().for_each(|group| copier.receive(group.into(), &datagram));
        })?;
        copier.tick(due, |to, message| homes.send(to, message, 0));
        homes.flush();
    }
}
