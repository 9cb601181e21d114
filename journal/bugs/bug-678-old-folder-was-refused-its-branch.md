# Bug 678: a folder that 0.5 installed was refused its branch's next build

**Found by** the tester of players, who tried the fix for [bug 672](bug-672-product-code-passed-for-a-version.md).

**How it showed.** On one branch, `kestrel-beta-0.9` no longer led to `kestrel-1.0`, nor `hawk-41` to `hawk-42` with a renamed pack. And `hawk-1.0` replaced a `kestrel-1.0` of 0.5 that had the same paths, as it had before that fix.

**Cause.** A record of 0.5 has no branch and may have no name. An unknown branch counted as none, an unknown name as a match, and bytes that had moved as new.

**Fix.** The size of a patch counts as proof of shared bytes, whatever the names. A record says whether its branch is known. If it is not, a branch's build needs the layout and only the first word of the name. With no name, the layout counts only beside a link or a shared piece.

**Cost.** In such a folder, a branch of the same studio's other game passes if it has the same layout. So does any game that shares the layout and a piece, if there is no name. One run of this version completes the record.

**Test.** `a_folder_whose_record_names_no_branch_follows_its_own_and_refuses_another_game`. It was written after the fix, from the tester's two scripts, which failed without it.
