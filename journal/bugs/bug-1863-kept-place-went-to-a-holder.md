# Bug 1863: a place that was kept for a home with no data went to a holder

**Found by** `places_that_come_free_go_first_to_homes_with_no_data`, once other changes had dealt its seeds anew.

**How it showed.** Two places came free at an edge that was keeping one. Two holders of passes took both, and the home with no data went on waiting.

**Cause.** Each holder's probe was answered before the other's handshake had ended, so each saw two free places.

**Fix.** While a place is kept, a console with data also counts those like it that were told to come in the last second or two.

**Test.** That one, and `a_place_that_is_kept_is_not_promised_to_two_consoles_with_data`.
