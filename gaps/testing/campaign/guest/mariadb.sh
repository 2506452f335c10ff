# shellcheck shell=busybox
# MariaDB's InnoDB under sysbench, for database.sh.
export ENGINE=mariadbd BALANCES='SELECT sum(balance) FROM accounts'

client() { mariadb --socket=/tmp/mariadb --batch --skip-column-names "$@"; }
sql() { client -e "$1" sbtest; }

# Small enough that pages are evicted, checkpoints run and the log wraps all the time. With no
# accounts and no stored statistics it needs no system tables.
configure_engine() {
  cat >/mnt/db/my.cnf <<EOF
[mariadbd]
datadir = /mnt/db
socket = /tmp/mariadb
pid_file = /tmp/mariadb.pid
user = root
skip_networking
skip_grant_tables
innodb_stats_persistent = off
innodb_buffer_pool_size = 8M
innodb_log_file_size = 4M
EOF
}

start_engine() {
  mariadbd --defaults-file=/mnt/db/my.cnf >/tmp/engine.log 2>&1 &
  until client -e 'DO 1' 2>/dev/null; do
    kill -0 $! || { tail /tmp/engine.log; return 1; }
    sleep 1
  done
}

exec_sysbench() { exec sysbench /transfer.lua --mysql-socket=/tmp/mariadb --table-size=40000 "$@"; }

fill_tables() {
  client -e 'CREATE DATABASE sbtest' && (exec_sysbench prepare) &&
    sql 'CREATE TABLE accounts (id int PRIMARY KEY, balance int) SELECT seq AS id, 0 AS balance FROM seq_1_to_40000'
}

exec_clients() { exec_sysbench --run="$1" --threads="$2" --rand-seed=$(($3 / 2)) --rand-type=uniform --time=0 run; }

# Its other threads can hold files open after the first has gone.
crash_engine() {
  pid=$(cat /tmp/mariadb.pid)
  kill -KILL "$pid"
  while grep -qs '^State:.[^Z]' "/proc/$pid"/task/*/status; do sleep 0.2; done
}

# The client succeeds whatever it finds.
check_tables() {
  found=$(sql 'CHECK TABLE sbtest1, accounts, transfers EXTENDED')
  [ "$(echo "$found" | cut -f4 | xargs)" = 'OK OK OK' ] || { echo "$found"; return 1; }
}
