//! Real sockets, clocks and files around the cores. docs/design/transport.md explains the connections.
//!
//! Invariant: nothing here decides anything about data. It carries messages, completions and time
//! to the same cores that the simulator runs.

pub mod api;
mod build;
pub mod client;
mod clock;
mod closer;
mod cluster_file;
mod courier;
mod credentials;
mod daemon;
mod drive_opener;
mod etcd_tls;
pub mod gateway;
mod held_reloads;
mod http_server;
mod log;
mod machine_watch;
pub mod manager;
mod memory;
mod metrics;
mod place;
mod reactor;
mod recovery_thread;
mod sending;
pub mod server;
mod shard_pools;
mod tls;
mod transport;
mod workers;

pub use build::{declare_commit, own_build};
pub use clock::now;
pub use closer::start_closer;
pub use cluster_file::{ClusterFile, ClusterFileError, EtcdAccess, ManagerAddress, Secrets};
pub use daemon::{Termination, Wish, become_daemon, entropy};
pub use held_reloads::HeldReloads;
pub use log::Log;
pub use place::host_id;
pub use reactor::{FIRST_RESERVED_TOKEN, Reactor};
pub use tls::{Encryption, TlsStream};
pub use transport::{Incoming, allow_short_timer, has_short_timer, listen};
pub use workers::{Cores, Waiting};
