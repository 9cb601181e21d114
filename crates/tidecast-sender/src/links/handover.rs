//! On a crowded link, opens a layer only once those that make room for it have left the link.
//!
//! A closed layer flows until its members' leaves take effect, which can be two seconds. A link that
//! carried both the old layers and the new would overflow, and that would read as less room.

use tidecast_wire::layer_set::LayerSet;

use super::title_cost::Demand;

/// One title's layers, as its link goes from one division to the next.
pub(super) struct Change<'a> {
    pub title: &'a Demand,
    /// What is to be open.
    pub chosen: LayerSet,
    /// What has been open until now, or may still be flowing.
    pub flowing: LayerSet,
}

/// For each title, the chosen layers that must wait if the link is to carry no more than `room_bps`.
pub(super) fn waiting(changes: &[Change<'_>], room_bps: f64) -> Vec<LayerSet> {
    let mut flowing = Vec::from_iter(changes.iter().map(|it| it.flowing));
    let charge = |it: &Change<'_>, layers: LayerSet| it.title.charge(layers & it.title.wanted());
    let mut load_bps: f64 = changes.iter().map(|it| charge(it, it.flowing)).sum();
    let mut new = Vec::new();
    for (place, it) in changes.iter().enumerate() {
        new.extend(it.chosen.without(it.flowing).iter().map(|layer| (layer, place)));
    }
    // A title's layers grow, so lower ones open first and no gap is left that was not chosen.
    new.sort_unstable();
    for (layer, place) in new {
        let (change, more) = (&changes[place], flowing[place].with(layer));
        let added_bps = charge(change, more) - charge(change, flowing[place]);
        let is_next = change.chosen.without(flowing[place]).iter().next() == Some(layer);
        // Its lowest layer keeps a title on channels, and costs next to nothing.
        if is_next && (layer == 0 || added_bps == 0.0 || load_bps + added_bps <= room_bps) {
            (flowing[place], load_bps) = (more, load_bps + added_bps);
        }
    }
    changes.iter().zip(flowing).map(|(it, flowing)| it.chosen.without(flowing)).collect()
}
