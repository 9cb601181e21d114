//! What an operator knows of a scenario's network. It has nothing of crowds' homes, or of events.

use std::collections::BTreeSet;
use std::path::Path;

use tidecast_fabric::{Fabric, edge_address};
use tidecast_report::Scenario;
use tidecast_trust::RelayConfig;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::Name;
use tidecast_wire::network_map::{
    Description, Link, LinkIndex, MAX_LINK_NAME, NetworkMap, Prefix, Relay,
};

use crate::error::{Error, cannot};
use crate::relays;

/// The tree of links with their configured rates, the addresses below each, and the lines on sale.
pub(crate) fn network_map(scenario: &Scenario, fabric: &Fabric) -> Result<NetworkMap, Error> {
    let links = names(scenario).into_iter().zip(&fabric.topology.links).enumerate();
    let links = links.map(|(index, (name, link))| {
        let prefix = fabric.prefix_of_link(index);
        Link {
            name,
            parent: link.parent.map(|parent| parent as LinkIndex),
            rate_bps: link.rate_bps,
            prefixes: Vec::from_iter(
                prefix.map(|(first, length)| Prefix::new_assert(first.into(), length)),
            ),
            multicast: true,
            lower_effort: link.lower_effort,
        }
    });
    let Provider { slowest_line_bps, fastest_line_bps, .. } = scenario.provider();
    let description = Description { slowest_line_bps, fastest_line_bps, links: links.collect() };
    description.try_into().map_err(cannot("describe the links to the fleet"))
}

/// The same map with the scenario's repeaters, and its relays, whose keys are in `bundle`.
pub(crate) fn with_relays(
    map: NetworkMap,
    scenario: &Scenario,
    bundle: &Path,
) -> Result<NetworkMap, Error> {
    let relay = |index: usize| {
        let config = RelayConfig::load(relays::config_path(bundle, index))?;
        let (relay, key) = (&scenario.relays[index], config.identity()?.key);
        let link = scenario.index_of(relay.under) as LinkIndex;
        Ok(Relay {
            name: relays::name(index),
            link,
            address: config.listen,
            rate_bps: relay.rate_bps,
            key,
            title_prefix: relay.title_prefix.clone(),
            ipv6_address: None,
            origin: None,
        })
    };
    let repeater = |index: usize| {
        let link = scenario.index_of(scenario.relays[index].under) as LinkIndex;
        (link, edge_address(usize::from(scenario.fleet.edges) + index))
    };
    let (repeaters, relays): (Vec<_>, _) =
        (0..scenario.relays.len()).partition(|index| scenario.relays[*index].is_repeater);
    let relays = relays.into_iter().map(relay).collect::<Result<_, Error>>()?;
    let map = map.with_repeaters(repeaters.into_iter().map(repeater).collect());
    let map = map.map_err(cannot("describe the repeaters to the fleet"))?;
    map.with_relays(relays).map_err(cannot("describe the relays to the fleet"))
}

/// A copy whose name is too long for a map, or is another's, goes by its number. No scenario's name has a slash.
fn names(scenario: &Scenario) -> Vec<Name> {
    let mut taken = BTreeSet::new();
    let name = |(index, copy)| {
        let name = scenario.name_of(copy);
        let fits = name.len() <= MAX_LINK_NAME && taken.insert(name.clone());
        if fits { name } else { format!("link/{index}") }
            .try_into()
            .expect("it is short and printable")
    };
    scenario.copies().enumerate().map(name).collect()
}

#[cfg(test)]
mod tests {
    use tidecast_report::Population;

    use super::*;
    use crate::fabric::lay_out;
    use crate::hosts::Hosts;

    #[test]
    fn the_map_has_each_copy_and_depends_on_no_home_or_event() {
        let map = |text: &str| {
            let scenario = Scenario::parse(text, &[]).unwrap();
            let fabric = lay_out(&scenario, &Population::new(&scenario), &Hosts::alone(1).unwrap());
            network_map(&scenario, &fabric).unwrap()
        };
        let text = include_str!("../../../../scenarios/real-morning.toml");
        let morning = map(text);
        let links = &morning.description().links;
        assert_eq!((links.len(), morning.access_links().count()), (25, 20));
        let path = morning
            .path(morning.link_of(links[23].prefixes[0].addr()))
            .map(|link| morning.link(link));
        assert_eq!(
            Vec::from_iter(path.map(|link| (link.name.as_str(), link.rate_bps / 1_000_000))),
            [("village.2", 120), ("metro.2", 1200), ("backbone", 2000)]
        );
        let slowed = "[[event]]\nat = '1s'\ndo = 'rate'\nlink = 'metro'\nfactor = 0.5\n[expect]";
        assert_eq!(
            map(&text.replace("multicast = false", "mtu = 1280").replace("[expect]", slowed)),
            morning
        );
        let long = map(&text.replace("village", &"v".repeat(100)));
        assert_eq!(long.link(23).name.as_str(), "link/23");
    }
}
