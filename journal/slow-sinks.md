# A disk that is slow for a moment

## The problem

A download pauses when 32 MiB wait for its disk, and then goes on at the rate at which they drained. That cap used to rise by a quarter every 5 s.
On the kernel, a 940 Mbit/s home wrote to memory that its virtual machine had not used before, which now and then took half a second at a third of the speed.
Each such moment cost 10 to 25 s at a low rate, and the stretch was 2.17 with no packet lost. The cap was a belief that outlasted its cause.

## The options

A cap that is too high is nearly free, since the disk stays busy through the next pause. Its only price is leaving and joining the layers. So the cap is now lifted altogether after half a second,
and that time doubles, up to 8 s, while pauses keep coming.

| | Rising by a quarter | Lifted, with a doubling hold |
|---|---|---|
| Model: a disk at 300 Mbit/s for one second in 15. Share of the possible | 0.60 | 0.98 |
| Model: a disk always at 300 Mbit/s. Share, and pauses in ten minutes | 0.99, 56 | 0.97, 70 |
| Kernel, 940 Mbit/s, 2.5 GiB on a busy machine | 2.17 | 1.25, 1.28 |

A disk that is always slow loses 2%, because its cap no longer creeps up to the disk's true rate. A larger backlog would hide more hiccups, but a console has 128 MB in all.
