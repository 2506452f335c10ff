//! The client's part in an upgrade. Invariant: a finish names its release, so it can be repeated.

use holdfast_manager::api::{Error, FinishUpgrade, UpgradeStatus};

use super::{Call, Client};

impl Client {
    pub fn upgrade_status(&self) -> Result<UpgradeStatus, Error> {
        self.call(&Call::get("upgrade"))
    }

    pub fn finish_upgrade(&self, release: u8) -> Result<UpgradeStatus, Error> {
        self.call(&Call::post("upgrade/finish", &FinishUpgrade { release }))
    }
}
