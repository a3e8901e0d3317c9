//! The data of removed labs that the surveyed nodes still hold.

use std::collections::BTreeSet;
use std::time::Duration;

use super::survey::Survey;
use crate::output::format_bytes;

/// Returns the name of each removed lab with such data, and a description.
pub fn list_removed_lab_data(survey: &Survey) -> Vec<(String, String)> {
    let mut descriptions = Vec::new();
    for lab in survey.membership.list_all_labs().filter(|lab| lab.is_removed()) {
        let reports = Vec::from_iter(survey.list_all_reports().filter(|(member, report)| {
            report.owner == lab.id
                && report.byte_count > 0
                && survey.lab.is_none_or(|id| id == member.node.lab || id == lab.id)
        }));
        if reports.is_empty() {
            continue;
        }
        let node_count = BTreeSet::from_iter(reports.iter().map(|(member, _)| member.node)).len();
        let size =
            format_bytes(reports.iter().map(|(_, report)| report.byte_count).fold(0, u64::saturating_add));
        let fate = match lab.get_erasure_period().map(Duration::from_secs).map(humantime::format_duration) {
            Some(period) => format!("each erases its part once it has run for {period} with that decision"),
            None => "its removal states no period, so they keep it".into(),
        };
        descriptions.push((
            lab.name.clone(),
            format!("{node_count} nodes hold {size} of the removed lab {}; {fate}", lab.name),
        ));
    }
    descriptions
}
