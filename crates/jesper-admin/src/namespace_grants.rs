//! Adds and revokes a lab's grants of private namespaces to other labs.

use jesper_types::NamespaceGrant;

use crate::{AdminError, LabDirectory};

impl LabDirectory {
    /// Repeating a grant changes no list, but the next key ring has the other lab's present users.
    pub fn grant_namespace(&mut self, grant: &NamespaceGrant) -> Result<(), AdminError> {
        if !self.list.list_grants().any(|listed| listed == *grant) {
            let mut list = self.list.clone();
            list.users.push(grant.create_user());
            list.validate()?;
            self.list = list;
        }
        Ok(())
    }

    /// It can be repeated, as a user's revocation can.
    pub fn revoke_namespace(&mut self, grant: &NamespaceGrant) -> Result<(), AdminError> {
        let name = grant.get_user_name();
        let other =
            self.get_user(&name).ok().filter(|user| NamespaceGrant::from_user(user).as_ref() != Some(grant));
        let is_revoked = other.is_none() && self.revoke_user(&name).is_ok();
        let lab = self.get_membership()?.get_lab_name(&grant.lab);
        is_revoked.then_some(()).ok_or_else(|| AdminError::NotFound {
            lab: self.list.name.clone(),
            kind: "grant",
            name: format!("{} to {lab}", grant.namespace),
        })
    }
}
