//! The simulation's tests. They are one program, so that the long ones run beside the rest.

mod application;
mod bursts;
mod coded_streams;
mod failover;
mod hard_lines;
mod key_passes;
mod known_homes;
mod later_seeds;
mod line_start;
mod links;
mod lossy_lines;
mod overload;
mod own_line;
mod planted;
mod poor_shares;
mod queue;
mod real_homes;
mod real_length;
mod rivals;
mod seeds;
mod slow_disks;
mod slowest_links;
mod table;
mod tunnels;
