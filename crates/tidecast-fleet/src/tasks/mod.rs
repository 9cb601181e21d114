//! The tasks that run on the log's thread. Each works on the shared [`Node`](crate::node::Node).

pub mod certificates;
pub mod changes;
pub mod contradicted;
pub mod currency;
pub mod epochs;
pub mod founding;
pub mod hold;
pub mod membership;
pub mod outgrown;
pub mod reads;
pub mod rejoin;
pub mod reports;
pub mod revocations;
pub mod server;
pub mod silence;
pub mod witnesses;
