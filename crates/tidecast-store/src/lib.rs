//! An edge's copies of the published objects.
