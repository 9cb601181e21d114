//! The `[provider]` table of a config: a [`Provider`] with its rates spelt in units.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidecast_wire::catalogue::Provider;

use crate::units::Rate;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    slowest_line: Rate,
    fastest_line: Rate,
    backbone: Rate,
    narrowest_link: Rate,
}

pub(crate) fn serialize<S: Serializer>(provider: &Provider, out: S) -> Result<S::Ok, S::Error> {
    Table {
        slowest_line: Rate(provider.slowest_line_bps),
        fastest_line: Rate(provider.fastest_line_bps),
        backbone: Rate(provider.backbone_bps),
        narrowest_link: Rate(provider.narrowest_link_bps),
    }
    .serialize(out)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Provider, D::Error> {
    Table::deserialize(input).map(|table| Provider {
        slowest_line_bps: table.slowest_line.0,
        fastest_line_bps: table.fastest_line.0,
        backbone_bps: table.backbone.0,
        narrowest_link_bps: table.narrowest_link.0,
    })
}

pub(crate) fn check(provider: &Provider) -> Result<(), String> {
    if [provider.slowest_line_bps, provider.backbone_bps, provider.narrowest_link_bps].contains(&0)
    {
        return Err("the provider's rates must be above 0".into());
    }
    if provider.slowest_line_bps > provider.fastest_line_bps {
        return Err("the slowest line is faster than the fastest line".into());
    }
    Ok(())
}

/// Edges add up their consoles' rates in 64 bits. This is only for new input, as what is stored must open.
pub(crate) fn check_fastest_line(bps: u64) -> Result<(), String> {
    const MOST: Rate = Rate(1_000_000_000_000);
    if Rate(bps) > MOST {
        return Err(format!("the fastest line is one home's, and can't be above {MOST}"));
    }
    Ok(())
}
