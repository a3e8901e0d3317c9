//! Machines. The nodes of one machine share its cores, its network interface and its monotonic clock.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use jesper_event_loop::Meters;
use jesper_net::QueueLimits;
use jesper_types::{Timestamp, fault_injection::SIGNATURE_COUNTS};

use crate::{
    config::Config,
    scheduler::{SECOND, START_TIME},
    simulation::Simulation,
};

/// CPU times on a Zen 5 core, fitted to profiles of the main job (journal/simulated-node.md).
const ITERATION_US: u64 = 84;
const FRAME_US: u64 = 11;
const SIGNATURE_US: u64 = 16;
const VERIFICATION_US: u64 = 24;
const FSYNC_US: u64 = 150;
/// The core's estimate of its work covers the store and the tree, and is about half of their measured time.
const WORK_FACTOR: u64 = 2;
/// The monotonic time directly after a reboot. It is below every earlier reading.
const BOOT_TIME: Timestamp = START_TIME / 2;

pub struct Machine {
    /// When each core finishes its iteration. Without cores, iterations take no time.
    core_free_times: Vec<Timestamp>,
    busy_us: u64,
    /// Multiplies every CPU time.
    pub slowdown: u64,
    /// The share of each core that work outside the simulation takes, and since when.
    background_percent: u64,
    background_since: Timestamp,
    /// The CPU time that each packet takes outside the nodes.
    pub packet_us: u64,
    /// The same for each byte, as in a tunnel.
    pub byte_ns: u64,
    /// The machine's next iteration takes this time, so that the processes keep their order in waiting for a core.
    uncharged_network_ns: u64,
    pub uplink: Line,
    pub downlink: Line,
    /// Of each process on the machine.
    pub queue_limits: QueueLimits,
    /// The scheduler's time minus the monotonic clock.
    pub clock_lag: u64,
}

/// One direction of a network interface.
#[derive(Clone, Copy)]
pub struct Line {
    /// `None` is unlimited.
    pub bytes_per_second: Option<u64>,
    free_at_ns: u64,
}

/// What a node has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub iterations: u64,
    /// This and the next two count both directions. A packet has the frames of one write to a socket, up to the MTU.
    pub frames: u64,
    pub packets: u64,
    pub network_bytes: u64,
    pub signatures: u64,
    pub verifications: u64,
    pub fsyncs: u64,
    /// The core's own estimate.
    pub work_us: u64,
    pub admission_rejections: u64,
}

pub struct MachineMeters {
    idle_time: Option<Duration>,
    cpu_wait: Duration,
    network_bytes: u64,
}

impl Machine {
    pub fn new(config: &Config) -> Self {
        let line = Line { bytes_per_second: config.bytes_per_second, free_at_ns: 0 };
        Self {
            core_free_times: vec![0; config.core_count.unwrap_or(0)],
            busy_us: 0,
            slowdown: 1,
            background_percent: 0,
            background_since: 0,
            packet_us: 0,
            byte_ns: 0,
            uncharged_network_ns: 0,
            uplink: line,
            downlink: line,
            queue_limits: QueueLimits::DEFAULT,
            clock_lag: 0,
        }
    }

    /// Restores the speed of the cores and the network interface, and the limits of the send queues.
    pub fn heal_faults(&mut self, config: &Config) {
        let Self { slowdown, uplink, downlink, queue_limits, .. } = Self::new(config);
        (self.slowdown, self.uplink, self.downlink, self.queue_limits) =
            (slowdown, uplink, downlink, queue_limits);
    }

    pub fn get_core_free_time(&self) -> Timestamp {
        self.core_free_times.iter().copied().min().unwrap_or(0)
    }

    pub fn record_packets(&mut self, packet_count: u64, byte_count: u64) {
        self.uncharged_network_ns += 1000 * packet_count * self.packet_us + byte_count * self.byte_ns;
    }

    /// Starts work of `cpu_us` on a free core, and returns when it ends.
    pub fn occupy_core(&mut self, now: Timestamp, cpu_us: u64) -> Timestamp {
        let Some(free_at) = self.core_free_times.iter_mut().min() else { return now };
        let cpu_us = cpu_us + std::mem::take(&mut self.uncharged_network_ns) / 1000;
        self.busy_us += cpu_us * self.slowdown;
        *free_at = now + cpu_us * self.slowdown * 100 / (100 - self.background_percent);
        *free_at
    }

    /// Returns the mean busy time of the cores, or `None` without cores.
    pub fn get_busy_time(&self, now: Timestamp) -> Option<u64> {
        let background_us = (now - self.background_since) * self.background_percent / 100;
        Some(self.busy_us.checked_div(self.core_free_times.len() as u64)? + background_us)
    }

    /// Gives `percent` of each core to work outside the simulation, in slices too short to queue behind.
    pub fn set_background_percent(&mut self, now: Timestamp, percent: u64) {
        self.busy_us = self.get_busy_time(now).unwrap_or(0) * self.core_free_times.len() as u64;
        (self.background_percent, self.background_since) = (percent, now);
    }

    pub fn read_meters(&self, now: Timestamp, cpu_wait: u64, network_bytes: u64) -> MachineMeters {
        let idle_us = self.get_busy_time(now).map(|busy_us| (now - START_TIME).saturating_sub(busy_us));
        MachineMeters {
            idle_time: idle_us.map(Duration::from_micros),
            cpu_wait: Duration::from_micros(cpu_wait),
            network_bytes,
        }
    }
}

impl Line {
    /// Queues `byte_count` bytes, and returns when the last one has passed.
    pub fn reserve_bytes(&mut self, now_ns: u64, byte_count: usize) -> u64 {
        let Some(rate) = self.bytes_per_second else { return now_ns };
        self.free_at_ns = self.free_at_ns.max(now_ns) + byte_count as u64 * 1000 * SECOND / rate;
        self.free_at_ns
    }
}

impl Usage {
    /// Counts the signatures that `action` creates and verifies.
    pub fn measure_signatures<T>(action: impl FnOnce() -> T) -> (Self, T) {
        SIGNATURE_COUNTS.take();
        let result = action();
        let (signatures, verifications) = SIGNATURE_COUNTS.take();
        (Self { signatures, verifications, ..Self::default() }, result)
    }

    pub fn estimate_cpu_time(&self) -> u64 {
        self.iterations * ITERATION_US
            + self.frames * FRAME_US
            + self.signatures * SIGNATURE_US
            + self.verifications * VERIFICATION_US
            + self.fsyncs * FSYNC_US
            + self.work_us * WORK_FACTOR
    }

    fn combine_fields(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            iterations: combine(self.iterations, other.iterations),
            frames: combine(self.frames, other.frames),
            packets: combine(self.packets, other.packets),
            network_bytes: combine(self.network_bytes, other.network_bytes),
            signatures: combine(self.signatures, other.signatures),
            verifications: combine(self.verifications, other.verifications),
            fsyncs: combine(self.fsyncs, other.fsyncs),
            work_us: combine(self.work_us, other.work_us),
            admission_rejections: combine(self.admission_rejections, other.admission_rejections),
        }
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u64::add)
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, u64::sub)
    }
}

impl Meters for MachineMeters {
    fn read_idle_time(&self) -> Option<Duration> {
        self.idle_time
    }

    fn read_cpu_wait(&self) -> Duration {
        self.cpu_wait
    }

    fn count_network_bytes(&self) -> u64 {
        self.network_bytes
    }
}

impl Simulation {
    /// Returns the index of a new machine.
    pub fn add_machine(&mut self) -> usize {
        self.machines.push(Machine::new(&self.config));
        self.machines.len() - 1
    }

    /// Lists the nodes on the machine of node `index`.
    pub fn list_colocated_nodes(&self, index: usize) -> Vec<usize> {
        Vec::from_iter(
            (0..self.nodes.len()).filter(|&other| self.nodes[other].machine == self.nodes[index].machine),
        )
    }

    /// Multiplies the CPU times on the machine of node `index` by `slowdown`.
    pub fn slow_down_machine(&mut self, index: usize, slowdown: u64) {
        self.machines[self.nodes[index].machine].slowdown = slowdown;
    }

    /// Pauses every node on the machine of node `index`.
    pub fn stall_machine(&mut self, index: usize, duration: u64) {
        for index in self.list_colocated_nodes(index) {
            self.nodes[index].paused_until = self.scheduler.now + duration;
        }
    }

    /// Cuts the power of the machine of node `index`, which also empties its page cache and restarts its monotonic clock.
    pub fn reboot_machine(&mut self, index: usize, max_delay: u64) {
        self.machines[self.nodes[index].machine].clock_lag = self.scheduler.now - BOOT_TIME;
        for index in self.list_colocated_nodes(index) {
            self.crash_node(index, true);
            self.nodes[index].disk.evict_page_cache();
            self.schedule_restart(index, max_delay);
        }
    }
}
