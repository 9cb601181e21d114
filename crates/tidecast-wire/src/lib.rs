//! What both ends of the Tidecast protocol share: blocks, proofs, keys, packets and messages.
//! It has no I/O, clock or global randomness.

pub mod block_set;
pub mod catalogue;
pub mod code;
pub mod crowding;
pub mod descriptor;
pub mod frame;
pub mod grace;
pub mod https;
pub mod ids;
pub mod key_pass;
pub mod keys;
pub mod layer_set;
pub mod layout;
pub mod message;
pub mod mtu;
pub mod network_map;
pub mod pacer;
pub mod packet;
pub mod pages;
pub mod pass;
pub mod processor;
pub mod proof;
pub mod reception;
pub mod refusal;
pub mod relay;
pub mod schedule;
pub mod secret;
pub mod serials;
pub mod sweep;
pub mod tagged;
pub mod tesla;
pub mod time;
pub mod title_id;
pub mod token;
pub mod varint;
