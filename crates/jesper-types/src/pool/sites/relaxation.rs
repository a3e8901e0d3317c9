//! Raises site caps until they overload no lab.
//!
//! A lab's share of the placements is estimated from a fixed sample of rendezvous orders, in which the first lab is
//! the owner. The sample and libm's arithmetic are the same on every platform, so all processes get the same caps.

use std::collections::BTreeMap;

use super::{SHARD_MEMBER_COUNT, SiteCaps, SiteCounter};
use crate::REPLICA_COUNT;
use crate::pool::placement::{Candidate, convert_to_score};

/// A cap may raise a lab's share of the placements to at most this multiple of its share of the weight.
const MAX_SHARE_RATIO: f64 = 1.25;
/// Gives the estimate of a share a standard error of about 2%.
const SAMPLE_COUNT: usize = 1024;

/// Scores with their labs, in ascending order.
type Ranking<'a> = Vec<(f64, &'a Candidate<'a>)>;

#[derive(Default)]
struct ShareEstimate<'a> {
    /// The fraction of all shards that have a replica in the lab.
    share: f64,
    /// The number of labs that each site's cap excluded.
    skip_counts: BTreeMap<&'a str, usize>,
}

impl SiteCaps {
    pub(in crate::pool) fn from_labs<'a>(labs: impl Iterator<Item = Candidate<'a>>) -> Self {
        let mut labs = Vec::from_iter(labs.filter(|lab| lab.weight > 0));
        let mut caps = Self::default();
        if labs.iter().all(|lab| lab.site.is_none()) {
            return caps;
        }
        labs.sort_by_key(|lab| (lab.site, lab.weight));
        let rankings = sample_rankings(&labs);
        let total_weight: f64 = labs.iter().map(|lab| lab.weight as f64).sum();
        let sites = Vec::from_iter(labs.chunk_by(|left, right| left.site == right.site));
        while let Some(site) = caps.find_infeasible_site(&sites) {
            caps.increment_cap(site);
        }
        // In each site, the lab with the lowest weight has the highest share per weight.
        let share_limits = Vec::from_iter(sites.iter().map(|site_labs| {
            let lab = &site_labs[0];
            let weight_share = REPLICA_COUNT as f64 * lab.weight as f64 / total_weight;
            (lab, estimate_share(lab, &rankings, None).share.max(MAX_SHARE_RATIO * weight_share))
        }));
        while let Some((site, _)) = share_limits.iter().find_map(|&(lab, limit)| {
            let ShareEstimate { share, skip_counts } = estimate_share(lab, &rankings, Some(&caps));
            skip_counts.into_iter().max_by_key(|&(_, count)| count).filter(|_| share > limit)
        }) {
            caps.increment_cap(site);
        }
        caps
    }

    /// If the caps allow fewer than six members, returns the capped site with the most weight per member.
    fn find_infeasible_site<'a>(&self, sites: &[&[Candidate<'a>]]) -> Option<&'a str> {
        let count_members =
            |labs: &[Candidate]| labs[0].site.map_or(labs.len(), |site| self.get_cap(site).min(labs.len()));
        if sites.iter().map(|labs| count_members(labs)).sum::<usize>() >= SHARD_MEMBER_COUNT {
            return None;
        }
        let capped_sites = sites.iter().filter(|labs| count_members(labs) < labs.len());
        let labs = capped_sites
            .max_by_key(|labs| labs.iter().map(|lab| lab.weight).sum::<u64>() / count_members(labs) as u64)?;
        labs[0].site
    }
}

fn sample_rankings<'a>(labs: &'a [Candidate<'a>]) -> Vec<Ranking<'a>> {
    let mut random_stream = blake3::Hasher::new_derive_key("jesper 2 site cap samples").finalize_xof();
    let mut random_words = vec![[0; 8]; labs.len()];
    let sample_ranking = |_| {
        random_stream.fill(random_words.as_flattened_mut());
        let scores =
            random_words.iter().zip(labs).map(|(&word, lab)| (convert_to_score(word, lab.weight), lab));
        let mut ranking = Ranking::from_iter(scores);
        ranking.sort_by_key(|(score, _)| score.to_bits());
        ranking
    };
    (0..SAMPLE_COUNT).map(sample_ranking).collect()
}

/// Given the other labs' scores, `lab` is a replica if its score is above the owner's and below the one that
/// completes the shard or the site of `lab`. Integrating over that score keeps the estimate precise for any weight.
fn estimate_share<'a>(
    lab: &Candidate,
    rankings: &[Ranking<'a>],
    caps: Option<&SiteCaps>,
) -> ShareEstimate<'a> {
    let compute_tail_probability = |score: f64| libm::exp(-score * lab.weight as f64);
    let site_cap = caps.zip(lab.site).map_or(SHARD_MEMBER_COUNT, |(caps, site)| caps.get_cap(site));
    let mut estimate = ShareEstimate::default();
    for ranking in rankings {
        let mut counter = caps.map(SiteCounter::new);
        let (mut min_score, mut max_score) = (f64::INFINITY, f64::INFINITY);
        let (mut member_count, mut site_member_count) = (0, 0);
        for &(score, other) in ranking.iter().filter(|(_, other)| other.lab != lab.lab) {
            min_score = min_score.min(score);
            if let Some((counter, site)) = counter.as_mut().zip(other.site)
                && !counter.try_add_member(Some(site))
            {
                *estimate.skip_counts.entry(site).or_default() += 1;
                continue;
            }
            member_count += 1;
            site_member_count += usize::from(other.site == lab.site);
            if member_count == SHARD_MEMBER_COUNT || site_member_count == site_cap {
                max_score = score;
                break;
            }
        }
        let probability = compute_tail_probability(min_score) - compute_tail_probability(max_score);
        estimate.share += probability / rankings.len() as f64;
    }
    estimate
}
