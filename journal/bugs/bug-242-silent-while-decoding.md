# Bug 242: a console that was short of CPU went silent while it decoded

**Found by** the lab, as part of bug 88. Consoles on a full host were silent for up to 77 s.

**How it showed.** Those silences were waits for a turn to decode, which only the lab's consoles take. A real console has the same gap when one generation takes that long. Through the C library, at the lowest priority beside five
busy loops on one core, the application had no event for 10.3 s.

**Cause.** A console that has all its rows needs nothing from an edge, so no edge answers it, and progress is told only when a generation is whole. `Event::Waiting` was told once, after 2 s.

**Fix.** It is told every 2 s for as long as the wait lasts. That sends nothing to the fleet.

**What no design can do.** Bytes can't be proven faster than the console's processor allows, and a refusal would be made up. So the lab still counts such a wait as a silence, and warns that its host has too few cores.
Both are a known issue. The lab could excuse its own turns, but a console may lack rows of one generation while another waits to be decoded, so that could hide a true silence.

**Cost.** None.

**Tests.** `an_application_is_told_of_a_decode_that_holds_its_download_up` now wants a second event, and fails without the fix.
`a_wait_for_a_turn_to_decode_still_counts_as_silence` shows the known issue.
