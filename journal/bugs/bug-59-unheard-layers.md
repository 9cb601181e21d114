# Bug 59: a console whose firewall dropped multicast flooded its own line

The tester of overload and limits found it. On lines of 25, 15 and 5 Mbit/s, consoles kept 8.8, 0.65 and 0 Mbit/s.

**Cause.** With no multicast arriving, a console stayed on as many layers as the slowest line on sale carries, to notice their return. It took layers that bring nothing to cost nothing, but they had crossed its line.

**Fix.** After 3 s more it holds only the lowest layer. When packets come, it starts again from the usual layers. That layer also counts against a cap, up to half of it. The three lines now keep 21.0, 12.0 and 4.2 Mbit/s.

The rule does not wait for unicast to work, as planned, because on the slowest line it hardly did. Leaving and joining now and then was rejected, as a crowd would do that together.

**Cost.** An outage of over 4.6 s costs each member a few more joins and leaves. Of 400 seeds of `recovery`, the same three fail before and after. Those homes still keep a tenth less than with `--unicast-only`.

**Test.** `layers_that_bring_nothing_are_given_up_and_leave_a_slow_line_to_unicast`.
