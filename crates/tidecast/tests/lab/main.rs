//! Scenarios played on real processes, through the command line.

mod counting;
mod faults;
mod harness;
mod light_consoles;
mod many_hosts;
mod one_host;
mod sharing;
mod summary_consoles;
