//! An edge that runs on while the fleet loses a publish, so that another title takes its number.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::split_layer_id;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::Request;
use tidecast_wire::packet::channel_id_of;
use tidecast_wire::proof::lone_block_hash;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::secret::Secret;
use tidecast_wire::studio::Studio;

use crate::test_shard::{TestShard, Told};
use crate::{LINE_BPS, Store, room_for, title_name};

#[test]
fn nothing_of_a_lost_title_is_served_for_the_one_that_takes_its_number() {
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut shard = TestShard::new(room_for(4));
        shard.transcript.max_channels = Some(4);
        shard.enrol(0);
        shard.report(0, 3);
        let lost_at = rng.random_range(100..1900);
        shard.run_until(lost_at);

        // The name and the bytes may each be the same again, and there may be more channels.
        let (name, object) = (rng.random_range(0..2), vec![rng.random_range(7..9); 64 << 14]);
        let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 14).unwrap();
        let mut plan = shard.title().plan.clone();
        if rng.random() {
            plan.add_sweeps(&layout, [LINE_BPS; 3]);
        }
        let title = Arc::new(Title::new(layout, plan, Secret::new(rng.random())));
        shard.edge.catalogue.titles = [(title_name(name), title.clone())].into();
        shard.edge.store = Store::of(&layout, &object);

        let refusal = [Refusal::Filling, Refusal::UnknownTitle][name];
        assert_eq!(shard.report(0, 3), [Told::Refused(refusal)], "seed {seed}");
        shard.run_until(lost_at + 200);
        shard.edge.output.packets.clear();
        assert_eq!(shard.hello_for(name, 2, "next"), Told::Offer);
        assert_eq!(shard.transcript.offer.take().unwrap().layout, layout, "seed {seed}");
        let channel = Descriptor::new(&title, 0).channel_id();
        shard.say(2, Request::Join(0));
        assert_eq!(shard.transcript.channel, Some(channel), "seed {seed}");
        shard.report(2, 3);
        shard.run_until(lost_at + 1000);
        let sent = std::mem::take(&mut shard.edge.output.packets);
        let is_right = |bytes| split_layer_id(channel_id_of(bytes).unwrap()).0 == channel;
        assert!(!sent.is_empty() && sent.iter().all(|it| is_right(&it.bytes)), "seed {seed}");
        let nonces =
            std::collections::BTreeSet::from_iter(sent.iter().map(|it| (it.layer, it.number)));
        assert_eq!(nonces.len(), sent.len(), "seed {seed}");
        assert_ne!(
            shard.say(2, Request::Join(title.plan.channels.len() as u16 - 1)),
            [Told::Refused(Refusal::Misbehaved)]
        );
    }
}

/// The edge never sees the withdrawal between the two publishes.
#[test]
fn a_title_that_returns_with_another_copy_is_read_from_that() {
    let mut shard = TestShard::new(room_for(4));
    shard.enrol(0);
    shard.report(0, 3);
    shard.run_until(500);
    shard.title().studio = Some(Studio::without_id("hawk").into());
    assert_eq!(shard.report(0, 3), [Told::Refused(Refusal::Filling)]);
    shard.run_until(700);

    shard.edge.store.read_from.clear();
    shard.edge.output.packets.clear();
    shard.enrol(2);
    shard.report(2, 3);
    shard.say(2, Request::Fetch(vec![0]));
    let told = shard.run_until(1700);
    assert!(told.contains(&(2, Told::Block)) && !shard.edge.output.packets.is_empty());
    let copy = shard.title().copy();
    assert_eq!(shard.edge.store.read_from, [copy]);
}
