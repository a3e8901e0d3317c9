//! Proved version chains, and reads of old versions.

use bytes::Bytes;
use jesper_types::{Counter, Hash, Key, LabId, Query, RecordHeader, Timestamp, wire::Content};

use super::{Consistency, Environment, ProvedPage, ReadOptions, RecordClient, page::verify_link, read::Read};
use crate::{Error, NodeOutcome, Result, Verified};

impl<E: Environment> RecordClient<E> {
    /// Reads the headers of all links of `key` from the latest down to `min_version`, newest first.
    /// On a forked shard the result comes from one replica and has `is_stale` set.
    pub async fn get_history(
        &self,
        owner: LabId,
        key: &Key,
        min_version: u64,
        consistency: Consistency,
    ) -> Result<Verified<ProvedPage>> {
        self.get_version(
            owner,
            key,
            min_version.max(1),
            ReadOptions { consistency, headers_only: true, include_deleted: true },
        )
        .await
    }

    /// As [`Self::get_history`], with the value of `version`: see [`ProvedPage::find_version`].
    /// A live version lacks its value only if the latest header lists it as removed.
    pub async fn get_version(
        &self,
        owner: LabId,
        key: &Key,
        version: u64,
        options: ReadOptions,
    ) -> Result<Verified<ProvedPage>> {
        let chain = Chain { owner, key, min_version: version, with_value: !options.headers_only };
        let result = match self.read_chain(chain, options.consistency).await {
            Err(error @ Error::Forked(_)) if options.consistency != Consistency::Saved => {
                // One replica can prove that a version exists, but not that it is absent.
                let page = self.read_chain(chain, Consistency::AllowStale).await?;
                if page.find_version(version).is_some() { Ok(page) } else { Err(error) }
            }
            // The owner may have removed the value between two pages.
            Err(error) if reports_missing_value(&error) => self.read_chain(chain, options.consistency).await,
            result => result,
        };
        result.map(Verified::new)
    }

    /// Reads the value of `header`, which the caller took from a verified page, from any replica.
    /// Returns `None` if a fresh read proves that the owner has removed that value.
    pub async fn get_value_of(&self, owner: LabId, header: &RecordHeader) -> Result<Option<Verified<Bytes>>> {
        let chain = Chain { owner, key: &header.key, min_version: header.version, with_value: true };
        let read_links = async {
            let read = chain.create_read(
                Some(header.compute_hash()),
                Consistency::AllowStale,
                header.counter.commit,
            );
            let mut page = self.read_page(&read, self.compute_deadline()).await?;
            self.complete_chain(chain, &mut page).await.map(|()| page)
        };
        let error = match read_links.await {
            Ok(mut page) => {
                return Ok(Some(Verified::new(
                    page.records.pop().and_then(|link| link.value).unwrap_or_default(),
                )));
            }
            Err(error) if reports_missing_value(&error) => error,
            Err(error) => return Err(error),
        };
        let latest = self.get_history(owner, &header.key, u64::MAX, Consistency::Fresh).await?;
        if latest.get_latest().is_some_and(|latest| latest.header.is_removed(header.version)) {
            Ok(None)
        } else {
            Err(error)
        }
    }

    /// Reads the fresh history of `key` back to a link that is older than `timestamp`. It may lack lost writes.
    pub(super) async fn read_history_since(
        &self,
        owner: LabId,
        key: &Key,
        timestamp: Timestamp,
        deadline: Timestamp,
    ) -> Result<ProvedPage> {
        let mut chain = Chain { owner, key, min_version: u64::MAX, with_value: false };
        let mut page = self
            .read_page_despite_loss(
                &chain.create_read(None, Consistency::Fresh, Counter::default()),
                deadline,
            )
            .await?;
        while let Some(oldest) = page.records.last().map(|link| &link.header)
            && oldest.timestamp >= timestamp
            && oldest.previous.is_some()
        {
            chain.min_version = oldest.version.saturating_sub(4 * page.records.len() as u64);
            page.min_version = Some(chain.min_version);
            page.get_next_link().ok_or(crate::Violation::BrokenHistory)?;
            self.complete_chain(chain, &mut page).await?;
        }
        Ok(page)
    }

    async fn read_chain(&self, mut chain: Chain<'_>, consistency: Consistency) -> Result<ProvedPage> {
        let read = chain.create_read(None, consistency, Counter::default());
        let mut page = self.read_page(&read, self.compute_deadline()).await?;
        chain.with_value &=
            !page.get_latest().is_some_and(|latest| latest.header.is_removed(chain.min_version));
        self.complete_chain(chain, &mut page).await?;
        Ok(page)
    }

    /// Appends links to `page` down to `chain.min_version`. Their hashes are known, so one replica suffices.
    async fn complete_chain(&self, chain: Chain<'_>, page: &mut ProvedPage) -> Result<()> {
        while let Some(start) = page.get_next_link() {
            let read = chain.create_read(Some(start), Consistency::AllowStale, page.head.head.counter);
            let older = self.read_page(&read, self.compute_deadline()).await?.records;
            verify_link(&page.records[page.records.len() - 1].header, &older[0].header, chain.min_version)?;
            page.records.extend(older);
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct Chain<'a> {
    owner: LabId,
    key: &'a Key,
    min_version: u64,
    with_value: bool,
}

impl Chain<'_> {
    fn create_read(self, start: Option<Hash>, consistency: Consistency, min_counter: Counter) -> Read {
        let Self { owner, key, min_version, with_value } = self;
        let content = Content::History { start, min_version, with_value };
        Read { owner, query: Query::point(key.as_bytes()), content, consistency, min_counter }
    }
}

fn reports_missing_value(error: &Error) -> bool {
    let (Error::Unavailable(answers) | Error::Verification(answers)) = error else { return false };
    answers.0.iter().any(|(_, answer)| matches!(answer, NodeOutcome::MissingValue))
}
