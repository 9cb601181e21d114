//! What an update tells its application, and notes in its journal, of a file that made way.

use minicbor::{Decode, Encode};

/// A file that was changed or damaged, and had to make way for the build.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Replaced {
    /// Its path, from the top of the folder.
    #[n(0)]
    pub path: String,
    /// The path that the whole file has now, unless only its `pieces` are kept.
    #[n(1)]
    pub kept_as: Option<String>,
    /// The path of a file with the pieces in which it differed from a build's, for [`put_back`](crate::put_back).
    /// Only a file of over 64 MiB is kept so.
    #[n(2)]
    pub pieces: Option<String>,
}
