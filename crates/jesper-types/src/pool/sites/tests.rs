//! Tests of placement under site caps. `--nocapture` prints the Monte Carlo measurements of balance.

use std::collections::{BTreeMap, BTreeSet};

use crate::*;

/// Creates a pool whose site `site-INDEX` has one lab per element of `sites[INDEX]`, with that many nodes.
fn create_pool(sites: &[Vec<usize>]) -> GeneratedPool {
    let site_indexes = sites.iter().enumerate().flat_map(|(index, labs)| labs.iter().map(move |_| index));
    GeneratedPool::with_sites(5, &sites.concat(), &Vec::from_iter(site_indexes), PoolSettings::default())
}

/// Returns the highest ratio of a lab's replica share to its weight share, and the fraction of the shards with more
/// than two members in one site. Each lab owns shards in proportion to its weight.
fn measure_placements(pool: &GeneratedPool) -> (f64, f64) {
    const SHARD_COUNT: usize = 40_000;
    let membership = &pool.membership;
    let owners = Vec::from_iter(membership.list_nodes().map(|node| node.lab));
    let (mut replica_counts, mut concentrated_count) = (BTreeMap::<LabId, usize>::new(), 0);
    for (id, owner) in (0..).zip(owners.iter().cycle().take(SHARD_COUNT)) {
        let replicas = membership.place_replicas(owner, ReplicaGroupId { id, depth: 0 }, &|_| false);
        let labs = BTreeSet::from_iter(replicas.iter().map(|node| node.lab).chain([*owner]));
        assert_eq!(labs.len(), 6);
        let mut sites = Vec::from_iter(labs.iter().filter_map(|lab| membership.get_site(lab)));
        sites.sort_unstable();
        let members_by_site = Vec::from_iter(sites.chunk_by(PartialEq::eq));
        assert!(members_by_site.iter().all(|site| site.len() <= membership.get_site_caps().get_cap(site[0])));
        concentrated_count += usize::from(members_by_site.iter().any(|site| site.len() > 2));
        replicas.iter().for_each(|node| *replica_counts.entry(node.lab).or_default() += 1);
    }
    let ratios = replica_counts.iter().map(|(lab, &count)| {
        (count * owners.len()) as f64 / (5 * SHARD_COUNT * membership.list_lab_nodes(lab).len()) as f64
    });
    (ratios.fold(0.0, f64::max), concentrated_count as f64 / SHARD_COUNT as f64)
}

#[test]
fn site_caps_are_relaxed_only_where_they_would_overload_a_lab() {
    let uneven = Vec::from_iter((0..60).map(|index| (5.0 - 4.0 * f64::from(index) / 59.0).round() as usize));
    let cases = [
        ([0..10, 10..22, 22..38, 38..60].map(|labs| uneven[labs].to_vec()).to_vec(), vec![2, 2, 2, 2]),
        (vec![vec![1; 4]; 3], vec![2, 2, 2]),
        (vec![vec![1; 6]; 2], vec![3, 3]),
        (vec![vec![1; 8]], vec![6]),
        (vec![vec![1; 18], vec![1; 4], vec![1; 4], vec![1; 4]], vec![4, 2, 2, 2]),
        (vec![vec![1; 10], vec![1; 10], vec![1; 2]], vec![3, 3, 2]),
        (vec![vec![2; 6], vec![2; 6], vec![11, 1]], vec![5, 6, 2]),
    ];
    for (sites, expected_caps) in cases {
        let pool = create_pool(&sites);
        let get_cap = |index| pool.membership.get_site_caps().get_cap(&format!("site-{index}"));
        let caps = Vec::from_iter((0..sites.len()).map(get_cap));
        let capped = measure_placements(&pool);
        let (uncapped_ratio, _) =
            measure_placements(&GeneratedPool::new(5, &sites.concat(), PoolSettings::default()));
        println!("{sites:?}: caps {caps:?}, {capped:.3?}; ratio without sites {uncapped_ratio:.3}");
        assert_eq!(caps, expected_caps, "{sites:?}");
        assert!(capped.0 <= (1.02 * uncapped_ratio).max(1.25), "{sites:?} has a share ratio of {}", capped.0);
    }
}

#[test]
fn placement_exceeds_a_cap_only_if_no_other_lab_is_eligible() {
    let pool = create_pool(&vec![vec![1; 3]; 3]);
    let is_excluded = |node: &NodeId| pool.labs[7..].iter().any(|lab| lab.id == node.lab);
    for id in 0..100 {
        let replicas =
            pool.membership.place_replicas(&pool.labs[0].id, ReplicaGroupId { id, depth: 0 }, &is_excluded);
        assert!(replicas.len() == 5 && replicas.contains(&pool.labs[6].get_node(0)), "slot {id}");
    }
}

#[test]
fn views_that_differ_in_one_lab_share_five_repair_labs() {
    let pool = create_pool(&vec![vec![1; 4]; 4]);
    let edits: [fn(&mut NodeList); 4] = [
        |_| {},
        |list| list.nodes[0].weight = 1,
        |list| list.nodes[0].weight = u32::MAX,
        |list| list.nodes[0].state = NodeState::Draining,
    ];
    for lab in &pool.labs[1..] {
        let views = edits.map(|edit| {
            let (mut view, update) =
                (pool.membership.clone(), lab.clone().update_list(&pool.config.id, edit));
            view.apply_update(&update, &Verifier::new(pool.config.id)).unwrap();
            view
        });
        for id in 0..100 {
            let [mut shared, others @ ..] = views.each_ref().map(|view| {
                let labs =
                    view.list_repair_candidates(&pool.labs[0].id, ReplicaGroupId { id, depth: 0 }, &|_| {
                        false
                    });
                assert!(labs.len() <= 8, "slot {id} has {} repair labs", labs.len());
                labs
            });
            shared.retain(|nodes| nodes[0].lab != lab.id && others.iter().all(|labs| labs.contains(nodes)));
            assert!(shared.len() >= 5, "slot {id} has {} shared repair labs", shared.len());
        }
    }
}

#[test]
fn founder_sites_are_part_of_the_pool_id() {
    let pool = create_pool(&[vec![1; 4], vec![1; 4]]);
    assert_ne!(pool.config.id, GeneratedPool::new(5, &[1; 8], PoolSettings::default()).config.id);
    let text = toml::to_string_pretty(&pool.config).unwrap();
    let parse_config =
        |text: &str| PoolConfig::parse(text, "pool.toml".as_ref()).map_err(|error| error.to_string());
    assert_eq!(parse_config(&text), Ok(pool.config));
    for (original, replacement, expected) in [
        ("lab-00 = \"site-0\"", "lab-00 = \"site-1\"", "do not match its pool id"),
        ("site-0 = 3", "site-0 = 0", "do not match its pool id"),
        ("format_version = 3", "format_version = 2", "do not match its pool id"),
        ("format_version = 3", "format_version = 4", "reads versions 1 to 3"),
        ("lab-00 = ", "lab-99 = ", "not a founder"),
        ("\"site-0\"", "\"Site 0\"", "site name"),
    ] {
        let error = parse_config(&text.replacen(original, replacement, 1)).unwrap_err();
        assert!(error.contains(expected), "{replacement}: {error}");
    }
}

#[test]
fn sponsors_sign_the_site_and_admissions_update_the_caps() {
    let mut pool = create_pool(&[vec![1; 3], vec![1; 3]]);
    let verifier = Verifier::new(pool.config.id);
    assert_eq!(pool.membership.get_site_caps().get_cap("site-0"), 3);
    for index in 6..9 {
        let applicant = GeneratedLab::new(5, index, 1);
        let propose_admission =
            |site: &str| pool.membership.propose_admission(applicant.list.clone(), None, Some(site)).unwrap();
        let sponsored = pool.sponsor_decision(propose_admission("site-2"), Some(&applicant));
        let mut forged = sponsored.clone();
        forged.proposal.decision = propose_admission("site-3");
        let updates = [forged, sponsored].map(|sponsored| pool.confirm_proposal(sponsored));
        let results = updates.map(|update| pool.membership.apply_update(&update, &verifier));
        assert_eq!(results, [Err(VerifyError::InvalidSignature("sponsor certificate").into()), Ok(true)]);
        assert_eq!(pool.membership.get_site(&applicant.id), Some("site-2"));
    }
    assert_eq!(pool.membership.get_site_caps(), &SiteCaps::default());
}
