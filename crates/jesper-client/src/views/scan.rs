//! Finds the names of one page of a listing in few round trips.
//!
//! A read returns consecutive keys, so a large common prefix takes a read of its own, and only that read shows where
//! the next prefix starts. The scan therefore guesses: it cuts the unread range where siblings of the last name would
//! start, and reads the pieces concurrently. The pieces always cover the range, so a wrong guess costs only a read.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::try_join_all;
use jesper_types::KeyRange;
use tokio::time::Instant;

/// A page is truncated after this time. pyarrow waits for 3 s.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(2);
const FIRST_READ_KEYS: usize = 64;
/// The keys of a read in a guessed piece. Common prefixes with fewer keys are read without skipping.
const MIN_READ_KEYS: usize = 16;
const MAX_READ_KEYS: usize = 1001;
/// The limits of one round of concurrent reads.
const MAX_ROUND_READS: usize = 256;
const MAX_ROUND_KEYS: usize = MAX_ROUND_READS * MIN_READ_KEYS;
/// The pieces into which one range is cut.
const MAX_PIECE_COUNT: usize = 48;

/// The keys that a listing shows as one name: a single key, or all keys with a common prefix.
pub struct Group<T> {
    pub keys: KeyRange,
    /// What the read of the group's first key has returned.
    pub item: T,
}

pub struct Scan<T> {
    /// In order. Neighbours can be the same group.
    pub groups: Vec<Group<T>>,
    pub is_complete: bool,
}

enum Piece<T> {
    Found(Group<T>),
    Unread(UnreadRange),
}

#[derive(Clone)]
struct UnreadRange {
    keys: KeyRange,
    read_limit: usize,
    /// The start of the group that precedes `keys`, if that is known.
    previous_name: Option<Vec<u8>>,
    /// The last index at which neighbouring names have differed.
    varying_index: usize,
}

/// Returns more than `limit` groups of `keys`, or all of them, or at least one if the time runs out.
/// `read_groups` returns the group of each of the first keys of a range, up to a count.
pub async fn scan_groups<T, E, F: Future<Output = Result<Vec<Group<T>>, E>>>(
    keys: KeyRange,
    limit: usize,
    has_delimiter: bool,
    read_groups: impl Fn(KeyRange, usize) -> F,
) -> Result<Scan<T>, E> {
    let deadline = Instant::now() + MAX_PAGE_DURATION;
    let read_limit = if has_delimiter { FIRST_READ_KEYS } else { limit + 1 };
    let first = UnreadRange { keys, read_limit, previous_name: None, varying_index: 0 };
    let (mut pieces, mut groups) = (VecDeque::from([Piece::Unread(first)]), Vec::<Group<T>>::new());
    loop {
        while let Some(Piece::Found(group)) = pieces.pop_front_if(|piece| matches!(piece, Piece::Found(_))) {
            if groups.last().is_none_or(|last| last.keys != group.keys) {
                groups.push(group);
            }
        }
        let has_timed_out = !groups.is_empty() && Instant::now() >= deadline;
        if pieces.is_empty() || groups.len() > limit || has_timed_out {
            return Ok(Scan { groups, is_complete: pieces.is_empty() });
        }
        let missing_count = limit + 1 - groups.len();
        let round_length = count_round_pieces(&pieces, missing_count);
        let read_piece = |piece| {
            let read = match &piece {
                Piece::Unread(range) => Some(read_groups(range.keys.clone(), range.read_limit)),
                Piece::Found(_) => None,
            };
            async move {
                match (piece, read) {
                    (Piece::Unread(range), Some(read)) => Ok(range.divide(read.await?, missing_count)),
                    (piece, _) => Ok(vec![piece]),
                }
            }
        };
        let results = try_join_all(Vec::from_iter(pieces.drain(..round_length).map(read_piece))).await?;
        pieces = results.into_iter().flatten().chain(pieces).collect();
    }
}

/// Returns how many of the first `pieces` the next round covers.
fn count_round_pieces<T>(pieces: &VecDeque<Piece<T>>, missing_count: usize) -> usize {
    let (mut group_count, mut read_count, mut key_count) = (0, 0, 0);
    let is_in_round = |piece: &&Piece<T>| {
        let has_room = group_count < missing_count
            && read_count < MAX_ROUND_READS.min(4 * missing_count)
            && key_count < MAX_ROUND_KEYS;
        match piece {
            Piece::Found(_) => group_count += 1,
            Piece::Unread(range) => (read_count, key_count) = (read_count + 1, key_count + range.read_limit),
        }
        has_room
    };
    pieces.iter().take_while(is_in_round).count()
}

impl UnreadRange {
    /// Returns the `groups` that a read of this range has found, and then the pieces of the rest.
    fn divide<T>(mut self, mut groups: Vec<Group<T>>, missing_count: usize) -> Vec<Piece<T>> {
        let key_count = groups.len();
        groups.dedup_by(|second, first| first.keys == second.keys);
        // Most guessed pieces have one name, so only a second one justifies further guesses.
        let has_two_names = groups.len() + usize::from(self.previous_name.is_some()) >= 2;
        for name in groups.iter().map(|group| &group.keys.start) {
            if let Some(previous) = self.previous_name.replace(name.clone()) {
                self.varying_index = count_common_bytes(&previous, name);
            }
        }
        let rest_start = groups.last().and_then(|last| last.keys.end.clone());
        let mut rest = Vec::new();
        if let Some(start) = rest_start.filter(|_| key_count >= self.read_limit) {
            self.keys.start = start;
            if groups.len() * MIN_READ_KEYS > key_count {
                self.read_limit =
                    (missing_count * key_count / groups.len()).clamp(MIN_READ_KEYS, MAX_READ_KEYS);
                rest = vec![self];
            } else {
                rest = if has_two_names { self.split_at_siblings() } else { vec![self] };
            }
            rest.retain(|range| !range.keys.is_empty());
        }
        groups.into_iter().map(Piece::Found).chain(rest.into_iter().map(Piece::Unread)).collect()
    }

    /// After `run-17/` that cuts at `run-19`, `run-2`, `run-3` and so on.
    fn split_at_siblings(self) -> Vec<Self> {
        let name = self.previous_name.as_deref().unwrap_or_default();
        let list_siblings = |index: usize| {
            // The first piece includes the next sibling, because it would otherwise almost always be empty.
            let later_bytes = guess_alphabet(&name[index..]).iter().filter(move |&&byte| byte > name[index]);
            later_bytes
                .skip(usize::from(index == self.varying_index))
                .map(move |&byte| [&name[..index], &[byte]].concat())
        };
        let siblings = (0..name.len().min(self.varying_index + 1)).rev().flat_map(list_siblings);
        let mut starts = vec![self.keys.start.clone()];
        starts.extend(
            siblings
                .filter(|sibling| *sibling > self.keys.start && self.keys.contains(sibling))
                .take(MAX_PIECE_COUNT - 1),
        );
        let create_piece = |(index, start): (usize, &Vec<u8>)| Self {
            keys: KeyRange {
                start: start.clone(),
                end: starts.get(index + 1).or(self.keys.end.as_ref()).cloned(),
            },
            read_limit: MIN_READ_KEYS,
            previous_name: self.previous_name.clone().filter(|_| index == 0),
            varying_index: self.varying_index,
        };
        starts.iter().enumerate().map(create_piece).collect()
    }
}

/// Returns the bytes that other names probably have in place of the first one of `text`.
fn guess_alphabet(text: &[u8]) -> &'static [u8] {
    const HEX_DIGITS: &[u8] = b"0123456789abcdef";
    let hex_run = text.split(|byte| !HEX_DIGITS.contains(byte)).next().unwrap_or_default();
    match text[0] {
        _ if hex_run.len() >= 6 && hex_run.iter().any(u8::is_ascii_lowercase) => HEX_DIGITS,
        b'0'..=b'9' => b"0123456789",
        b'a'..=b'z' => b"abcdefghijklmnopqrstuvwxyz",
        b'A'..=b'Z' => b"ABCDEFGHIJKLMNOPQRSTUVWXYZ",
        _ => b"",
    }
}

fn count_common_bytes(first: &[u8], second: &[u8]) -> usize {
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    fn find_group(key: &[u8]) -> KeyRange {
        let delimiter_index = key.iter().position(|&byte| byte == b'/');
        delimiter_index.map_or(KeyRange::point(key), |index| KeyRange::prefix(&key[..=index]))
    }

    /// Lists `keys` in pages of `limit`, and compares the result. Returns the counts of round trips and of reads.
    async fn check_listing(keys: impl Iterator<Item = String>, limit: usize) -> (u32, usize) {
        let keys = BTreeSet::from_iter(keys.map(String::into_bytes));
        let (start, read_count) = (Instant::now(), Cell::new(0));
        let read_groups = |range: KeyRange, count| {
            read_count.set(read_count.get() + 1);
            let selected = keys.range(range.start.clone()..).take_while(|key| range.contains(key));
            let groups = selected.take(count).map(|key| Group { keys: find_group(key), item: () }).collect();
            async {
                tokio::time::sleep(ROUND_TRIP).await;
                Ok::<_, ()>(groups)
            }
        };
        let (mut listed, mut range) = (Vec::new(), KeyRange::full());
        loop {
            let scan = scan_groups(range.clone(), limit, true, &read_groups).await.unwrap();
            let is_last = scan.is_complete && scan.groups.len() <= limit;
            listed.extend(scan.groups.into_iter().take(limit).map(|group| group.keys));
            if is_last {
                break;
            }
            range.start = listed.last().unwrap().end.clone().unwrap();
        }
        let mut expected = Vec::from_iter(keys.iter().map(|key| find_group(key)));
        expected.dedup();
        assert_eq!(listed, expected);
        (start.elapsed().div_duration_f32(ROUND_TRIP).round() as u32, read_count.get())
    }

    fn hash_index(index: usize) -> String {
        hex::encode(&jesper_types::hash_value(&index.to_be_bytes())[..8])
    }

    #[tokio::test(start_paused = true)]
    async fn two_hundred_directories_take_few_round_trips() {
        let name_patterns: [fn(usize) -> String; 4] = [
            |index| format!("directory-{index:04}"),
            |index| format!("sample={index}"),
            |index| format!("date=2026-{:02}-{:02}", 1 + index / 28, 1 + index % 28),
            hash_index,
        ];
        for (format_name, file_count) in
            name_patterns.iter().flat_map(|name| [1, 10, 20, 1100].map(|count| (name, count)))
        {
            let keys = (0..200 * file_count).map(|index| format!("{}/{index}", format_name(index % 200)));
            let (round_trip_count, read_count) = check_listing(keys, 1000).await;
            println!("{} x {file_count}: {round_trip_count} round trips, {read_count} reads", format_name(0));
            assert!(round_trip_count <= 12 && read_count <= 1500);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pages_of_any_size_list_each_name_once() {
        let create_keys = |index: usize| {
            let name = hash_index(index)[..1 + index % 4].replace('a', "\u{ff}").replace('b', "Z");
            let files = (0..index * index % 90).map(|file| format!("{name}/{file}"));
            Vec::from_iter(files.chain(index.is_multiple_of(3).then(|| name.clone())))
        };
        for limit in [1, 2, 17, 1000] {
            check_listing((0..1500).flat_map(create_keys), limit).await;
        }
    }
}
