# Bug 1275: a word that is added after a date or a count makes an update another game

**Found by** the tester of players.

**How it shows.** `kestrel-2027-01-10-patch1` is refused over `kestrel-2027-01-09`, and `merlin-42-fix` over `merlin-41`, if over half of the bytes change.

**Cause.** Since [bug 1267](bug-1267-words-after-a-version.md), one name may not simply end at its date or count, as that let `kestrel-2-tactics` replace `kestrel-2`.

**Not mended.** The names can't tell the two cases apart, and a refusal loses nothing. A branch or `--from` avoids it. It stays a known issue.

**Test.** `an_update_is_taken_whatever_follows_its_version` has three more pairs, and is expected to fail.
