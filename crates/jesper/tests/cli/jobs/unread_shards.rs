//! Tallies while some receipt shards have no quorum.

use jesper_jobs::fetch_tiers;
use jesper_types::{Key, RECEIPTS_NAMESPACE};

use super::{JobPool, tiers::accept_tasks};
use crate::harness::wait_until;

const LAB_COUNT: usize = 12;

/// Starts a pool in which at least two replicas of lab 1 are no members of the shard of lab 0. Placement depends on the
/// labs' random keys, and splits keep their replicas.
fn start_pool_with_distinct_replicas() -> JobPool {
    let start_pool = || {
        JobPool::start(|layout| {
            layout.node_counts = vec![1; LAB_COUNT];
            let table = &mut layout.settings.tier_table;
            (table.min_requesters, table.tiers[1].threshold) = (1, 20);
        })
    };
    let has_distinct_replicas = |pool: &JobPool| {
        let membership = pool.clients[0].get_membership();
        let [observer, owner] =
            [0, 1].map(|index| &membership.get_lab(&pool.clients[index].lab()).unwrap().first_descriptor);
        let nodes = owner.replicas.iter().map(|replica| replica.node);
        nodes.filter(|node| node.lab != observer.owner && !observer.has_replica_node(node)).count() >= 2
    };
    std::iter::repeat_with(start_pool).take(20).find(has_distinct_replicas).expect("most placements differ")
}

/// Lab 1 splits its receipts into 49 shards. Most of them then lose their quorum.
#[test]
fn unreadable_shards_of_one_owner_do_not_block_the_counts_of_others() {
    let pool = start_pool_with_distinct_replicas();
    let owner = &pool.clients[1];
    for index in 0..48 {
        let key = Key::new(RECEIPTS_NAMESPACE, format!("{index:02}")).unwrap();
        wait_until("the shard has split", || {
            pool.runtime.block_on(async {
                let Ok(location) = owner.locate(owner.lab(), key.as_bytes()).await else { return false };
                location.shard.descriptor.range.start == key.as_bytes()
                    || owner.split_shard(&location.shard, Some(key.as_bytes())).await.is_ok()
            })
        });
    }
    let list_member_labs = |lab_index: usize| {
        let (client, range) = (&pool.clients[lab_index], Key::get_namespace_range(RECEIPTS_NAMESPACE));
        let shards = pool.runtime.block_on(client.list_shards(client.lab(), &range)).unwrap();
        Vec::from_iter(shards.iter().map(|shard| {
            Vec::from_iter(
                shard.descriptor.replicas.iter().map(|replica| replica.node.lab).chain([client.lab()]),
            )
        }))
    };
    // Lab 0 loses at most lab 1 as a member, so it keeps its quorum.
    let observer_members = list_member_labs(0).concat();
    let is_stopped = |lab: &_| *lab == owner.lab() || !observer_members.contains(lab);
    let lacks_quorum = |labs: &&Vec<_>| labs.iter().filter(|lab| is_stopped(lab)).count() > 2;
    wait_until("the shards have spread over the labs", || {
        list_member_labs(1).iter().filter(lacks_quorum).count() > 20
    });
    pool.nodes().iter().filter(|node| is_stopped(&node.id.lab)).for_each(|node| node.kill().unwrap());

    let worker_index = (2..LAB_COUNT).find(|&index| !is_stopped(&pool.clients[index].lab())).unwrap();
    accept_tasks(&pool, 0, worker_index, 20);
    wait_until("background scans put the worker in tier 1", || {
        pool.runtime.block_on(fetch_tiers(&pool.clients[0])).unwrap().len() == 1
    });
    accept_tasks(&pool, 0, worker_index, 30);
    for flags in ["--export claim", "--recount --timeout 3s"] {
        let output = pool.run_line(&format!("tier lab-{worker_index:02} --json {flags}"));
        let row: serde_json::Value = serde_json::from_slice(&output.stdout).expect(&output.stderr);
        assert_eq!((&row["accepted_count"], &row["is_complete"]), (&30.into(), &false.into()));
        assert!(output.stderr.contains("lab-01 remaining shards"), "{}", output.stderr);
        output.assert_failure(4, "lab-01 shard");
    }
    assert_eq!(pool.run_line("verify claim --pool pool/pool.toml --json").parse_json()["tier"], 1);
}

/// Two thirds of the client's samples of four labs omit the one that runs.
#[test]
fn shards_are_listed_while_one_directory_node_runs() {
    let pool = JobPool::start(|layout| layout.node_counts = vec![1; LAB_COUNT]);
    pool.nodes()[1..].iter().for_each(|node| node.kill().unwrap());
    let (owner, range) = (pool.clients[1].lab(), Key::get_namespace_range(RECEIPTS_NAMESPACE));
    for _ in 0..20 {
        assert_eq!(pool.runtime.block_on(pool.clients[2].list_shards(owner, &range)).unwrap().len(), 1);
    }
}
