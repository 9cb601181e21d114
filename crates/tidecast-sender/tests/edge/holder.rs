//! A console that has only a key pass.

use std::net::IpAddr;

use tidecast_sender::PassAnswer;
use tidecast_wire::frame::Frame;
use tidecast_wire::key_pass::{Ask, Errand, KeyPass, Reply, TokenPiece};
use tidecast_wire::message::{MAX_NOTICE_LEN, Message, Notice, Request, ToConsole, ToEdge};

use crate::moment;
use crate::test_shard::{TestShard, console_address};

#[derive(Clone)]
pub struct Holder {
    pub pass: KeyPass,
    /// When it got that, by the edges' wall clock.
    pub since: u64,
    pub address: IpAddr,
    pub download: u32,
    pub channel: Option<u16>,
    serial: u32,
}

/// An answer's messages.
#[derive(Debug, Default)]
pub struct Answered {
    pub keys: Vec<u64>,
    pub notices: Vec<Notice>,
}

impl Holder {
    /// The last console to which an edge gave a pass.
    pub fn of(shard: &TestShard) -> Self {
        let (pass, since) =
            (shard.transcript.key_pass.clone().unwrap(), shard.transcript.wall_clock);
        let address = console_address(0).ip();
        Self { pass, since, address, download: 0, channel: Some(0), serial: 0 }
    }

    pub fn request(&mut self, second: u64, errand: Errand, said: &[Request]) -> (Vec<u8>, Reply) {
        let mut messages = Vec::new();
        said.iter().for_each(|it| ToEdge::Own(it.clone()).encode(&mut messages));
        self.serial += 1;
        let Self { download, serial, channel, .. } = *self;
        let age = (second - self.since) as u16;
        self.pass.request(&Ask { download, serial, age, errand, channel, messages }, [0; 3])
    }

    /// Shows its pass, and keeps any next one. `None` stands for the answer to a probe.
    pub fn show(
        &mut self,
        shard: &mut TestShard,
        errand: Errand,
        said: &[Request],
    ) -> Option<Answered> {
        let request = self.request(shard.transcript.wall_clock, errand, said);
        let answered = deliver(shard, self.address, &request)?;
        for notice in &answered.notices {
            if let Notice::KeyPass(next) = notice {
                (self.pass, self.since) = (next.clone(), shard.transcript.wall_clock);
            }
        }
        Some(answered)
    }

    /// Shows a token in as many pieces as that takes, and returns the last answer.
    pub fn show_token(&mut self, shard: &mut TestShard, token: &str) -> Option<Answered> {
        let (mut answer, room) = (None, self.pass.room_for_token());
        for (nth, bytes) in token.as_bytes().chunks(room).enumerate() {
            shard.run_until(shard.edge.now.0.as_millis() as u64 + 300);
            let (length, offset) = (token.len() as u16, (nth * room) as u16);
            answer = self.show(
                shard,
                Errand::Token(TokenPiece { length, offset, bytes: bytes.into() }),
                &[],
            );
        }
        answer
    }
}

/// Has an edge answer a request that comes from an address.
pub fn deliver(
    shard: &mut TestShard,
    from: IpAddr,
    (request, reply): &(Vec<u8>, Reply),
) -> Option<Answered> {
    let TestShard { edge, session_tables: [table, _], transcript, .. } = shard;
    let moment = moment(edge.now, &edge.catalogue);
    let datagram = match table.answer_pass(moment, (from, request), &mut edge.store, transcript) {
        PassAnswer::Sealed { datagram, .. } => datagram,
        PassAnswer::AsProbe => return None,
        PassAnswer::None => return Some(Answered::default()),
    };
    assert!(datagram.len() <= request.len());
    let (bytes, mut answered) = (reply.open(&datagram).unwrap().1, Answered::default());
    let mut messages = &bytes[..];
    while let Some(message) = ToConsole::decode(&mut messages, MAX_NOTICE_LEN).unwrap() {
        match message {
            Message::Draft(Frame::Key(key)) => answered.keys.push(key.sequence),
            Message::Own(notice) => answered.notices.push(notice),
            _ => {}
        }
    }
    Some(answered)
}
