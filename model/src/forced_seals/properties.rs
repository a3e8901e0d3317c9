//! The invariants of the forced seal model.

use super::Config;
use super::state::{Head, Opening, State};

/// A certified head is abandoned only behind a forced seal.
pub fn check_reporting(config: &Config, state: &State) -> bool {
    list_losses(config, state).all(|(_, later)| state.list_log(later).any(|head| state.is_forced_seal(head)))
}

/// Unless the operator accepts the loss, a certified head is abandoned only if all its holders are permanently removed.
pub fn check_saved_writes(config: &Config, state: &State) -> bool {
    let is_held = |head: Head| state.list_remaining().any(|replica| replica.receipts & head.get_bit() != 0);
    config.accepts_loss || list_losses(config, state).all(|(lost, _)| !is_held(lost))
}

/// Whatever has happened, new promises of the remaining replicas permit a term from a head that one of them holds.
pub fn check_progress(config: &Config, state: &State) -> bool {
    let config = Config { accepts_loss: true, ..*config };
    let held = state.list_remaining().flat_map(|replica| state.list_log(replica.last_head));
    held.flat_map(|adopted| [false, true].map(|is_forced| Opening { adopted, is_forced })).any(|opening| {
        config.permits_opening(state, opening, |replica| {
            (!replica.is_permanently_removed).then_some(replica.last_head)
        })
    })
}

/// Guards against a vacuous pass.
pub fn has_loss(config: &Config, state: &State) -> bool {
    list_losses(config, state).next().is_some()
}

/// Lists the pairs of a certified head and the newly certified head, where the two diverge.
fn list_losses(config: &Config, state: &State) -> impl Iterator<Item = (Head, Head)> {
    let certified = config.list_signed_heads(state).filter(|head| state.certified & head.get_bit() != 0);
    let pairs = certified.filter_map(|lost| Some((lost, state.newly_certified?)));
    pairs.filter(|&(lost, later)| !state.is_in_log(lost, later) && !state.is_in_log(later, lost))
}
