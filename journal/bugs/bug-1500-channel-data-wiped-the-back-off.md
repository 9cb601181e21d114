# Bug 1500: channel data wiped a console's back-off and its wait for a place

**Found by** a study of crowds, as one of four causes of a storm of handshakes after the edges had paused for 4 s.

**Cause.** `Client::poll_output` told the dialer that the console was served at each `Progress`. Channels and relays bring progress with no edge. So a member that had been refused forgot that within milliseconds, and shook hands again about once a second, with no probe first.

**Options.** The study's patch counted progress only while there was a connection. That leaves two gaps. A console has a connection between its handshake and its refusal, and it keeps a dead edge's connection until it has another. In the second case each answer of "full" passed for the first, which earns no rest.

**Fix.** Progress counts only while an edge has made an offer on the present connection, and the dialer is not searching.

**Cost.** A member whose edge has died now waits as long as a full edge tells it to. The waiting list gives a turn to each probe, so that can be 30 s. It has its keys by its pass meanwhile.

**Test.** `they_queue_with_probes_alone_while_their_channels_bring_blocks`. In 40 s, twenty consoles of a dead edge sent 97 packets of handshakes and 513 probes before the fix.
