//! What both ends of the Tidecast protocol share: blocks, proofs, keys, packets and messages.
//! It has no I/O, clock or global randomness.

pub mod assembler;
pub mod block_set;
pub mod catalogue;
pub mod code;
pub mod companion;
pub mod descriptor;
pub mod erasure;
pub mod frame;
pub mod ids;
pub mod keys;
pub mod layout;
pub mod message;
pub mod mtu;
pub mod network_map;
pub mod numbering;
pub mod pacer;
pub mod packet;
pub mod position;
pub mod prefetch;
pub mod probe;
pub mod proof;
pub mod refusal;
pub mod secret;
pub mod tagged;
pub mod time;
pub mod token;
pub mod varint;
