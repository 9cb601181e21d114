# Bug 137: a `revoke` that had reached no edge undid a newer `unrevoke`

The tester of the new record interrupted a `revoke` while the admin's line was down. Another admin revoked the console and let it in again, and `restore` then finished the first command in a sound fleet. An intent that had heard nothing from the fleet was taken to have seen everything.

It is now taken to have seen nothing, as are the intents of 0.3. It gives way if the same thing has ever been edited, unless its ban is in force anyway, and `restore` says so. The price is that such a `revoke` of a console that was let in long before has to be run again.

Test: `records::an_interrupted_command_can_be_run_again_and_undoes_no_newer_one`.
