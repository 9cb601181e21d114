# Bugs 1702 and 1703: a plan called an old folder up to date, and asked for too little room

**Found by** a tester, before any release had plans.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1702 | A folder with no record held a withdrawn build, and was "up to date" | Admission guesses a version from a sample of pieces. For an update that only picks the patches, since it then hashes all. The plan took the guess for a fact | With no record to go by, the plan hashes too |
| 1703 | A hotfix to a pack of 60 MB was refused with twice the plan's room, on exFAT, or if the pack was linked or modded | The plan assumed that every old byte gives its room to a new one | It counts a second copy of each file that is shared or has a changed stamp, and of all on a disk that is not known to have holes |

**Tests.** `a_folder_with_no_record_is_up_to_date_only_if_its_bytes_are`, and `tests/regressions/installs/room-of-a-plan-is-enough.py`.
