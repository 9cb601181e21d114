//! A channel for tests.

use tidecast_wire::ids::ObjectId;
use tidecast_wire::keys::CHANNEL_SUITE;

use super::*;

/// It has had the key of epoch 0 since time 0.
pub fn on_one_layer() -> Channel {
    let (now, outbox) = (Time::default(), &mut Outbox::default());
    let (id, group) = (ChannelId([0; 8]), "232.0.0.0:4434".parse::<SocketAddr>().unwrap());
    let layout = Layout::new(ObjectId([0; 32]), 1 << 20, 14).unwrap();
    let plan = Plan::for_lines(&layout, 1_000_000..=1_000_000, None);
    let announce = frame::Announce {
        channel: id,
        source: group.ip(),
        group,
        cipher_suite: CHANNEL_SUITE.tls_number(),
        header_secret: Secret::new([1; 32]),
        max_rate_kibps: 0,
        max_ack_delay: Duration::ZERO,
        ack_eliciting_threshold: 0,
        reordering_threshold: 0,
        max_authentication_delay: Duration::ZERO,
    };
    let mut channel = Channel::new(layout, &plan, 0, announce, Sources::new(group.ip(), &[]));
    let secret = Secret::new([2; 32]);
    let epoch = Epoch { start: Default::default(), starts: now, ends: now + EPOCH_LENGTH };
    channel.add_key(
        frame::Key { channel: id, sequence: 0, from_packet_number: 0, secret },
        epoch,
        outbox,
    );
    channel.join(now, 0, outbox);
    channel
}
