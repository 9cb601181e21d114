# Bug 2272: a restored export released a withdrawn build

**Found by** a tester of mirrors.

**What happened.** A scheduled build was withdrawn, and `private` was then restored from an older backup. The next `refresh` released the build.

**The cause.** A step looked for lost commands only in the branch files, and a build that is not released has none.

**The fix.** Each step writes `public/tidecast-last-step`, with its time and a digest of the builds and branches that it left. A step refuses to go on if that file is later than its catalogue and has another digest. A lost `refresh` that changed nothing does no harm, and passes.

The tester proposed a count of edits in the catalogue. Version 0.7 refuses a catalogue with an unknown field, so a second machine's daily `refresh` would have begun to fail. A digest needs no new field. It covers the signing key, since a plain hash would let anyone test guesses at a secret build's name.

**The cost.** A reader of the mirror can see that something private has changed, though not what. A restore from before any change now needs that file to be deleted by hand.

**The tests** are `a_private_folder_from_before_a_change_to_an_unreleased_build_releases_nothing` and `tests/regressions/mirror/restored-export-releases-a-withdrawn-build.py`.
