//! Each end against other people's implementations, and the server against hostile bytes.

mod client;
mod hostile_client;
mod hostile_server;
mod ram;
mod tools;
