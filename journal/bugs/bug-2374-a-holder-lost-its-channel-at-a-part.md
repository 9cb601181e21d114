# Bug 2374: a pass holder lost its channel when it moved to a part

The tester of the core had edges at a `max_members` below their `max_connections`. A dead edge's member went on by its pass until it left channel 0 for a part, and no edge then let it join anything.

Every join by a pass was held to the limit on members, though this holder only changed its channel. An edge now lets it join if its report shows that it has had channel packets.

The tester proposed to say so in the pass. That would miss passes that were made before the first join or by an edge of 0.7, and would protect nothing, since the limit only sheds load and a holder's next key was never held to it. Tests: `a_limit_on_members_keeps_out_only_a_holder_that_is_none_yet` and `core/pass-holder-loses-its-channel-at-a-part.py`.
