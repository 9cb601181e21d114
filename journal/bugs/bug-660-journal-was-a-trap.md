# Bug 660: a mount, a second user or a reserved name left a journal that no run could finish

**Found by** the tester of folders.

**How it showed.** The commit failed with EXDEV, EPERM or EINVAL after the old pack had been punched. Every later update and rollback failed in the same way.

**Cause.** Obstacles were predicted from a list, and a journal had to be finished before any other build could be had.

**Fix.** The real moves are made first, and undone if one fails. Every new name, every change of mode and a move into every folder are tried. If another build is wanted and the journal's can't be finished, that one is abandoned.

**Cost.** Two renames for each new name. A folder with a mount inside is refused, since a file can't be moved onto it.

**Test.** `a_mount_inside_the_folder_and_an_immutable_file`, `a_user_who_may_write_the_folder_but_not_set_its_modes`, `what_the_disk_cannot_hold_stops_the_update_before_any_change` and `any_build_can_replace_a_target_that_can_no_longer_be_had`.
