//! Gives a member its next key, its next channel or its hash list for its key pass, with no connection.
//!
//! A pass gets a key only if a session with the same identity would. A console that is revoked,
//! or whose title is withdrawn, is told so. Any other is answered as a probe, and hears why from the
//! edge that it next connects to.

use std::net::IpAddr;
use std::sync::Arc;

use tidecast_wire::catalogue::{LayerIndex, Stack, Title};
use tidecast_wire::crowding::LinkAdvice;
use tidecast_wire::key_pass::{Ask, KeyPass, KeyRequest, RENEWALS};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::{ChannelStatus, Notice, ToConsole};
use tidecast_wire::proof::Node;
use tidecast_wire::refusal::Refusal;

use super::SessionTable;
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;
use crate::sessions::admission::{in_service, released, standing};
use crate::sessions::connections::{Connections, Tell};
use crate::sessions::grants::{current_and_coming, tell_sources};
use crate::sessions::identity::Identity;
use crate::sessions::pass_holders::Wish;

/// The most that a message of hashes has before them.
const HASHES_HEAD: usize = 12;

impl SessionTable {
    /// The encoded messages that answer a request: the sources, the next key, the next pass and
    /// the links' status. A join gets every key that a session's would.
    pub fn answer_pass(
        &mut self,
        moment: Moment<'_>,
        (from, request): (IpAddr, &KeyRequest),
        blocks: &mut dyn Blocks,
        connections: &dyn Connections,
    ) -> Option<Result<Vec<u8>, Refusal>> {
        let KeyRequest { terms, ask, reply } = request;
        let Ask { has, layers, channel, hashes_from } = *ask;
        self.passes.afford(moment.now, (reply.mark(), from), hashes_from.is_some()).then_some(())?;
        let title = match self.title_of_pass(moment, request, connections) {
            Ok(title) => title,
            // Its holder may have a later token than the pass was made for, so no token is refused here.
            Err(reason @ (Refusal::Revoked | Refusal::Withdrawn)) => return Some(Err(reason)),
            Err(_) => return None,
        };
        if hashes_from.is_some() {
            return self.answer_with_hashes(moment, (from, request), title, blocks).map(Ok);
        }
        let lacked = current_and_coming(moment)
            .filter(|it| Some(it.sequence) > has && it.sequence <= terms.since + RENEWALS);
        let epochs = Vec::from_iter(lacked.take(if has.is_some() { 1 } else { usize::MAX }));
        // An earlier epoch would seal a pass that is no good.
        let last = epochs.last().filter(|it| it.sequence >= terms.since)?;
        title.plan.channels.get(usize::from(channel))?;
        let open_layers = *terms.seat.open_layers.get(usize::from(channel))?;
        let stack = if terms.seat.is_added_ipv6 { Stack::AddedIpv6 } else { Stack::Main };

        let (mut messages, keyring) = (Vec::new(), self.keyring(title).clone());
        let tell: Tell<'_> = &mut |message| message.encode(&mut messages);
        let sources = self.fleet_view.sources.get(&title.id())?.of(channel, stack);
        match has {
            Some(_) => tell_sources(channel, sources, tell),
            None if sources.is_empty() || open_layers == 0 => return None,
            None => keyring.announce(channel, sources, tell),
        }
        for epoch in &epochs {
            let (sequence, start, end) = (epoch.sequence, epoch.start, epoch.end);
            tell(ToConsole::Own(Notice::Epoch { sequence, start, end }));
            keyring.send_key(channel, epoch, tell);
        }

        let most = title.plan.layers.len() as LayerIndex;
        let wish =
            Wish { title: title.clone(), channel, layers: layers.min(most), from: (from, stack) };
        let (now, at) = (moment.now, moment.fleet_now?);
        let links = self.passes.want(
            wish,
            (now, now + (last.end - at)),
            &self.fleet_view.links,
            &self.shared,
        );
        let status = ChannelStatus {
            at,
            open_layers: links.opening().into_iter().take(terms.seat.open_layers.len()).collect(),
            spare_unicast: false,
            has_relays: false,
            jammed: links.is_jammed(),
            repeaters: links.repeaters().iter().map(|(_, address)| *address).collect(),
            // It can report no trial.
            advice: LinkAdvice { on_trial: LayerSet::NONE, ..links.advice(now) },
        };
        let mut terms = terms.clone();
        terms.seat.open_layers.clone_from(&status.open_layers);
        ToConsole::Own(Notice::KeyPass(KeyPass::new(&terms, last))).encode(&mut messages);
        // Nothing else closes a holder's circuit breaker. A request that is too short for it still gets its key.
        let without_status = messages.len();
        ToConsole::Own(Notice::ChannelStatus(status)).encode(&mut messages);
        if messages.len() > reply.room() {
            messages.truncate(without_status);
        }
        Some(Ok(messages))
    }

    /// A piece of the hash list, and the next pass. Without the list a holder could prove nothing until it had a place.
    fn answer_with_hashes(
        &mut self,
        moment: Moment<'_>,
        (from, KeyRequest { terms, ask, reply }): (IpAddr, &KeyRequest),
        title: &Title,
        blocks: &mut dyn Blocks,
    ) -> Option<Vec<u8>> {
        let renewed = terms.since..=terms.since + RENEWALS;
        let epoch =
            current_and_coming(moment).filter(|it| renewed.contains(&it.sequence)).last()?;
        let (mut messages, mut pass) = (Vec::new(), Vec::new());
        ToConsole::Own(Notice::KeyPass(KeyPass::new(terms, epoch))).encode(&mut pass);
        let (first, list) = (ask.hashes_from?, self.passes.hash_list(moment.now, title, blocks)?);
        let most = reply.room().checked_sub(pass.len() + HASHES_HEAD)? / size_of::<Node>();
        let piece = list.nodes().get(first as usize..)?.chunks(most.max(1)).next()?;
        // Like a handshake, it has no connection to pace it.
        self.afford_handshake(moment.now, from).then_some(())?;
        ToConsole::Hashes { first, bytes: piece.as_flattened() }.encode(&mut messages);
        Some([messages, pass].concat())
    }

    fn title_of_pass<'a>(
        &self,
        moment: Moment<'a>,
        request: &KeyRequest,
        connections: &dyn Connections,
    ) -> Result<&'a Arc<Title>, Refusal> {
        let time = connections.time_of_day();
        in_service(moment, &self.fleet_view, connections)?;
        let identity = Identity::of_key_pass(&request.terms, moment.catalogue)?;
        let title = standing(moment, &self.fleet_view, &identity)?;
        identity.check(moment.catalogue, time)?;
        released(title, &identity, time.earliest).map(|()| title)
    }
}
