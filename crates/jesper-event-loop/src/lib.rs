//! A node's event loop without I/O. The node process and the simulator both drive one [`Node`]:
//!
//! 1. [`Node::run_iteration`] takes the [`Input`] that has arrived.
//! 2. [`Node::poll_output`] yields what to write to the disk and the connections.
//! 3. [`Node::poll_wait`] says what the driver waits for next.
//!
//! Times are readings of the monotonic clock, in microseconds.

mod admission;
mod batching;
mod clones;
mod cpu_monitor;
mod interceptor;
mod interface;
mod node;
mod transmit;
mod wake_delay;

pub use clones::CLONE_CHECK_SERVICE;
pub use interceptor::Interceptor;
pub use interface::{Input, Meters, Output, Wait};
pub use node::{LoopCounters, Node};
pub use transmit::{Transmit, select_lane};

const MILLISECOND: u64 = 1000;
const SECOND: u64 = 1000 * MILLISECOND;
