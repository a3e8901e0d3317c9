//! The set of a job's task indexes, in Slurm's `--array` syntax: `0-99`, `1,5,7` or `0-99:10`.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::bounds;

const MAX_RANGES: usize = 1024;

/// Ascending task indexes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskArray(#[borsh(deserialize_with = "bounds::decode_page")] Vec<IndexRange>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct IndexRange {
    first: u32,
    last: u32,
    step: std::num::NonZeroU32,
}

impl TaskArray {
    /// Returns the indexes from 0 to `last` inclusive.
    pub fn from_last_index(last: u32) -> Self {
        Self(vec![IndexRange { first: 0, last, step: std::num::NonZeroU32::MIN }])
    }

    /// Returns the array of the ascending `indexes`, unless they are none or need too many ranges.
    pub(crate) fn from_indexes(indexes: impl IntoIterator<Item = u32>) -> Option<Self> {
        let mut ranges = Vec::<IndexRange>::new();
        for index in indexes {
            match ranges.last_mut() {
                Some(range) if range.first == range.last || index - range.last == range.step.get() => {
                    (range.step, range.last) = ((index - range.last).try_into().ok()?, index);
                }
                _ => ranges.push(IndexRange { first: index, last: index, step: std::num::NonZeroU32::MIN }),
            }
        }
        (1..=MAX_RANGES).contains(&ranges.len()).then_some(Self(ranges))
    }

    pub fn count_tasks(&self) -> u64 {
        self.0.iter().map(|range| u64::from(range.last.saturating_sub(range.first) / range.step) + 1).sum()
    }

    /// Returns the lowest and the highest index.
    pub(crate) fn get_bounds(&self) -> (u32, u32) {
        let get_max_index =
            |range: &IndexRange| range.last - range.last.saturating_sub(range.first) % range.step;
        (self.0.first().map_or(0, |range| range.first), self.0.last().map_or(0, get_max_index))
    }

    /// Returns the step of an array with one range, and otherwise 1.
    pub(crate) fn get_step(&self) -> u32 {
        if let [range] = self.0[..] { range.step.get() } else { 1 }
    }

    pub fn contains(&self, index: u32) -> bool {
        self.0.iter().any(|range| {
            (range.first..=range.last).contains(&index) && (index - range.first) % range.step == 0
        })
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = u32> + Send + use<> {
        self.0
            .clone()
            .into_iter()
            .flat_map(|range| (range.first..=range.last).step_by(range.step.get() as usize))
    }
}

impl FromStr for TaskArray {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_part = |part| {
            parse_range(part)
                .ok_or_else(|| format!("array range {part:?} is not INDEX, FIRST-LAST or FIRST-LAST:STEP"))
        };
        let mut ranges = text.split(',').map(parse_part).collect::<Result<Vec<_>, _>>()?;
        ranges.sort_by_key(|range| range.first);
        if ranges.len() > MAX_RANGES {
            return Err(format!("the array has {} ranges, but the limit is {MAX_RANGES}", ranges.len()));
        }
        if !ranges.is_sorted_by(|lower, higher| lower.last < higher.first) {
            return Err(format!("the ranges of array {text:?} overlap"));
        }
        Ok(Self(ranges))
    }
}

impl fmt::Display for TaskArray {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let ranges = self.0.iter().map(|IndexRange { first, last, step }| match step.get() {
            1 if first == last => first.to_string(),
            1 => format!("{first}-{last}"),
            _ => format!("{first}-{last}:{step}"),
        });
        formatter.write_str(&Vec::from_iter(ranges).join(","))
    }
}

fn parse_range(text: &str) -> Option<IndexRange> {
    let (bounds, step) = text.split_once(':').unwrap_or((text, "1"));
    let (first, last) = bounds.split_once('-').unwrap_or((bounds, bounds));
    let range = IndexRange {
        first: first.trim().parse().ok()?,
        last: last.trim().parse().ok()?,
        step: step.trim().parse().ok()?,
    };
    (range.first <= range.last).then_some(range)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_and_membership_match_the_listed_indexes() {
        let array: TaskArray = "20-29:4, 1,5-7".parse().unwrap();
        assert_eq!(array.to_string(), "1,5-7,20-29:4");
        let expected = [1, 5, 6, 7, 20, 24, 28];
        assert_eq!(Vec::from_iter(array.list_indexes()), expected);
        assert_eq!(Vec::from_iter((0..40).filter(|&index| array.contains(index))), expected);
        assert_eq!((array.count_tasks(), array.get_bounds()), (7, (1, 28)));
        assert!(TaskArray::from_indexes(expected).unwrap().list_indexes().eq(expected));
        assert_eq!(TaskArray::from_indexes(0..4), Some(TaskArray::from_last_index(3)));
        assert_eq!(TaskArray::from_last_index(u32::MAX).count_tasks(), 1 << 32);
    }

    #[test]
    fn invalid_arrays_are_rejected() {
        for text in ["", "a", "5-1", "-1", "0-9:0", "0-5,5", "1,", "0-4294967296"] {
            assert!(text.parse::<TaskArray>().is_err(), "{text}");
        }
    }
}
