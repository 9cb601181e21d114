//! The tickets that a key pass brings.

use tidecast_wire::key_pass::Errand;
use tidecast_wire::message::{Measurements, Notice, Request};
use tidecast_wire::relay::{RelayNotice, RelayRequest, Ticket};
use tidecast_wire::token::{Claims, PublicKey, TokenKey, TokenKeys};

use super::{edge_with, named, relay, report};
use crate::holder::Holder;
use crate::test_shard::TestShard;

/// An edge with a relay at the backbone's end, and so many consoles that have had a ticket and a pass, and gone.
fn holders(count: usize) -> (TestShard, Vec<Holder>, Ticket) {
    let (mut shard, key) =
        (edge_with(vec![relay(0, 0, 100)]), TokenKey::from(PublicKey::EdDSA(vec![1; 32])));
    let (id, mut ticket) = (key.id(), None);
    shard.edge.catalogue.token_keys = Some(TokenKeys::from_iter([(id, key)]).into());
    let holder = |console: usize| {
        let token = &*console.to_string().leak();
        shard
            .transcript
            .tokens
            .insert(token, Claims { key: id, ..Claims::unlimited(token.parse().unwrap()) });
        shard.hello(0, token);
        ticket = Some(named(&mut shard, 0)[0].ticket);
        shard.session_tables[0].disconnect(0);
        let mut holder = Holder::of(&shard);
        holder.channel = None;
        holder
    };
    let holders = (0..count).map(holder).collect();
    (shard, holders, ticket.unwrap())
}

fn ticket(shard: &mut TestShard, holder: &mut Holder) -> Option<Ticket> {
    let said = [
        Request::Report(Measurements { missing_blocks: 1, ..Measurements::default() }),
        Request::Relay(RelayRequest::Name { current: None, https: true, by_choice: false }),
    ];
    holder.show(shard, Errand::Tickets, &said)?.notices.iter().find_map(|notice| match notice {
        Notice::Relay(RelayNotice::Named(relays)) => Some(relays.first()?.ticket),
        _ => None,
    })
}

#[test]
fn a_pass_brings_the_ticket_that_a_session_would_get_until_a_ban_or_an_outage() {
    let causes: [fn(&mut TestShard); _] =
        [|it| it.revoke("0"), |it| it.title().withdrawn = true, |it| it.transcript.is_stale = true];
    for cause in causes {
        let (mut shard, mut holders, by_session) = holders(1);
        assert_eq!(ticket(&mut shard, &mut holders[0]), Some(by_session));
        cause(&mut shard);
        assert_eq!(ticket(&mut shard, &mut holders[0]), None);
    }
}

#[test]
fn holders_share_the_link_below_their_relay_one_by_one() {
    let rate_among = |count| {
        let (mut shard, mut holders, _) = holders(count);
        let mut rate_bps = 0;
        for second in 1..4 {
            shard.run_until(1000 * second);
            report(&mut shard, 0, 0);
            holders.iter_mut().for_each(|it| rate_bps = ticket(&mut shard, it).unwrap().rate_bps);
        }
        rate_bps as f64
    };
    let ratio = rate_among(20) / rate_among(80);
    assert!((3.5..4.5).contains(&ratio), "{ratio}");
}
