# Bug 1482: `plan` charged each sweep as a whole line

**Found by** a study of a provider's release day. For 800 consoles and 48 GB on lines of up to 1 Gbit/s, `plan` put 16.0 Gbit/s of multicast on the link, though the manual's bound is 15.

**Cause.** It gave every open channel the layers that the fastest line wants. A member of a sweep takes at most 1.18 times its pace of 210 or 270 Mbit/s.

**Fix.** A sweep flows only up to the layer that reaches that rate, by the console's own `Sweep::full_bps`. The same link now gets 10.0 Gbit/s.
That is still a peak, for a crowd with members on every sweep and on each of those layers. The plan knows nothing of disks, so a crowd of fast ones would take about 6. No run of the lab was made to check the figure.

**Test.** `a_sweep_costs_a_link_only_the_layers_that_its_members_take`, which fails on 0.6.
