# Bug 28: `restore` lost a key in rotation, and stopped at the last key

The tester of the operator's commands found both. The first key of a fleet was in no record, and `rotate` overwrote it in the folder, so a restore refused its tokens with no word. And if the fleet's own key had been replaced by a platform's, `restore` failed on "add another first" before it printed the advice that names the other.

`rotate` now records the old key beside the new. Nobody has that key's file any more, so the advice prints it as a JWK. The first advice could not be followed, which the test showed: the fleet's own tokens have no `aud`, and `--no-audience` needed an issuer. It now goes with `--no-platform` too. A removal that a restore makes may leave the fleet with no key. Keeping it pending was considered, but would leave a stolen key trusted.

Tests: `records::a_key_in_rotation_can_be_added_again_from_the_advice_alone`, and `restores::following_the_advice_brings_back_exactly_what_was_lost`, which removes the first key.
