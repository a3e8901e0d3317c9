//! No outage, restart or fork makes a node's traffic grow with the pool.

use std::collections::BTreeMap;

use jesper_sim::{Options, ScaleRun};

/// A node has at most this many gossip neighbours, unless it is a directory node.
const NEIGHBOUR_COUNT: u64 = 10;

#[test]
fn median_node_has_the_same_traffic_in_a_pool_of_three_times_the_size() {
    let (small, large) = rayon::join(|| measure_medians(7), || measure_medians(21));
    for phase in ["Idle", "Load", "Load with a tenth of the nodes down", "Load after their restart", "Forks"]
    {
        let (small, large) = (small[phase], large[phase]);
        let is_similar = (0..2).all(|index| 2 * large[index] <= 3 * small[index]);
        assert!(is_similar, "{phase}: the packets and peers rise from {small:?} to {large:?}");
    }
    let [idle_peer_count, fork_peer_count] = ["Idle", "Forks"].map(|phase| large[phase][1]);
    assert!(
        fork_peer_count <= idle_peer_count + NEIGHBOUR_COUNT,
        "forks raise the peers from {idle_peer_count} to {fork_peer_count}"
    );
}

/// Returns the median node's packet count and peer count in each phase.
fn measure_medians(labs: usize) -> BTreeMap<&'static str, [u64; 2]> {
    let run = ScaleRun {
        labs,
        nodes_per_lab: 10.try_into().unwrap(),
        shards_per_lab: 10.try_into().unwrap(),
        rate: 20.try_into().unwrap(),
        forks: 4.try_into().unwrap(),
    };
    let mut medians = BTreeMap::new();
    run.run(0, Options::default(), |report| {
        let counts = [report.packet_counts, report.peer_counts];
        medians.insert(report.name, counts.map(|counts| counts[counts.len() / 2]));
    })
    .unwrap();
    medians
}
