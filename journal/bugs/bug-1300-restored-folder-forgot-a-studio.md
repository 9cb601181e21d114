# Bug 1300: a restored folder gave a new studio the names of one that it had forgotten

**Found by** the tester of the core, who was checking that studios stay apart.

**How it showed.** The fleet's folder went back to before `issue-studio hawk-forge`. `issue-studio hawk` then exited 0, and `hawk` downloaded and withdrew the held build `hawk-forge-1`.

**Cause.** Only the folder records studios, and running edges remember their callers only until they restart. The check for overlaps took that record for the whole truth. It is [bug 714](bug-714-studios-mix.md) by another way.

**Fix.** A studio's first certificate is refused if a name in use has no known studio and could have one that overlaps the new one, whichever has the longer prefix. The names come from the fleet, or from the archive if no majority runs.

| Option | Verdict |
|---|---|
| The history records each studio | Not built. It needs a new kind of entry that edges of 0.5 can't read, and a running fleet for every certificate. It would also lack the studios of 0.5. |
| Refuse if any name has the new prefix | Dropped. A studio would be refused its own `kestrel-1.0`, which no other studio can have. |
| **Refuse if a name could be an overlapping studio's** | Chosen |

**Cost.** An operator who has published `kestrel-race-1.0` needs `--no-other-studio` to issue `kestrel`, since the history does not say who published a title.

**What is left.** A forgotten studio that has no title or branch leaves no trace outside its own folder. Only the first option would mend that. `a_forgotten_studio_keeps_its_names_though_it_has_used_none` is expected to fail.

**Test.** `a_folder_that_has_forgotten_a_studio_gives_nobody_its_names`. The tester's script failed before the fix and passes with it.

**Mended in 0.7.** See [Keeping studios apart](../keeping-studios-apart.md).
