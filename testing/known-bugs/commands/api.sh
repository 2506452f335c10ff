# shellcheck shell=bash disable=SC2154
# Calls to the managers' HTTP API. Source it after lib.sh.
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

# address_of N: the HTTP address of manager N, counting from 1.
address_of() { sed -n 's/^http = "\(.*\)"/\1/p' "$D/cluster.toml" | sed -n "$1p"; }

# api METHOD PATH [BODY]: prints the status, and leaves the answer in $scratch/answer. AT and SEEN are optional.
api() {
    curl -s -m 20 -o "$scratch/answer" -w '%{http_code}' -X "$1" --cacert "$D/authority/ca.pem" \
        --cert "$D/credentials/admin-root.pem" -H 'content-type: application/json' \
        ${SEEN:+-H "holdfast-seen: $SEEN"} ${3:+-d "$3"} "https://$(address_of "${AT:-1}")/v1/$2"
}

# send_to_frozen METHOD PATH [BODY]: manager1 freezes just before this call, which has a holdfast-seen header,
# reaches it. The caller waits eight seconds for an answer, as the command line does.
send_to_frozen() { /usr/bin/python3 "$HERE/late.py" "$D" "$(address_of 1)" "$(pid manager1)" "$@"; }

# Lets the cluster be stopped, whatever was frozen.
thaw_on_exit() { trap 'kill -CONT $(hf local ps --json | jq ".[].pid // empty") 2>/dev/null; gone' EXIT; }

await_freeze() {
    for _ in $(seq 100); do
        [[ $(ps -o stat= -p "$(pid manager1)") == T* ]] && sleep 0.6 && return
        sleep 0.1
    done
    not_reached "the manager did not freeze"
}
