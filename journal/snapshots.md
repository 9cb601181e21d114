# Being told of a snapshot

**The problem.** A machine that is loaded from a snapshot wakes with keys, a vote and a time that the fleet has left behind, and it may have a twin. The edge had to infer that from its clocks, its peers and the archive. Twelve of the last 150 bugs of 0.6 were ways in which that came too late, and each added a rule or a timer.

**The design.** Linux's VMClock device has a `vm_generation_counter`, which a hypervisor changes when it loads a snapshot, and not in a live migration. The edge reads it every 50 ms, and exits with a failure when it changes. systemd starts it again, as an edge with an old disk, which the fleet has always handled.

| Choice | Why |
|---|---|
| Exit, and not only leave the group | Sessions, passes, counts and generators of random numbers are all in the snapshot too |
| No drain | Draining serves for up to 5 s, by the old bans, and then saves the old counts |
| `pread` on a timer, and not `poll` | Waking a `poll` is optional for a hypervisor. The driver makes each read consistent |
| Not a check of a mapped page before each packet | It would close the last 50 ms, at the price of unsafe code on the hottest path. A hardware clock that shows a pause has the same gap |
| Not the older VMGenID | It is meant for the kernel's generator, and gives programs no counter to read |

**The unit.** It has `PrivateDevices=yes` and an ordinary user, and the device is root's. So the unit binds that one device in and allows reading it, and a udev rule makes it readable. `OpenFile=` would need no rule, but Debian 12's systemd lacks it. An edge that finds the device and can't read it warns.

**What was not tried.** No hypervisor with the device was at hand. The layout is that of `include/uapi/linux/vmclock-abi.h` in Linux 7.0. The tests lay a file out in that way, and `restored-machine-serves-on.py` puts it in a real edge's `/dev`. `systemd-analyze verify` accepts the unit, which was not run under systemd with a real device.

The inferences stay, since most machines have no such device.
