//! Listing the shards of an owner whose successions need several pages, and refreshing an owner's routes.

use jesper_client::{Environment, ReadOptions};
use jesper_types::{wire::*, *};

use crate::{driver::*, fake_pool::FakePool};

const SPLIT_COUNT: usize = MAX_ROUTE_SUCCESSIONS + 100;

/// Splits before each of `indexes`, and returns the directory of a node that knows all splits.
fn split_shards(pool: &mut FakePool, indexes: impl Iterator<Item = usize>) -> ShardRegistry {
    indexes.for_each(|index| pool.split(&format!("k{index:05}")));
    let mut directory = ShardRegistry::new(&pool.keys.membership);
    let successions = pool.shards.iter().filter_map(|shard| shard.succession.as_ref());
    successions.for_each(|succession| directory.add_trusted_succession(succession));
    directory
}

fn answer_routes(directory: &ShardRegistry, request: &Request) -> Vec<std::sync::Arc<Succession>> {
    let Request::Routes { shard, range } = request else { panic!("unexpected request {request:?}") };
    directory.list_descendants(shard, range, MAX_ROUTE_SUCCESSIONS)
}

fn count_listed_shards(pool: &FakePool, react: impl FnMut(NodeId, &Request) -> Response) -> usize {
    let client = create_client(pool);
    run_operation(&client, client.list_shards(pool.owner(), &KeyRange::full()), react).unwrap().len()
}

#[test]
fn a_listing_is_complete_if_a_lineage_is_longer_than_a_page() {
    let ascending = Vec::from_iter(0..SPLIT_COUNT);
    // The last split is in the rightmost shard, which a descending lineage's first page does not reach.
    let descending = Vec::from_iter((0..SPLIT_COUNT - 1).rev().chain([SPLIT_COUNT]));
    for indexes in [ascending, descending] {
        let mut pool = FakePool::new();
        let directory = split_shards(&mut pool, indexes.into_iter());
        let shard_count =
            count_listed_shards(&pool, |_, request| Response::Routes(answer_routes(&directory, request)));
        assert_eq!(shard_count, SPLIT_COUNT + 1);
    }
}

#[test]
fn a_node_that_repeats_one_succession_does_not_end_a_listing() {
    let mut pool = FakePool::new();
    let directory = split_shards(&mut pool, (0..SPLIT_COUNT - 2).rev().chain([SPLIT_COUNT, SPLIT_COUNT + 1]));
    let last_shard = directory.list_shards(&pool.owner(), &KeyRange::full()).pop().unwrap().id;
    let lineage = directory.get_lineage(&last_shard);
    let mut liar = None;
    let shard_count = count_listed_shards(&pool, |node, request| {
        // The page's last succession claims that all earlier keys are complete.
        let padded = lineage.iter().chain(std::iter::repeat(&lineage[lineage.len() - 1]));
        Response::Routes(match *liar.get_or_insert(node) == node {
            true => padded.take(MAX_ROUTE_SUCCESSIONS).cloned().collect(),
            false => answer_routes(&directory, request),
        })
    });
    assert_eq!(shard_count, SPLIT_COUNT + 1);
}

#[test]
fn a_node_that_pads_its_pages_does_not_prolong_a_listing() {
    let mut pool = FakePool::new();
    let directory = split_shards(&mut pool, 0..100);
    let last_shard = directory.list_shards(&pool.owner(), &KeyRange::full()).pop().unwrap().id;
    let lineage = directory.get_lineage(&last_shard);
    for is_forged in [true, false] {
        let (mut liar, mut page_count) = (None, 0);
        let shard_count = count_listed_shards(&pool, |node, request| {
            let mut successions = answer_routes(&directory, request);
            if let Request::Routes { range, .. } = request
                && *liar.get_or_insert(node) == node
            {
                page_count += 1;
                assert_eq!(page_count, 1, "the padded page has continued the listing");
                // The last item starts just after the requested key. It is an unsigned seal, or the next true one.
                let mut last = Succession::clone(&lineage[usize::from(!is_forged)]);
                if is_forged {
                    last.seal.successors[0].range.start = [&range.start[..], &[0]].concat();
                }
                successions.resize(MAX_ROUTE_SUCCESSIONS - 1, lineage[0].clone());
                successions.push(last.into());
            }
            Response::Routes(successions)
        });
        assert_eq!(shard_count, 101);
    }
}

#[test]
fn the_pages_of_a_listing_share_one_deadline() {
    let mut pool = FakePool::new();
    let directory = split_shards(&mut pool, 0..SPLIT_COUNT);
    let client = create_client(&pool);
    let (environment, mut answered_range) = (client.environment(), None);
    let started_at = environment.get_time();
    // The first page takes 9 of the 10 seconds, and the second one never arrives.
    let result = run_operation(&client, client.list_shards(pool.owner(), &KeyRange::full()), |_, request| {
        let Request::Routes { range, .. } = request else { panic!("unexpected request {request:?}") };
        if answered_range.get_or_insert_with(|| range.clone()) != range {
            return Reaction::Ignore;
        }
        environment.set_time(started_at + 9_000_000);
        Response::Routes(answer_routes(&directory, request)).into()
    });
    assert!(result.is_err());
    assert_eq!(environment.get_time() - started_at, 12_000_000);
}

#[test]
fn a_sample_transfers_the_lineage_once_and_waits_for_no_silent_node() {
    let mut pool = FakePool::new();
    let directory = split_shards(&mut pool, 0..100);
    for is_owner_silent in [false, true] {
        let (client, mut listing_count) = (create_client(&pool), 0);
        let started_at = client.environment().get_time();
        let shards =
            run_operation(&client, client.sample_shards(pool.owner()), |node, request| match request {
                _ if is_owner_silent && node.lab == pool.owner() => Reaction::Ignore,
                Request::NewRoutes(_) => Response::Routes(Vec::new()).into(),
                _ => {
                    listing_count += 1;
                    Response::Routes(answer_routes(&directory, request)).into()
                }
            });
        assert_eq!((shards.unwrap().len(), listing_count), (101, 1));
        assert_eq!(client.environment().get_time() - started_at, 2 * ROUND_TRIP_US);
    }
}

#[test]
fn a_listing_ends_at_a_forged_receipt_anywhere_in_a_batch_of_seals() {
    let mut pool = FakePool::new();
    let directory = split_shards(&mut pool, 0..100);
    for forged_index in [0, 30, 99] {
        let shard_count = count_listed_shards(&pool, |_, request| {
            if !matches!(request, Request::Routes { .. }) {
                return Response::Membership(Vec::new());
            }
            let mut successions = answer_routes(&directory, request);
            let forged = std::sync::Arc::make_mut(&mut successions[forged_index]);
            forged.certificate.certified.receipts[3].signature.bytes[0] ^= 1;
            Response::Routes(successions)
        });
        assert_eq!(shard_count, forged_index + 1);
    }
}

#[test]
fn an_update_transfers_only_new_seals_and_lists_everything_if_it_gets_none() {
    const NEW_COUNT: usize = MAX_NEW_ROUTE_SUCCESSIONS + 50;
    for hides_seals in [false, true] {
        let mut pool = FakePool::new();
        let (client, owner, range) = (create_client(&pool), pool.owner(), KeyRange::full());
        split_shards(&mut pool, [0, 1000].into_iter());
        run_operation(&client, client.list_shards(owner, &range), |_, request| pool.respond(request))
            .unwrap();
        let directory = split_shards(&mut pool, 1..=NEW_COUNT);
        let mut has_listed = false;
        let shards = run_operation(&client, client.update_shards(owner), |_, request| {
            let Request::NewRoutes(ids) = request else {
                has_listed = true;
                return Response::Routes(answer_routes(&directory, request));
            };
            let seals = ids.iter().flat_map(|id| directory.list_descendants(id, &range, usize::MAX));
            Response::Routes(seals.take(if hides_seals { 0 } else { MAX_NEW_ROUTE_SUCCESSIONS }).collect())
        });
        assert_eq!((shards.unwrap().len(), has_listed), (NEW_COUNT + 3, hides_seals));
    }
}

/// Returns how many of 40 shards redirect a client that knew them before they were all split.
fn count_redirecting_shards(
    mut answer_refresh: impl FnMut(Vec<std::sync::Arc<Succession>>) -> Reaction,
) -> usize {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    split_shards(&mut pool, (0..40).map(|index| 10 * index));
    let (owner, range) = (pool.owner(), KeyRange::full());
    run_operation(&client, client.list_shards(owner, &range), |_, request| pool.respond(request)).unwrap();
    let registry = split_shards(&mut pool, (0..40).map(|index| 10 * index + 5));
    let mut redirect_count = 0;
    for index in 0..40 {
        let mut is_redirected = false;
        let result =
            read_value(&client, &format!("k{:05}", 10 * index), ReadOptions::default(), |_, request| {
                if let Request::NewRoutes(ids) = request {
                    return answer_refresh(Vec::from_iter(
                        ids.iter().filter_map(|id| registry.get_succession(id)),
                    ));
                }
                let response = pool.respond(request);
                is_redirected |= matches!(response, Response::Refused(Refusal::Moved(_)));
                if matches!(response, Response::Routes(_)) { Reaction::Ignore } else { response.into() }
            });
        assert_eq!(result.unwrap(), None);
        redirect_count += usize::from(is_redirected);
    }
    redirect_count
}

#[test]
fn three_redirects_refresh_all_routes_of_the_owner() {
    assert_eq!(count_redirecting_shards(|successions| Response::Routes(successions).into()), 3);
}

#[test]
fn an_unanswered_or_forged_refresh_leaves_the_routes_to_redirects() {
    assert_eq!(count_redirecting_shards(|_| Reaction::Ignore), 40);
    let redirect_count = count_redirecting_shards(|mut successions| {
        for succession in &mut successions {
            std::sync::Arc::make_mut(succession).certificate.certified.receipts.pop();
        }
        Response::Routes(successions).into()
    });
    assert_eq!(redirect_count, 40);
}
