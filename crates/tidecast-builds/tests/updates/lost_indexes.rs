//! Finding again the index of a build of which the fleet has only the hash.

use std::fs;

use tempfile::TempDir;
use tidecast_builds::{Build, OutwardLinks, Release};

use crate::studio::QUIET;
use crate::tree::noise;

#[test]
fn an_index_is_found_whatever_its_bases_were_at_the_time() {
    let spool = TempDir::new().unwrap();
    let names = ["v0", "v1", "v2"].map(|name| name.parse().unwrap());
    let builds = [0, 1, 2].map(|nth| {
        let folder = spool.path().join(format!("v{nth}"));
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("data"), noise(1, 9000 + nth)).unwrap();
        Build::scan(&folder, OutwardLinks::Refuse, QUIET).unwrap()
    });
    let product = "game".parse().unwrap();
    let release = |nth: usize| {
        Release::new((&names[nth], &product), &builds[nth], spool.path(), QUIET).unwrap()
    };
    let preload =
        Release::encrypted((&names[0], &product), &builds[0], spool.path(), QUIET).unwrap();
    let bases = [(1, release(1).index()), (0, preload.index())];
    let mut again = release(2);
    bases.iter().for_each(|(nth, index)| again.consider(&builds[*nth], Some(index)).unwrap());
    assert!(
        again.parts().iter().all(|(part, _)| part.owner != names[0]),
        "it gives a preload away"
    );

    let roles = ["current", "released", "held", "unused"];
    for roles in roles.iter().flat_map(|one| roles.map(|other| [*one, other])) {
        let mut first = release(2);
        for (role, (nth, index)) in roles.into_iter().zip(&bases).filter(|it| it.0 != "unused") {
            match role {
                "held" => first.come_after(index),
                _ => first.follow(index),
            }
            if role == "current" {
                first.patch_back_to(&builds[*nth], &names[*nth]).unwrap();
            }
            first.patch_from(&builds[*nth]).unwrap();
        }
        assert!(again.find_index(|it| *it == first.index()).is_some(), "{roles:?}");
    }
    assert_eq!(again.find_index(|_| false), None);

    let mut reversed = release(2);
    bases
        .iter()
        .rev()
        .for_each(|(nth, index)| reversed.consider(&builds[*nth], Some(index)).unwrap());
    let fullest = again.find_index(|_| true).unwrap();
    assert!(reversed.find_index(|it| *it == fullest).is_some(), "it tries only one order");
}
