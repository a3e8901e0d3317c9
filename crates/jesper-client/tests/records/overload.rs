//! An open loop of writes against a writer that cannot keep up or has no quorum, in virtual time.

use std::{collections::VecDeque, time::Duration};

use futures::FutureExt;
use jesper_client::*;
use jesper_types::{Operation, wire::*};

use crate::{driver::*, fake_pool::*};

const STEP_US: u64 = 100_000;
const WRITES_PER_STEP: usize = 20;

/// What happened during one call of [`OpenLoop::run_steps`].
#[derive(Debug, Default)]
struct Counts {
    requests: usize,
    saved: usize,
    refused_at_once: usize,
    refused_later: usize,
}

struct OpenLoop {
    client: TestClient,
    /// With their start times.
    writes: Vec<(u64, PendingOperation<bool>)>,
    unanswered: VecDeque<(u64, Request)>,
}

impl OpenLoop {
    fn new(pool: &FakePool) -> Self {
        let client = create_client(pool).with_timeout(Duration::from_secs(4));
        Self { client, writes: Vec::new(), unanswered: VecDeque::new() }
    }

    /// The writer answers up to `capacity` requests per step, in arrival order.
    fn run_steps(
        &mut self,
        step_count: usize,
        capacity: usize,
        mut respond: impl FnMut(&Request) -> Response,
    ) -> Counts {
        let (environment, mut counts) = (self.client.environment(), Counts::default());
        for _ in 0..step_count {
            let now = environment.get_time() + STEP_US;
            environment.set_time(now);
            for client in std::iter::repeat_n(self.client.clone(), WRITES_PER_STEP) {
                let write = async move { client.put(create_key("a"), "value").await.is_ok() };
                self.writes.push((now, PendingOperation::new(write)));
            }
            self.writes.retain_mut(|(started_at, write)| {
                match write.poll_result() {
                    None => return true,
                    Some(true) => counts.saved += 1,
                    Some(false) if *started_at == now => counts.refused_at_once += 1,
                    Some(false) => counts.refused_later += 1,
                }
                false
            });
            while let Some((token, _, request)) = environment.poll_request() {
                counts.requests += 1;
                self.unanswered.push_back((token, request));
            }
            for (token, request) in self.unanswered.drain(..capacity.min(self.unanswered.len())) {
                environment.handle_response(token, Ok(respond(&request)));
            }
        }
        counts
    }
}

fn refuse_without_quorum(_: &Request) -> Response {
    Response::Refused(Refusal::Unavailable("the shard has no quorum".into()))
}

#[test]
fn excess_writes_are_refused_at_once_and_take_no_capacity() {
    let mut pool = FakePool::new();
    let mut load = OpenLoop::new(&pool);
    let mut run_steps =
        |step_count, capacity| load.run_steps(step_count, capacity, |request| pool.respond(request));
    run_steps(100, 5);
    let counts = run_steps(20, 5);
    assert_eq!([counts.saved, counts.refused_later], [100, 0]);
    assert!(counts.requests <= 100 && counts.refused_at_once >= 300, "{counts:?}");

    run_steps(10, 100);
    let recovered = run_steps(5, 100);
    assert_eq!([recovered.saved, recovered.refused_at_once], [100, 0]);
}

#[test]
fn stalls_during_an_overload_leave_no_backlog() {
    let mut pool = FakePool::new();
    let mut load = OpenLoop::new(&pool);
    for _ in 0..5 {
        load.run_steps(12, 0, |request| pool.respond(request));
        load.run_steps(15, 5, |request| pool.respond(request));
    }
    // Without shedding, it would be the 800 writes of a whole timeout.
    assert!(load.writes.len() < 200, "{} writes wait", load.writes.len());
}

#[test]
fn seals_during_an_overload_do_not_postpone_the_shedding() {
    let mut pool = FakePool::new();
    let mut load = OpenLoop::new(&pool);
    let mut refused_count = 0;
    for split_key in ["z", "y", "x", "w", "v", "u"] {
        refused_count = load.run_steps(19, 5, |request| pool.respond(request)).refused_at_once;
        pool.split(split_key);
    }
    assert!(refused_count > 200 && load.writes.len() < 200, "{refused_count}, {}", load.writes.len());
}

#[test]
fn a_lasting_overload_does_not_lengthen_the_writers_queue() {
    let mut pool = FakePool::new();
    let mut load = OpenLoop::new(&pool);
    let lengths = [300, 700].map(|step_count| {
        load.run_steps(step_count, 5, |request| pool.respond(request));
        load.unanswered.len()
    });
    assert!(lengths[1] <= lengths[0], "{lengths:?}");
}

#[test]
fn writes_to_silent_nodes_share_their_probes_and_their_search_for_a_writer() {
    let mut load = OpenLoop::new(&FakePool::with_lab_size(0, 8));
    let counts = load.run_steps(100, 0, refuse_without_quorum);
    assert!(counts.requests < 100 * WRITES_PER_STEP / 2, "{counts:?}");
}

#[test]
fn every_write_whose_timeout_outlasts_a_stall_of_its_writer_is_saved() {
    let mut pool = FakePool::new();
    let mut load = OpenLoop::new(&pool);
    for (step_count, capacity) in [(5, usize::MAX), (28, 0), (40, 60)] {
        let counts = load.run_steps(step_count, capacity, |request| pool.respond(request));
        assert_eq!([counts.refused_at_once, counts.refused_later], [0, 0], "{counts:?}");
    }
}

#[test]
fn an_exhausted_budget_spaces_the_retries_of_writes_and_reads() {
    let (client, key) = (create_client(&FakePool::new()), create_key("a"));
    let count_requests = |is_write| {
        let mut request_count = 0;
        let refuse = |_, request: &Request| {
            request_count += u32::from(matches!(
                request,
                Request::Write(_) | Request::Read(_) | Request::Freshness { .. }
            ));
            Response::Refused(Refusal::Overloaded { retry_after_ms: 1 })
        };
        let error = match is_write {
            true => run_operation(&client, client.put(key.clone(), "value"), refuse).unwrap_err(),
            false => read_value(&client, "a", ReadOptions::default(), refuse).unwrap_err(),
        };
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
        request_count
    };
    let write_counts = Vec::from_iter((0..60).map(|_| count_requests(true)));
    // With the budget exhausted, each node gets one request per 2 s of the 10 s timeout.
    assert!(write_counts[0] > 20 && write_counts[59] == 5, "{write_counts:?}");
    assert_eq!(count_requests(false), 25);
}

#[test]
fn a_silent_writer_is_replaced_later_if_it_has_reported_overload() {
    let mut pool = FakePool::new();
    let (client, writer) = (create_client(&pool), pool.signer.node);
    let mut refusal = Some(Response::Refused(Refusal::Overloaded { retry_after_ms: 1 }));
    let started_at = client.environment().get_time();
    let react = |node, request: &Request| match node == writer {
        true => refusal.take().map_or(Reaction::Ignore, Reaction::from),
        false => pool.respond(request).into(),
    };
    run_operation(&client, client.put(create_key("a"), "value"), react).unwrap();
    assert_eq!(client.environment().get_time() - started_at, 1_600_000 + 2 * ROUND_TRIP_US);
}

#[test]
fn retries_after_overload_refusals_stay_within_the_budget() {
    let mut load = OpenLoop::new(&FakePool::new());
    let refuse = |_: &Request| Response::Refused(Refusal::Overloaded { retry_after_ms: 1 });
    let (counts, write_count) = (load.run_steps(200, usize::MAX, refuse), 200 * WRITES_PER_STEP);
    assert!(counts.refused_later > write_count / 2, "{counts:?}");
    assert!(counts.requests <= write_count + 1000, "{counts:?}");
}

#[test]
fn every_write_whose_timeout_outlasts_an_outage_is_saved() {
    let mut pool = FakePool::new();
    let mut load = OpenLoop::new(&pool);
    let during = load.run_steps(25, usize::MAX, refuse_without_quorum);
    let after = load.run_steps(20, usize::MAX, |request| pool.respond(request));
    for counts in [&during, &after] {
        assert_eq!([counts.refused_at_once, counts.refused_later], [0, 0], "{counts:?}");
    }
    assert_eq!(after.saved, 44 * WRITES_PER_STEP);
}

#[test]
fn a_lasting_outage_gets_few_requests_and_holds_a_bounded_number_of_writes() {
    let mut load = OpenLoop::new(&FakePool::new());
    load.run_steps(50, usize::MAX, refuse_without_quorum);
    let counts = load.run_steps(50, usize::MAX, refuse_without_quorum);
    assert_eq!([counts.refused_at_once, counts.refused_later], [0, 50 * WRITES_PER_STEP]);
    assert!((1..counts.refused_later / 3).contains(&counts.requests), "{counts:?}");

    let client = load.client.clone();
    let mut delete = Box::pin(client.write(create_key("b"), Operation::Delete, WriteOptions::default()));
    assert!((&mut delete).now_or_never().is_none());
    assert!(
        client.environment().poll_request().is_some(),
        "a delete must be sent, because it frees a full disk"
    );

    let mut puts = Vec::from_iter((0..10_000).map(|_| Box::pin(client.put(create_key("a"), "value"))));
    puts.retain_mut(|put| put.now_or_never().is_none());
    assert_eq!(puts.len() + load.writes.len(), 8192);
}

#[test]
fn the_default_timeout_holds_four_seconds_of_writes_at_the_split_rate() {
    let mut load = OpenLoop::new(&FakePool::new());
    load.run_steps(20, usize::MAX, refuse_without_quorum);
    let client = load.client.clone().with_timeout(DEFAULT_TIMEOUT);
    let put_count = 4 * client.get_membership().limits().split_updates_per_second;
    let mut puts = Vec::from_iter((0..put_count).map(|_| Box::pin(client.put(create_key("a"), "value"))));
    assert!(puts.iter_mut().all(|put| put.now_or_never().is_none()), "a put was refused before its timeout");
}

#[test]
fn a_read_waits_out_an_outage_that_another_one_has_found() {
    let mut pool = FakePool::new();
    let (client, key) = (create_client(&pool), create_key("a"));
    let environment = client.environment();
    let measure_read = async |delay_us| {
        let started_at = environment.get_time() + delay_us;
        environment.sleep_until(started_at).await;
        let error = client.get(client.lab(), &key, ReadOptions::default()).await.err();
        let failure_count = error.map_or(0, |error| error.to_string().matches("connection failed").count());
        ((environment.get_time() - started_at) / 1_000_000, failure_count)
    };
    let recovered_at = environment.get_time() + 15_000_000;
    let mut discovery_count = 0;
    let reads = futures::future::join_all([0, 3_000_000, 11_000_000].map(measure_read));
    let results = run_operation(&client, reads, |node, request| {
        discovery_count += u32::from(matches!(request, Request::Routes { .. }));
        match pool.get_member_index(node) {
            0..3 if environment.get_time() < recovered_at => Reaction::Disconnect { is_unsent: true },
            _ => pool.respond(request).into(),
        }
    });
    assert_eq!(results, [(10, 3), (10, 3), (4, 0)]);
    assert!((10..40).contains(&discovery_count), "{discovery_count}");
}

#[test]
fn large_values_share_their_writers_credit_unless_their_shard_has_no_quorum() {
    for (value_size, expected_count) in [(100, 17), (100_000, 20)] {
        let mut pool = FakePool::new();
        pool.split("m");
        let client = create_client(&pool);
        let put_value = |name| {
            let (client, key) = (client.clone(), create_key(name));
            async move { client.put(key, vec![7; value_size]).await }
        };
        run_operation(&client, put_value("z"), |_, request: &Request| pool.respond(request)).unwrap();
        let mut refusal = Some(Response::Refused(Refusal::Overloaded { retry_after_ms: 1 }));
        run_operation(&client, put_value("a"), |_, request: &Request| {
            refusal.take().unwrap_or_else(|| pool.respond(request))
        })
        .unwrap();

        let take_write_tokens = |writes: &mut [PendingOperation<_>]| {
            writes.iter_mut().for_each(|write| assert!(write.poll_result().is_none()));
            let requests = std::iter::from_fn(|| client.environment().poll_request());
            Vec::from_iter(requests.filter(|sent| matches!(sent.2, Request::Write(_))).map(|sent| sent.0))
        };
        let mut writes = ["z"; 30].map(|name| PendingOperation::new(put_value(name)));
        let tokens = take_write_tokens(&mut writes);
        assert_eq!(tokens.len(), expected_count);

        for token in tokens {
            client.environment().handle_response(token, Ok(refuse_without_quorum(&Request::Status)));
        }
        take_write_tokens(&mut writes);
        assert_eq!(take_write_tokens(&mut [PendingOperation::new(put_value("a"))]).len(), 1);
    }
}

#[test]
fn concurrent_writes_reach_a_writer_that_no_single_write_has_time_to_try() {
    let mut pool = FakePool::with_lab_size(0, 3);
    let client = create_client(&pool).with_timeout(Duration::from_millis(1400));
    let environment = client.environment();
    let (mut writes, mut pending, mut tried_nodes) = (Vec::new(), Vec::new(), Vec::new());
    let mut is_saved = false;
    for _ in 0..400 {
        let now = environment.get_time() + 10_000;
        environment.set_time(now);
        let client = client.clone();
        writes.push(PendingOperation::new(async move { client.put(create_key("a"), "value").await.is_ok() }));
        writes.retain_mut(|write| write.poll_result().inspect(|is_ok| is_saved |= is_ok).is_none());
        while let Some((token, node, request)) = environment.poll_request() {
            let is_write = matches!(request, Request::Write(_));
            tried_nodes.extend((is_write && !tried_nodes.contains(&node)).then_some(node));
            // The first two nodes are cut off from the replicas.
            pending.push(match is_write && tried_nodes.iter().take(2).any(|tried| *tried == node) {
                true => (now + 600_000, token, refuse_without_quorum(&request)),
                false => (now + 300_000, token, pool.respond(&request)),
            });
        }
        for (_, token, response) in pending.extract_if(.., |reply| reply.0 <= now) {
            environment.handle_response(token, Ok(response));
        }
    }
    assert!(is_saved);
}
