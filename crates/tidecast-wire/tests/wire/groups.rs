use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use proptest::prelude::*;
use tidecast_wire::catalogue::groups::{GroupError, GroupRange, channel_group, layer_group};
use tidecast_wire::catalogue::{MAX_LAYERS, Plan, Title};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::secret::Secret;

const SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

fn title(channels: usize, first_group: Option<IpAddr>) -> Title {
    let plan = Plan {
        dwell_ms: None,
        short_dwell: None,
        layers: vec![1; MAX_LAYERS],
        channels: std::iter::repeat_n(0..1, channels).collect(),
    };
    let layout = Layout::new(ObjectId([0; 32]), 1, 14).unwrap();
    Title { first_group, plan, ..Title::new(layout, Plan::default(), Secret::new([1; 32])) }
}

fn groups(title: &Title) -> impl Iterator<Item = IpAddr> {
    let own = (0..title.plan.channels.len() as u16).map(|channel| title.group(channel, SOURCE));
    own.flat_map(|own| {
        let layers =
            (0..MAX_LAYERS as u8).map(move |layer| layer_group((own, 1).into(), layer).ip());
        layers.inspect(move |group| assert_eq!(channel_group(*group), own))
    })
}

#[test]
fn only_a_prefix_of_source_specific_groups_is_a_range() {
    for good in ["232.0.0.0/8", "232.7.1.0/24", "ff35::8000:0/100"] {
        assert_eq!(good.parse::<GroupRange>().unwrap().to_string(), good);
    }
    for bad in
        ["239.0.0.0/8", "232.0.0.0/7", "232.7.0.1/16", "232.7.0.0", "ff3e::/64", "ff0e::/112"]
    {
        assert_eq!(bad.parse::<GroupRange>(), Err(GroupError::NotSourceSpecific(bad.into())));
    }
}

#[test]
fn titles_start_at_random_places() {
    for source in [SOURCE, "::1".parse().unwrap()] {
        let place = |random| GroupRange::of_family(source).place(3, [], random).unwrap();
        assert_eq!((0..50).map(|n| place(n * 7919)).collect::<BTreeSet<_>>().len(), 50);
    }
}

#[test]
fn a_full_range_is_an_error_until_a_title_is_withdrawn() {
    let range: GroupRange = "232.7.2.0/26".parse().unwrap();
    let mut other = title(3, range.place(3, [], 9).ok());
    assert_eq!(range.place(3, [&other], 9), Err(GroupError::Full(range, 48)));
    other.withdrawn = true;
    assert!(range.place(3, [&other], 9).is_ok());
}

#[test]
fn no_two_titles_of_a_full_log_share_an_ipv6_group() {
    let (title, ipv6) = (title(3, None), "::1".parse().unwrap());
    let groups = (0..1 << 16)
        .map(|number: u32| Title { number: number.into(), ..title.clone() }.group(0, ipv6));
    assert_eq!(BTreeSet::from_iter(groups).len(), 1 << 16);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, ..crate::seeded() })]

    /// The first title has its place by number, in the same range.
    #[test]
    fn titles_share_no_group_and_use_none_that_is_flooded(
        wanted in prop::collection::vec((1..=3usize, any::<u64>()), 120),
    ) {
        let range: GroupRange = "232.0.0.0/20".parse().unwrap();
        let mut titles = vec![title(3, None)];
        for (channels, random) in wanted {
            if let Ok(first) = range.place(channels, &titles, random) {
                titles.push(title(channels, Some(first)));
            }
        }
        let all: Vec<_> = titles.iter().flat_map(groups).collect();
        let allowed = IpAddr::from([232, 0, 2, 0])..=IpAddr::from([232, 0, 15, 255]);
        prop_assert!(titles.len() > 2 && all.iter().all(|group| allowed.contains(group)));
        prop_assert_eq!(all.iter().collect::<BTreeSet<_>>().len(), all.len());
    }
}
