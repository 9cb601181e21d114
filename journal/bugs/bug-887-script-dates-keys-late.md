# Bug 887: a test of lockout dated keys by when it read them

**Found by** running `ban-stops-a-console-that-has-only-a-key-pass.py` beside a build. It failed 3 of 4 runs, with a key 3.6 to 4.1 s after a ban, where it allows 3 s.

**Cause.** The fault was the script's. Its seven taps saw every channel packet, and it dated a packet when Python got to it. In four runs on two starved cores, that was up to 10.7 s after the kernel's time. Three of those runs would have failed, mostly for keys that were sent before the ban. By the kernel's time, the latest key came 0.5 s after a command began.

**Fix.** Taps use the kernel's time, and this script's leave multicast out. Its limits are unchanged.

It also used to pass over any answer in the last second before a console ended as banned, which could have hidden a key. It now tells a refusal by its length: 38 bytes, where an answer with a key has about 290.
