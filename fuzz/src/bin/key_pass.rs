//! A request by a pass, or its answer, does not open if it was changed in any way.

#![no_main]

use tidecast_fuzz::{Edit, edited};
use tidecast_wire::key_pass::{Ask, Errand, KeyPass, KeyRequest, SealingKey, Terms};

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit<'_>>, &[u8])| {
    let (edits, body) = input;
    let key = SealingKey::new([1; 32], Default::default(), (0, 0));
    let [console, name] = ["console", "title"].map(|it| it.parse().unwrap());
    let (title, token_key, lapses, max_channels, branch, other_branches) = Default::default();
    let terms =
        Terms { console, name, title, token_key, lapses, max_channels, branch, other_branches };
    // A holder can seal whatever it likes.
    let (download, serial, age, channel, messages) = Default::default();
    let usual = Ask { download, serial, age, errand: Errand::Join, channel, messages };
    let ask = minicbor::decode(body).unwrap_or(usual);
    let (request, reply) = KeyPass::new(&terms, &key, 0).request(&ask, [0; 3]);
    let changed = edited(&request, &edits);
    let opened = KeyRequest::open(&changed, [&key], 0);
    assert_eq!(opened.map(|it| it.ask), (changed == request).then_some(ask));
    let answer = reply.seal(Default::default(), &[]).unwrap();
    let changed = edited(&answer, &edits);
    assert_eq!(reply.open(&changed).is_some(), changed == answer);
});
