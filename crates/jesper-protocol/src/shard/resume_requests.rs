//! The requests to resume a shard after a fork or the loss of every copy. The `take_` methods return their tokens.

use jesper_types::{Hash, Timestamp, wire::ResumePolicy};

use crate::{SECOND, timer::has_elapsed};

const RESUME_TIMEOUT: u64 = 10 * SECOND;

#[derive(Default)]
pub(super) struct ResumeRequests {
    confirmed: Vec<Request>,
    /// The requests for which this node knows neither a cause nor that the shard is running.
    unconfirmed: Vec<Request>,
}

struct Request {
    token: u64,
    policy: ResumePolicy,
    received_at: Timestamp,
}

impl ResumeRequests {
    pub fn add(&mut self, token: u64, policy: ResumePolicy, now: Timestamp) {
        self.unconfirmed.push(Request { token, policy, received_at: now });
    }

    pub fn confirm_all(&mut self) {
        self.confirmed.append(&mut self.unconfirmed);
    }

    pub fn is_idle(&self) -> bool {
        self.confirmed.is_empty() && self.unconfirmed.is_empty()
    }

    pub fn is_resuming(&self) -> bool {
        !self.confirmed.is_empty()
    }

    pub fn get_last_unconfirmed_time(&self) -> Option<Timestamp> {
        self.unconfirmed.last().map(|request| request.received_at)
    }

    /// If a request accepts the loss of every copy, returns the `saved_head` of the latest such request.
    pub fn find_forced(&self) -> Option<Option<Hash>> {
        self.find_branch_choice().or_else(|| self.confirmed.iter().any(Request::is_repair).then_some(None))
    }

    /// If a request accepts the loss of a fork's branch, returns the `saved_head` of the latest such request.
    pub fn find_branch_choice(&self) -> Option<Option<Hash>> {
        self.confirmed.iter().rev().find_map(|request| match request.policy {
            ResumePolicy::Lossless | ResumePolicy::Repair => None,
            ResumePolicy::Forced { saved_head } => Some(saved_head),
        })
    }

    pub fn may_end_fork(&self) -> bool {
        !self.confirmed.iter().all(Request::is_repair)
    }

    pub fn may_unconfirmed_end_fork(&self) -> bool {
        !self.unconfirmed.iter().all(Request::is_repair)
    }

    pub fn take_confirmed(&mut self) -> Vec<u64> {
        self.confirmed.drain(..).map(|request| request.token).collect()
    }

    pub fn take_unconfirmed(&mut self) -> Vec<u64> {
        self.unconfirmed.drain(..).map(|request| request.token).collect()
    }

    pub fn take_repairs(&mut self) -> Vec<u64> {
        self.take_if(Request::is_repair)
    }

    pub fn take_expired(&mut self, now: Timestamp) -> Vec<u64> {
        self.take_if(|request| has_elapsed(now, request.received_at, RESUME_TIMEOUT))
    }

    fn take_if(&mut self, is_selected: impl Fn(&Request) -> bool) -> Vec<u64> {
        let lists = [&mut self.confirmed, &mut self.unconfirmed].into_iter();
        lists
            .flat_map(|list| list.extract_if(.., |request| is_selected(request)))
            .map(|request| request.token)
            .collect()
    }
}

impl Request {
    fn is_repair(&self) -> bool {
        matches!(self.policy, ResumePolicy::Repair)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::START_TIME;

    #[test]
    fn only_a_confirmed_request_accepts_a_loss_and_a_repair_accepts_none_of_a_branch() {
        let mut requests = ResumeRequests::default();
        requests.add(1, ResumePolicy::Repair, START_TIME);
        assert_eq!((requests.is_resuming(), requests.find_forced()), (false, None));
        requests.confirm_all();
        assert_eq!((requests.find_forced(), requests.find_branch_choice()), (Some(None), None));
        assert!(!requests.may_end_fork());
    }

    #[test]
    fn requests_expire_whether_confirmed_or_not() {
        let mut requests = ResumeRequests::default();
        requests.add(1, ResumePolicy::Lossless, START_TIME);
        requests.confirm_all();
        requests.add(2, ResumePolicy::Lossless, START_TIME);
        requests.add(3, ResumePolicy::Lossless, START_TIME + SECOND);
        assert_eq!(requests.take_expired(START_TIME + RESUME_TIMEOUT), [1, 2]);
        assert_eq!(requests.take_unconfirmed(), [3]);
    }
}
