//! Runs the shipped binary against pools of real node processes.

use std::cell::Cell;
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use jesper_admin::{DevHosts, DevLayout, DevNode, DevPool};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_jesper");
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const BASE_PORT: u16 = 10_000;
const RESERVATION_PORT: u16 = BASE_PORT - 1;
const CHECKED_PORT_COUNT: usize = 256;

/// A running pool in a temporary directory. Dropping it kills the nodes; a failing test prints their logs.
pub struct TestPool {
    pool: DevPool,
    directory: TempDir,
    host_reservation: Option<TcpListener>,
}

/// The result of one command.
pub struct Output {
    pub exit_code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
    command_line: String,
}

impl TestPool {
    /// Starts six labs with one node each.
    pub fn start() -> Self {
        Self::start_with(&DevLayout::new(6, 1))
    }

    pub fn start_with(layout: &DevLayout) -> Self {
        let test_pool = Self::create_with(layout);
        test_pool.start_all().unwrap_or_else(|error| panic!("{error}"));
        test_pool
    }

    /// Creates the pool without starting its nodes. Its keys, addresses and placement derive from the test's name.
    pub fn create_with(layout: &DevLayout) -> Self {
        let directory = TempDir::new().unwrap();
        let seed = derive_pool_seed();
        let reservation = reserve_loopback_host(&seed);
        let names = vec![reservation.local_addr().unwrap().ip().to_string()];
        let hosts = Some(DevHosts { names, base_port: BASE_PORT, local_host: None });
        let layout = DevLayout { seed: Some(seed), hosts, ..layout.clone() };
        layout.create_pool(&directory.path().join("pool")).unwrap();
        let mut test_pool = Self::open_existing(directory);
        test_pool.host_reservation = Some(reservation);
        test_pool
    }

    /// Opens the stopped pool in the subdirectory `pool` of `directory`.
    pub fn open_existing(directory: TempDir) -> Self {
        let pool = DevPool::open(&directory.path().join("pool"), Path::new(EXECUTABLE)).unwrap();
        Self { pool, directory, host_reservation: None }
    }

    /// Returns the path of `name` in the commands' working directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns a `jesper` command that runs as the admin of lab `lab_index`.
    pub fn build_command(&self, lab_index: usize) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .current_dir(self.directory.path())
            .env("JESPER_CONFIG", self.get_client_config_path(lab_index));
        command
    }

    pub fn run(&self, lab_index: usize, arguments: &[&str]) -> Output {
        self.run_with_stdin(lab_index, arguments, &[])
    }

    pub fn run_with_stdin(&self, lab_index: usize, arguments: &[&str], stdin: &[u8]) -> Output {
        run_command(self.build_command(lab_index).args(arguments), stdin)
    }

    /// Returns the replicas of the shard that holds `address`.
    pub fn locate_replicas(&self, address: &str) -> Vec<&DevNode> {
        let location = self.run(0, &["locate", address, "--json"]).parse_json();
        let names = location["replicas"].as_array().unwrap();
        names.iter().map(|name| self.find_node(name.as_str().unwrap()).unwrap()).collect()
    }
}

impl Deref for TestPool {
    type Target = DevPool;
    fn deref(&self) -> &DevPool {
        &self.pool
    }
}

impl Drop for TestPool {
    fn drop(&mut self) {
        // Reopening also finds the nodes that a test added or started with a command.
        let Ok(pool) = DevPool::open(self.pool.directory(), Path::new(EXECUTABLE)) else { return };
        let result = pool.kill_all();
        if !std::thread::panicking() {
            return result.unwrap();
        }
        for node in pool.nodes() {
            let log = std::fs::read_to_string(node.get_log_path()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- {}\n{}", node.name, lines[lines.len().saturating_sub(15)..].join("\n"));
        }
    }
}

impl Output {
    #[track_caller]
    pub fn assert_success(self) -> Self {
        self.assert_exit_code(0)
    }

    #[track_caller]
    pub fn assert_exit_code(self, expected: i32) -> Self {
        let stdout = String::from_utf8_lossy(&self.stdout[..self.stdout.len().min(2000)]);
        assert_eq!(
            self.exit_code,
            Some(expected),
            "{}\nstdout: {stdout}\nstderr: {}",
            self.command_line,
            self.stderr
        );
        self
    }

    /// Asserts the exit code, and that stderr contains `expected_message`.
    #[track_caller]
    pub fn assert_failure(self, expected_code: i32, expected_message: &str) {
        let Self { stderr, command_line, .. } = self.assert_exit_code(expected_code);
        assert!(
            stderr.contains(expected_message),
            "{command_line}\nexpected {expected_message:?} in: {stderr}"
        );
    }

    /// Asserts success and returns stdout.
    #[track_caller]
    pub fn into_text(self) -> String {
        String::from_utf8(self.assert_success().stdout).unwrap()
    }

    /// Asserts success and parses stdout as one JSON value.
    #[track_caller]
    pub fn parse_json(self) -> Value {
        serde_json::from_str(&self.into_text()).unwrap()
    }

    /// Asserts success and parses each line of stdout.
    #[track_caller]
    pub fn parse_json_lines(self) -> Vec<Value> {
        self.into_text().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// Returns the seed of the test's next pool. `JESPER_TEST_SEED` selects other seeds than those of the default run.
fn derive_pool_seed() -> String {
    thread_local!(static POOL_COUNT: Cell<usize> = const { Cell::new(0) });
    let run_seed = std::env::var("JESPER_TEST_SEED").unwrap_or("0".into());
    let pool_index = POOL_COUNT.replace(POOL_COUNT.get() + 1);
    format!("{}/{run_seed}/{pool_index}", std::thread::current().name().unwrap())
}

/// Reserves the first address of `seed` that no other pool uses. Placement depends on the nodes' addresses.
fn reserve_loopback_host(seed: &str) -> TcpListener {
    let try_reserve = |index: u8| {
        let digest = *blake3::hash(format!("{seed}/{index}").as_bytes()).as_bytes();
        let host = Ipv4Addr::new(127, 1 + digest[0] % 254, digest[1], 1);
        let reservation = TcpListener::bind((host, RESERVATION_PORT)).ok()?;
        // The nodes of an interrupted run can outlive its reservation.
        let mut ports = (BASE_PORT..).take(CHECKED_PORT_COUNT);
        ports.all(|port| TcpListener::bind((host, port)).is_ok()).then_some(reservation)
    };
    (0..u8::MAX).find_map(try_reserve).expect("no loopback address is free")
}

/// Runs `jesper` in `working_directory` without a client config.
pub fn run_jesper(working_directory: &Path, arguments: &[&str]) -> Output {
    run_command(
        Command::new(EXECUTABLE).current_dir(working_directory).env_remove("JESPER_CONFIG").args(arguments),
        &[],
    )
}

pub fn run_command(command: &mut Command, stdin: &[u8]) -> Output {
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut pipe = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        // A command that fails early closes its stdin, which is not a test failure.
        scope.spawn(move || drop(pipe.write_all(stdin)));
        child.wait_with_output().unwrap()
    });
    Output {
        exit_code: output.status.code(),
        stdout: output.stdout,
        stderr: String::from_utf8_lossy(&output.stderr).into(),
        command_line: format!("{command:?}"),
    }
}

/// Polls `condition` until it is true, and panics with `description` at the timeout.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out after {WAIT_TIMEOUT:?} waiting until {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
