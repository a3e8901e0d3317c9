//! Fair shares, queue limits and order, in virtual time. An item is its lab's number and its arrival index.

use super::*;

const ITEM_US: u64 = 100;
const ITEMS_PER_SHARE: usize = (MAX_SHARE_US / ITEM_US) as usize;

type Item = (u8, usize);

struct Fixture {
    control: AdmissionControl<Item>,
    now: Timestamp,
    item_count: usize,
}

impl Fixture {
    fn new() -> Self {
        Self { control: AdmissionControl::default(), now: 0, item_count: 0 }
    }

    /// Each offer is a cost and a number of items.
    fn run_iteration(&mut self, offers: &[(Cost, usize)]) -> Decisions<Item> {
        let mut decisions = Decisions { admitted: Vec::new(), rejected: Vec::new() };
        self.control.start_iteration(self.now, &mut decisions);
        for cost in offers.iter().flat_map(|&(cost, count)| std::iter::repeat_n(cost, count)) {
            self.control.offer_item(self.now, (cost.lab.0[0], self.item_count), cost, &mut decisions);
            self.item_count += 1;
        }
        decisions
    }
}

fn create_cost(lab: u8, class: Class) -> Cost {
    Cost { lab: LabId([lab; _]), class, cpu_us: ITEM_US, disk_bytes: 0 }
}

fn create_commit(lab: u8, disk_bytes: u64) -> Cost {
    Cost { disk_bytes, ..create_cost(lab, Class::Replication) }
}

fn count_items(items: &[Item], lab: u8) -> usize {
    items.iter().filter(|item| item.0 == lab).count()
}

#[test]
fn a_burst_of_requests_or_commits_never_delays_another_lab() {
    for create in [|lab| create_cost(lab, Class::Request), |lab| create_commit(lab, 1)] as [fn(u8) -> Cost; 2]
    {
        let mut fixture = Fixture::new();
        for _ in 0..10 {
            let Decisions { admitted, rejected } =
                fixture.run_iteration(&[(create(1), 10_000), (create(2), 20)]);
            assert_eq!([1, 2].map(|lab| count_items(&admitted, lab)), [ITEMS_PER_SHARE, 20]);
            assert!(count_items(&rejected, 1) > 5000);
            assert!(fixture.control.count_queued_items() as u64 <= MAX_QUEUED_US / ITEM_US);
        }
    }
}

#[test]
fn a_backlog_is_admitted_completely_and_in_order() {
    let (mut fixture, offers) = (Fixture::new(), [(create_commit(1, 1), 500)]);
    let mut admitted =
        [fixture.run_iteration(&offers).admitted, fixture.run_iteration(&offers).admitted].concat();
    while fixture.control.has_backlog() {
        admitted.extend(fixture.run_iteration(&[]).admitted);
    }
    assert_eq!(admitted, Vec::from_iter((0..1000).map(|index| (1, index))));
    fixture.control.record_log_positions(1, 1);
    fixture.run_iteration(&[]);
    assert!(fixture.control.flows.is_empty());
}

#[test]
fn labs_get_equal_time_whatever_their_requests_and_responses_cost() {
    let [small, large, expensive] = [1, 2, 3].map(|lab| create_cost(lab, Class::Request));
    let large = Cost { cpu_us: 5 * MAX_SHARE_US, ..large };
    let (mut fixture, mut counts) = (Fixture::new(), [0; 3]);
    for _ in 0..100 {
        for (lab, _) in fixture.run_iteration(&[(small, 200), (large, 2), (expensive, 200)]).admitted {
            counts[usize::from(lab) - 1] += 1;
            fixture.control.charge_response(expensive.lab, if lab == 3 { 9 * ITEM_US } else { 0 });
        }
    }
    assert_eq!(counts, [100 * ITEMS_PER_SHARE, 20, 10 * ITEMS_PER_SHARE]);
}

#[test]
fn iterations_and_queues_stay_bounded_when_every_lab_is_overloaded() {
    let offers = Vec::from_iter((0..64).map(|lab| (create_cost(lab, Class::Request), 100)));
    let mut fixture = Fixture::new();
    let admitted_counts = Vec::from_iter((0..50).map(|_| fixture.run_iteration(&offers).admitted.len()));
    let items_per_iteration = (MAX_TOTAL_SHARE_US / ITEM_US) as usize;
    assert_eq!(admitted_counts[1..], [items_per_iteration; 49]);
    assert!(fixture.control.count_queued_items() as u64 <= 2 * MAX_TOTAL_QUEUED_US / ITEM_US);
}

#[test]
fn only_requests_expire() {
    let mut fixture = Fixture::new();
    fixture.run_iteration(&[(create_cost(1, Class::Request), 1000), (create_commit(2, 1), 1000)]);
    fixture.now += MAX_REQUEST_DELAY;
    assert!(fixture.run_iteration(&[]).rejected.is_empty());
    fixture.now += MAX_REQUEST_DELAY;
    let rejected = fixture.run_iteration(&[]).rejected;
    assert_eq!([1, 2].map(|lab| count_items(&rejected, lab)), [1000 - 3 * ITEMS_PER_SHARE, 0]);
}

#[test]
fn commits_past_the_disk_share_wait_for_the_next_write_and_displace_nothing() {
    let (mut fixture, bulk) = (Fixture::new(), create_commit(1, DISK_SHARE_BYTES / 2));
    fixture.control.record_log_positions(10, 0);
    assert_eq!(fixture.run_iteration(&[(bulk, 10_000)]).admitted.len(), 2);
    let others = [create_cost(1, Class::Replication), create_cost(1, Class::Control), create_commit(2, 1)];
    let Decisions { admitted, rejected } = fixture.run_iteration(&others.map(|cost| (cost, 1)));
    assert_eq!((admitted, rejected), (vec![(1, 10_001), (2, 10_002)], vec![]));
    fixture.control.record_log_positions(20, 9);
    assert!(!fixture.control.has_backlog());
    fixture.control.record_log_positions(20, 10);
    assert!(fixture.control.has_backlog());
    assert_eq!(fixture.run_iteration(&[]).admitted, [(1, 2), (1, 3)]);
}

#[test]
fn a_contended_machine_limits_a_burst_only_while_several_owners_write() {
    for (contention, owners, expected) in
        [(1.0, [2, 3], 25), (0.5, [2, 3], 50), (0.0, [2, 3], ITEMS_PER_SHARE), (1.0, [2, 2], ITEMS_PER_SHARE)]
    {
        let mut fixture = Fixture::new();
        fixture.control.set_contention(contention);
        fixture.run_iteration(&owners.map(|lab| (create_commit(lab, 1), 1)));
        let mut run_burst_iteration = || {
            fixture.now += COMPETITION_TIMEOUT / 100;
            fixture.run_iteration(&[(create_cost(1, Class::Request), 1000)]).admitted.len()
        };
        let admitted_counts = Vec::from_iter((0..101).map(|_| run_burst_iteration()));
        assert_eq!(admitted_counts[99..], [expected, ITEMS_PER_SHARE]);
    }
}
