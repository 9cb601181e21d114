# Bug 136: `restore` removed a sound fleet's only token key

The tester of the new record interrupted a `token-key remove` that the fleet would have refused, and ran `restore` as `status` advised. The fleet then trusted no token. A restore may remove the last key, for the sake of bug 28, and finished intents in the same way.

In a fleet that is not held, such an intent is now given up, with a line that says so. In a held one the key may really have been removed, so it still goes.

Test: `records::an_interrupted_command_can_be_run_again_and_undoes_no_newer_one`.
