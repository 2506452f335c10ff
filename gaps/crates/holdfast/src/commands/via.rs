//! The flags that choose the gateway through which a command's data passes.

use anyhow::Result;
use holdfast_nbd::client::Uri;
use holdfast_runtime::client::Client;

#[derive(clap::Args)]
pub struct Via {
    /// The gateway that moves the data. [default: this machine's]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    /// Its --nbd-listen address, if it is on another machine. This takes an administrator's credential.
    #[arg(long, value_name = "HOST:PORT", requires = "gateway")]
    #[arg(value_parser = |it: &str| format!("nbd://{it}").parse::<Uri>())]
    via: Option<Uri>,
}

impl Via {
    pub fn apply(self, client: &Client) -> Result<Client> {
        let client = client.clone().at_gateway(self.gateway);
        Ok(match self.via {
            Some(via) => client.by_way_of(via.address)?,
            None => client,
        })
    }
}
