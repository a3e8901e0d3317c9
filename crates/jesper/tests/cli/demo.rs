//! `demo`.

use std::process::Command;

use crate::harness::{EXECUTABLE, run_command};

#[test]
fn demo_checks_every_promise_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["demo", "--json"]).env("TMPDIR", directory.path()).current_dir(directory.path());
    let lines = run_command(&mut command, &[]).parse_json_lines();
    assert_eq!(
        Vec::from_iter(lines.iter().map(|line| &line["step"])),
        ["Pool", "P1", "P2", "P3", "P4", "P4", "P5", "Done"]
    );
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}
