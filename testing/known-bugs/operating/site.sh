# shellcheck shell=bash disable=SC2154
# A site made by hand, as in docs/guides/first-installation.md. A machine is a folder, a loopback
# address (127.0.0.1N) and a host id. Source lib.sh first. It needs a network namespace of its own.
S=$scratch
export HOLDFAST_CLUSTER=$S/secrets/cluster.toml
on() { HOLDFAST_CLUSTER=$S/$1/cluster.toml "$H" "${@:2}"; }
give() { mkdir -p "$S/$1"; tar -C "$S/secrets" -c cluster.toml "${@:2}" | tar -C "$S/$1" -x; }
spawn() { "${@:2}" >>"$S/$1.log" 2>&1 </dev/null & echo $! >"$S/$1.pid"; disown; }
start() { spawn "$1.$2" env HOLDFAST_CLUSTER="$S/$1/cluster.toml" "$H" "$2" --config "$S/$1/$2.toml"; }
stop() { # MACHINE SERVICE [SIGNAL]
    local pid; pid=$(cat "$S/$1.$2.pid") && rm "$S/$1.$2.pid" && kill -"${3:-TERM}" "$pid" 2>/dev/null
    while [ -e "/proc/$pid/exe" ]; do sleep .05; done
}
start_etcd() {
    local ip=127.0.0.1$1 tls=$S/store$1/etcd-tls
    spawn "store$1.etcd" etcd --name "store$1" --data-dir "$S/store$1/etcd" \
        --initial-cluster store1=https://127.0.0.11:2380,store2=https://127.0.0.12:2380,store3=https://127.0.0.13:2380 \
        --listen-client-urls "https://$ip:2379" --advertise-client-urls "https://$ip:2379" \
        --listen-peer-urls "https://$ip:2380" --initial-advertise-peer-urls "https://$ip:2380" \
        --client-cert-auth --trusted-ca-file "$tls/ca.pem" --cert-file "$tls/certificate.pem" --key-file "$tls/key.pem" \
        --peer-client-cert-auth --peer-trusted-ca-file "$tls/ca.pem" --peer-cert-file "$tls/certificate.pem" --peer-key-file "$tls/key.pem" \
        --heartbeat-interval 20 --election-timeout 150 --pre-vote=true
}
server_toml() { # N RACK DRIVE...
    printf 'name = "store%s"\nhost-id = "store%s"\nrack = "%s"\nlisten = "127.0.0.1%s:7400"\ndrive = [%s]\n' \
        "$1" "$1" "$2" "$1" "$(printf '"%s",' "${@:3}")" >"$S/store$1/server.toml"
}
site_down() { for it in "$S"/*.pid; do kill -9 "$(cat "$it")"; done 2>/dev/null; sleep .5; rm -rf "$S"; }
site_up() { # SERVERS
    local n it
    for n in 1 2 3 4 5; do ip addr add "127.0.0.1$n/32" dev lo; done
    "$H" init --dir "$S/secrets" --manager 127.0.0.11 --manager 127.0.0.12 --manager 127.0.0.13
    for n in 1 2 3; do
        give "store$n" etcd-tls "credentials/manager-$((n - 1)).pem"
        echo "index = $((n - 1))" >"$S/store$n/manager.toml"
        start_etcd "$n"; start "store$n" manager
    done
    for n in $(seq "$1"); do
        "$H" credential issue server "store$n"; give "store$n" "credentials/server-store$n.pem"
        server_toml "$n" "rack$n" "$S/store$n/ONE" "$S/store$n/TWO"
        for it in ONE TWO; do on "store$n" drive format "$S/store$n/$it" --size "${DRIVE:-256M}" --host-id "store$n"; done
        start "store$n" server
    done
    for it in hv1 hv2; do
        "$H" credential issue hypervisor $it; give $it credentials/hypervisor-$it.pem
        printf 'name = "%s"\nsocket-dir = "%s"\nretain-dir = "%s"\n' $it "$S/$it/run" "$S/$it/shm" >"$S/$it/gateway.toml"
        start $it gateway
    done
    "$H" wait healthy --timeout 90s
}
