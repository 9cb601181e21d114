//! How one map of the network differs from another, in words.

use std::collections::{BTreeMap, BTreeSet};

use tidecast_trust::spell_differences;
use tidecast_wire::network_map::NetworkMap;
use toml::{Table, Value};

/// A line for each link or relay that comes or goes, and for each setting that changes. Order is no change.
pub fn changes(old: &NetworkMap, new: &NetworkMap) -> Vec<String> {
    let [old, new] = spell_differences([old, new]).map(|text| parts(&text));
    let gone = old.keys().filter(|part| !new.contains_key(*part));
    let mut lines = Vec::from_iter(gone.map(|part| format!("Remove {part}")));
    for (part, settings) in &new {
        let Some(before) = old.get(part) else {
            lines.push(format!("Add {part}"));
            continue;
        };
        for key in BTreeSet::from_iter(before.keys().chain(settings.keys())) {
            let (from, to) = (values(before.get(key)), values(settings.get(key)));
            let gone = from.difference(&to).map(|value| format!(" -{value}"));
            let edits = String::from_iter(
                gone.chain(to.difference(&from).map(|value| format!(" +{value}"))),
            );
            lines.extend((from != to).then(|| format!("Change {key} of {part}:{edits}")));
        }
    }
    lines
}

/// The settings of each link, each relay and the map itself. They come from its text, so none is missed.
fn parts(text: &str) -> BTreeMap<String, Table> {
    let mut file: Table = text.parse().expect("a map's text is TOML");
    let mut parts = BTreeMap::new();
    for kind in ["link", "relay"] {
        let Some(Value::Array(tables)) = file.remove(kind) else { continue };
        for table in tables.iter().filter_map(Value::as_table) {
            parts.insert(format!("the {kind} {}", table["name"]), table.clone());
        }
    }
    parts.insert("the map".into(), file);
    parts
}

fn values(setting: Option<&Value>) -> BTreeSet<String> {
    match setting {
        Some(Value::Array(values)) => values.iter().map(Value::to_string).collect(),
        value => value.into_iter().map(Value::to_string).collect(),
    }
}
