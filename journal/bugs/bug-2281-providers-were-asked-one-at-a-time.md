# Bug 2281: a launcher asked only one of its possible providers

**Found by** testers of launchers.

**What happened.** With no address to go by, a provider that had once answered never gave way after the player moved. From the mirror only the last provider was asked, so a ban by the first went unheard for five minutes. And an expired token for a provider that the player never used ended the install.

**The cause.** Only the present provider was ever asked, and it gave way only if it was silent from the start.

**The fix.** Whenever it is silent, is being checked from the mirror, or refuses the token, the other possible providers are asked too, each with its own token. The first that answers takes over. A refusal of the token is no such answer, since any fleet gives one. The turn that all got every five minutes has gone. Once a provider has answered, its own profile's allowance holds, even if others were never tried.

The tester proposed that a refused token should simply give way to the next provider. If the first were the player's own and the next could not be reached, that would lead a refused player to the mirror.

Our first version listened for the event `Offered`, and missed every offer in a launcher with no mirror, which never gets that event. The look-up's own result counts now.

**The cost.** A final refusal of the token ends the install up to 5 s later, if another provider may be the player's. The search still runs on real clocks.

**Two faults nearby.** The URL for the address had a fixed 3 s, and a lookup can take 5, so an outsider stayed at an outage's rate. Questions after a failure now have up to 24 s, on a thread of their own. And `network profile` merged prefixes, whose lengths decide between providers. It now prints them as they are, so a profile is as long as its map.

**The tests** are `provider-that-once-answered-never-gives-way.py`, `own-fleet-is-not-asked-from-the-mirror.py` and `expired-token-for-another-provider-ends-the-install.py` in `tests/regressions/mirror`, and `slow-lookup-keeps-an-outsider-at-the-outages-rate.py` and `profile-drops-the-prefix-that-should-win.py` in `tests/regressions/field`.
