# A database on ext4 on /dev/vda, with every setting that bears on durability left at its default.
# scripts/build-guest makes postgresql.sh or mariadb.sh the engine.
. /engine.sh

mount_disk() { mount -t ext4 -o errors=remount-ro /dev/vda /mnt; }

create_database() {
  mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 /dev/vda
  mount_disk
  mkdir -m 700 /mnt/db
  configure_engine
  sync
  start_engine
  fill_tables >/tmp/load.log 2>&1 || { cat /tmp/load.log; return 1; }
  sql 'CREATE TABLE transfers (run int, client int, number int, delta int, PRIMARY KEY (run, client, number))'
}

# Clients write each transaction to the third serial port once it is confirmed, so each line leaves
# the guest at once. Arguments: the run's number, how many clients, a seed.
start_load() {
  stty -F /dev/ttyS2 -onlcr clocal
  printf '\nrun %d\n' "$1" >/dev/ttyS2
  exec_clients "$@" >/tmp/load.log 2>&1 &
  echo $! >/tmp/load.pid
}

# Fails if any client or the kernel has met an error.
check_undisturbed() {
  if grep -i 'error\|abort\|fatal' /tmp/load.log || dmesg | grep -i 'I/O error\|EXT4-fs error'; then
    return 1
  fi
  kill -0 "$(cat /tmp/load.pid)"
}

# Forgets all that is not on the disk. A clean stop would write it out again, and so hide a loss.
crash_database() {
  kill "$(cat /tmp/load.pid)"
  crash_engine
  # That returns a moment before the last process has gone.
  until umount /mnt 2>/dev/null; do
    pidof $ENGINE >/dev/null || { umount /mnt; break; }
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
  start_engine
}

check_database() {
  check_tables
  [ "$(sql "SELECT ($BALANCES) - (SELECT sum(delta) FROM transfers)")" = 0 ] ||
    { echo "the balances do not add up to the transfers"; return 1; }
}

# Each client numbers its transfers from 1, so equal figures mean that none is missing.
list_transfers() {
  sql 'SELECT run, client, count(*), max(number) FROM transfers GROUP BY 1, 2'
}
