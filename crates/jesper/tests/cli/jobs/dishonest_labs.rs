//! Forged receipts, a worker that returns garbage, and a requester that never countersigns.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI32, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use jesper_client::RecordClient;
use jesper_jobs::{
    Attempt, JobHeader, TaskArray, TaskDefinition,
    protocol::{Lease, LeaseReply, LeaseState, ServiceRequest, call_node},
    run_attempt,
};
use jesper_net::{
    Endpoint, Handler, Identity, NetError, PeerId, Rejection, Responder, Session, bind_listener,
};
use jesper_types::{
    LabId, NodeId, PoolId, SecretKey, Signed, WorkReceipt, WorkResult, decode, encode,
    wire::{Refusal, Request, Response},
};

use super::JobPool;
use crate::harness::wait_until;

#[test]
fn forged_and_repeated_receipts_count_nothing_extra() {
    let pool = JobPool::start(|_| {});
    let save_value = |lab_index: usize, task_index, value: Vec<u8>| {
        let key = pool.sign_receipt(lab_index, 1, task_index).result().task.get_receipt_key();
        pool.runtime
            .block_on(pool.clients[lab_index].put(key, value))
            .map(drop)
            .map_err(|error| error.to_string())
    };
    let (saved, unsaved) = (pool.sign_receipt(0, 1, 0), pool.sign_receipt(0, 1, 1));
    save_value(0, 0, encode(&saved)).unwrap();
    let hints = [&saved, &unsaved].map(|receipt| {
        pool.runtime.block_on(pool.clients[0].is_probably_unwritten(&receipt.result().task.get_receipt_key()))
    });
    assert_eq!(hints, [false, true]);
    let sign_with = |worker_index: usize, acceptor_index: usize| {
        let mut receipt = unsaved.clone();
        receipt.worker_signature =
            pool.node_configs[worker_index].secret_key.sign(pool.get_pool_id(), *unsaved.result()).signature;
        receipt.acceptance =
            pool.node_configs[acceptor_index].secret_key.sign(pool.get_pool_id(), unsaved.acceptance.payload);
        encode(&receipt)
    };
    for (lab_index, task_index, value, expected_error) in [
        (0, 1, sign_with(0, 0), "worker's signature"),
        (0, 1, sign_with(1, 1), "requester's signature"),
        (0, 1, encode(&unsaved.acceptance), "two signatures"),
        (0, 1, encode(&pool.sign_receipt(0, 0, 1)), "own lab"),
        (0, 1, encode(&saved), "another requester or task"),
        (1, 0, encode(&saved), "another requester or task"),
        (0, 0, encode(&saved), ""),
        (0, 0, encode(&pool.sign_receipt(0, 2, 0)), ""),
    ] {
        let error = save_value(lab_index, task_index, value).unwrap_err();
        assert!(error.contains(expected_error), "expected {expected_error:?} in {error:?}");
    }
    assert_eq!(pool.get_accepted_counts(), [0, 1, 0, 0, 0, 0]);
}

#[test]
fn worker_that_returns_garbage_is_outvoted_and_earns_nothing() {
    let pool = JobPool::start(|_| {});
    let _endpoint = replace_with_garbage_worker(&pool, 3, pool.node_configs[3].secret_key.clone(), 0);
    pool.write_file("index.sh", "echo $JESPER_TASK_INDEX");
    let status = pool.run_line("job submit index.sh -a 0-59 --wait --json").parse_json();
    assert_eq!(status["excluded_labs"], serde_json::json!([{ "lab": "lab-03", "unconfirmed_count": 0 }]));
    assert_eq!(
        pool.run_line("job results index.sh").into_text(),
        String::from_iter((0..60).map(|index| format!("{index}\n")))
    );
    let counts = pool.get_accepted_counts();
    assert_eq!((counts[3], counts.iter().sum()), (0, 60));
}

#[test]
fn results_omit_the_unconfirmed_outputs_of_a_worker_that_was_caught_late() {
    let pool = JobPool::start(|_| {});
    let _endpoint = replace_with_garbage_worker(&pool, 3, pool.node_configs[3].secret_key.clone(), 16);
    pool.write_file("index.sh", "echo $JESPER_TASK_INDEX");
    let status = pool.run_line("job submit index.sh -a 0-299%8 --verify 25% --wait --json").parse_json();
    pool.run_line("job results index.sh").assert_failure(6, "unconfirmed result from an excluded lab");
    let text = pool.run_line("job results index.sh --partial").into_text();
    assert!(!text.contains("garbage"));
    assert_eq!(status["excluded_labs"][0]["unconfirmed_count"], 300 - text.lines().count());
}

#[test]
fn lab_that_exceeds_the_exclusion_limit_is_named_too() {
    let pool = JobPool::start(|_| {});
    // One run in five has a unique output, so labs are outvoted until more than a third are.
    pool.write_file("flaky.sh", "[ $(shuf -i 1-5 -n 1) != 1 ] || head -c 16 /dev/urandom");
    for _ in 0..2 {
        pool.run_line("job submit flaky.sh -a 0-9999%4 --verify all --attempts 100 --wait")
            .assert_failure(1, "not deterministic");
        assert!(pool.get_job_status("flaky.sh")["excluded_labs"].as_array().unwrap().len() > 2);
    }
}

#[test]
fn result_with_a_wrong_signature_does_not_occupy_the_receipt_key() {
    let pool = JobPool::start(|_| {});
    let _endpoint = replace_with_garbage_worker(&pool, 3, SecretKey::generate(), 0);
    let run_on_lab = |lab_index: usize| {
        pool.runtime.block_on(run_attempt(
            &pool.clients[0],
            Attempt::new_trivial("task", pool.clients[lab_index].lab()),
        ))
    };
    assert!(run_on_lab(3).unwrap_err().to_string().contains("signature"));
    let receipt: WorkReceipt = run_on_lab(2).unwrap().receipt;
    // The stored receipt answers before the wrong signature is examined.
    assert_eq!(run_on_lab(3).unwrap().receipt, receipt);
    pool.list_lab_nodes(0).for_each(|node| node.kill().unwrap());
    pool.start_nodes(pool.list_lab_nodes(0)).unwrap();
    wait_until("a restarted requester finds the receipt too", || {
        run_on_lab(3).is_ok_and(|outcome| outcome.receipt == receipt)
    });
    assert_eq!(pool.get_accepted_counts(), [0, 0, 1, 0, 0, 0]);
}

#[test]
fn worker_declines_oversized_jobs_and_a_requester_that_never_countersigns() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.max_unaccepted_results = 32);
    let (requester, worker) = (&pool.node_configs[0], pool.node_configs[1].get_node_id());
    let client =
        RecordClient::new(requester.load_membership().unwrap(), requester.lab, &requester.secret_key);
    let start_lease = |index, last_index| {
        let job = JobHeader { array: TaskArray::from_last_index(last_index), secret: [0; 32] };
        let definition = TaskDefinition::from_module(Attempt::new_trivial("", worker.lab).module);
        let request =
            ServiceRequest::StartLease(Box::new(Lease { lease_id: 1, ..Lease::new(job, index, definition) }));
        match pool.runtime.block_on(call_node::<LeaseReply>(&client, worker, &request)).unwrap().state {
            LeaseState::Succeeded { .. } => Ok(()),
            state => Err(format!("{state:?}")),
        }
    };
    assert!(start_lease(0, 10_000).unwrap_err().contains("job limit of lab-00 in tier 0 is 10000 tasks"));
    assert!(start_lease(10_000, 99).unwrap_err().contains("not in the job's array"));
    (0..32).for_each(|index| start_lease(index, 99).unwrap());
    assert!(start_lease(32, 99).unwrap_err().contains("unaccepted work"));
    for index in 0..100 {
        pool.runtime
            .block_on(run_attempt(&pool.clients[2], Attempt::new_trivial(index.to_string(), worker.lab)))
            .unwrap();
    }
    assert!(start_lease(32, 99).is_err());
}

fn create_requester_client(pool: &JobPool) -> RecordClient {
    let requester = &pool.node_configs[0];
    RecordClient::new(requester.load_membership().unwrap(), requester.lab, &requester.secret_key)
        .with_timeout(Duration::from_secs(120))
}

fn save_receipt(pool: &JobPool, client: &RecordClient, result: Signed<WorkResult>) {
    write_receipt(pool, client, result).unwrap();
}

fn write_receipt(
    pool: &JobPool,
    client: &RecordClient,
    result: Signed<WorkResult>,
) -> jesper_client::Result<()> {
    let receipt =
        WorkReceipt::countersign(result, false, &pool.node_configs[0].secret_key, pool.get_pool_id());
    let (key, operation) =
        (receipt.result().task.get_receipt_key(), receipt.create_put(&client.get_membership()));
    pool.runtime.block_on(client.write(key, operation, Default::default())).map(drop)
}

/// Runs task `index` on lab 1, with another definition for each `lease_id`. Returns `None` if the credit is exhausted.
fn run_lease(pool: &JobPool, client: &RecordClient, index: u32, lease_id: u64) -> Option<Signed<WorkResult>> {
    let worker = pool.node_configs[1].get_node_id();
    let job = JobHeader { array: TaskArray::from_last_index(99), secret: [0; 32] };
    let mut definition = TaskDefinition::from_module(Attempt::new_trivial("", worker.lab).module);
    definition.variables.push(("INPUT".into(), lease_id.to_string()));
    let request =
        ServiceRequest::StartLease(Box::new(Lease { lease_id, ..Lease::new(job, index, definition) }));
    let call_worker = |request| {
        let mut state = LeaseState::Busy;
        wait_until("the worker is reachable and has a free slot", || {
            match pool.runtime.block_on(call_node::<LeaseReply>(client, worker, &request)) {
                Err(error) if error.is_transient() => eprintln!("lease {lease_id}: {error}"),
                reply => state = reply.unwrap().state,
            }
            !matches!(state, LeaseState::Busy)
        });
        state
    };
    let mut state = call_worker(request);
    loop {
        match state {
            LeaseState::Running => state = call_worker(ServiceRequest::RenewLease { lease_id }),
            LeaseState::Succeeded { result, .. } => return Some(*result),
            LeaseState::Declined(reason) if reason.contains("unaccepted work") => return None,
            state => panic!("unexpected lease state {state:?}"),
        }
    }
}

/// `max_unaccepted_results` is 32, so each batch has one result.
#[test]
fn one_receipt_settles_unlimited_work() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.max_unaccepted_results = 32);
    let client = create_requester_client(&pool);
    save_receipt(&pool, &client, run_lease(&pool, &client, 0, 0).unwrap());
    let is_served = |&lease_id: &u64| {
        // The worker reads receipts at most every 500 ms.
        std::thread::sleep(Duration::from_millis(50));
        run_lease(&pool, &client, 0, lease_id).is_some()
    };
    let run_count = (1..=100).filter(is_served).count();
    assert!((31..=32).contains(&run_count), "expected at most 32 unaccepted runs; got {run_count}");
}

/// A worker cannot tell an honest rerun from a run whose receipt goes to an accomplice of the requester. That needs
/// both their signatures, and counts each task once.
#[test]
fn receipt_for_another_lab_settles_batch_and_counts_once() {
    const TASK_COUNT: u32 = 40;
    let pool = JobPool::start(|layout| layout.node_options.jobs.max_unaccepted_results = 32);
    let (client, accomplice) = (create_requester_client(&pool), &pool.node_configs[2]);
    for index in 0..TASK_COUNT {
        wait_until("the worker runs another lease", || {
            let Some(own_result) = run_lease(&pool, &client, index, index.into()) else { return false };
            let result = WorkResult { worker: accomplice.get_node_id(), ..own_result.payload };
            let forged = Signed { payload: result, ..own_result.clone() };
            let error = write_receipt(&pool, &client, forged).unwrap_err().to_string();
            assert!(error.contains("worker's signature"), "{error}");
            save_receipt(&pool, &client, accomplice.secret_key.sign(pool.get_pool_id(), result));
            write_receipt(&pool, &client, own_result).unwrap_err();
            true
        });
    }
    assert_eq!(pool.get_accepted_counts(), [0, 0, TASK_COUNT.into(), 0, 0, 0]);
}

/// Answers every lease of `requester` at once with a wrong output, signed with `signing_key`.
#[derive(Clone)]
struct GarbageWorker {
    pool: PoolId,
    node: NodeId,
    requester: LabId,
    signing_key: SecretKey,
    /// This many more outputs are the task's index, which is correct.
    correct_output_count: Arc<AtomicI32>,
}

fn replace_with_garbage_worker(
    pool: &JobPool,
    lab_index: usize,
    signing_key: SecretKey,
    correct_output_count: i32,
) -> Endpoint {
    pool.list_lab_nodes(lab_index).for_each(|node| node.kill().unwrap());
    let config = &pool.node_configs[lab_index];
    let worker = GarbageWorker {
        pool: *pool.get_pool_id(),
        node: config.get_node_id(),
        requester: pool.clients[0].lab(),
        signing_key,
        correct_output_count: Arc::new(correct_output_count.into()),
    };
    let _runtime = pool.runtime.enter();
    let endpoint = Endpoint::new_node(
        Identity::new(config.secret_key.seed(), worker.pool.0, config.lab.0),
        Arc::new(worker),
    );
    tokio::spawn(endpoint.accept_connections(bind_listener(config.listen_address).unwrap()));
    endpoint
}

impl GarbageWorker {
    fn answer_lease(&self, payload: &[u8]) -> Option<Response> {
        let Request::Service { payload, .. } = decode(payload).ok()? else { return None };
        let ServiceRequest::StartLease(lease) = decode(&payload).ok()? else { return None };
        let output = Bytes::from(match self.correct_output_count.fetch_sub(1, Ordering::Relaxed) {
            1.. => format!("{}\n", lease.index),
            _ => "garbage".into(),
        });
        let output_digest = lease.job.create_output_hasher(lease.index).update(&output).finalize().into();
        let result = WorkResult {
            task: lease.get_task_id(self.requester),
            worker: self.node,
            output_digest,
            output_size: output.len() as u64,
        };
        let state = LeaseState::Succeeded {
            result: Box::new(self.signing_key.sign(&self.pool, result)),
            output,
            log: Bytes::new(),
        };
        Some(Response::Service(encode(&LeaseReply { slot_count: 8, state }).into()))
    }
}

impl Handler for GarbageWorker {
    fn authorize(&self, _peer: &PeerId) -> Result<Box<dyn Session>, Rejection> {
        Ok(Box::new(self.clone()))
    }

    fn handle_link_down(&self, _peer: &PeerId, _error: &NetError) {}
}

impl Session for GarbageWorker {
    fn handle_message(&mut self, _payload: &[u8]) -> Result<(), Rejection> {
        Ok(())
    }

    fn handle_request(&mut self, payload: &[u8], responder: Responder) -> Result<(), Rejection> {
        responder
            .send_response(&self.answer_lease(payload).unwrap_or(Response::Refused(Refusal::CatchingUp)));
        Ok(())
    }
}
