//! Replaces one failed replica when the members disagree about the placement, as they do if a lab has shown them
//! conflicting node lists.
//!
//! Views that differ in one lab have the same site caps and rank all other labs alike. The five labs that placement
//! selects without that lab are therefore repair candidates in every view. Replicas approve any repair candidate as the
//! replacement of a failed replica, and the writer tries each in turn.

use jesper_types::{status::SuspicionReason, *};

use super::{
    LocalShard,
    placement::{is_permanently_removed, place_members},
};
use crate::context::Context;

impl LocalShard {
    /// Lists each member that may replace a permanently removed, draining or `excluded` replica, with the resulting replicas.
    pub(super) fn list_minimal_repairs(
        &self,
        context: &Context,
        excluded: &[(NodeId, SuspicionReason)],
    ) -> Vec<(Member, [Member; REPLICA_COUNT])> {
        let current = self.descriptor().replicas;
        let is_usable = |member: &Member| {
            !is_permanently_removed(context, member)
                && context.membership.is_active(&member.node)
                && excluded.iter().all(|(node, _)| *node != member.node)
        };
        let mut additions = place_members(&context.membership, self.descriptor(), excluded, &[]);
        let is_excluded = |node: &NodeId| excluded.iter().any(|(other, _)| other == node);
        let Descriptor { owner, slot, .. } = self.descriptor();
        let labs = context.membership.list_repair_candidates(owner, *slot, &is_excluded);
        additions
            .extend(labs.iter().skip(REPLICA_COUNT).map(|nodes| context.membership.get_member(&nodes[0])));
        additions.retain(|member| {
            is_usable(member) && !current.contains(member) && self.is_move_due(context, &member.node.lab)
        });
        let mut repairs = Vec::new();
        for index in (0..REPLICA_COUNT).filter(|&index| !is_usable(&current[index])) {
            for &addition in &additions {
                let mut replicas = current;
                replicas[index] = addition;
                if replicas.iter().filter(|member| member.node.lab == addition.node.lab).count() == 1 {
                    repairs.push((addition, replicas));
                }
            }
        }
        repairs
    }
}
