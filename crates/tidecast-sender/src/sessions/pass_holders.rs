//! What a shard keeps for the holders of key passes: their layers on each link, and a limit on answers.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidecast_wire::catalogue::{LayerIndex, Stack, Title};
use tidecast_wire::code::HashList;
use tidecast_wire::ids::{ChannelIndex, Name};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;
use tidecast_wire::title_id::TitleId;

use crate::base::blocks::{Blocks, Read};
use crate::base::tuning::{PASS_COST, PASS_PACERS, SWEEP};
use crate::channels::shared::SharedState;
use crate::links::{Attachment, Claim, LinkTable, Needs};

/// A hash list that nobody has asked for in this long is let go.
const LIST_KEPT: Duration = Duration::from_secs(30);

/// It does not grow with their number.
pub(super) struct PassHolders {
    /// By title, channel, layers and link, and whether they are on the added IPv6 stack.
    groups: BTreeMap<(TitleId, ChannelIndex, LayerIndex, Name, bool), Group>,
    /// The hash lists that holders are fetching, and when each was last asked for.
    hash_lists: BTreeMap<TitleId, (Read<Arc<HashList>>, Time)>,
    next_review: Time,
    pacers: Vec<Pacer>,
    /// Makes passes that share a pacer here unlikely to share one at another edge.
    salt: u64,
}

/// What a holder has asked for.
pub(super) struct Wish {
    pub title: Arc<Title>,
    pub channel: ChannelIndex,
    pub layers: LayerIndex,
    pub from: (IpAddr, Stack),
}

/// Holders below one link that wish for the same. They count as one member, until their keys have run out.
struct Group {
    wish: Wish,
    attachment: Attachment,
    /// How many layers are kept up for them.
    layers: Option<LayerIndex>,
    until: Time,
}

impl Wish {
    fn needs(&self, links: &LinkTable) -> Needs {
        let lines = links.lines(links.link_of(self.from.0));
        Needs {
            layers: self.layers,
            channels: std::array::from_fn(|at| at == usize::from(self.channel)),
            line_bps: links.map.description().fastest_line_bps,
            claim: Claim::new(None, &self.title.layout, (0, false), lines),
            ..Needs::default()
        }
    }

    fn attach(&self, now: Time, links: &Arc<LinkTable>) -> Attachment {
        Attachment::new(now, links.clone(), self.from, &self.title, self.needs(links))
    }
}

impl Group {
    fn follow_links(&mut self, now: Time, links: &Arc<LinkTable>, shared: &SharedState) {
        match self.attachment.is_in_place(links, self.wish.from.0) {
            true => self.attachment.update(now, self.wish.needs(links)),
            false => self.attachment = self.wish.attach(now, links),
        }
        let open = self.attachment.opening()[usize::from(self.wish.channel)];
        self.set_layers(Some(self.wish.layers.min(open)), shared);
    }

    fn set_layers(&mut self, layers: Option<LayerIndex>, shared: &SharedState) {
        let before = std::mem::replace(&mut self.layers, layers);
        if before != layers {
            shared.demand().move_member((&self.wish.title, self.wish.channel), before, layers);
        }
    }
}

impl PassHolders {
    pub fn new(seed: u64) -> Self {
        let (groups, hash_lists, next_review, pacers) = Default::default();
        Self { groups, hash_lists, next_review, pacers, salt: seed }
    }

    /// Stops counting holders whose keys have run out, and keeps the others to what their links allow.
    pub fn review(&mut self, now: Time, links: &Arc<LinkTable>, shared: &SharedState) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + SWEEP;
        self.hash_lists.retain(|_, (_, asked)| now - *asked < LIST_KEPT);
        for (_, mut group) in self.groups.extract_if(.., |_, it| it.until <= now) {
            group.set_layers(None, shared);
            shared.demand().title(&group.wish.title).receivers -= 1;
        }
        self.groups.values_mut().for_each(|group| group.follow_links(now, links, shared));
    }

    /// Has the channel's sender keep layers up, as it would for one member. Returns that member's place on its links.
    pub fn want(
        &mut self,
        wish: Wish,
        (now, until): (Time, Time),
        links: &Arc<LinkTable>,
        shared: &SharedState,
    ) -> &Attachment {
        let link = links.map.link(links.link_of(wish.from.0)).name.clone();
        let key =
            (wish.title.id(), wish.channel, wish.layers, link, wish.from.1 == Stack::AddedIpv6);
        let group = self.groups.entry(key).or_insert_with(|| {
            shared.demand().title(&wish.title).receivers += 1;
            Group { attachment: wish.attach(now, links), wish, layers: None, until }
        });
        group.until = until.max(group.until);
        group.follow_links(now, links, shared);
        &group.attachment
    }

    /// A title's hash list, once it has been read.
    pub fn hash_list(
        &mut self,
        now: Time,
        title: &Title,
        blocks: &mut dyn Blocks,
    ) -> Option<Arc<HashList>> {
        let begun = self.hash_lists.remove(&title.id());
        let read = begun.map_or_else(|| blocks.read_hashes(&title.copy()), |(read, _)| read);
        let list = match read.poll() {
            Poll::Ready(list) => Some(list?.clone()),
            Poll::Pending => None,
        };
        self.hash_lists.insert(title.id(), (read, now));
        list
    }

    /// Each home has its own allowance, or an onlooker's copies could use up the holder's. A request that `can_wait`
    /// leaves half of it for keys.
    pub fn afford(&mut self, now: Time, (mark, from): (u64, IpAddr), can_wait: bool) -> bool {
        self.pacers.resize(PASS_PACERS, Pacer::default());
        let mut digest = DefaultHasher::new();
        let home = match from.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits() >> 64,
        };
        (self.salt, mark, home).hash(&mut digest);
        let index = digest.finish() as usize % PASS_PACERS;
        let pacer = &mut self.pacers[index];
        (!can_wait || pacer.free_at() <= now - PASS_COST.1 / 2)
            && pacer.try_spend(now, PASS_COST.0, PASS_COST.1)
    }
}
