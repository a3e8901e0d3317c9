//! `relay`: the network between the emulated machines of `benchmarks/wide_area.py`. Each machine is one TUN device.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::fd::{FromRawFd, RawFd};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use serde::Deserialize;

const MAX_PACKET_BYTES: usize = 1 << 16;
/// A machine drops the packets that would wait for longer.
const MAX_MACHINE_QUEUE: Duration = Duration::from_secs(2);
const ETHERNET_HEADER_BYTES: usize = 14;
/// The last byte of an IPv4 packet's destination address, which is the receiver's index.
const DESTINATION_OFFSET: usize = 19;

#[derive(clap::Args)]
pub struct Arguments {
    /// A JSON file that describes the network
    network: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Network {
    machines: Vec<Machine>,
    uplinks: Vec<Uplink>,
    site_round_trip_ms: f64,
    local_round_trip_ms: f64,
    /// Of the packets between sites, in each direction.
    loss_share: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Machine {
    /// An inherited, non-blocking TUN device.
    descriptor: RawFd,
    site: usize,
    uplink: Option<usize>,
    /// The time that each packet to or from the machine takes in its one queue, as in a tunnel in user space.
    #[serde(default)]
    packet_time_us: u64,
    #[serde(skip)]
    queue: Queue,
}

/// When a drop-tail queue will be empty.
#[derive(Default)]
struct Queue(Mutex<Option<Instant>>);

/// One queue for all packets that its machines send to other machines.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Uplink {
    rate_mbit: f64,
    queue_ms: u64,
    #[serde(skip)]
    queue: Queue,
}

/// Runs a thread per machine until the process is killed or a device fails.
pub fn run_relay(arguments: Arguments) -> Result<()> {
    let network: Network = serde_json::from_slice(&std::fs::read(arguments.network)?)?;
    // SAFETY: the parent process passes each descriptor once, and nothing else in this process uses it.
    let open_device = |machine: &Machine| unsafe { File::from_raw_fd(machine.descriptor) };
    let devices = Vec::from_iter(network.machines.iter().map(open_device));
    std::thread::scope(|scope| {
        for source in 0..devices.len() {
            let (network, devices) = (&network, &devices);
            scope.spawn(move || {
                let Err(error) = relay_packets(network, devices, source);
                eprintln!("error: the device of machine {source} failed: {error}");
                std::process::exit(1)
            });
        }
    });
    Ok(())
}

fn relay_packets(network: &Network, devices: &[File], source: usize) -> Result<std::convert::Infallible> {
    // By arrival time, and then by the order of sending.
    let mut packets = BinaryHeap::<Reverse<(Instant, u64, Vec<u8>)>>::new();
    let mut buffer = vec![0; MAX_PACKET_BYTES];
    for sequence in 0.. {
        while let Some(Reverse((_, _, packet))) = packets.peek().filter(|next| next.0.0 <= Instant::now()) {
            (&devices[usize::from(packet[DESTINATION_OFFSET])]).write_all(packet)?;
            packets.pop();
        }
        match (&devices[source]).read(&mut buffer) {
            Ok(length) => {
                let packet = &buffer[..length];
                let arrival = network.schedule_packet(source, packet, Instant::now());
                packets.extend(arrival.map(|time| Reverse((time, sequence, packet.to_vec()))));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let delay = packets.peek().map(|next| next.0.0.saturating_duration_since(Instant::now()));
                let timeout = delay.map(TryInto::try_into).transpose()?;
                poll(&mut [PollFd::new(&devices[source], PollFlags::IN)], timeout.as_ref())?;
            }
            Err(error) => return Err(error.into()),
        }
    }
    unreachable!("the sequence has 64 bits")
}

impl Network {
    /// Returns when `packet` arrives, or `None` if it is dropped.
    fn schedule_packet(&self, source: usize, packet: &[u8], now: Instant) -> Option<Instant> {
        let destination = packet.get(DESTINATION_OFFSET).filter(|_| packet[0] >> 4 == 4)?;
        let (sender, receiver) = (&self.machines[source], self.machines.get(usize::from(*destination))?);
        let now = sender.enqueue_packet(now)?.max(receiver.enqueue_packet(now)?);
        let departure = match sender.uplink.filter(|_| sender.uplink != receiver.uplink) {
            Some(index) => self.uplinks[index].enqueue_packet(packet.len(), now)?,
            None => now,
        };
        let is_distant = sender.site != receiver.site;
        let round_trip_ms = if is_distant { self.site_round_trip_ms } else { self.local_round_trip_ms };
        let is_lost = is_distant && rand::random_bool(self.loss_share);
        (!is_lost).then(|| departure + Duration::from_secs_f64(round_trip_ms / 2000.0))
    }
}

impl Machine {
    fn enqueue_packet(&self, now: Instant) -> Option<Instant> {
        match self.packet_time_us {
            0 => Some(now),
            time_us => self.queue.enqueue_packet(now, Duration::from_micros(time_us), MAX_MACHINE_QUEUE),
        }
    }
}

impl Uplink {
    fn enqueue_packet(&self, length: usize, now: Instant) -> Option<Instant> {
        let seconds = (length + ETHERNET_HEADER_BYTES) as f64 * 8.0 / (self.rate_mbit * 1e6);
        self.queue.enqueue_packet(now, Duration::from_secs_f64(seconds), Duration::from_millis(self.queue_ms))
    }
}

impl Queue {
    /// Returns when a packet that takes `duration` has left the queue, or `None` if it would wait for `max_wait`.
    fn enqueue_packet(&self, now: Instant, duration: Duration, max_wait: Duration) -> Option<Instant> {
        let mut idle_at = self.0.lock();
        let start = idle_at.map_or(now, |time| time.max(now));
        (start - now < max_wait).then(|| *idle_at.insert(start + duration))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn packet_waits_for_the_shared_uplink_and_the_distance_or_is_dropped() {
        let machines = [(0, Some(0)), (0, Some(0)), (0, None), (1, None)]
            .map(|(site, uplink)| json!({"descriptor": 0, "site": site, "uplink": uplink}));
        let mut network: Network = serde_json::from_value(json!({
            "machines": machines, "uplinks": [{"rate_mbit": 0.8, "queue_ms": 15}],
            "site_round_trip_ms": 80, "local_round_trip_ms": 2, "loss_share": 0,
        }))
        .unwrap();
        let now = Instant::now();
        let get_delay_ms = |network: &Network, (source, destination)| {
            // It takes 10 ms on the uplink.
            let mut packet = [0x45; 1000 - ETHERNET_HEADER_BYTES];
            packet[DESTINATION_OFFSET] = destination;
            let arrival = network.schedule_packet(source, &packet, now)?;
            Some(((arrival - now).as_secs_f64() * 1000.0).round() as u64)
        };
        let routes = [(0, 1), (3, 0), (0, 3), (1, 2), (0, 2), (2, 9)];
        let expected = [Some(1), Some(40), Some(50), Some(21), None, None];
        assert_eq!(routes.map(|route| get_delay_ms(&network, route)), expected);
        network.loss_share = 1.0;
        assert_eq!([(2, 0), (2, 3)].map(|route| get_delay_ms(&network, route)), [Some(1), None]);
        network.machines[2].packet_time_us = 800_000;
        let delays = [(2, 0), (2, 1), (2, 0), (2, 1)].map(|route| get_delay_ms(&network, route));
        assert_eq!(delays, [Some(801), Some(1601), Some(2401), None]);
    }
}
