# Bug 1501: a pass holder never returned to its channel after a dip

**Found by** a study of crowds. An edge died in a full fleet, and later a link collapsed for 4 s. Of that edge's 45 consoles, 21 got nothing for the rest of the run.

**Cause.** Only a `ChannelStatus` closes a circuit breaker. A pass's answer had one only if the open layers had changed, and then only if it fitted.

**Options.** To send it whenever it fits is enough for a small title. But the longest status has 151 bytes, with 16 channels and three repeaters on IPv6, and the longest answer left 20. A status without its repeaters would take a console off the one that it uses. To ask for it only while the breaker is open would add a kind of request, and leave holders with stale advice.

**Fix.** Every answer with a key has the status. Requests are padded to 456 bytes in place of 320, and joins to 848 in place of 720, so no answer is longer than its request. A request now stops at 1,190 bytes, since an edge drops a longer one, and three long names could already make a join that long. A console of 0.6 pads less. It gets the status if that fits, and its key in any case.

**Left.** A holder asks once an epoch, so it can stay off its channel for 10 s after its link has healed.

**Tests.** `they_return_to_their_channels_after_a_dip_has_opened_their_breakers`, in which six of twelve consoles never returned before the fix, `each_key_comes_with_the_status_though_nothing_has_changed` and `a_request_pays_for_the_longest_answer`.

**A wrong guess.** A collapse of the simulation's backbone did not show the fault. Dips of the consoles' own lines did.
