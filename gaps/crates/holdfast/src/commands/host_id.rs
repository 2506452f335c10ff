//! `--host-id`, which a server and the commands that give it drives must agree on.

use holdfast_store::LONGEST_HOST_ID;

#[derive(clap::Args)]
pub struct HostIdFlag {
    /// Stands for this machine in its drives' superblocks. Set one if /etc/machine-id changes from boot
    /// to boot, or if several machines share it. [default: derived from /etc/machine-id]
    #[arg(long, value_name = "ID", value_parser = parse)]
    host_id: Option<String>,
}

impl HostIdFlag {
    pub fn get(&self) -> std::io::Result<String> {
        self.host_id.clone().map_or_else(holdfast_runtime::host_id, Ok)
    }
}

fn parse(text: &str) -> Result<String, String> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    match (1..=LONGEST_HOST_ID).contains(&text.len()) && text.bytes().all(is_plain) {
        true => Ok(text.into()),
        false => Err(format!("use up to {LONGEST_HOST_ID} letters, digits and ._-")),
    }
}
