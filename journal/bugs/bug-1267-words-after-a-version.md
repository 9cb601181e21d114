# Bug 1267: the words after a version were misread both ways

**Found by** the tester of folders, gateways and the C library.

**How it showed.** `ue-5.3-falcon-1.0` replaced `ue-5.3-kestrel2-1.0`, with which it shared only paths. And a nightly such as `kestrel-2027-01-10-77ab01` was refused over the one before, if it changed over half of the bytes. So was `kestrel-42-hotfix` over `kestrel-41`.

**Causes.** Any word with a digit was excused as part of the version. After a date or a count, any difference at all made the version doubtful.

**Fix.** Three or more letters before a number are compared as a word, unless the whole is a commit. After a date or a count, names may differ in a commit, a stage, a hotfix or a time of day. The rest of the rule of [bug 1090](bug-1090-one-layout-passed-for-one-game.md) is as it was.

**What failed.** The tester of players broke the first version both ways. It compared `hotfix1` with `win64`, where the one had only pushed the other along, so a word that both names have no longer counts. And it let either name end at its count, so `kestrel-2-tactics` replaced `kestrel-2`. That was taken out.

**What is left.** `kestrel-42-77ab01` is still refused over `kestrel-41-3fa9c1` unless it has half of the bytes. The manual's own form gives two sequels just such names, and a refusal loses nothing. So it is with a commit in capitals, which looks like a product's code, and with `1.0-final` over `1.0-preview`. That stays a known issue.
`ue-5.3-kestrel-racing` still replaces `ue-5.3-kestrel` if they have the same paths, since a hotfix is named in just that way. The manual asks for names that differ before the version. That stays a known issue.

**Cost.** `1.0-hotfix1` and `1.0.1-patch2` now need half of the bytes, as they would without their numbers.

**Tests.** `one_layout_makes_no_versions_of_builds_whose_names_do_not_say_so` has 21 more pairs, and was seen to fail without the fix. `a_game_is_refused_though_its_name_only_adds_a_word_after_a_version` and `an_update_is_taken_whatever_follows_its_version` are expected to fail.
