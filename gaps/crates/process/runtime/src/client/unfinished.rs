//! The last step of an import. Invariant: the managers judge whether its writes were saved.

use holdfast_manager::api::{Error, ErrorKind, Finish, VolumeInfo};
use holdfast_trust::Role;

use super::{Call, Client, volume_path};

impl Client {
    pub fn finish(&self, name: &str, how: &Finish) -> Result<VolumeInfo, Error> {
        self.add(&Call::post(volume_path(name, "/finish"), how))
    }

    /// Its credential is a project's, so all that it sees or makes is in that project.
    pub fn is_confined(&self) -> bool {
        self.has_role(Role::Project)
    }

    pub(super) fn may_attach(&self) -> bool {
        self.has_role(Role::Admin) || self.is_confined()
    }

    /// The managers would say only that the volume is not granted to it.
    pub fn check_may_fill(&self) -> Result<(), Error> {
        let why = "a hypervisor's own credential cannot fill a volume; set HOLDFAST_CREDENTIAL to an \
                   administrator's or a project's";
        if self.is_hypervisor() { Err(ErrorKind::Forbidden.because(why)) } else { Ok(()) }
    }

    fn has_role(&self, role: Role) -> bool {
        self.keyring.as_ref().is_ok_and(|it| it.certificate().identity.role == role)
    }
}
