//! Two sequencers, joined by a reliable stream and by datagrams that can be lost or late.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::queueing_delay::MAX_ALLOWANCE;

const MAX_BYTES: usize = 1400;
const STEP: Duration = Duration::from_millis(10);
const LATENCY: Duration = Duration::from_millis(40);

enum StreamItem {
    Frames(Bytes),
    Resend(Resend),
}

struct Side {
    sequencer: Sequencer,
    sent: Vec<u8>,
    received: Vec<u8>,
    /// What travels to this side, with its arrival time.
    stream: VecDeque<(Instant, StreamItem)>,
    datagrams: VecDeque<(Instant, DatagramHeader, Bytes)>,
}

struct Pair {
    sides: [Side; 2],
    now: Instant,
    rng: StdRng,
    loss_probability: f64,
    max_jitter: Duration,
    /// In each direction.
    queueing_delay: Duration,
    /// The probability that a side writes nothing in a step, as with a full socket buffer.
    block_probability: f64,
    /// Whether a side reads all of the stream before its datagrams.
    reads_stream_first: bool,
    datagram_count: usize,
    stream_write_count: usize,
    resent_bytes: usize,
}

impl Pair {
    fn new(seed: u64) -> Self {
        Self::with_mean_delays(seed, &Default::default())
    }

    fn with_mean_delays(seed: u64, mean_delays: &[Arc<MeanDelay>; 2]) -> Self {
        let now = Instant::now();
        let create_side = |index: usize| {
            let (sent, received, stream, datagrams) = Default::default();
            Side {
                sequencer: Sequencer::new(now, 2 * LATENCY, mean_delays[index].clone()),
                sent,
                received,
                stream,
                datagrams,
            }
        };
        Self {
            sides: std::array::from_fn(create_side),
            now,
            rng: StdRng::seed_from_u64(seed),
            loss_probability: 0.0,
            max_jitter: Duration::ZERO,
            queueing_delay: Duration::ZERO,
            block_probability: 0.0,
            reads_stream_first: false,
            datagram_count: 0,
            stream_write_count: 0,
            resent_bytes: 0,
        }
    }

    /// Sends `length` random bytes from side `index`, with the calls that a connection makes.
    fn send_frames(&mut self, index: usize, length: usize) {
        let mut frames = Bytes::from_iter((0..length).map(|_| self.rng.random()));
        let arrival = self.now + LATENCY + self.queueing_delay + self.max_jitter.mul_f64(self.rng.random());
        let [side, remote] = self.sides.get_disjoint_mut([index, 1 - index]).unwrap();
        side.sent.extend_from_slice(&frames);
        if let Some(header) = side.sequencer.start_datagram(self.now, &frames, MAX_BYTES) {
            self.datagram_count += 1;
            let frames = std::mem::take(&mut frames);
            if !self.rng.random_bool(self.loss_probability) {
                remote.datagrams.push_back((arrival, header, frames));
            }
        }
        let resend = side.sequencer.start_stream_write(self.now, frames.len());
        self.stream_write_count += usize::from(resend.is_some() || !frames.is_empty());
        self.resent_bytes += resend.as_ref().map_or(0, |resend| resend.frames.len());
        remote.stream.extend(resend.map(|resend| (arrival, StreamItem::Resend(resend))));
        remote.stream.extend((!frames.is_empty()).then_some((arrival, StreamItem::Frames(frames))));
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(STEP) as usize {
            self.now += STEP;
            for index in 0..2 {
                self.sides[index].receive_input(self.now, self.reads_stream_first);
                if !self.rng.random_bool(self.block_probability) {
                    self.send_frames(index, 0);
                }
            }
        }
    }

    fn is_delivered(&self) -> bool {
        (0..2).all(|index| self.sides[index].sent == self.sides[1 - index].received)
    }
}

impl Side {
    fn receive_input(&mut self, now: Instant, reads_stream_first: bool) {
        while let Some((_, header, frames)) = self.datagrams.pop_front_if(|(arrival, ..)| *arrival <= now) {
            self.sequencer.receive_datagram(header, frames);
        }
        loop {
            let is_deferred =
                reads_stream_first && self.stream.front().is_some_and(|(arrival, _)| *arrival <= now);
            while !is_deferred && let Some(frames) = self.sequencer.take_frames(now).unwrap() {
                self.received.extend_from_slice(&frames);
            }
            match self.stream.pop_front_if(|(arrival, _)| *arrival <= now) {
                Some((_, StreamItem::Frames(frames))) => {
                    self.sequencer.record_stream_frame(frames.len());
                    self.received.extend_from_slice(&frames);
                }
                Some((_, StreamItem::Resend(resend))) => {
                    self.received.extend_from_slice(self.sequencer.receive_resend(&resend).unwrap());
                }
                None => break,
            }
        }
    }
}

#[test]
fn an_exchange_takes_two_packets_at_any_interval() {
    for (response_delay, interval) in [(0, 50), (0, 5000), (150, 50), (150, 5000)] {
        let mut pair = Pair::new(0);
        for _ in 0..10 {
            pair.send_frames(0, 100);
            pair.run_for(LATENCY + Duration::from_millis(response_delay));
            pair.send_frames(1, MAX_BYTES);
            pair.run_for(Duration::from_millis(interval));
        }
        assert!(pair.is_delivered());
        assert_eq!((pair.datagram_count, pair.stream_write_count), (20, 0));
    }
}

#[test]
fn a_lost_reply_arrives_one_round_trip_after_the_timeout() {
    let mut pair = Pair::new(0);
    pair.send_frames(0, 100);
    pair.run_for(LATENCY);
    pair.loss_probability = 1.0;
    pair.send_frames(1, 100);
    pair.run_for(3 * LATENCY + ACKNOWLEDGEMENT_DELAY + TIMEOUT_MARGIN);
    assert!(pair.is_delivered());
    assert!(pair.sides.iter_mut().all(|side| side.sequencer.take_loss()));
}

#[test]
fn a_growing_queue_causes_no_loss_even_on_new_connections() {
    let mean_delays = Default::default();
    for delay_ms in (0..=400).step_by(2) {
        let mut pair = Pair::with_mean_delays(0, &mean_delays);
        pair.queueing_delay = Duration::from_millis(delay_ms);
        pair.send_frames(0, 100);
        pair.run_for(Duration::from_secs(3));
        assert_eq!((pair.datagram_count, pair.stream_write_count), (2, 0), "with a delay of {delay_ms} ms");
    }
}

#[test]
fn a_sudden_queue_causes_one_loss_and_the_timeout_falls_after_it() {
    let mut pair = Pair::new(0);
    let mut count_losses = |delay_ms| {
        pair.queueing_delay = Duration::from_millis(delay_ms);
        let has_loss = |_: &u32| {
            pair.send_frames(0, 100);
            pair.run_for(Duration::from_secs(1));
            pair.sides[0].sequencer.take_loss()
        };
        (0..60).filter(has_loss).count()
    };
    assert_eq!([0, 150, 0, 150].map(&mut count_losses), [0, 1, 0, 1]);
}

#[test]
fn a_gap_is_repaired_within_one_round_trip() {
    let mut pair = Pair::new(0);
    for loss_probability in [1.0, 0.0] {
        pair.loss_probability = loss_probability;
        pair.send_frames(0, 100);
    }
    pair.run_for(3 * LATENCY);
    assert!(pair.is_delivered());
}

#[test]
fn a_busy_sender_uses_the_stream_and_resends_little() {
    let mut pair = Pair::new(0);
    for _ in 0..1000 {
        (0..5).for_each(|_| pair.send_frames(0, 1000));
        pair.run_for(STEP);
    }
    assert!(pair.datagram_count < 200, "{} datagrams", pair.datagram_count);
    assert!(pair.resent_bytes < 120_000, "{} bytes were resent in 10 s", pair.resent_bytes);
}

#[test]
fn small_frames_return_to_datagrams_at_once_after_a_much_larger_write() {
    for (large_length, expected_count) in [(4000, 2), (2000, 1)] {
        let mut pair = Pair::new(0);
        [1000, large_length, 100].into_iter().for_each(|length| pair.send_frames(0, length));
        assert_eq!(pair.datagram_count, expected_count, "after {large_length} bytes");
    }
}

#[test]
fn rare_large_commits_leave_the_others_in_datagrams() {
    let mut pair = Pair::new(0);
    for tick_index in 1..=300 {
        pair.send_frames(0, if tick_index % 15 == 0 { MAX_BYTES + 1 } else { MAX_BYTES / 2 });
        pair.send_frames(1, 10);
        pair.run_for(3 * STEP);
    }
    assert!(pair.stream_write_count < 40, "20 large commits caused {} writes", pair.stream_write_count);
    assert!(pair.resent_bytes < pair.sides[0].sent.len() / 4, "{} bytes were resent", pair.resent_bytes);
}

#[test]
fn all_frames_arrive_once_and_in_order_under_loss_and_jitter() {
    for seed in 0..12_000 {
        let mut pair = Pair::new(seed);
        (pair.reads_stream_first, pair.block_probability) =
            [(false, 0.0), (true, 0.0), (false, 0.95), (true, 0.95)][seed as usize / 3000];
        pair.loss_probability = [0.0, 0.05, 0.3, 1.0][seed as usize % 4];
        pair.max_jitter = Duration::from_millis([0, 100, 600][seed as usize % 3]);
        for _ in 0..pair.rng.random_range(1..40) {
            let length =
                if pair.rng.random_bool(0.15) { MAX_BYTES + 1 } else { pair.rng.random_range(1..50) };
            let (index, step_count) = (pair.rng.random_range(0..2), pair.rng.random_range(0..6u32).pow(2));
            pair.send_frames(index, length);
            pair.run_for(STEP * step_count);
        }
        pair.block_probability = 0.0;
        pair.run_for(Duration::from_secs(4) + 2 * MAX_ALLOWANCE);
        assert!(pair.is_delivered(), "seed {seed}");
        assert!(pair.sides.iter().all(|side| side.sequencer.get_deadline().is_none()), "seed {seed}");
    }
}

#[test]
fn released_encodings_are_unchanged() {
    let encode_header = |kind| {
        let header = DatagramHeader { offset: 1, stream_end: 2, acknowledged_offset: 3, kind };
        borsh::to_vec(&header).unwrap()
    };
    let offsets = [1u64, 2, 3].map(u64::to_le_bytes).concat();
    assert_eq!(
        encode_header(DatagramKind::Initiating { max_delay_ms: 4 }),
        [&offsets[..], &[0, 4, 0]].concat()
    );
    assert_eq!(encode_header(DatagramKind::Reply { delay_ms: 4 }), [&offsets[..], &[1, 4, 0]].concat());
    for (tag, cause) in
        [ResendCause::Unprompted, ResendCause::StoppedTimer, ResendCause::Loss].into_iter().enumerate()
    {
        let resend = Resend { offset: 1, acknowledged_offset: 2, cause, frames: vec![5] };
        assert_eq!(borsh::to_vec(&resend).unwrap(), [&offsets[..16], &[tag as u8, 1, 0, 0, 0, 5]].concat());
    }
}

#[test]
fn rejects_impossible_offsets_and_bounds_early_datagrams() {
    let (now, cause) = (Instant::now(), ResendCause::Loss);
    let mut sequencer = Sequencer::new(now, LATENCY, Arc::default());
    for (offset, acknowledged_offset) in [(1, 0), (u64::MAX, 0), (0, 1), (0, u64::MAX)] {
        let resend = Resend { offset, acknowledged_offset, cause, frames: Vec::new() };
        assert!(matches!(sequencer.receive_resend(&resend), Err(Rejection::Malformed(_))));
    }
    let header = DatagramHeader {
        offset: u64::MAX,
        stream_end: u64::MAX,
        acknowledged_offset: 0,
        kind: DatagramKind::Reply { delay_ms: 0 },
    };
    (0..100).for_each(|_| sequencer.receive_datagram(header, vec![0; 1 << 16].into()));
    assert!(sequencer.get_buffered_bytes() <= 2 * MAX_WINDOW_BYTES);
    assert_eq!(sequencer.take_frames(now), Ok(None));
}
