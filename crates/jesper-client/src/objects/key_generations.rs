//! Selects the generation of data keys for a new private record, and finds the keys of any generation.

use std::collections::HashMap;

use jesper_types::wire::Refusal;
use jesper_types::{
    AccessError, DataKey, GenerationId, LabId, NamespaceGrant, Salt, create_salt, get_salt_generation,
};

use super::{Client, ObjectError, ObjectResult, Visibility};
use crate::{Environment, Error, NodeOutcome, WriteOptions};

const KEY_RING_RETRY_INTERVAL_US: u64 = 100_000;

/// The namespace keys that a client has decrypted from key rings, by owner and generation.
pub(super) type NamespaceKeyCache =
    parking_lot::RwLock<HashMap<(LabId, Option<GenerationId>), HashMap<String, DataKey>>>;

impl Client {
    /// Returns the key of this lab's `namespace` in the generation that `salt` names.
    pub(super) fn find_namespace_key(&self, namespace: &str, salt: &Salt) -> Option<DataKey> {
        self.find_generation_key(self.lab(), namespace, get_salt_generation(salt))
    }

    /// `None` selects the first data key. Another `owner` must have granted `namespace` to this lab.
    pub(super) fn find_generation_key(
        &self,
        owner: LabId,
        namespace: &str,
        generation: Option<GenerationId>,
    ) -> Option<DataKey> {
        if owner == self.lab() && generation.is_none() {
            return self.data_keys.get_namespace_key(namespace);
        }
        if let Some(key) =
            self.namespace_keys.read().get(&(owner, generation)).and_then(|keys| keys.get(namespace))
        {
            return Some(key.clone());
        }
        let (membership, secret_key) = (self.records.get_membership(), self.secret_key.as_ref()?);
        let rings = &membership.get_lab(&owner)?.key_rings;
        let key = if owner == self.lab() {
            rings.decrypt_namespace_key(generation?, namespace, secret_key)?
        } else {
            let grant = NamespaceGrant { namespace: namespace.into(), lab: self.lab() };
            rings.decrypt_granted_key(generation, &grant, secret_key)?
        };
        self.namespace_keys
            .write()
            .entry((owner, generation))
            .or_default()
            .insert(namespace.into(), key.clone());
        Some(key)
    }

    /// Calls `write` with a new salt. A node refuses a private record whose generation is replaced, and `write`
    /// is then called again with a salt of the new one. Both calls get one request id, so at most one applies.
    /// A key ring can reach this client before the writer, whose refusals are then retried until the timeout.
    pub(super) async fn write_with_salt<T, F: Future<Output = ObjectResult<T>>>(
        &self,
        namespace: &str,
        visibility: Visibility,
        write: impl Fn(Salt, WriteOptions) -> F,
    ) -> ObjectResult<T> {
        let mut options =
            WriteOptions { request_id: Some(self.records.create_request_id()), ..WriteOptions::default() };
        if self.get_current_generation(visibility).is_err() {
            Box::pin(self.records.refresh_membership()).await?;
        }
        if visibility == Visibility::Private
            && self.data_keys.lacks_checksum()
            && self.get_current_generation(visibility)?.is_none()
        {
            let result = Box::pin(self.check_first_data_key(namespace)).await;
            // The check can have fetched a key ring, which ends the use of the first keys.
            if self.get_current_generation(visibility)?.is_none() {
                result?;
            }
        }
        let mut generation = self.get_current_generation(visibility)?;
        let (mut open_error, mut deadline) = (None, None);
        loop {
            let generate_random = || u128::from(self.records.environment().generate_random());
            let salt = create_salt(generation, (generate_random() << 64 | generate_random()).to_le_bytes());
            let error = match write(salt, options).await {
                Ok(result) => return Ok(result),
                Err(error) => error,
            };
            let refused_generation = generation;
            if visibility == Visibility::Private
                && !list_denials(&error).is_empty()
                && Box::pin(self.records.refresh_membership()).await.is_ok()
            {
                generation = self.get_current_generation(visibility).unwrap_or(generation);
            }
            if generation == refused_generation {
                let retry_time = self.records.environment().get_time() + KEY_RING_RETRY_INTERVAL_US;
                let awaits_key_ring = [AccessError::UnknownDataKey, AccessError::DivergentKeyRings]
                    .iter()
                    .any(|reason| list_denials(&error).contains(&&reason.to_string()));
                if !awaits_key_ring || retry_time >= *deadline.get_or_insert(self.records.compute_deadline())
                {
                    return Err(open_error.unwrap_or(error));
                }
                self.records.environment().sleep_until(retry_time).await;
            }
            if matches!(error, ObjectError::Record(Error::OutcomeUnknown(_))) {
                (options.is_retry, open_error) = (true, Some(error));
            }
        }
    }

    pub(super) fn get_current_generation(
        &self,
        visibility: Visibility,
    ) -> Result<Option<GenerationId>, Error> {
        if visibility == Visibility::Shared {
            return Ok(None);
        }
        let membership = self.records.get_membership();
        let generation =
            membership.get_lab(&self.lab()).map_or(Ok(None), |lab| lab.key_rings.get_current_generation());
        generation.map_err(|error| Error::PermissionDenied(error.to_string()))
    }
}

/// Returns the reasons for which nodes have denied a write.
fn list_denials(error: &ObjectError) -> Vec<&String> {
    match error {
        ObjectError::Record(Error::PermissionDenied(reason)) => vec![reason],
        // An attempt at a node that has just been retired can still be open.
        ObjectError::Record(Error::OutcomeUnknown(answers)) => {
            Vec::from_iter(answers.0.iter().filter_map(|(_, answer)| match answer {
                NodeOutcome::Refused(Refusal::PermissionDenied(reason)) => Some(reason),
                _ => None,
            }))
        }
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{
        DataKeys, GeneratedPool, Key, Mutation, Operation, PoolSettings, PublicKey, RecordCounter, RequestId,
        SecretKey,
    };

    use super::super::cipher::RecordCipher;
    use super::super::envelope::{Envelope, derive_record_key};
    use super::*;
    use crate::RecordClient;

    #[tokio::test]
    async fn first_keys_decrypt_a_random_salt_with_the_generation_tag() {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let (lab, data_keys) = (pool.labs[0].id, DataKeys::derive_from_root(&[1; 32]));
        let records = RecordClient::new(pool.membership.clone(), lab, &SecretKey::from_seed([2; 32]));
        let client = Client::new(records, data_keys.clone());
        let (key, salt) = (Key::new("data", "a").unwrap(), *b"JKG\x02random bytes");
        for (keys, is_readable) in [(data_keys, true), (DataKeys::derive_from_root(&[3; 32]), false)] {
            let record_key = derive_record_key(&keys.get_namespace_key("data").unwrap(), &key, &salt);
            let commitment = RecordCipher { record_key: Some(record_key.clone()) }.compute_key_commitment();
            let envelope = Envelope { encryption: Some((salt, commitment.unwrap())), ..Envelope::default() };
            let operation = Operation::Put { value: vec![0; 28].into(), metadata: envelope.encode() };
            let (author, request_id) = (PublicKey::default(), RequestId::default());
            let mutation = Mutation { key: key.clone(), operation, author, request_id };
            let header = mutation.derive_header(None, RecordCounter::default(), 0).unwrap();
            assert_eq!(
                client.describe_header(lab, header).get_record_key(),
                is_readable.then_some(record_key)
            );
        }
        assert!(client.create_cipher(&key, Some(&salt)).is_err(), "a writer must not use the first keys");
    }
}
