#![allow(unused)]
use crate::context::Context;
use jesper_types::*;
use std::sync::Arc;
#[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct GossipMessage;
pub(crate) struct Gossip;
impl Gossip {
    pub fn new(c: &mut Context) -> Self {
        Self
    }
    pub fn handle_message(&mut self, c: &mut Context, f: NodeId, m: GossipMessage) {}
    pub fn handle_tick(&mut self, c: &mut Context) {}
    pub fn publish_membership(&mut self, c: &mut Context, u: Vec<MembershipUpdate>) -> Result<(), String> {
        Ok(())
    }
    pub fn list_missing_updates(&self, c: &Context, d: &MembershipDigest) -> Vec<MembershipUpdate> {
        vec![]
    }
    pub fn request_membership(&mut self, c: &mut Context, f: NodeId) {}
    pub fn publish_evidence(&mut self, c: &mut Context, e: Evidence) -> Result<(), VerifyError> {
        Ok(())
    }
    pub fn list_evidence(&self) -> impl Iterator<Item = (&Evidence, Timestamp)> {
        std::iter::empty()
    }
    pub fn take_new_evidence(&mut self) -> Vec<Evidence> {
        vec![]
    }
    pub fn publish_succession(&mut self, c: &mut Context, s: Arc<Succession>) {}
    pub fn report_shard_size(&mut self, c: &mut Context, s: &Shard, b: u64) {}
    pub fn get_usage(&self, l: &LabId) -> u64 {
        0
    }
    pub fn list_usage(&self) -> Vec<(LabId, u64)> {
        vec![]
    }
}
