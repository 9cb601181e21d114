//! Links in the docs, and the files that the architecture page names, exist.

use std::fs;
use std::path::Path;

use crate::{files, root};

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut pages =
        [files(&root().join("docs"), "md"), files(&root().join("journal"), "md")].concat();
    pages.extend(["README.md", "CHANGELOG.md", "audit/README.md"].map(|page| root().join(page)));
    let (mut links, mut broken) = (0, Vec::new());
    for page in &pages {
        let text = fs::read_to_string(page).unwrap();
        let targets = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for target in targets.filter(|target| !target.starts_with("http")) {
            links += 1;
            if !leads_somewhere(page, target) {
                broken.push(format!("{}: {target}", page.display()));
            }
        }
    }
    assert!(links > 100, "found only {links} links");
    assert_eq!(broken, [""; 0]);
}

fn leads_somewhere(page: &Path, target: &str) -> bool {
    let (file, anchor) = target.split_once('#').unwrap_or((target, ""));
    let path = if file.is_empty() { page.into() } else { page.with_file_name(file) };
    let has_heading = |text: String| {
        let headings = text.lines().filter(|line| line.starts_with('#'));
        headings.map(anchor_of).any(|found| found == anchor)
    };
    if anchor.is_empty() { path.exists() } else { fs::read_to_string(path).is_ok_and(has_heading) }
}

fn anchor_of(heading: &str) -> String {
    let words = heading.trim_start_matches(['#', ' ']).to_lowercase().replace(' ', "-");
    words.replace(|letter: char| !letter.is_alphanumeric() && !"-_".contains(letter), "")
}

#[test]
fn a_packets_route_names_real_files() {
    let page = fs::read_to_string(root().join("docs/architecture.md")).unwrap();
    let steps = page.lines().filter(|row| row.split('|').nth(1).is_some_and(is_number));
    let quoted = steps.flat_map(|row| row.split('`').skip(1).step_by(2));
    let mut paths: Vec<_> = quoted.filter_map(|path| path.split_once('/')).collect();
    assert!(paths.len() > 15, "found only {paths:?}");
    paths
        .retain(|(name, path)| !root().join(format!("crates/tidecast-{name}/src/{path}")).exists());
    assert_eq!(paths, []);
}

fn is_number(cell: &str) -> bool {
    cell.trim().parse::<u8>().is_ok()
}
