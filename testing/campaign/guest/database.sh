# PostgreSQL on ext4 on /dev/vda, with every setting that bears on durability left at its default.
export PGDATA=/mnt/db PGHOST=/tmp PGUSER=postgres PGDATABASE=postgres TZ=UTC

as_postgres() { su -p postgres -c "PATH=$PATH $*"; }
sql() { psql -XAtq -v ON_ERROR_STOP=1 -c "$1"; }
mount_disk() { mount -t ext4 -o errors=remount-ro /dev/vda /mnt; }
start_database() {
  as_postgres pg_ctl start -s -w -t 600 -l /tmp/postgres.log || { tail /tmp/postgres.log; return 1; }
}

create_database() {
  mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 /dev/vda
  mount_disk
  mkdir -m 700 $PGDATA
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
  sync
  start_database
  pgbench -i -q -I dtGp >/tmp/pgbench.log 2>&1 || { cat /tmp/pgbench.log; return 1; }
  sql 'CREATE TABLE transfers (run int, client int, number int, delta int, PRIMARY KEY (run, client, number));
       CREATE EXTENSION amcheck'
}

# pgbench logs each transaction once PostgreSQL has confirmed it. Its log is the third serial port,
# so each line leaves the guest at once. Arguments: the run's number, how many clients, a seed.
start_load() {
  stty -F /dev/ttyS2 -onlcr clocal
  printf '\nrun %d\n' "$1" >/dev/ttyS2
  sh -c 'echo $$ >/tmp/pgbench.pid; ln -sf /dev/ttyS2 /tmp/ledger.$$; exec "$@"' sh \
    pgbench -n -c "$2" -T 86400 -M prepared -f /transfer.sql -D run="$1" -D number=0 --random-seed="$3" \
    --log --log-prefix=/tmp/ledger >/tmp/pgbench.log 2>&1 &
}

# Fails if any client or the kernel has met an error.
check_undisturbed() {
  if grep -i 'error\|abort' /tmp/pgbench.log || dmesg | grep -i 'I/O error\|EXT4-fs error'; then
    return 1
  fi
  kill -0 "$(cat /tmp/pgbench.pid)"
}

# Forgets all that is not on the disk. A clean stop would write it out again, and so hide a loss.
crash_database() {
  kill "$(cat /tmp/pgbench.pid)"
  as_postgres pg_ctl stop -s -w -t 600 -m immediate
  # pg_ctl returns when the pid file is gone, a moment before the last process is.
  until umount /mnt 2>/dev/null; do
    pidof postgres >/dev/null || { umount /mnt; break; }
    sleep 0.2
  done
}

# The first mount replays ext4's journal, which a read-only check cannot do.
recover_database() {
  mount_disk
  umount /mnt
  echo 3 >/proc/sys/vm/drop_caches
  e2fsck -fn /dev/vda
  mount_disk
  # After a reboot the pid in it may be somebody else's.
  rm -f $PGDATA/postmaster.pid
  start_database
}

check_database() {
  pg_amcheck --heapallindexed --parent-check --schema public --schema pg_catalog
  [ "$(sql 'SELECT (SELECT sum(abalance) FROM pgbench_accounts) = (SELECT sum(delta) FROM transfers)')" = t ] ||
    { echo "the balances do not add up to the transfers"; return 1; }
}

# Each client numbers its transfers from 1, so equal figures mean that none is missing.
list_transfers() {
  sql 'SELECT run, client, count(*), max(number) FROM transfers GROUP BY 1, 2' | tr '|' ' '
}
