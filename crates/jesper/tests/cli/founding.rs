//! Labs that share only public files found a pool, admit and remove a lab, and drain a node.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use jesper_admin::DevPool;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{EXECUTABLE, Output, run_jesper, wait_until};

const FOUNDERS: [&str; 6] = ["ada", "bohr", "curie", "dirac", "euler", "fermi"];

/// Holds each lab's directory, and under `machines` the node directories that the labs have moved away.
struct Workspace {
    directory: TempDir,
    host: String,
    next_port: u16,
    running_pools: Vec<DevPool>,
}

impl Workspace {
    fn new() -> Self {
        let ports = jesper_admin::find_free_loopback_ports(16).unwrap();
        Self {
            directory: TempDir::new().unwrap(),
            host: ports.names[0].clone(),
            next_port: ports.base_port,
            running_pools: Vec::new(),
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn run(&self, command_line: &str) -> Output {
        run_jesper(self.directory.path(), &command_line.split(' ').collect::<Vec<_>>())
    }

    fn create_lab(&mut self, lab: &str) {
        self.run(&format!("lab create {lab} --lab-dir {lab}")).assert_success();
        self.add_node(lab, "n1");
    }

    fn add_node(&mut self, lab: &str, node: &str) {
        self.run(&format!("node add {node} --lab-dir {lab} --address {}:{}", self.host, self.next_port))
            .assert_success();
        self.next_port += 2;
    }

    fn found_pool(&self, labs: &[&str], flags: &str) -> Output {
        self.run(&format!("pool found {}/lab.toml {flags}", labs.join("/lab.toml ")))
    }

    /// Moves the node's directory away from its lab, as to another machine, and starts the node.
    fn deploy_node(&mut self, lab: &str, node: &str) {
        fs::create_dir_all(self.get_path(&format!("machines/{lab}/nodes"))).unwrap();
        fs::copy(self.get_path("pool.toml"), self.get_path("machines/pool.toml")).unwrap();
        let node_directory = format!("{lab}/nodes/{node}");
        fs::rename(self.get_path(&node_directory), self.get_path("machines").join(&node_directory)).unwrap();
        let pool = DevPool::open(&self.get_path("machines"), Path::new(EXECUTABLE)).unwrap();
        pool.start_nodes([pool.find_node(&format!("{lab}.{node}")).unwrap()]).unwrap();
        self.running_pools.push(pool);
    }

    fn sign_certificate(&self, file: &str, sponsors: &[&str]) -> Value {
        let results = sponsors
            .iter()
            .map(|lab| self.run(&format!("pool sign {file} --lab-dir {lab} --json")).parse_json());
        results.reduce(|_, last| last).unwrap()
    }

    fn count_shards_on(&self, node: &str) -> usize {
        let locate =
            |lab| self.run(&format!("--config ada/client.toml locate {lab}:raw/key --json")).parse_json();
        FOUNDERS
            .into_iter()
            .filter(|lab| locate(*lab)["replicas"].as_array().unwrap().contains(&node.into()))
            .count()
    }

    fn put_value(&self, lab: &str) {
        fs::write(self.get_path("value"), lab).unwrap();
        self.run(&format!("--config {lab}/client.toml namespace create raw --shared")).assert_success();
        self.run(&format!("--config {lab}/client.toml put value {lab}:raw/key")).assert_success();
    }

    fn assert_values(&self, reader: &str, owners: &[&str]) {
        for owner in owners {
            assert_eq!(
                self.run(&format!("--config {reader}/client.toml get {owner}:raw/key")).into_text(),
                *owner
            );
        }
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.running_pools.clear();
    }
}

#[test]
fn six_labs_found_a_pool_then_admit_a_seventh_drain_a_node_and_remove_the_seventh() {
    let mut workspace = Workspace::new();
    FOUNDERS.into_iter().for_each(|lab| workspace.create_lab(lab));
    workspace.found_pool(&FOUNDERS, "-o pool.toml").assert_success();
    for lab in FOUNDERS {
        workspace.run(&format!("lab join --pool pool.toml --lab-dir {lab}")).assert_success();
        workspace.deploy_node(lab, "n1");
    }
    FOUNDERS.into_iter().for_each(|lab| workspace.put_value(lab));
    workspace.run("pool remove fermi -o early.toml --lab-dir ada").assert_failure(1, "admit another lab");
    workspace.run("node drain n1 --lab-dir bohr").assert_failure(1, "add one first");

    workspace.create_lab("gauss");
    workspace.run("node set n1 --weight 1000 --lab-dir gauss").assert_success();
    workspace.run("pool admit gauss/lab.toml -o admission.toml --lab-dir ada").assert_success();
    assert_eq!(workspace.sign_certificate("admission.toml", &["bohr", "curie", "ada"])["signature_count"], 3);
    workspace
        .run("--config ada/client.toml pool publish admission.toml")
        .assert_failure(1, "3 sponsors' signatures, but 4");
    workspace.run("lab join --pool pool.toml --lab-dir gauss").assert_failure(8, "neither a founder");
    assert_eq!(workspace.sign_certificate("admission.toml", &["dirac"])["published"], true);
    workspace.run("lab join --pool pool.toml --lab-dir gauss").assert_success();
    workspace.deploy_node("gauss", "n1");
    workspace.put_value("gauss");
    workspace.assert_values("fermi", &["gauss"]);
    wait_until("the new lab receives a shard", || workspace.count_shards_on("gauss.n1") > 0);

    workspace.add_node("bohr", "n2");
    workspace.run("node retire n1 --lab-dir bohr").assert_failure(1, "is still a replica");
    workspace.deploy_node("bohr", "n2");
    workspace.run("node drain n1 --lab-dir bohr").assert_success();
    wait_until("the node is drained", || workspace.count_shards_on("bohr.n1") == 0);
    workspace.run("node drain n1 --wait --lab-dir bohr").assert_success();
    workspace.run("node retire n1 --lab-dir bohr").assert_success();
    workspace.run("node set n1 --active --lab-dir bohr").assert_failure(1, "irreversible");
    workspace.assert_values("gauss", &FOUNDERS);

    workspace.run("pool remove gauss -o removal.toml --lab-dir ada").assert_success();
    workspace.sign_certificate("removal.toml", &FOUNDERS[1..4]);
    wait_until("the removed lab is replaced", || workspace.count_shards_on("gauss.n1") == 0);
    workspace.run("--config gauss/client.toml get ada:raw/key").assert_failure(8, "not a member");
    workspace.assert_values("bohr", &FOUNDERS);
}

#[test]
fn sponsors_sign_in_parallel_and_amend_the_settings() {
    let mut workspace = Workspace::new();
    FOUNDERS.into_iter().chain(["gauss"]).for_each(|lab| workspace.create_lab(lab));
    FOUNDERS.into_iter().for_each(|lab| workspace.add_node(lab, "n2"));
    workspace.found_pool(&FOUNDERS, "--tier 0,20kB,10").assert_success();
    for lab in FOUNDERS {
        workspace.run(&format!("lab join --pool pool.toml --lab-dir {lab}")).assert_success();
        ["n1", "n2"].into_iter().for_each(|node| workspace.deploy_node(lab, node));
    }
    workspace.put_value("ada");
    fs::write(workspace.get_path("large"), [7; 50_000]).unwrap();
    let put_large_value = || workspace.run("--config ada/client.toml put large ada:raw/large").exit_code;
    wait_until("the quota refuses a put", || put_large_value() == Some(8));

    let amend = |flags: &str| workspace.run(&format!("pool amend {flags} --lab-dir ada"));
    amend("-o none.toml").assert_failure(2, "changes nothing");
    amend("--weight-cap nobody=5 -o none.toml").assert_failure(2, "no lab named");
    amend("--limit repair_grace_ms=0 -o none.toml").assert_failure(1, "outside the range");
    let text = amend("--tier 0,1GB,10 --weight-cap bohr=900 -o first.toml").into_text();
    assert!(
        text.contains("20000 bytes, 10 tasks per job -> 0 results, 1000000000 bytes")
            && text.contains("400 -> 900"),
        "{text}"
    );
    amend("--limit repair_grace_ms=1h -o second.toml").assert_success();
    workspace.run("pool admit gauss/lab.toml -o admission.toml --lab-dir ada").assert_success();
    let sign_in_parallel = |file: &str| {
        let copies = FOUNDERS[1..4].iter().map(|lab| {
            let copy = format!("{lab}-{file}");
            fs::copy(workspace.get_path(file), workspace.get_path(&copy)).unwrap();
            assert_eq!(workspace.sign_certificate(&copy, &[lab])["signature_count"], 2);
            copy
        });
        workspace
            .run(&format!("pool merge {} -o all-{file}", Vec::from_iter(copies).join(" ")))
            .assert_success();
    };
    ["first.toml", "second.toml"].into_iter().for_each(sign_in_parallel);
    workspace
        .run("pool merge bohr-first.toml curie-second.toml -o mixed.toml")
        .assert_failure(1, "different decisions");
    let forged =
        fs::read_to_string(workspace.get_path("all-first.toml")).unwrap().replace("1000000000", "9000000000");
    fs::write(workspace.get_path("forged.toml"), forged).unwrap();
    let run_as_ada = |command: &str| workspace.run(&format!("--config ada/client.toml {command}"));
    run_as_ada("pool merge forged.toml -o mixed.toml").assert_failure(1, "signature");
    run_as_ada("pool publish forged.toml").assert_failure(1, "signature");

    for _ in 0..2 {
        run_as_ada("pool publish all-first.toml").assert_success();
    }
    run_as_ada("pool publish all-second.toml").assert_failure(1, "start again with `jesper pool amend`");
    wait_until("the new quota admits the put", || put_large_value() == Some(0));
    wait_until("another lab shows the first amendment only", || {
        let settings = workspace.run("--config fermi/client.toml pool settings --json").parse_json();
        settings["weight_caps"]["bohr"] == 900 && settings["limits"]["repair_grace_ms"] == 600_000
    });

    // Every lab drains a node, so the drains include first replicas and change the weights.
    for lab in FOUNDERS {
        workspace.run(&format!("node drain n1 --lab-dir {lab}")).assert_success();
    }
    sign_in_parallel("admission.toml");
    run_as_ada("pool publish all-admission.toml").assert_success();
}

#[test]
fn founders_and_sponsors_assign_sites() {
    let mut workspace = Workspace::new();
    FOUNDERS.into_iter().chain(["gauss"]).for_each(|lab| workspace.create_lab(lab));
    workspace.found_pool(&FOUNDERS, "--site north").assert_failure(2, "expected SITE=LAB");
    workspace
        .found_pool(&FOUNDERS, "--site north=ada --site south=ada")
        .assert_failure(2, "already in site north");
    workspace.found_pool(&FOUNDERS, "--site north=gauss").assert_failure(1, "not a founder");
    workspace.found_pool(&FOUNDERS, "--site north=ada,bohr --site south=curie,dirac").assert_success();
    for lab in FOUNDERS {
        workspace.run(&format!("lab join --pool pool.toml --lab-dir {lab}")).assert_success();
        workspace.deploy_node(lab, "n1");
    }
    workspace
        .run("pool admit gauss/lab.toml --site North -o admission.toml --lab-dir ada")
        .assert_failure(1, "site name");
    workspace.run("pool admit gauss/lab.toml --site north -o admission.toml --lab-dir ada").assert_success();
    assert_eq!(workspace.sign_certificate("admission.toml", &FOUNDERS[1..4])["published"], true);
    workspace.run("lab join --pool pool.toml --lab-dir gauss").assert_success();
    workspace.deploy_node("gauss", "n1");
    workspace.put_value("gauss");
    let labs = workspace.run("--config gauss/client.toml pool labs --json").parse_json_lines();
    let sites = Vec::from_iter(labs.iter().map(|lab| lab["site"].as_str().unwrap_or("none")));
    assert_eq!(sites, ["north", "north", "south", "south", "none", "none", "north"]);
}

#[test]
fn founding_checks_its_inputs_and_keeps_secrets_private() {
    let mut workspace = Workspace::new();
    FOUNDERS.into_iter().for_each(|lab| workspace.create_lab(lab));
    let root_text = fs::read_to_string(workspace.get_path("ada/root.toml")).unwrap();
    workspace.run("lab create ada --lab-dir ada").assert_failure(1, "already exists");
    assert_eq!(fs::read_to_string(workspace.get_path("ada/root.toml")).unwrap(), root_text);
    workspace.run("lab create Ada_Lab --lab-dir other").assert_failure(1, "lowercase ASCII letters");
    workspace.run("node add n1 --lab-dir ada --address a.invalid:1").assert_failure(1, "already in use");
    workspace
        .run("node add ../n2 --lab-dir ada --address a.invalid:1")
        .assert_failure(1, "lowercase ASCII letters");
    workspace.run("node add n2 --lab-dir ada --address 0.0.0.0:7400").assert_failure(1, "HOST:PORT");
    assert!(!workspace.get_path("ada/nodes/n2").exists());

    workspace.found_pool(&FOUNDERS[..5], "-o pool.toml").assert_failure(1, "at least 6 labs");
    workspace.found_pool(&FOUNDERS[..5], "ada/lab.toml").assert_failure(1, "already in use");
    let lab_text = fs::read_to_string(workspace.get_path("fermi/lab.toml")).unwrap();
    fs::write(workspace.get_path("edited.toml"), lab_text.replace(" 100 active", " 900 active")).unwrap();
    workspace.found_pool(&FOUNDERS[..5], "edited.toml").assert_failure(1, "signature");

    fs::write(workspace.get_path("windows.toml"), format!("\u{feff}{}", lab_text.replace('\n', "\r\n")))
        .unwrap();
    let first = workspace.found_pool(&FOUNDERS[..5], "windows.toml -o first.toml --json").parse_json();
    let second = workspace.found_pool(&FOUNDERS[1..], "ada/lab.toml -o pool.toml --json").parse_json();
    assert_eq!(first["pool"], second["pool"]);
    workspace.found_pool(&FOUNDERS, "--sponsor-count 2").assert_failure(1, "already exists");
    workspace.found_pool(&FOUNDERS, "--sponsor-count 2 -o other.toml").assert_success();
    workspace.run("node run --dir ada/nodes/n1").assert_failure(1, "jesper lab join");
    workspace.run("lab join --pool pool.toml --lab-dir ada").assert_success();
    workspace.run("lab join --pool other.toml --lab-dir ada").assert_failure(1, "another pool");

    workspace.run("user add alice --lab-dir ada --offline").assert_success();
    for secret in ["root.toml", "client.toml", "nodes/n1/node.toml", "users/alice/client.toml"] {
        let mode = fs::metadata(workspace.get_path("ada").join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{secret}");
    }
}

#[test]
fn a_founder_adds_members_beside_the_pool_config_and_repeats_an_interrupted_join() {
    let mut workspace = Workspace::new();
    FOUNDERS.into_iter().for_each(|lab| workspace.create_lab(lab));
    workspace.found_pool(&FOUNDERS, "-o ada/pool.toml").assert_success();
    workspace.add_node("ada", "n2");
    workspace.run("user add alice --lab-dir ada").assert_success();
    workspace.run("user revoke alice --lab-dir ada").assert_failure(4, "cannot reach the pool");

    workspace.run("lab join --pool ada/pool.toml --lab-dir ada").assert_success();
    for path in ["n1/pool.toml", "n1/pool.updates", "n2/pool.updates"] {
        fs::remove_file(workspace.get_path("ada/nodes").join(path)).unwrap();
    }
    workspace.run("lab join --pool ada/pool.toml --lab-dir ada").assert_success();
    for path in ["ada/nodes/n1", "ada/nodes/n2"] {
        jesper_admin::NodeConfig::load(&workspace.get_path(path)).unwrap().load_membership().unwrap();
    }
}
