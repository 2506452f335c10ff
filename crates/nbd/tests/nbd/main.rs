//! Each end against other people's implementations, and the server against hostile bytes.

mod client;
mod ram;
mod tools;
