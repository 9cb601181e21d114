# Bug 1467: a restored folder gave a studio of 0.6's name to a stranger

**What happened.** The studio had not called since the upgrade, and the folder was restored from before it. `issue-studio` gave its name and its unreleased title to another company, and the new ID shut the true one out.

**Cause.** The check of names in use skipped those of the very name being issued, since admins often publish a title before they issue its studio.

**Fix.** The history notes how many titles it had when its format rose. Only those can be an unrecorded studio's, and a studio that would get one needs `--no-other-studio`. With that flag it gets the ID of 0.6's certificates, so those stay good. Asking for the flag for every admin's title was simpler, but would teach operators to pass it always.

**Test.** `restored-folder-gives-away-a-studio-of-0-6.py`.
