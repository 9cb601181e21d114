# Bug 2371: a piece that came by a pass made a dead edge seem alive

The testers of the core and of the edges' limits each found that a dead edge's console in a full fleet got one piece of the hash list in about ten seconds. It had all of its rows, and finished up to a minute late.

One function took in every piece of the list, and noted its time. The console takes that time as a sign that its own edge lives, since on a slow line an acknowledgement queues behind data. So each piece from another edge ended the search for a new edge, and the pass then rested for 4.5 to 9 s before it asked again.

The code that passes share with connections now notes no such time, and takes no blocks. Only `hear_edge` and `hear_relay` do. A console that must search an old version also asks by its pass now, though it has no rows yet.

A pass still brings only one piece in 0.3 s, so the whole list of a very large title takes minutes. Tests: `a_hash_list_of_many_pieces_comes_by_a_pass_while_the_dead_connection_lasts`, `core/hash-list-by-pass-takes-a-minute.py` and `limits/hash-list-by-a-pass-comes-a-piece-in-ten-seconds.py`.
