//! Products: which builds replace each other, share a branch, and are patched from each other.

use std::fs;

use serde_json::Value;

use crate::builds::{assert_holds, bases, builds_in, publish_small, titles};
use crate::harness::Workdir;

fn publish_from(work: &Workdir, folder: &str, name: &str, options: &str) -> Value {
    fs::write(work.path("small/version"), name).unwrap();
    let command = format!("publish --fleet {folder} small --name {name} --json {options}");
    serde_json::from_str(&work.run(&command)).unwrap()
}

#[test]
fn a_folder_needs_a_product_and_a_file_has_none() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "first", "");
    let mut bare = work.command("publish --fleet fleet small --name second");
    let mut bare = work.spawn(bare.env_remove("TIDECAST_PRODUCT"));
    assert!(!bare.end().success() && bare.printed().contains("needs --product"));
    work.refuse("publish --fleet fleet small --name second --product a/b/c", "is no product");
    work.refuse("publish --fleet fleet small --name first --product hawk", "as the product game");
    work.refuse("set-product --fleet fleet hawk first", "a build never changes");
    work.publish("file", 9);
    work.refuse("get --fleet fleet file -o copy --product game", "which has no product");
    let with_product = titles(&work).into_iter().filter(|it| !it["product"].is_null());
    assert_eq!(Vec::from_iter(with_product.map(|it| it["name"].clone())), ["first"]);
}

#[test]
fn patches_and_branches_stay_within_a_product_whatever_the_builds_are_called() {
    let (work, _up) = Workdir::with_fleet();
    for (name, product) in [("game-1.0", "win64"), ("game-1.1", "win32"), ("3fa9c1", "win64")] {
        publish_small(&work, name, &format!("--product {product}"));
    }
    let next = publish_small(&work, "game-1.2", "--product win64");
    assert_eq!(bases(&next), ["3fa9c1", "game-1.0"]);
    assert_eq!(builds_in(&next["rollbacks"]), ["3fa9c1"]);
    let across = "publish --fleet fleet small --name game-1.3 --product win64 --from game-1.1";
    work.refuse(across, "game-1.1 is of the product win32");
    work.run("branch set --fleet fleet live game-1.0");
    work.refuse("branch set --fleet fleet live game-1.1", "a branch of the product win64");
    work.run("branch set --fleet fleet live game-1.2");
    work.refuse("get --fleet fleet live -o game --product win32", "product is win64, and win32");
    assert!(!work.path("game").exists());
    work.run("get --fleet fleet live -o game --product win64");
    for folder in ["game", "small"] {
        let across =
            format!("publish --fleet fleet small --name odd --product win32 --from {folder}");
        work.refuse(&across, "it is of the product win64");
    }
    let copy =
        work.run("publish --fleet fleet game --name copy --from game --product win64 --json");
    assert_eq!(serde_json::from_str::<Value>(&copy).unwrap()["build"], next["build"]);
}

#[test]
fn a_product_is_its_studios_at_every_fleet_and_whoever_publishes() {
    let ((work, _up), (other, _also_up)) = (Workdir::with_fleet(), Workdir::with_fleet());
    publish_small(&work, "wren-1", "");
    publish_small(&other, "wren-1", "");
    for studio in ["kestrel", "hawk", "wren"] {
        work.run(&format!("certificate issue-studio --fleet fleet {studio} --dir {studio}"));
    }
    other.run("certificate issue-studio --fleet fleet kestrel --dir kestrel");
    work.run("certificate issue-admin --fleet fleet bob --dir bob");
    for (folder, name, product) in [
        ("kestrel", "kestrel-1", "kestrel/game"),
        ("fleet", "hawk-1", "hawk/game"),
        ("hawk", "hawk-2", "hawk/game"),
        ("bob", "kestrel-2", "kestrel/game"),
        // The operator began this one, before there was a studio.
        ("wren", "wren-2", "game"),
    ] {
        assert_eq!(publish_from(&work, folder, name, "")["product"], product, "{name}");
    }
    work.refuse("set-product --fleet fleet game kestrel-1 hawk-1", "each studio's by itself");
    let theft = "publish --fleet hawk small --name hawk-3 --product kestrel/game";
    work.refuse(theft, "only for products that start with \"hawk/\"");

    work.run("get --fleet fleet kestrel-1 -o game");
    work.refuse("get --fleet fleet hawk-2 -o game", "of the product kestrel/game");
    publish_from(&other, "kestrel", "kestrel-remake", "");
    other.run(&format!("get --fleet fleet kestrel-remake -o {}", work.path("game").display()));
    assert_holds(&work, other.path("small").to_str().unwrap());
}

#[test]
fn a_copy_of_an_index_shows_a_studio_nothing_and_gives_it_no_product() {
    let (work, _up) = Workdir::with_fleet();
    publish_small(&work, "first", "");
    work.run("certificate issue-studio --fleet fleet kite --dir kite");
    for name in ["hawk-1", "hawk-2"] {
        work.run(&format!("publish --export site small --name {name} --product hawk/game"));
        // A bundle has the index's hash after it.
        let index = fs::read(work.path(&format!("site/private/bundles/{name}/index"))).unwrap();
        fs::write(work.path(name), &index[..index.len() - 32]).unwrap();
    }
    work.run("import --fleet fleet site/private/bundles/hawk-1");
    for on_the_fleet_or_not in ["hawk-1", "hawk-2"] {
        let publish = format!("publish --fleet kite {on_the_fleet_or_not} --name kite-file");
        work.refuse(&publish, "only for products that start with \"kite/\"");
    }
    // Version 0.7 let a studio list such a file, as the operator still may.
    work.run("publish --fleet fleet hawk-1 --name kite-file");
    assert!(!work.run("list --fleet kite --json").contains("hawk/game"));
    work.refuse(
        "publish --fleet kite small --name kite-1 --product hawk/game",
        "only for products",
    );
}
