//! Opens a request by a key pass, if the edge is current and has the key that sealed it.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::key_pass::KeyRequest;

use super::SessionTable;
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;
use crate::sessions::admission::in_service;
use crate::sessions::connections::Connections;
use crate::sessions::pass_holders::{Call, PassAnswer};
use crate::sessions::session::Context;

impl SessionTable {
    /// Answers a datagram that starts like a request by a pass.
    pub fn answer_pass(
        &mut self,
        moment: Moment<'_>,
        (from, datagram): (IpAddr, &[u8]),
        blocks: &mut dyn Blocks,
        connections: &dyn Connections,
    ) -> PassAnswer {
        let (Ok(()), Some(fleet_now)) =
            (in_service(moment, &self.fleet_view, connections), moment.fleet_now)
        else {
            return PassAnswer::AsProbe;
        };
        let time = connections.time_of_day();
        let Self { shared, fleet_view, sealing_keys, strain, holders, keyrings, .. } = self;
        let context = Context { moment, shared, fleet_view, strain: *strain, time, sealing_keys };
        let keys = sealing_keys.iter().filter(|key| key.is_good(moment.catalogue, time));
        let Some(request) = &KeyRequest::open(datagram, keys, time.earliest) else {
            return PassAnswer::AsProbe;
        };
        let call = Call { request, from: from.to_canonical(), context, connections };
        holders.answer(call, fleet_now, keyrings, blocks)
    }

    /// Follows the fleet's keys and the holders' links, `elapsed` after the last call.
    pub(super) fn review_passes(
        &mut self,
        moment: Moment<'_>,
        elapsed: Duration,
        connections: &dyn Connections,
    ) {
        let time = connections.time_of_day();
        self.sealing_keys = match in_service(moment, &self.fleet_view, connections) {
            Ok(()) => {
                self.shared.pass_keys.review(moment.catalogue, time);
                self.shared.pass_keys.all()
            }
            Err(_) => Arc::default(),
        };
        let Self { shared, fleet_view, sealing_keys, strain, holders, .. } = self;
        let context = Context { moment, shared, fleet_view, strain: *strain, time, sealing_keys };
        holders.sweep(elapsed, context);
    }
}
