//! Gives a member its next key for its key pass, with no connection.
//!
//! A pass gets a key only if a session with the same identity would. Any other gets no answer: its
//! console hears why from the edge that it next connects to.

use std::net::IpAddr;
use std::sync::Arc;

use tidecast_wire::catalogue::{LayerIndex, Stack, Title};
use tidecast_wire::key_pass::{KeyPass, KeyRequest, RENEWALS, Seat};
use tidecast_wire::message::{Notice, ToConsole};
use tidecast_wire::refusal::Refusal;

use super::SessionTable;
use crate::base::moment::Moment;
use crate::sessions::admission::{in_service, released, standing};
use crate::sessions::connections::{Connections, Tell};
use crate::sessions::grants::{current_and_coming, tell_sources};
use crate::sessions::identity::Identity;

impl SessionTable {
    /// The encoded messages that answer a request: one epoch's key, the sources and the next pass.
    pub fn answer_pass(
        &mut self,
        moment: Moment<'_>,
        (from, request): (IpAddr, &KeyRequest),
        connections: &dyn Connections,
    ) -> Option<Vec<u8>> {
        let KeyRequest { terms, ask, reply } = request;
        self.passes.afford(moment.now, reply.mark(), from).then_some(())?;
        let title = self.title_of_pass(moment, request, connections).ok()?;
        let epoch = current_and_coming(moment).find(|it| it.sequence > ask.has);
        let epoch = epoch.filter(|it| it.sequence <= terms.since + RENEWALS)?;
        let Seat { channel, open_layers, is_added_ipv6 } = terms.seat;
        title.plan.channels.get(usize::from(channel))?;
        let stack = if is_added_ipv6 { Stack::AddedIpv6 } else { Stack::Main };

        let mut messages = Vec::new();
        let tell: Tell<'_> = &mut |message| message.encode(&mut messages);
        let (sequence, start, end) = (epoch.sequence, epoch.start, epoch.end);
        tell(ToConsole::Own(Notice::Epoch { sequence, start, end }));
        self.keyring(title).send_key(channel, epoch, tell);
        tell_sources(channel, self.fleet_view.sources.get(&title.number)?.of(channel, stack), tell);
        tell(ToConsole::Own(Notice::KeyPass(KeyPass::new(terms, epoch))));

        let layers = ask.layers.min(open_layers).min(title.plan.layers.len() as LayerIndex);
        let until = moment.now + (end - moment.fleet_now?);
        self.passes.want((title, channel, layers), until, &self.shared);
        Some(messages)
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
