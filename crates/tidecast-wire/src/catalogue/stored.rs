//! Reads titles as any release stored them.
//!
//! Before packet format 2, a title had stripes in place of a plan. Each edge gives such a title a
//! plan as it reads it, so the result must depend on nothing but the title, and must never change.

use std::net::IpAddr;
use std::sync::Arc;

use serde::Deserialize;

use super::layers::LINE_SHARE;
use super::{Plan, Title};
use crate::layout::Layout;
use crate::secret::Secret;
use crate::studio::Studio;

/// The fastest stripe ran at a quarter of the fastest line or more, unless links had no room.
const LINE_OVER_STRIPE: u64 = 4;

#[derive(Deserialize)]
pub(super) struct StoredTitle {
    number: u32,
    layout: Layout,
    plan: Option<Plan>,
    stripes: Option<Vec<Stripe>>,
    incarnation: Secret,
    reference: [u8; 32],
    first_group: Option<IpAddr>,
    release_at: Option<u64>,
    withdrawn: bool,
    studio: Option<Arc<Studio>>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the log's reader refuses any field that is not named")]
struct Stripe {
    first_block: u32,
    blocks: u32,
    rate_bps: u64,
    tier: u8,
}

impl TryFrom<StoredTitle> for Title {
    type Error = &'static str;

    fn try_from(stored: StoredTitle) -> Result<Self, Self::Error> {
        let StoredTitle { number, layout, incarnation, first_group, release_at, withdrawn, .. } =
            stored;
        let (plan, reference) = match (stored.plan, stored.stripes) {
            (Some(plan), None) => (plan, stored.reference),
            (None, Some(stripes)) => {
                let rates_bps: Vec<_> = stripes.iter().map(|stripe| stripe.rate_bps).collect();
                let plan = Plan::in_place_of_stripes(&layout, &rates_bps);
                let reference = crate::packet::reference_digest(&layout, &plan);
                (plan, reference)
            }
            _ => return Err("a title has either a plan or stripes"),
        };
        Ok(Self {
            number: number.into(),
            layout,
            plan,
            incarnation,
            reference,
            first_group,
            release_at,
            withdrawn,
            studio: stored.studio,
        })
    }
}

impl Plan {
    /// The plan for a title that was published with stripes of these rates.
    ///
    /// The rates bound the lines that it was planned for. It gets no more layers than it had
    /// stripes, which keeps it within its groups and within any limit that the operator set.
    pub fn in_place_of_stripes(layout: &Layout, rates_bps: &[u64]) -> Self {
        let (Some(&slowest), Some(&fastest)) = (rates_bps.iter().min(), rates_bps.iter().max())
        else {
            return Self::default();
        };
        let total = rates_bps.iter().copied().fold(0, u64::saturating_add);
        let line = |bps: u64| (bps as f64 / LINE_SHARE) as u64;
        let lines_bps = line(slowest)..=line(total.min(fastest.saturating_mul(LINE_OVER_STRIPE)));
        let is_large = layout.length() > 1_000_000_000 && *lines_bps.end() > 150_000_000;
        let mut plan = Self::of_one_channel(layout, lines_bps, Some(rates_bps.len() as u32));
        if is_large && rates_bps.len() >= 3 * plan.layers.len() {
            plan.add_parts(&[85, 100]);
        }
        plan
    }
}
