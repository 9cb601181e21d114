# Bug 2335: some troubles had an alert and showed nowhere else

**Found by** reading each rule of `packaging/alerts.yml` beside `status` and `watch`, after two rules had turned out never to fire ([2323](bug-2323-congested-link-raised-no-alert.md) and [2324](bug-2324-full-fleet-raised-no-alert.md)). If the login service signed with a wrong key, every player was refused, and `watch` said that the release was going well. Late keys showed nowhere either, and a relay's failing disk only in `status`.

**Cause.** Those troubles are rates, and an edge told `status` only its counts since it started.

**Fix.** An edge samples its counters every 5 s, and reports what it has counted in the last minute. `status` warns by the alerts' thresholds, and `watch` shows its warnings.

**Tests.** `refused_tokens_and_late_keys_are_warned_of_for_a_minute_unless_the_crowd_is_far_larger`. `operator/troubles-raise-their-alerts.py` causes troubles on real edges, and evaluates the shipped rules on their pages, with each second as a minute. A healthy release raises none. `operator/losses-raise-their-alerts.py` does so for losses, and has edges refuse tokens.

**What is left.** The scripts cause the troubles of 13 rules of the 29, and evaluate them: the two above, and those for dead edges, relays and repeaters, and for a lost archive, title or change. The others are tested only on made-up series. A rotting disk, a relay's full port, and mostly unicast show in the figures of `status`, but are no warning.
