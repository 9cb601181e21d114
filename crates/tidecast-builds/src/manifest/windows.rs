//! The names that Windows can't hold, or would read as another path.
//!
//! Only a new build is held to this. Those that are stored may have such names, and must still open.

use super::entries::{Kind, Manifest, name_of, parent};
use crate::error::{Error, Result};

const DEVICES: [&str; 6] = ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"];
const NUMBERED_DEVICES: [&str; 2] = ["COM", "LPT"];
/// What the short name of the work folder starts with.
const SHORT_WORK: &str = "TIDECA~";

/// Fails at the first name that Windows can't hold, in a path or in a link's target.
pub fn check_windows_holds(manifest: &Manifest) -> Result<()> {
    for entry in manifest.entries() {
        let forbidden = |why| Err(Error::Forbidden { path: entry.path.into(), why });
        let name = name_of(entry.path);
        if let Some(why) = objection(name) {
            return forbidden(why);
        } else if parent(entry.path).is_empty() && is_short_for_work(name) {
            return forbidden(
                "Windows could take it for the folder of an unfinished update".into(),
            );
        }
        let Kind::Link { target } = entry.kind else { continue };
        let mut names = target.split('/').filter(|name| !matches!(*name, "." | ".."));
        if let Some(why) = names.find_map(objection) {
            return forbidden(format!("its target is {target:?}, and {why}"));
        }
    }
    Ok(())
}

fn objection(name: &str) -> Option<String> {
    let is_forbidden = |it: &char| *it < ' ' || r#"<>:"\|?*"#.contains(*it);
    if let Some(character) = name.chars().find(is_forbidden) {
        return Some(format!("Windows allows no {character:?} in a name"));
    } else if name.ends_with(['.', ' ']) {
        return Some("Windows drops a dot or a space from the end of a name".into());
    }
    let stem = name.split('.').next().unwrap_or(name).trim_end_matches(' ').to_ascii_uppercase();
    let is_number =
        |text: &str| text.parse().is_ok_and(|it| matches!(it, '1'..='9' | '¹' | '²' | '³'));
    let is_numbered = NUMBERED_DEVICES.iter().filter_map(|it| stem.strip_prefix(it)).any(is_number);
    (is_numbered || DEVICES.contains(&stem.as_str()))
        .then(|| format!("Windows takes {stem} for a device, with any extension"))
}

fn is_short_for_work(name: &str) -> bool {
    let name = name.to_ascii_uppercase();
    name.strip_prefix(SHORT_WORK).is_some_and(|number| number.parse::<u8>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::Draft;

    fn holds(path: &str, kind: Kind) -> bool {
        let mut draft = Draft::default();
        draft.push(path, kind, &[]).unwrap();
        check_windows_holds(&draft.finish().unwrap()).is_ok()
    }

    #[test]
    fn devices_streams_and_names_that_lose_their_ends_are_refused_also_as_targets() {
        let names =
            r#"aux.c|NUL|nul .tar.gz|Com1|LPT².txt|conout$|a:b|why?|*|<|>|"|a.|a |...|..\x"#;
        for name in names.split('|').chain(["a|b", "a\nb", ".tidecast."]) {
            assert!(!holds(name, Kind::Folder { mode: 0o755 }), "{name}");
            assert!(!holds("link", Kind::Link { target: &format!("./{name}/x") }), "{name}");
        }
        assert!(!holds("tideca~1", Kind::Folder { mode: 0o755 }));
    }

    #[test]
    fn names_that_only_look_like_those_are_taken() {
        for name in "auxiliary.c|x.aux|console|com|com10|.nul|.config| a|a b|a~1|名前 🎮".split('|')
        {
            assert!(holds(name, Kind::Folder { mode: 0o755 }), "{name}");
            assert!(holds("link", Kind::Link { target: &format!("./{name}/") }), "{name}");
        }
    }
}
