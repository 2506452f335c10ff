//! The last step of an import. Invariant: the managers judge whether its writes were saved.

use holdfast_manager::api::{Error, ErrorKind, Finish, Unfinished, VolumeInfo, VolumeSettings};
use holdfast_trust::Role;

use super::{Call, Client, volume_path};

impl Client {
    pub fn finish(&self, name: &str, how: &Finish) -> Result<VolumeInfo, Error> {
        let at_once = || match self.add(&Call::post(volume_path(name, "/finish"), how)) {
            Err(why) if why.message.starts_with("there is no POST") => None,
            outcome => Some(outcome),
        };
        // A newer manager may have taken over meanwhile, and refuses the steps.
        at_once().unwrap_or_else(|| {
            self.finish_at_release_2(name, how).or_else(|why| at_once().unwrap_or(Err(why)))
        })
    }

    /// Its managers lack that request, and run beside this program during an upgrade.
    fn finish_at_release_2(&self, name: &str, how: &Finish) -> Result<VolumeInfo, Error> {
        let (looking, mut volume) = (self.as_of_now()?, self.show(name)?);
        if (volume.id, volume.generation) != (how.id, how.generation)
            || (volume.released != how.generation && !how.accept_partial)
        {
            return Err(ErrorKind::Conflict.because(format!("{name} was taken from this import")));
        }
        if volume.labels.contains_key(Unfinished::LABEL)
            || volume.unfinished == Some(Unfinished::Mixed)
        {
            let labels = [(Unfinished::LABEL.to_owned(), None)].into();
            volume = looking.set(name, &VolumeSettings { labels, ..VolumeSettings::default() })?;
        }
        if let Some(to) = &how.name {
            volume = looking.rename(&volume, to)?;
        }
        let settings = VolumeSettings { protected: Some(true), ..VolumeSettings::default() };
        if how.protect { self.about(&volume).set(&volume.name, &settings) } else { Ok(volume) }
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
