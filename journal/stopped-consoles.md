# Freeing the line of a console that stops

## The problem

The kernel answers a router's queries for a process that is stopped. After Ctrl-Z, a console's layers took all 50 Mbit/s of its line for as long as a neighbour wanted the title.
A console that sleeps or loses power sends no leave, so the same lasts until its router forgets it, which by default is up to 260 s.

## A stopped process

| Option | Verdict |
|---|---|
| Leave on SIGTSTP | Not built. SIGSTOP can't be caught, and a library must not take an application's signals |
| Let a membership expire unless it is renewed | Linux has no such option |
| A second process that has copies of the sockets | Chosen |

The console sends its sockets and their groups to a watchdog four times a second. When one message is missing and the kernel shows the console as stopped, the watchdog leaves the groups and ends.
It does the same after 2 s of a console that hangs. A console that goes on finds its watchdog gone, and joins afresh. The watchdog has its own process group, since Ctrl-Z stops a whole one.

A library can't safely start a copy of its application, so a Rust program has to ask for a watchdog, and the C library has none. A frozen control group stops the watchdog too.
Applications are told to pause before a suspend, which leaves at once.

On the kernel, from 15 to 40 s after Ctrl-Z or SIGSTOP, channels took nothing of a line of 50 Mbit/s, and another download got 47.7. With the link down they still took all of it. That is one run each.
The table's row `stopped` only models the watchdog, as groups that expire after 2.5 s.

## A machine that sleeps or loses power

**This is open.** Nothing on the machine can act, and only the router holds the membership. None of these was built:

| Option | Why not |
|---|---|
| Move every layer to a new group each 45 s | A calm console makes 4 joins and leaves a minute, and would make about 17. A gateway of four groups has no room for the overlap, and every router would rebuild its trees as often |
| Move them only when an edge has lost a member | In a crowd of a million that is always |
| Change the source, and keep the group | It needs no room in a gateway. But it takes three senders or addresses in turn, and does nothing where a switch or gateway ignores sources. It is the one to try next |
| Have the edge act on a member that has gone silent | It knows within a minute, but can only stop a layer for everyone. With no neighbour on the title, it does |
| Leave the old groups when the machine starts again | It helps only a console that is back within 260 s |

A query interval of 20 s bounds the time at 50 s, by RFC 3376's arithmetic, and the manual asks for that. Through our repeater it is 13 s.
