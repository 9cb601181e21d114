# Small events that silenced an edge or ended a download

Each of these was found by running 0.2 on the kernel's network or under systemd. None can happen on the fabric, which is why no scenario
showed them. Figures are from one run.

## ICMP errors

A sender sets `IP_RECVERR` to hear of drops in its interface's queue. Linux then also fails its next send after each ICMP error, and IPv6
routers do answer multicast with Packet Too Big. At 100 errors a second, 480 to 1,195 of 77,000 channel packets were never sent (three runs).

| Option | Verdict |
|---|---|
| Drop `IP_RECVERR` | An edge whose queue drops its channels would look healthy again |
| Connect the socket to a dummy address, so that no error matches it | One line, but a forger only has to guess a port |
| Read the error queue, and send again | Chosen: 0 of 77,102 not sent, and 0 of 78,848 at 1,000 errors a second |

## An interface that is made again

A name was turned into an index once, so after `ifdown` and `ifup` of a VLAN no multicast left. Looking the name up again on `ENODEV`
would miss an old interface that was renamed and lives on, so the sender looks four times a second, whatever its sends return. With all
three edges' interfaces made again, the next download took 32.5 MB of 33.6 by multicast, where it had taken none.

## A bad renewal

Half a token, written over a good one, ended the download. The edge could keep the old token and say so, but the console would still show
the bad one to its next edge. So the console has to keep both, and that alone is enough: it shows the newest token that no edge has
refused. It keeps four, because a good renewal gets no answer. A bad renewal costs two handshakes, and the wire is unchanged.

## A time in a train

A train's packets are outside QUIC. One that claimed to be sent 71 minutes late gave a negative time, and aborted the console. A packet is
now passed over if it claims to be later than the time since it was asked for.

## SIGHUP and boot

systemd counts death by SIGHUP as clean, so the edge stayed down. `Restart=always` would also have undone `drain`, so the edge ignores the signal.

A unit is ready when its edge has a quorum and every title, and `multi-user.target` waited for that. Saying "ready" sooner would let a
rolling `systemctl restart` move on while the fleet has no edge to spare. So the unit drops its default dependencies and states them
again, without that ordering. `systemd --test` shows it gone. `systemctl is-system-running` should still say `starting` meanwhile, as
the job is still queued.
