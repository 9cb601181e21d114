//! Certificates, console tokens and the files that describe a fleet.
