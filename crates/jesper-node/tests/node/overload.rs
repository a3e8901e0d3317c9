//! A running node refuses a burst past its lab's share with a retry hint, and answers every request.

use futures::future::join_all;
use jesper_client::{Error, NodeOutcome};
use jesper_types::wire::Refusal;

use crate::harness::{TestPool, create_key};

#[tokio::test]
async fn a_burst_is_refused_in_part_while_another_lab_is_served() {
    let pool = TestPool::start(1).await;
    let (owner, bursting, node) = (pool.connect_client(0), pool.connect_client(1), pool.get_node(0).id);
    // The requests queue while the connection is dialed, so they arrive together.
    let burst = tokio::task::unconstrained(join_all((0..20_000).map(|_| bursting.get_node_status(node))));
    let others = join_all((0..20).map(|_| owner.get_node_status(node)));
    let (burst, others, saved) = tokio::join!(burst, others, owner.put(create_key("k"), "value"));

    assert!(others.iter().all(Result::is_ok) && saved.is_ok());
    let errors = Vec::from_iter(burst.into_iter().filter_map(Result::err));
    assert!((1..20_000).contains(&errors.len()), "{} requests were refused", errors.len());
    for error in errors {
        let Error::Unavailable(answers) = error else { panic!("{error}") };
        assert!(matches!(
            answers.0[..],
            [(_, NodeOutcome::Refused(Refusal::Overloaded { retry_after_ms: 1.. }))]
        ));
    }
    bursting.get_node_status(node).await.unwrap();
}
