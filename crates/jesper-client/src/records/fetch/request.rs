//! The parameters of a fetch.

use jesper_net::{Direction, UnsizedDownload};
use jesper_types::{
    CHUNKS_NAMESPACE, Counter, Head, Query, Signed,
    wire::{Content, Record},
};

use crate::{
    Environment, NodeOutcome, ProvedPage,
    records::{health::LatencyEstimate, page::Layout, view::PoolView},
};

const TIME_PER_CHUNK_US: u64 = 250_000;
const TIME_PER_ENTRY_US: u64 = 50;
/// The size limit of an inline value, and about that of a page of a range.
const UNSIZED_PAGE_BYTES: u64 = 1 << 20;
const LARGE_DOWNLOAD_BYTES: u64 = 256 << 10;

/// What to read, and what the served head must satisfy.
#[derive(Clone, Copy)]
pub(crate) struct PageRequest<'a> {
    pub query: &'a Query,
    pub content: Content,
    pub needs_quorum: bool,
    pub ignores_fork: bool,
    pub min_counter: Counter,
    pub watermark: Option<&'a Signed<Head>>,
}

impl PageRequest<'_> {
    pub(super) fn get_layout(&self) -> Layout {
        match self.content {
            Content::Headers | Content::Values => Layout::Entries,
            Content::History { start, range, .. } => Layout::Chain { start, range },
        }
    }

    pub(super) fn is_chunk(&self) -> bool {
        self.query.limit == 1 && self.query.range.start.starts_with(CHUNKS_NAMESPACE.as_bytes())
    }

    /// Returns `None` for a single header, and for a chunk, whose size the caller announces.
    pub(super) fn start_unsized_download<'a>(
        &self,
        environment: &'a impl Environment,
    ) -> Option<UnsizedDownload<'a>> {
        let is_single_header = self.content == Content::Headers && self.query.limit == 1;
        let clock = environment.transfer_clock().filter(|_| !is_single_header && !self.is_chunk())?;
        Some(clock.start_unsized_download(UNSIZED_PAGE_BYTES))
    }

    /// Returns the size of the records of `page`, without the value of a history, which the caller announces.
    pub(super) fn count_unsized_bytes(&self, page: &ProvedPage) -> usize {
        let count_bytes = |Record { header, value }: &Record| {
            let value = value.as_ref().filter(|_| self.content == Content::Values);
            borsh::object_length(header).unwrap_or(0) + value.map_or(0, |value| value.len())
        };
        page.records.iter().map(count_bytes).sum()
    }

    /// Returns the estimate of how much longer than a vote this page takes, and a lower limit for it.
    pub(super) fn get_page_delay<'a>(&self, view: &'a PoolView) -> (&'a LatencyEstimate, u64) {
        let [point, range, chunk] = &view.page_delays;
        match self.query.limit {
            2.. => (range, u64::from(self.query.limit) * TIME_PER_ENTRY_US),
            _ if self.is_chunk() => (chunk, TIME_PER_CHUNK_US),
            _ => (point, 0),
        }
    }

    /// Returns a lower limit for the page delay. During a large download, a hedge of any value can cost as much as
    /// that of a chunk.
    pub(super) fn get_download_delay(&self, environment: &impl Environment) -> u64 {
        let is_download = matches!(self.content, Content::History { with_value: true, .. })
            && environment
                .transfer_clock()
                .is_some_and(|clock| clock.get_expected_bytes(Direction::Download) >= LARGE_DOWNLOAD_BYTES);
        if is_download { TIME_PER_CHUNK_US } else { 0 }
    }

    /// Ends `page` before its first missing value. Fails if it would then make no progress.
    pub(super) fn require_values(&self, mut page: ProvedPage) -> Result<ProvedPage, NodeOutcome> {
        let lacks_value = |record: &Record| record.header.is_live && record.value.is_none();
        match self.content {
            Content::Values => match page.records.iter().position(lacks_value) {
                Some(0) => return Err(NodeOutcome::MissingValue),
                Some(index) => page.truncate_at(index),
                None => {}
            },
            Content::History { range, with_value: true, .. } if !page.lacks_links() => {
                let is_removed =
                    page.get_latest().is_some_and(|latest| latest.header.is_removed(range.min_version));
                if !is_removed && page.find_version(range.min_version).is_some_and(lacks_value) {
                    return Err(NodeOutcome::MissingValue);
                }
            }
            _ => {}
        }
        Ok(page)
    }
}
