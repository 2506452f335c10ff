//! What the host must know of a guest's database.
//!
//! Invariant: every database answers the same commands, which are in `guest/database.sh`.

#[derive(Debug)]
pub struct Database {
    pub(super) name: &'static str,
    pub(super) clients: &'static str,
    pub(super) checker: &'static str,
    /// Its guest's folder in `target`, and what builds that.
    pub(super) folder: &'static str,
    pub(super) builder: &'static str,
    /// From its pages, its configuration and its file system.
    pub(super) plain_texts: [&'static str; 3],
}

impl Database {
    pub const POSTGRESQL: Self = Self {
        name: "PostgreSQL",
        clients: "pgbench",
        checker: "pg_amcheck",
        folder: "guest",
        builder: "scripts/setup",
        plain_texts: ["pgbench_accounts", "shared_buffers", "PG_VERSION"],
    };

    pub const MARIADB: Self = Self {
        name: "MariaDB",
        clients: "sysbench",
        checker: "CHECK TABLE",
        folder: "guest-mariadb",
        builder: "`scripts/build-guest --mariadb`",
        plain_texts: ["supremum", "innodb_buffer_pool_size", "ib_logfile0"],
    };
}
