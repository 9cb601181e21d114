# Bug 2382: a sender that stuttered for 2 s sent all of its consoles away

The tester of the edges' limits stopped a sender five times for 300 ms. It refused all of its consoles as `Draining`, and took consoles again 3 s later. The other edges got a dead edge's handshakes for nothing.

One flag stood both for a failing disk and for a stutter, and it ended every session. An edge that stutters now only stops taking newcomers. It keeps its consoles and answers passes, and if the stutter lasts for 5 s it invites them to other edges over 30 s, as a full shard does. They keep their places until they have others. An edge whose disk is failing still sends all away, since it has no blocks for them.

The consoles of an edge that stutters for good now take up to 35 s to leave it. The test `one_stall_moves_nothing_but_stuttering_moves_channels_and_newcomers` used to demand the refusal, and now demands that the member stays, that a newcomer is refused, and that a lasting stutter brings an invitation. The script is `limits/sender-that-stutters-sends-all-its-consoles-away.py`.
