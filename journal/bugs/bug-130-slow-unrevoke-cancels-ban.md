# Bug 130: a slow `unrevoke` made a restore drop a newer ban

The tester of the new record held an `unrevoke` up between its two reads, while another admin let the console in and revoked it again. The command changed nothing, but said that it had let the console in, and its record named the new ban as lifted. A restore then cancelled that ban.

An edit that is overtaken succeeds if it changes nothing, and that was taken to mean that things are as it asks. An undo of an earlier revocation also changes nothing. The random histories missed it, because their commands read everything at one moment. The log now refuses a marked lift that leaves its console revoked or its title withdrawn.

Test: `stamps::an_undo_that_leaves_a_console_revoked_takes_no_mark`.
