# Bug 132: a restore made a `revoke` that had failed as overtaken

The tester of the new record paused a `revoke` while another admin let the console in. It rightly failed, and a restore then revoked the console.

A revocation leaves out the consoles that were let in after it began, and takes its mark for the rest. Its whole intent was then confirmed. A command that failed or was interrupted now confirms only the consoles that are revoked when its mark is found. That costs one read. An interrupted one that is never settled before the loss still counts whole.

Test: `records::the_record_of_a_revocation_leaves_out_a_console_that_was_let_back_in_meanwhile`.
