//! The `tidecast` program.

fn main() -> std::process::ExitCode {
    tidecast::main()
}
