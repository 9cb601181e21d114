# Consoles and edges drive quinn-proto themselves

## The problem

2,000 consoles must share two cores at 2 MiB each, an edge must hold 100,000 connections on four, and the same logic must
run on a virtual clock. quinn's async API wants a runtime, a task for each connection and its own socket type.

## Choice

`tidecast-link` drives quinn's state machine, unforked, on the one narrow socket that both the kernel and the fabric
provide. A console is one thread. An edge has one endpoint a core, and a connection ID names its thread. The async API was
not built for comparison; it serves the edges' connections to each other, where there are few.

Measured: a console at 600 kbit/s has 1.1 to 1.5 MB of private memory, of which 464 kB is the binary's relocations. An edge
with 100,000 members has 2.3 GB, 23 kB each.

## Congestion control

By the square-root law, Cubic on a line that loses 1% at a 20 ms round trip carries about 7 Mbit/s, whatever its speed. So
the console paces its edge to its measured line, and Cubic hears only of losses that come with a queue or exceed 5%. Plain
Cubic and BBR were not measured. Consoles without multicast reach stretch 1.06 to 1.08.
[A later controller](unicast-congestion-control.md) replaced this one.

## A wrong guess

We expected crypto and copying to dominate a slow console's CPU. It is wake-ups: about 100 microseconds each, nearly all cache
and TLB misses. So timers now wait for the next batch of packets. That and a better-optimised build took the cut of
release-morning from 4.3 to 2.6 CPU seconds a GB; the two were not measured apart.
