//! Drives the production client library, and records each call with its result in the history.

use std::time::Duration;

use jesper_client::{
    ChangeCursor, Error, ManualEnvironment, PendingOperation, ProvedPage, ReadOptions, RecordClient,
    SavedWrite, WriteOptions,
};
use jesper_types::{Head, Key, KeyRange, LabId, Operation, Principal, RequestId, Timestamp, wire::Condition};
use rand::Rng;

use crate::{
    checkers::CheckResult,
    network::{Endpoint, Packet, Payload, create_link_error},
    scheduler::MILLISECOND,
    simulation::{Event, Simulation},
    trace::format_counter,
};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Client {
    pub principal: Principal,
    pub machine: usize,
    pub handle: RecordClient<ManualEnvironment>,
    /// Identifies the watermarks of `handle`.
    pub session: usize,
    /// Unfinished calls, by their index in the history.
    pub pending_calls: Vec<(usize, PendingOperation<Outcome>)>,
    /// Runs the tasks of an object client.
    pub tasks: Option<crate::objects::TaskRuntime>,
    pub wake_at: Option<Timestamp>,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub key: Key,
    pub operation: Operation,
    pub condition: Condition,
    pub request_id: RequestId,
    pub is_retry: bool,
}

#[derive(Clone, Debug)]
pub enum Read {
    Get(Key),
    History(Key),
    Range { range: KeyRange, limit: u32 },
    Changes { range: KeyRange, cursor: ChangeCursor },
}

#[derive(Clone, Debug)]
pub enum Action {
    Write(Write),
    Read(Read, ReadOptions),
}

pub enum Outcome {
    Saved(Box<SavedWrite>),
    Page(Box<jesper_client::Verified<ProvedPage>>),
    Failed(Error),
}

/// One entry of the history. Calls are stored in the order of their starts.
pub struct Call {
    pub session: usize,
    pub owner: LabId,
    pub action: Action,
    pub outcome: Option<Outcome>,
    /// The length of the history when this call ended: it precedes every call from that index on.
    pub end_index: usize,
}

impl Call {
    pub fn get_saved_write(&self) -> Option<&SavedWrite> {
        if let Some(Outcome::Saved(saved)) = &self.outcome { Some(saved) } else { None }
    }

    pub fn get_page(&self) -> Option<&jesper_client::Verified<ProvedPage>> {
        if let Some(Outcome::Page(page)) = &self.outcome { Some(page) } else { None }
    }

    /// Returns the certified head under which the call succeeded.
    pub fn get_certified_head(&self) -> Option<&Head> {
        match self.outcome.as_ref()? {
            Outcome::Saved(saved) => Some(&saved.get_certified_head().head),
            Outcome::Page(page) => Some(&page.head.head),
            Outcome::Failed(_) => None,
        }
    }

    pub fn get_error(&self) -> Option<&Error> {
        if let Some(Outcome::Failed(error)) = &self.outcome { Some(error) } else { None }
    }

    pub fn get_write(&self) -> Option<&Write> {
        if let Action::Write(write) = &self.action { Some(write) } else { None }
    }

    pub fn is_labelled_stale(&self) -> bool {
        self.get_page().is_some_and(|page| page.is_stale)
    }
}

impl Simulation {
    /// Adds a client of lab `lab_index` without any state, and returns its index.
    pub fn add_client(&mut self, lab_index: usize) -> usize {
        let principal = self.pool.labs[lab_index].get_user();
        let environment = ManualEnvironment::new(self.rng.random(), self.scheduler.now).with_transfer_clock();
        environment.set_clock_offset(self.client_clock_offset);
        let (handle, session) = self.create_session(environment, principal.lab());
        let machine = self.add_machine();
        self.clients.push(Client {
            principal,
            machine,
            handle,
            session,
            pending_calls: Vec::new(),
            tasks: None,
            wake_at: None,
        });
        self.clients.len() - 1
    }

    /// Makes the client's later calls come from a new process, without watermarks or routes.
    pub fn reset_client(&mut self, index: usize) {
        let handle = &self.clients[index].handle;
        let session = self.create_session(handle.environment().clone(), handle.lab());
        (self.clients[index].handle, self.clients[index].session) = session;
    }

    /// Starts `action` on the records of `owner`, and returns its index in the history.
    pub fn start_call(&mut self, client_index: usize, owner: LabId, action: Action) -> CheckResult<usize> {
        let index = self.history.len();
        self.trace_event(|| format!("Client({client_index}) starts call {index}: {action:?}"));
        let client = &mut self.clients[client_index];
        let future = execute_action(client.handle.clone(), owner, action.clone());
        client
            .pending_calls
            .push((index, PendingOperation::new(async { future.await.unwrap_or_else(Outcome::Failed) })));
        self.history.push(Call {
            session: client.session,
            owner,
            action,
            outcome: None,
            end_index: usize::MAX,
        });
        self.poll_client(client_index).map(|()| index)
    }

    /// Runs `action` until it succeeds or fails.
    pub fn run_call(&mut self, client_index: usize, owner: LabId, action: Action) -> CheckResult<&Call> {
        let index = self.start_call(client_index, owner, action)?;
        self.wait_for_call(index)
    }

    pub fn wait_for_call(&mut self, index: usize) -> CheckResult<&Call> {
        let timeout = 2 * CLIENT_TIMEOUT.as_micros() as u64;
        self.wait_until(MILLISECOND, timeout, |simulation| {
            Ok(simulation.history[index].outcome.is_none().then_some("a call outlived its timeout"))
        })?;
        Ok(&self.history[index])
    }

    pub fn poll_client(&mut self, client_index: usize) -> CheckResult {
        let environment = self.clients[client_index].handle.environment().clone();
        environment.set_time(self.scheduler.now);
        let (calls, mut outcomes) = (&mut self.clients[client_index].pending_calls, Vec::new());
        // A call that ends can pass its permit to an earlier one.
        while calls.iter().any(|(_, operation)| operation.is_woken()) {
            calls.retain_mut(|(index, operation)| {
                operation.poll_result().map(|outcome| outcomes.push((*index, outcome))).is_none()
            });
        }
        outcomes.into_iter().try_for_each(|(index, outcome)| self.finish_call(index, outcome))?;
        if let Some(tasks) = &self.clients[client_index].tasks {
            tasks.run_until_idle();
        }
        while let Some((token, node, request)) = environment.poll_request() {
            // A false redirect can name a node that does not exist.
            let Some(&node_index) = self.node_indexes.get(&node) else {
                environment.handle_response(token, Err(create_link_error(true)));
                continue;
            };
            let (source, destination) = (Endpoint::Client(client_index), Endpoint::Node(node_index));
            self.send_packet(Packet { source, destination, payload: Payload::Request(token, request) });
        }
        let wake_at = &mut self.clients[client_index].wake_at;
        if let Some(time) =
            environment.next_timeout().filter(|&time| wake_at.is_none_or(|scheduled| time < scheduled))
        {
            *wake_at = Some(time);
            self.scheduler.schedule_at(time, Event::PollClient(client_index));
        }
        Ok(())
    }

    fn create_session(
        &mut self,
        environment: ManualEnvironment,
        lab: LabId,
    ) -> (RecordClient<ManualEnvironment>, usize) {
        self.session_count += 1;
        let handle = RecordClient::from_environment(
            environment,
            self.pool.membership.clone(),
            lab,
            self.verifier.clone(),
        );
        (handle.with_timeout(CLIENT_TIMEOUT), self.session_count)
    }

    fn finish_call(&mut self, index: usize, outcome: Outcome) -> CheckResult {
        self.trace_event(|| match &outcome {
            Outcome::Saved(saved) => {
                format!("call {index} saved version {} at {}", saved.header.version, saved.header.counter)
            }
            Outcome::Page(page) => format!(
                "call {index} read {} records at {}",
                page.records.len(),
                format_counter(page.head.head.counter)
            ),
            Outcome::Failed(error) => format!("call {index} failed: {error}"),
        });
        self.statistics.increment(match outcome {
            Outcome::Saved(_) => "saved writes",
            Outcome::Page(_) => "proved reads",
            Outcome::Failed(Error::Conflict { .. }) => "proved conflicts",
            Outcome::Failed(_) => "refused calls",
        });
        self.history[index].end_index = self.history.len();
        self.history[index].outcome = Some(outcome);
        self.call_end_times.insert(index, self.scheduler.now);
        self.check_version_uniqueness(index)?;
        if self.config.recovers_sampled_writes { self.check_durability(index) } else { Ok(()) }
    }
}

async fn execute_action(
    client: RecordClient<ManualEnvironment>,
    owner: LabId,
    action: Action,
) -> Result<Outcome, Error> {
    let page = match action {
        Action::Write(Write { key, operation, condition, request_id, is_retry }) => {
            let options = WriteOptions { condition, request_id: Some(request_id), is_retry };
            return Ok(Outcome::Saved(Box::new(client.write(key, operation, options).await?.into_inner())));
        }
        Action::Read(Read::Get(key), options) => client.get(owner, &key, options).await,
        Action::Read(Read::History(key), options) => {
            client.get_history(owner, &key, 1, options.consistency).await
        }
        Action::Read(Read::Range { range, limit }, options) => {
            client.read_range(owner, &range, limit, options).await
        }
        Action::Read(Read::Changes { range, cursor }, options) => {
            client.read_changes(owner, &range, &cursor, u32::MAX, options).await
        }
    };
    Ok(Outcome::Page(Box::new(page?)))
}
