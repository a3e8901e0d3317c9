use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::shard::test_values::*;

const FETCH_ID: u64 = 7;
const NO_CREDIT: ImportCredit = ImportCredit { index: 0, values: 0 };

fn build_commit(signer: Member, sequence: u64) -> Arc<Commit> {
    Arc::new(Commit {
        head: build_head(signer, build_counter(1, sequence)),
        body: CommitBody::Write(Vec::new()),
    })
}

fn start_fetch(catch_up: &mut CatchUp, source: Member, page_index: u64, is_index: bool) {
    catch_up.start_turn(START_TIME, source.node, &NO_CREDIT, is_index);
    catch_up.record_request(START_TIME, FETCH_ID, source.node, page_index);
}

#[test]
fn buffer_ignores_duplicates_and_evicts_the_lowest_counter() {
    let [writer] = build_members();
    let mut catch_up = CatchUp::default();
    for sequence in (0..=MAX_BUFFERED_COMMITS as u64).chain([5]) {
        catch_up.buffer_commit(build_commit(writer, sequence));
    }
    assert_eq!(catch_up.get_first_buffered_counter(), Some(build_counter(1, 1)));
    assert_eq!(catch_up.buffered_bytes(), MAX_BUFFERED_COMMITS * build_commit(writer, 0).count_bytes());
    catch_up.clear_buffer();
    assert_eq!((catch_up.get_first_buffered_counter(), catch_up.buffered_bytes()), (None, 0));
}

#[test]
fn gap_is_fetched_once_after_its_delay() {
    let mut catch_up = CatchUp::default();
    catch_up.open_gap(START_TIME - SECOND, build_counter(1, 5));
    catch_up.restart_gap_delay(START_TIME);
    catch_up.open_gap(START_TIME + 1, build_counter(1, 6));
    assert_eq!(catch_up.poll_gap(START_TIME + GAP_DELAY - 1, GAP_DELAY), None);
    assert_eq!(catch_up.poll_gap(START_TIME + GAP_DELAY, GAP_DELAY), Some(GapSource::Any));
    assert_eq!(catch_up.poll_gap(START_TIME + GAP_DELAY, GAP_DELAY), None);
}

#[test]
fn gap_waits_for_the_running_fetch() {
    let [source] = build_members();
    let mut catch_up = CatchUp::default();
    start_fetch(&mut catch_up, source, 0, false);
    catch_up.open_gap(START_TIME, build_counter(1, 5));
    assert_eq!(catch_up.poll_gap(START_TIME, 0), None);
    catch_up.cancel_fetch();
    assert_eq!(catch_up.poll_gap(START_TIME, 0), Some(GapSource::Any));
}

#[test]
fn gap_before_a_term_start_is_fetched_at_once_from_its_writer_unless_a_fetch_failed() {
    let [writer] = build_members();
    let counter = build_counter(2, 5);
    let start =
        TermStart { adopted: None, promises: Vec::new(), cited_evidence: Vec::new(), follows_seal: false };
    let mut commit = Commit { head: build_head(writer, counter), body: CommitBody::TermStart(start) };
    commit.head.payload.kind = HeadKind::TermStart;
    let mut catch_up = CatchUp::default();
    catch_up.buffer_commit(Arc::new(commit));
    catch_up.open_gap(START_TIME, counter);
    assert_eq!(catch_up.poll_gap(START_TIME, GAP_DELAY), Some(GapSource::NewWriter(writer.node)));
    catch_up.record_failure(START_TIME, writer.node);
    assert_eq!(catch_up.poll_gap(START_TIME, 0), None);
    assert_eq!(catch_up.poll_gap(START_TIME + GAP_DELAY, 0), Some(GapSource::Any));
}

#[test]
fn reply_must_match_the_fetch_id_and_source() {
    let [source, other] = build_members();
    let mut catch_up = CatchUp::default();
    start_fetch(&mut catch_up, source, 3, false);
    assert_eq!(catch_up.find_requested_page(FETCH_ID, source.node), Some(3));
    assert_eq!(catch_up.find_requested_page(FETCH_ID + 1, source.node), None);
    assert_eq!(catch_up.find_requested_page(FETCH_ID, other.node), None);
}

#[test]
fn local_source_is_preferred_until_it_fails() {
    let [local, remote] = build_members();
    let select_source = |catch_up: &CatchUp, sources: &[NodeId], is_candidate| {
        catch_up.select_source(
            START_TIME,
            sources,
            local.node.lab,
            is_candidate,
            &mut ChaCha8Rng::seed_from_u64(0),
        )
    };
    let mut catch_up = CatchUp::default();
    start_fetch(&mut catch_up, local, 0, false);
    assert_eq!(select_source(&catch_up, &[remote.node, local.node], false), Some(local.node));
    assert!(catch_up.poll_timeout(START_TIME, &NO_CREDIT, false, |node| *node == local.node));
    assert_eq!(select_source(&catch_up, &[remote.node, local.node], false), Some(remote.node));
    assert_eq!(select_source(&catch_up, &[local.node], false), Some(local.node));
    assert_eq!(select_source(&catch_up, &[local.node], true), None);
}

#[test]
fn later_pages_have_a_longer_timeout_than_the_first_reply() {
    let [source] = build_members();
    let credit = ImportCredit { index: 0, values: PAGE_TIMEOUT };
    for (page_index, timeout) in [(0, FETCH_TIMEOUT), (1, PAGE_TIMEOUT)] {
        let mut catch_up = CatchUp::default();
        start_fetch(&mut catch_up, source, page_index, false);
        assert!(!catch_up.poll_timeout(START_TIME + timeout - 1, &credit, false, |_| false));
        assert!(catch_up.poll_timeout(START_TIME + timeout, &credit, false, |_| false));
    }
}

#[test]
fn turn_timeout_quadruples_until_the_log_reaches_the_transfer_target() {
    let [source] = build_members();
    let mut catch_up = CatchUp::default();
    catch_up.record_transfer(build_counter(1, 9));
    for (expected_timeout, reached_sequence) in [(SECOND, 8), (4 * SECOND, 9), (SECOND, 9)] {
        start_fetch(&mut catch_up, source, 1, true);
        assert!(!catch_up.poll_timeout(START_TIME + expected_timeout - 1, &NO_CREDIT, true, |_| false));
        assert!(catch_up.poll_timeout(START_TIME + expected_timeout, &NO_CREDIT, true, |_| false));
        catch_up.finish_turn(Some(build_counter(1, reached_sequence)));
    }
}

#[test]
fn fetch_without_a_page_does_not_extend_a_suspension() {
    let [source] = build_members();
    let mut catch_up = CatchUp::default();
    for (page_index, now) in [(1, START_TIME), (0, START_TIME + SECOND)] {
        start_fetch(&mut catch_up, source, page_index, false);
        catch_up.suspend_fetch(now, true);
    }
    assert!(!catch_up.poll_suspension_timeout(START_TIME + SUSPENSION_TIMEOUT - 1));
    assert!(catch_up.poll_suspension_timeout(START_TIME + SUSPENSION_TIMEOUT));
}

#[test]
fn each_repeated_fetch_of_values_has_twice_the_timeout() {
    let [source] = build_members();
    let (credit, mut catch_up) = (ImportCredit { index: 0, values: PAGE_TIMEOUT }, CatchUp::default());
    for timeout in [FETCH_TIMEOUT, 2 * FETCH_TIMEOUT, 4 * FETCH_TIMEOUT, PAGE_TIMEOUT, PAGE_TIMEOUT] {
        start_fetch(&mut catch_up, source, 0, false);
        assert!(!catch_up.poll_timeout(START_TIME + timeout - 1, &credit, false, |_| false));
        assert!(catch_up.poll_timeout(START_TIME + timeout, &credit, false, |_| false));
    }
}
