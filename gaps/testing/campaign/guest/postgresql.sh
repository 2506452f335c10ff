# shellcheck shell=busybox
# PostgreSQL under pgbench, for database.sh.
export PGDATA=/mnt/db PGHOST=/tmp PGUSER=postgres PGDATABASE=postgres TZ=UTC
export ENGINE=postgres BALANCES='SELECT sum(abalance) FROM pgbench_accounts'

as_postgres() { su -p postgres -c "PATH=$PATH $*"; }
sql() { psql -XAtq -F ' ' -v ON_ERROR_STOP=1 -c "$1"; }

configure_engine() {
  chown postgres: $PGDATA
  as_postgres initdb --data-checksums --wal-segsize=1 --no-sync --no-locale -A trust >/dev/null
  # Small enough that pages are evicted, checkpoints run and log files are reused all the time.
  cat >>$PGDATA/postgresql.conf <<EOF
shared_buffers = 4MB
max_wal_size = 4MB
min_wal_size = 2MB
recovery_init_sync_method = syncfs
listen_addresses = ''
unix_socket_directories = '/tmp'
jit = off
EOF
}

start_engine() {
  # After a reboot the pid in it may be somebody else's.
  rm -f $PGDATA/postmaster.pid
  as_postgres pg_ctl start -s -w -t 600 -l /tmp/engine.log || { tail /tmp/engine.log; return 1; }
}

fill_tables() { pgbench -i -q -I dtGp && sql 'CREATE EXTENSION amcheck'; }

# pgbench names its log after its pid.
exec_clients() {
  exec sh -c 'ln -sf /dev/ttyS2 /tmp/ledger.$$; exec "$@"' sh \
    pgbench -n -c "$2" -T 86400 -M prepared -f /transfer.sql -D run="$1" -D number=0 --random-seed="$3" \
    --log --log-prefix=/tmp/ledger
}

crash_engine() { as_postgres pg_ctl stop -s -w -t 600 -m immediate; }
check_tables() { pg_amcheck --heapallindexed --parent-check --schema public --schema pg_catalog; }
