//! Performs the I/O of a [`Node`] on tokio: passes it the inbox, hands its output to the connections and the disk
//! threads, and waits as it says.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use jesper_event_loop::{Input, Interceptor, Node, Output, Transmit, Wait};
use jesper_net::{Endpoint, PeerId, Responder, Target};
use jesper_protocol::Core;
use jesper_types::{MIN_LEVEL, Timestamp};

use crate::clock::{read_clocks, read_monotonic_time};
use crate::disk_threads::DiskThreads;
use crate::inbox::Inbox;
use crate::meters::SystemMeters;
use crate::metrics::Metrics;
use crate::services::Services;
use crate::sessions::Authenticator;
use crate::{NodeError, check_active_level};

pub struct Driver<I> {
    node: Node<Responder, I>,
    endpoint: Endpoint,
    inbox: Arc<Inbox>,
    authenticator: Authenticator,
    services: Services,
    metrics: Metrics,
    disk_threads: DiskThreads,
}

impl<I: Interceptor> Driver<I> {
    pub fn new(
        core: Core,
        endpoint: Endpoint,
        inbox: Arc<Inbox>,
        authenticator: Authenticator,
        services: Services,
        interceptor: I,
    ) -> io::Result<Self> {
        let metrics = Metrics::new(authenticator.unknown_messages.clone());
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            node: Node::new(core, interceptor, core_count, read_monotonic_time()),
            disk_threads: DiskThreads::spawn(&inbox, metrics.clone())?,
            endpoint,
            inbox,
            authenticator,
            services,
            metrics,
        })
    }

    /// Returns after a shutdown, or with the error that stops the node.
    pub async fn run(mut self) -> Result<(), NodeError> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        let mut inputs = Vec::new();
        let mut wait = self.run_iteration(&mut inputs)?;
        loop {
            match wait {
                Wait::DiskWrite { deadline } => {
                    wait = self.wait_for_disk_write(deadline)?;
                    continue;
                }
                Wait::Backlog { start_at } => gather_input(&self.endpoint, start_at).await,
                Wait::Input { not_before, deadline } => {
                    if let Some(not_before) = not_before {
                        gather_input(&self.endpoint, not_before).await;
                    }
                    let deadline = tokio::time::Instant::now() + compute_time_until(deadline);
                    if timer.is_elapsed() || deadline + Duration::from_millis(1) < timer.deadline() {
                        timer.as_mut().reset(deadline);
                    }
                    tokio::select! {
                        biased;
                        () = self.inbox.wait_for_input() => {}
                        () = &mut timer => {}
                    }
                }
                Wait::Exit => break,
            }
            wait = self.run_iteration(&mut inputs)?;
        }
        run_ready_tasks().await;
        if let Err(error) = self.node.core.ledger_mut().close_log() {
            tracing::warn!(%error, "cannot record the clean stop");
        }
        check_active_level(self.node.core.membership())
    }

    /// `inputs` is an empty buffer.
    fn run_iteration(&mut self, inputs: &mut Vec<Input<Responder>>) -> Result<Wait, NodeError> {
        for reply in self.inbox.take_inputs(inputs) {
            let _ = reply.send(self.encode_metrics());
        }
        let clocks = read_clocks();
        self.node.run_iteration(clocks, inputs, &SystemMeters(&self.endpoint))?;
        self.perform_outputs(clocks.monotonic)
    }

    fn wait_for_disk_write(&mut self, deadline: Timestamp) -> Result<Wait, NodeError> {
        let result = self.inbox.wait_for_disk_write(compute_time_until(deadline));
        let clocks = read_clocks();
        if let Some(result) = result {
            self.node.handle_awaited_write(clocks, result)?;
        }
        self.perform_outputs(clocks.monotonic)
    }

    fn perform_outputs(&mut self, started_at: Timestamp) -> Result<Wait, NodeError> {
        let now = read_monotonic_time();
        self.metrics.record_busy_time(now - started_at);
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Send(transmit) => self.send_message(transmit),
                Output::Respond { responder, response, received_at } => {
                    self.metrics.record_response(&response, now - received_at);
                    responder.send_response(&response);
                }
                Output::WriteLog(batch) => self.disk_threads.submit_log_batch(batch),
                Output::WriteInBackground(batch) => self.disk_threads.submit_background_batch(batch),
                Output::Read(read) => self.disk_threads.submit_read(read)?,
                Output::CloseLinks => self.endpoint.close_links(),
                Output::MembershipChanged => {
                    self.authenticator.set_membership(self.node.core.membership().clone());
                    self.services.set_membership(self.node.core.membership().clone());
                    if check_active_level(self.node.core.membership()).is_err() {
                        self.inbox.push_input(Input::Shutdown);
                    }
                }
                Output::PossibleLoss => self.services.handle_possible_loss(),
            }
        }
        Ok(self.node.poll_wait(now))
    }

    fn send_message(&mut self, Transmit { to, lane, message, shared_frame }: Transmit) {
        let address = std::fmt::from_fn(|formatter| {
            formatter.write_str(self.node.core.membership().get_node_address(&to).unwrap_or_default())
        });
        let target = Target { peer: PeerId { lab: to.lab.0, key: to.key.0 }, address };
        let level = message.get_level();
        if level > MIN_LEVEL
            && self.endpoint.get_remote_level(target.peer, lane).is_some_and(|remote| remote < level)
        {
            return;
        }
        let result = match shared_frame {
            Some(frame) => self.endpoint.send_encoded_message(target, lane, frame),
            None => self.endpoint.send_message(target, lane, &message),
        };
        if let Err(error) = result {
            self.node.handle_send_error(to, &error);
        }
    }

    fn encode_metrics(&self) -> String {
        let endpoints = [&self.endpoint, self.services.client.environment().endpoint()];
        self.metrics.encode_text(
            &self.node.core.get_status(),
            &self.node.core.ledger().get_statistics(),
            self.node.counters(),
            self.node.count_queued_inputs(),
            endpoints.map(Endpoint::read_statistics),
        )
    }
}

/// Sleeps until `deadline` and then reads the sockets. Large transfers continue in the meantime.
async fn gather_input(endpoint: &Endpoint, deadline: Timestamp) {
    run_ready_tasks().await;
    while endpoint.take_has_backlog() && read_monotonic_time() < deadline {
        tokio::task::yield_now().await;
        run_ready_tasks().await;
    }
    // Blocking the whole thread is the purpose: arriving packets must not wake it.
    thread::sleep(compute_time_until(deadline));
    tokio::task::yield_now().await;
    // The task that has read the datagrams has only woken their connections.
    run_ready_tasks().await;
}

fn compute_time_until(deadline: Timestamp) -> Duration {
    Duration::from_micros(deadline.saturating_sub(read_monotonic_time()))
}

/// Lets the connections write their queues. Unlike `yield_now`, it does not poll for new input first.
async fn run_ready_tasks() {
    let _ = tokio::spawn(async {}).await;
}
