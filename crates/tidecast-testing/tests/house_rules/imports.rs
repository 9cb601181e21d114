//! A crate's modules import each other in one direction only.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

use crate::{entries, root};

/// A module's path from the crate's root.
type Module = Vec<String>;
type Graph = BTreeMap<Module, BTreeSet<Module>>;

/// The crates that have no circle, with a count of files that shows that each was read.
const CRATES: &[(&str, usize)] = &[
    ("amt", 2),
    ("archive", 2),
    ("bench", 2),
    ("builds", 30),
    ("disk", 2),
    ("fleet", 30),
    ("fleet-sim", 10),
    ("migrate", 2),
    ("repeater", 2),
    ("report", 30),
    ("sender", 30),
    ("udp", 1),
];

#[test]
fn no_modules_import_each_other() {
    let mut found = Vec::new();
    for (name, fewer) in CRATES {
        let name = &format!("tidecast-{name}");
        let mut files = BTreeMap::new();
        read_folder(&root().join("crates").join(name).join("src"), &[], &mut files);
        assert!(files.len() > *fewer, "found only {} files in {name}", files.len());
        found.extend(on_cycles(&files).iter().map(|module| format!("{name}::{module}")));
    }
    assert_eq!(found, [""; 0]);
}

#[test]
fn a_cycle_through_a_folder_or_a_re_export_is_found() {
    let cycles = |files: &[(&str, &str)]| {
        let module = |path: &str| path.split_terminator('/').map(String::from).collect();
        on_cycles(&files.iter().map(|(path, text)| (module(path), text.to_string())).collect())
    };
    let folders = [("a/x", "use crate::b::B;"), ("a/y", ""), ("b", "fn f() { crate::a::y::f() }")];
    assert_eq!(cycles(&folders), ["a", "b"]);
    assert_eq!(cycles(&[("", "pub use a::A;"), ("a", "use super::{A};")]), ["", "a"]);
}

fn read_folder(folder: &Path, parent: &[String], files: &mut BTreeMap<Module, String>) {
    for path in entries(folder) {
        let stem = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let module = match stem.as_str() {
            "tests" => continue,
            "lib" | "mod" => parent.to_vec(),
            _ => [parent, &[stem]].concat(),
        };
        if path.is_dir() {
            read_folder(&path, &module, files);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            files.insert(module, fs::read_to_string(path).unwrap());
        }
    }
}

/// The modules that can reach themselves. An import between two folders counts for the folders.
fn on_cycles(files: &BTreeMap<Module, String>) -> Vec<String> {
    let mut graph = Graph::new();
    for (from, text) in files {
        let mut paths = Paths::default();
        paths.visit_file(&syn::parse_file(text).unwrap());
        for to in paths.0.iter().map(|path| resolve(from, path, files)).filter(|to| to != from) {
            let shared = from.iter().zip(&to).take_while(|(a, b)| a == b).count();
            let lifted = |module: &Module| module.iter().take(shared + 1).cloned().collect();
            graph.entry(lifted(from)).or_default().insert(lifted(&to));
        }
    }
    let reaches_itself = |start: &&Module| {
        let (mut seen, mut stack) = (BTreeSet::new(), vec![*start]);
        while let Some(module) = stack.pop() {
            stack.extend(graph.get(module).into_iter().flatten().filter(|next| seen.insert(*next)));
        }
        seen.contains(start)
    };
    graph.keys().filter(reaches_itself).map(|module| module.join("::")).collect()
}

/// The module that a path leads into. A path into another crate leads back to `from`.
fn resolve(from: &Module, path: &[String], files: &BTreeMap<Module, String>) -> Module {
    let mut module = from.clone();
    for segment in path {
        let child = [&module[..], std::slice::from_ref(segment)].concat();
        match segment.as_str() {
            "crate" => module.clear(),
            "super" => drop(module.pop()),
            "self" => {}
            _ if files.keys().any(|file| file.starts_with(&child)) => module = child,
            _ => break,
        }
    }
    module
}

#[derive(Default)]
struct Paths(Vec<Vec<String>>);

impl Paths {
    fn add(&mut self, prefix: &[String], tree: &UseTree) {
        let with = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.add(&with(&path.ident), &path.tree),
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.add(prefix, tree)),
            UseTree::Name(name) => self.0.push(with(&name.ident)),
            UseTree::Rename(rename) => self.0.push(with(&rename.ident)),
            UseTree::Glob(_) => self.0.push(prefix.to_vec()),
        }
    }
}

impl Visit<'_> for Paths {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.0.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    /// The only modules within a file are its tests.
    fn visit_item_mod(&mut self, _: &ItemMod) {}

    fn visit_visibility(&mut self, _: &syn::Visibility) {}
}
