//! Answers a key pass with what a session would get, and checks it as a connection would be checked.
//!
//! A console that is revoked, or whose title is withdrawn, is told so. Any other that is refused is
//! answered as a probe, and hears why from the edge that it next connects to.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidecast_wire::catalogue::Title;
use tidecast_wire::code::{Detail, HashList};
use tidecast_wire::key_pass::{Errand, KeyPass, KeyRequest, Terms, TokenPiece, title_mark};
use tidecast_wire::message::{Message, Notice, ToConsole};
use tidecast_wire::proof::Node;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::{FleetTime, Time};
use tidecast_wire::title_id::TitleId;
use tidecast_wire::token::token_mark;

use super::admission::{afford_handshake, inside, released, standing};
use super::connections::{Connections, Tell};
use super::identity::Identity;
use super::keyring::{Keyrings, keyring};
use super::pass_pacers::PassPacers;
use super::session::{Context, Session};
use super::token_pieces::TokenPieces;
use super::visits::{Stage, Visit, VisitId, Visits};
use crate::base::blocks::{Blocks, Read};
use crate::base::moment::Moment;
use crate::base::pass_keys::chosen;
use crate::base::tuning::{PASS_RENEWAL, VISIT};

/// The most that a message of hashes has before them.
const HASHES_HEAD: usize = 12;
/// A hash list that nobody has asked for in this long is let go.
const LIST_KEPT: Duration = Duration::from_secs(30);

/// What a request by a pass gets.
#[derive(Debug, PartialEq)]
pub enum PassAnswer {
    /// This datagram, which has these encoded messages.
    Sealed {
        /// It is no longer than the request.
        datagram: Vec<u8>,
        /// What its holder will read.
        messages: Vec<u8>,
    },
    /// The answer to a probe.
    AsProbe,
    /// Nothing, since it asked for nothing.
    None,
}

/// What a shard keeps for the holders of passes.
pub struct PassHolders {
    visits: Visits,
    pacers: PassPacers,
    tokens: TokenPieces,
    /// The hash lists that holders are fetching, and when each was last asked for.
    hash_lists: BTreeMap<TitleId, (Read<Arc<HashList>>, Time)>,
}

/// The messages of an answer. Any that does not fit is left out, so the most needed must come first.
struct Messages {
    bytes: Vec<u8>,
    room: usize,
}

/// A request, and where and when it came.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub request: &'a KeyRequest<'a>,
    pub from: IpAddr,
    pub context: Context<'a>,
    pub connections: &'a dyn Connections,
}

impl Messages {
    fn add(&mut self, message: &ToConsole<'_>) {
        let before = self.bytes.len();
        message.encode(&mut self.bytes);
        if self.bytes.len() > self.room {
            self.bytes.truncate(before);
        }
    }

    fn refuse(&mut self, reason: Refusal) {
        let (retry_after, edges) = Default::default();
        self.add(&ToConsole::Own(Notice::Refused { reason, retry_after, edges, lacks_cpu: None }));
    }
}

impl<'a> Call<'a> {
    fn visit_id(&self) -> VisitId {
        (self.request.ask.download, Some(self.request.terms.console.clone()))
    }

    /// The pass's title, if this identity may be served that now. Nothing is given for a pass without this.
    fn title_for(&self, identity: &Identity) -> Result<&'a Arc<Title>, Refusal> {
        let Context { moment, fleet_view, time, .. } = self.context;
        let title = standing(moment, fleet_view, identity)?;
        inside(moment, identity, self.from)?;
        if title_mark(title) != self.request.terms.title {
            return Err(Refusal::Replaced);
        }
        identity.check(moment.catalogue, time)?;
        released(title, identity, time.earliest).map(|()| title)
    }

    /// The holder, and its title.
    fn holder(&self) -> Result<(Identity, &'a Arc<Title>), Refusal> {
        let identity = Identity::of_key_pass(&self.request.terms, self.context.moment.catalogue)?;
        self.title_for(&identity).map(|title| (identity, title))
    }

    /// A pass that follows from this one. A removed edge may have forged any pass of a key that it had, so those
    /// that follow keep that key, and end with it.
    fn next_pass(&self, terms: &Terms) -> ToConsole<'static> {
        let (Context { moment, sealing_keys, time, .. }, old) = (self.context, self.request.key);
        let choice = chosen(sealing_keys, moment.catalogue, time);
        let key = choice.filter(|_| old.is_current(moment.catalogue)).unwrap_or(old);
        ToConsole::Own(Notice::KeyPass(KeyPass::new(terms, key, time.earliest)))
    }

    fn renew_pass(&self, messages: &mut Messages) {
        if self.context.time.earliest.abs_diff(self.request.made) >= PASS_RENEWAL {
            messages.add(&self.next_pass(&self.request.terms));
        }
    }
}

impl PassHolders {
    pub fn new(seed: u64) -> Self {
        let (visits, tokens, hash_lists) = Default::default();
        Self { visits, pacers: PassPacers::new(seed), tokens, hash_lists }
    }

    pub fn answer(
        &mut self,
        call: Call<'_>,
        fleet_now: FleetTime,
        keyrings: &mut Keyrings,
        blocks: &mut dyn Blocks,
    ) -> PassAnswer {
        let Call { request, from, context: Context { moment, .. }, .. } = call;
        let can_wait = matches!(request.ask.errand, Errand::Hashes(..));
        if !self.pacers.afford_answer(moment.now, (&request.terms, from), can_wait) {
            return PassAnswer::AsProbe;
        }
        let mut messages = Messages { bytes: Vec::new(), room: request.reply.room() };
        let outcome = match &request.ask.errand {
            Errand::Leave => {
                self.leave(call);
                return PassAnswer::None;
            }
            Errand::Token(piece) => self.renew_token(call, piece, &mut messages),
            Errand::Hashes(first, detail) => {
                self.give_hashes(call, (*first, *detail), blocks, &mut messages)
            }
            _ => self.visit(call, keyrings, &mut messages),
        };
        match outcome {
            Ok(()) => {}
            // Its holder may have a later token than the pass was made for, so no token is refused here.
            Err(reason @ (Refusal::Revoked | Refusal::Withdrawn)) => messages.refuse(reason),
            Err(_) => return PassAnswer::AsProbe,
        }
        let datagram = request.reply.seal(fleet_now, &messages.bytes).expect("they had room");
        PassAnswer::Sealed { datagram, messages: messages.bytes }
    }

    pub fn sweep(&mut self, elapsed: Duration, context: Context<'_>) {
        self.hash_lists.retain(|_, (_, asked)| context.moment.now - *asked < LIST_KEPT);
        self.visits.sweep(elapsed, context);
    }

    /// Serves a holder by its session here, or by a new one.
    fn visit(
        &mut self,
        call: Call<'_>,
        keyrings: &mut Keyrings,
        messages: &mut Messages,
    ) -> Result<(), Refusal> {
        let (identity, title) = call.holder()?;
        let (Call { request, from, context, .. }, id) = (call, call.visit_id());
        let (shared, now) = (context.shared, context.moment.now);
        let known = self.visits.take(&id).and_then(|visit| match &visit.stage {
            Stage::Running(it) if it.is_superseded() || it.grants.title().id() != title.id() => {
                visit.end(shared);
                None
            }
            _ => Some(visit),
        });
        // A copy of a request changes nothing, wherever it comes from. It may have overtaken the true one.
        let is_copy = known.as_ref().is_some_and(|visit| request.ask.serial <= visit.serial);
        let is_counted = known.is_some() || shared.stats.pass_holders.get() < shared.most_holders();
        let mut visit = known.unwrap_or_else(|| {
            let room = (&shared.stats.pass_holders, u64::MAX);
            let place =
                shared.holder_places.take(&identity.console, room).expect("it has no limit");
            let keys = (keyring(keyrings, title).clone(), Duration::ZERO);
            let session = Session::new((identity, place, from), keys, None, context, &mut |_| {});
            Visit { stage: Stage::Running(session.into()), serial: 0, until: now }
        });
        let mut outcome = Ok(());
        if let Stage::Running(session) = &mut visit.stage {
            let mut told = Messages { bytes: Vec::new(), room: messages.room };
            let tell: Tell<'_> = &mut |it| _ = is_for_holder(&it).then(|| told.add(&it));
            if !is_copy {
                outcome = session.hear_visit((&request.ask, from), context, tell);
                (visit.serial, visit.until) = (request.ask.serial, visit.until.max(now + VISIT));
            } else if request.ask.serial == visit.serial {
                outcome = session.answer_copy(&request.ask, context, tell);
            }
            let channel =
                request.ask.channel.filter(|it| outcome.is_ok() && session.grants.holds(*it));
            if let Some(channel) = channel
                && let Some(end) =
                    session.give_keys_by_pass((channel, &request.ask.errand), context, tell)
            {
                shared.stats.keys_by_pass.add(1);
                let left = end - context.moment.fleet_now.expect("the edge has a lease");
                visit.until = visit.until.max(now + left);
            }
            messages.bytes = told.bytes;
            // Nothing else closes a holder's circuit breaker.
            session.send_channel_status(context.moment, &mut |status| messages.add(&status));
            session.give_allowance(&mut |allowance| messages.add(&allowance));
        }
        visit.stage = match visit.stage {
            Stage::Running(session) if session.is_complete() => {
                session.end_visit(shared);
                Stage::Finished(shared.stats.intake().made())
            }
            stage => stage,
        };
        match visit.stage {
            Stage::Running(_) => call.renew_pass(messages),
            Stage::Finished(records) if shared.stats.intake().is_kept(records) => {
                messages.add(&ToConsole::Own(Notice::Counted))
            }
            Stage::Finished(_) => {}
        }
        if is_counted {
            self.visits.keep(id, visit)
        } else {
            visit.end(shared)
        }
        outcome
    }

    fn leave(&mut self, call: Call<'_>) {
        match self.visits.take(&call.visit_id()) {
            Some(visit) if call.request.ask.serial > visit.serial => visit.end(call.context.shared),
            Some(visit) => self.visits.keep(call.visit_id(), visit),
            None => {}
        }
    }

    /// Judges another token. The old one may have lapsed, so the pass only shows whose the new one must be. Any
    /// refusal is of the new one, which may be another player's.
    fn renew_token(
        &mut self,
        call: Call<'_>,
        piece: &TokenPiece,
        messages: &mut Messages,
    ) -> Result<(), Refusal> {
        let Call { request: KeyRequest { terms, .. }, from, context, connections } = call;
        let Context { moment: Moment { now, catalogue, .. }, time, .. } = context;
        let token = match self.tokens.add(&call.visit_id(), piece) {
            Ok(token) => token,
            Err(has) => {
                messages.add(&ToConsole::Own(Notice::HasTokenBytes(has)));
                return Ok(());
            }
        };
        self.pacers
            .afford_signature(now, (terms, from))
            .then_some(())
            .ok_or(Refusal::Overloaded)?;
        match Identity::of_renewal(&token, terms, catalogue, connections) {
            Ok(Some(identity)) => {
                let title = call.title_for(&identity)?;
                messages.add(&ToConsole::Own(identity.acceptance(&token, time)));
                let terms = identity.terms(title, catalogue, time);
                terms.inspect(|terms| messages.add(&call.next_pass(terms)));
                identity.give_proof(catalogue, &mut |proof| messages.add(&proof));
            }
            // It may be good for a hello, so there is no verdict on it.
            Ok(None) => {}
            Err(Refusal::Revoked) if catalogue.revoked.contains(&terms.console) => {
                return Err(Refusal::Revoked);
            }
            Err(reason) => {
                let mark = token_mark(&token);
                messages.add(&ToConsole::Own(Notice::RenewalRefused { mark, reason }));
            }
        }
        Ok(())
    }

    /// Gives a piece of the hash list, without which a holder could prove nothing until it had a place.
    fn give_hashes(
        &mut self,
        call: Call<'_>,
        (first, detail): (u32, Detail),
        blocks: &mut dyn Blocks,
        messages: &mut Messages,
    ) -> Result<(), Refusal> {
        let ((_, title), now) = (call.holder()?, call.context.moment.now);
        let list = self.hash_list(now, title, blocks).ok_or(Refusal::Filling)?;
        let most = messages.room.saturating_sub(HASHES_HEAD) / size_of::<Node>();
        let rest = list.nodes_in(detail).get(first as usize..).unwrap_or_default();
        let piece = rest.chunks(most.max(1)).next().ok_or(Refusal::Misbehaved)?;
        // Like a handshake, it has no connection to pace it.
        if !afford_handshake(call.context.fleet_view, now, call.from) {
            return Err(Refusal::Busy);
        }
        messages.add(&ToConsole::Hashes { first, bytes: piece.as_flattened() });
        Ok(())
    }

    /// A title's hash list, once it has been read.
    fn hash_list(
        &mut self,
        now: Time,
        title: &Title,
        blocks: &mut dyn Blocks,
    ) -> Option<Arc<HashList>> {
        let begun = self.hash_lists.remove(&title.id());
        let read = begun.map_or_else(|| blocks.read_hashes(&title.copy()), |(read, _)| read);
        let list = match read.poll() {
            Poll::Ready(list) => Some(list?.clone()),
            Poll::Pending => None,
        };
        self.hash_lists.insert(title.id(), (read, now));
        list
    }
}

/// Whether a session's message goes in an answer. Refusals are about a connection, and the status comes once, at the end.
fn is_for_holder(message: &ToConsole<'_>) -> bool {
    !matches!(message, Message::Own(Notice::Refused { .. } | Notice::ChannelStatus(_)))
}
