# Bug 1465: the titles of a studio that was issued again never returned

**What happened.** A restore forgot the studio `hawk`, and the operator issued it again. An edge then returned with `hawk-1`, which was dropped without a word.

**Cause.** The second issue drew a new ID, and a returning title had to pass the same check as a new publish.

| Option | Verdict |
|---|---|
| Let every title return, and record no studio | Dropped. Rights go by prefix, so a stranger with that name could read an unreleased title. |
| Let it return withdrawn | Dropped. The edge would free the last copy. |
| **Let it return unless it would share names with another studio's titles** | Chosen |

**Fix.** `--no-other-studio` now gives an unknown studio the ID that follows from its name, and any title of that name returns to such a studio. Otherwise the title's studio takes the place of any rival that has published nothing. The rival is then told to ask the operator. A publish is checked by its publisher, and not by the studio whose copy the title keeps.

**What is left.** A title can't return once a rival has published, and nothing names it. README.md lists that. Mending it needs rights that go by a title's studio, in passes too. A studio that is issued again with the flag does not get its lost certificate back, unless that is from 0.6. Admins' titles go with their names, so a studio that takes a rival's place gets any that an admin published for the rival.

**Tests.** `title-returns-to-a-studio-that-was-issued-again.py`, and the unit tests of `history/studios.rs`.
