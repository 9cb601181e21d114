//! Scenario files, and the checks and reports of a lab run.
