"""Stories in which etcd is lost or comes back old, and the map is rebuilt."""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from signal import SIGKILL, SIGSTOP

import snapshots
from cluster import EXISTS, GONE, PATIENCE, QUICKLY, Stuck, wait_until
from faults import (
    any_server,
    comes_true,
    confirm_if_asked,
    copies_on,
    copy_etcd,
    cut_rack_by_rack,
    damage,
    destroy,
    erase_etcd,
    extra_volume,
    faulty,
    fill,
    find_blocks,
    frozen,
    insist_on_rebuild,
    lose_and_rebuild_map,
    remove_extra_volume,
    replace_with_blank_drives,
    require,
    restart_gateway,
    says,
    shuffled,
    start_all_but,
    story,
    story_alone,
    take_image,
)
from guest import Guest
from workload import DENSE, MIB, cover


def rebuild_map(w, failed):
    """docs/guides/losing-etcd.md, at times with a rack dark, an interruption, or a needless command.

    If a server had `failed` before, the dark rack is its own. Any other could hold both a copy and
    the witness of a group, which then rightly waits.
    """
    cluster, how = w.cluster, w.random.choice(["running", "servers", "staggered", "gateway", "site"])
    if how == "servers":
        w.cut("--servers")
    elif how == "staggered":
        cut_rack_by_rack(w)
    elif how == "gateway":
        cluster.kill("gateway1")
    elif how == "site":
        w.cut_site()
    rack = cluster.layout[failed or any_server(w)]["rack"]
    dark = cluster.named("server", rack) if how == "servers" and w.chance() else []
    start_all_but(w, *dark)
    w.dwell(4)
    if w.chance(0.4):
        interrupted = cluster.spawn("map", "rebuild", "--yes")
        w.dwell(1)
        interrupted.kill()
        cluster.kill(*cluster.named("manager"))
        start_all_but(w, *dark)
    insist_on_rebuild(w)
    if w.chance(0.3):
        cluster.run("map", "rebuild", "--yes")
    w.expect_service(f"after the map's rebuild, without {dark}")


@story
def etcd_lost(w):
    """All three members lose their data, perhaps just after a failover."""
    if failed := w.chance() and any_server(w):
        w.cut(failed)
        w.dwell(0.5)
    erase_etcd(w)
    rebuild_map(w, failed)


@story
def etcd_old(w):
    """The operator restores etcd from a copy, from before a failover and some tenants' commands."""
    restore = copy_etcd(w)
    if failed := w.chance() and any_server(w):
        w.cut(failed)
    w.dwell(5)
    restore()
    if w.chance(0.3) and not w.cluster.run("map", "rebuild", "--yes").returncode:
        w.complain("commands", "map rebuild succeeded while etcd was old and not even running")
    rebuild_map(w, failed)


@story
def etcd_and_drive(w):
    """The map is lost in a staggered cut, and a drive is dead, blank or an old image as well."""
    server = any_server(w)
    lose_map, restore_drive = copy_etcd(w), take_image(w, server)
    w.dwell(4)
    cut_rack_by_rack(w)
    if w.chance():
        w.cut_site()
    lose_map() if w.chance() else erase_etcd(w)
    fate = w.random.choice(["dead", "blank", "old"])
    if fate == "old":
        restore_drive()
    elif fate == "blank":
        replace_with_blank_drives(w, server)
    start_all_but(w, *[server] * (fate == "dead"))
    insist_on_rebuild(w, *["--accept-missing"] * (fate != "old"))
    w.expect_service(f"after the map's rebuild, with {server} {fate}")


@story
def other_half(w):
    """Half of the servers miss some writes. After a cut, they alone return, with an etcd that is old or empty."""
    cluster, lose_map = w.cluster, copy_etcd(w)
    by_rack = [server for rack in shuffled(w, cluster.racks) for server in cluster.named("server", rack)]
    count = min(len(by_rack) // 2, 4)  # Servers in a third rack could take every copy of a group with them.
    stale, fresh = by_rack[:count], by_rack[count:]
    w.cut(*stale)
    w.expect_service(f"without {stale}")
    time.sleep(2)
    w.cut_site()
    lose_map() if w.chance(0.7) else erase_etcd(w)
    start_all_but(w, *fresh)
    time.sleep(8)
    cluster.run("status")
    cluster.run("map", "rebuild", "--yes")
    time.sleep(2)
    cluster.start()
    insist_on_rebuild(w)


@story
def stale_first(w):
    """Any two or more servers miss writes. The map is lost, they return first, and the others one by one."""
    cluster, servers = w.cluster, shuffled(w, w.cluster.named("server"))
    count = w.random.randint(2, len(servers) - 2)
    stale, fresh = servers[:count], servers[count:]
    restore = copy_etcd(w)
    for some in [stale] if w.chance() else [[server] for server in stale]:
        w.cut(*some)
        w.dwell(1)
    time.sleep(6)  # Whichever groups can go on do so.
    w.cut_site()
    restore() if w.chance(0.7) else erase_etcd(w)
    while fresh:
        start_all_but(w, *fresh)
        w.dwell(6)
        cluster.run("map", "rebuild", "--yes")
        w.dwell(3)
        fresh.pop()
    cluster.start()
    insist_on_rebuild(w)


@story
def one_rack_first(w):
    """One rack is too little to confirm or rebuild any map. All but one rack are enough."""
    cluster, restore = w.cluster, copy_etcd(w)
    first, *others = shuffled(w, cluster.racks)
    w.dwell(4)
    w.cut_site()
    lose_map = w.random.choice([None, restore, lambda: erase_etcd(w)])
    if lose_map:
        lose_map()
    start_all_but(w, *[server for rack in others for server in cluster.named("server", rack)])
    time.sleep(6)  # Longer than any wait for silent drives.
    if not cluster.run("volume", "list").returncode:
        w.complain("commands", f"volumes were listed when only {first} had seen the map")
    if lose_map and not cluster.run("map", "rebuild", "--yes").returncode:
        w.complain("commands", f"map rebuild succeeded with only {first}")
    start_all_but(w, *cluster.named("server", others[0]))
    insist_on_rebuild(w)
    w.expect_service(f"without {others[0]}")


@story
def jumble(w):
    """Servers, racks, the gateway and the map fail and return in any order. No drive loses data."""
    cluster, restore_etcd, drained = w.cluster, copy_etcd(w), any_server(w)
    steps = [
        *[lambda: w.cut(any_server(w))] * 5,
        *[lambda: cluster.start(any_server(w))] * 5,
        *[lambda: start_all_but(w, *cluster.named("server"))] * 3,
        lambda: w.cut("--rack", w.random.choice(cluster.racks)),
        lambda: cluster.kill(any_server(w)),
        lambda: restart_gateway(w),
        lambda: cluster.start(),
        lambda: w.spawn(lambda: cluster.run("drain", "--server", drained)),
    ]
    for _ in range(16):
        w.random.choice(steps)()
        w.dwell(3)
    if w.chance():
        restore_etcd() if w.chance() else erase_etcd(w)
        cluster.start()
        insist_on_rebuild(w)
    cluster.start()
    cluster.insist("drain", "--server", drained, "--cancel")


@story
def needless_confirm(w):
    """etcd is never restored, so `map confirm` and `trust-survivor` must lose nothing, whoever is away."""
    cluster = w.cluster
    servers = shuffled(w, cluster.named("server"))
    away = servers[: w.random.randint(2, len(servers) - 2)]
    for server in away if w.chance() else []:
        w.cut(server)
        w.dwell(1)
    w.cut_site()
    start_all_but(w, *away)
    for _ in range(3):
        time.sleep(3)
        cluster.run("map", "confirm")
        if w.chance():
            cluster.run("trust-survivor", "--all", "--yes")


def add_servers(w, *options):
    """One in each rack."""
    for rack in w.cluster.racks:
        w.cluster.must("local", "add", "--rack", rack, *options)
    w.cluster.read_layout()


def rewrite_idle(w):
    """From here on, an old map or an old copy shows in every block of that volume."""
    fill(w, w.guests["idle"])


@story_alone(servers=1, drives=2)
def growth_then_rebuild(w):
    """The cluster grows, and two old servers miss writes. The map is lost, and they return first."""
    cluster, stale = w.cluster, w.cluster.named("server")[:2]
    rewrite_idle(w)
    before = cluster.status()["groups"]["total"]
    add_servers(w, "--drive-size", "1G")
    wait_until(lambda: cluster.status()["groups"]["healthy"] > before, "new groups")
    cluster.wait_healthy()
    w.cut(*stale)
    rewrite_idle(w)
    cluster.run("wait", "healthy", "--timeout", "30s")
    w.cut_site()
    erase_etcd(w)
    start_all_but(w, *[server for server in cluster.named("server") if server not in stale])
    time.sleep(3)
    cluster.run("map", "rebuild", "--yes")
    time.sleep(15)
    cluster.start()
    insist_on_rebuild(w)


@story_alone(drives=2)
def empty_then_old_etcd(w):
    """etcd comes up empty, and is restarted on a copy under running managers. Stale servers then start first."""
    cluster, members = w.cluster, w.cluster.named("etcd")
    servers, stale = cluster.named("server"), cluster.named("server")[:2]
    cluster.must("balancer", "pause")
    rewrite_idle(w)
    time.sleep(3)
    restore = copy_etcd(w, may_stop_managers=False)
    w.cut(*stale)
    rewrite_idle(w)
    w.cut_site()
    erase_etcd(w)
    cluster.start(*members, *cluster.named("manager"))
    time.sleep(3)
    restore()
    cluster.start(*members)
    time.sleep(3)
    start_all_but(w, *[server for server in servers if server not in stale])
    time.sleep(10)
    cluster.start()
    insist_on_rebuild(w)


@story_alone(servers=3, light_load=True)
def commands_then_old_etcd(w):
    """Commands run while five servers of nine are dark. Those five return first, with an etcd from before."""
    cluster, stale = w.cluster, ["server4", "server7", "server2", "server5", "server8"]
    cluster.must("balancer", "pause")
    commands = {
        "rolled": ["snapshot", "rollback", "rolled@s"],
        "grown": ["volume", "resize", "grown", "--size", "32M"],
        **{f"pruned{n}": ["snapshot", "delete", f"pruned{n}@s"] for n in range(3)},
    }
    for volume in commands:
        guest = w.new_guest(volume, DENSE, queues=0)
        fill(w, guest)
        snapshots.take(w, guest.machine, f"{volume}@s")
        snapshots.read(w, f"{volume}@s", DENSE)
        fill(w, guest)
    w.stop_guest("rolled")
    time.sleep(4)
    restore = copy_etcd(w)
    w.cut(*stale)
    time.sleep(3)
    running = {volume: cluster.spawn(*command) for volume, command in commands.items()}
    time.sleep(20)
    done = [volume for volume, process in running.items() if process.poll() == 0]
    for process in running.values():
        process.kill()
    w.reached["commands that succeeded without a quorum"] += len(done)

    def check_effects():
        listed = cluster.run("snapshot", "list").stdout
        for volume in done:
            if volume.startswith("pruned") and f"{volume}@s" in listed:
                w.complain("catalog", f"{volume}@s was deleted, and is listed again")
        shown = cluster.run("volume", "show", "grown", "--json")
        if "grown" in done and not shown.returncode and json.loads(shown.stdout)["size_bytes"] != 32 * MIB:
            w.complain("catalog", "a volume was grown, and has its old size again")

    w.cut_site()
    restore()
    if "rolled" in done:
        w.guests["rolled"] = Guest(w, "rolled", DENSE, ["snapshot", "rolled@s"], queues=0)
    start_all_but(w, *[server for server in cluster.named("server") if server not in stale])
    time.sleep(10)
    check_effects()
    for volume in commands:  # Changes under the old map, if the managers take any.
        for iops in range(10**6, 10**6 + 12):
            if cluster.run("volume", "limit", volume, "--iops", iops).returncode:
                break
    cluster.start()
    time.sleep(5)
    insist_on_rebuild(w)
    check_effects()
    if "rolled" not in done:
        cluster.insist(*commands["rolled"])
        cluster.insist("volume", "uri", "rolled")
        w.guests["rolled"] = Guest(w, "rolled", DENSE, ["snapshot", "rolled@s"], queues=0)
    for volume in commands:
        remove_extra_volume(w, volume)


@story_alone(servers=1, light_load=True)
def damaged_catalog(w):
    """A volume's record is damaged on one drive, while the other copies are out in turn. Then etcd is lost."""
    cluster, (damaged, second, first) = w.cluster, w.cluster.named("server")
    with extra_volume(w, "a-tenants-only-database", DENSE.size) as guest:
        fill(w, guest)
        cluster.must("local", "stop", first)
        cluster.must("volume", "resize", guest.volume, "--size", 2 * DENSE.size)
        time.sleep(3)
        cluster.must("local", "stop", second)
        (drive,) = cluster.drives(damaged)
        # A block of the catalog begins with a 1.
        places = find_blocks(drive, lambda block: block[0] == 1 and guest.volume.encode() in block)
        damage(w, places := [(drive, offset) for offset in places])
        w.reached["damaged blocks of the catalog"] += len(places)
        cluster.start(first)
        others = [f"other{n}" for n in range(30)]
        creating = [cluster.spawn("volume", "create", name, "--size", "4M") for name in others]
        time.sleep(10)
        cluster.start()
        for process in creating:
            process.wait()
        cluster.wait_healthy()
        cluster.run("scrub", "--wait")
        w.cut_site()
        lose_and_rebuild_map(w)
        if cluster.run("volume", "show", guest.volume).returncode:
            raise Stuck(f"{guest.volume} is gone, although only one drive was damaged")
        for name in others:
            cluster.run("volume", "delete", "--purge", name)


@story_alone(racks=5, servers=1, light_load=True)
def etcd_pauses(w):
    """Two servers die, and etcd pauses for seven seconds. Every group still has a current copy."""
    w.cut("server1", "server2")
    with frozen(w, *w.cluster.named("etcd")):
        time.sleep(7)
    w.expect_service("after a pause of etcd")


def go_on_from_half(w):
    """One rack is dark and another server is dead. The three that run are given two whole copies of everything."""
    w.cluster.must("balancer", "pause")
    w.cut(*w.cluster.named("server", "rack3"))
    time.sleep(4)
    w.cut("server1")
    w.expect_service("from three servers of six")
    wait_until(lambda: not says(w, "one whole copy"), "second copies")
    time.sleep(10)


@story_alone(rebuild_grace="2s", light_load=True)
def etcd_pauses_before_a_restart(w):
    """etcd pauses while half of the servers are dark. Later, one of the others restarts."""
    go_on_from_half(w)
    with frozen(w, *w.cluster.named("etcd")):
        time.sleep(7)
    time.sleep(5)
    w.cut("server4")
    w.cluster.start("server4")
    w.expect_service("after a pause of etcd and a restart")


@story_alone(rebuild_grace="2s", light_load=True)
def managers_restart_in_the_dark(w):
    """The site loses power, and all that had been serving every group returns."""
    go_on_from_half(w)
    w.cut_site()
    start_all_but(w, "server1", *w.cluster.named("server", "rack3"))
    w.expect_service("from the same three servers after a cut")


@story_alone(servers=1, light_load=True)
def confirmed_once(w):
    """The managers restart after `map confirm`, and must not need it again."""
    cluster, managers = w.cluster, w.cluster.named("manager")
    w.cut("server2", "server3", *managers)
    cluster.start(*managers)
    time.sleep(6)
    cluster.insist("map", "confirm")
    cluster.insist("volume", "list")
    cluster.kill(*managers)
    cluster.start(*managers)
    wait_until(lambda: not cluster.run("volume", "list").returncode, "managers that had the operator's word")


@story_alone(servers=1, drives=2, light_load=True)
def etcd_lost_at_a_founding(w):
    """Groups are founded on new servers whose drives are slow. Those are reset at once, and the map is lost."""
    cluster, old = w.cluster, w.cluster.named("server")
    cluster.must("balancer", "pause")
    groups = cluster.status()["groups"]["total"]
    add_servers(w, "--drive-size", "1G")
    new = [name for name in cluster.named("server") if name not in old]
    with faulty(w, new, delay_micros=400_000):
        wait_until(lambda: cluster.status()["groups"]["total"] > groups, "new groups")
        w.dwell(0.3)
        w.cut(*new, *cluster.named("etcd"))
    lose_and_rebuild_map(w)


@story_alone(light_load=True)
def etcd_from_the_middle(w):
    """etcd is restored to the middle of a command that then succeeded. A forced detach must not undo that."""
    cluster, servers = w.cluster, w.cluster.named("server")
    w.new_volume("v", DENSE.size, w.other_hosts[0])
    with faulty(w, servers, delay_micros=200_000):
        growing = cluster.spawn("volume", "resize", "v", "--size", 2 * DENSE.size)
        time.sleep(w.random.uniform(0.1, 0.6))
        restore = copy_etcd(w)
        require(growing.poll() is None and not growing.wait(), "the copy is not from the middle of a success")
        w.cut_site()
    restore()
    with faulty(w, servers, delay_micros=300_000):
        w.spawn(cluster.start)
        comes_true(lambda: not cluster.run("volume", "detach", "v", "--force").returncode, 20)
    insist_on_rebuild(w)
    if not comes_true(lambda: cluster.json("volume", "show", "v")["size_bytes"] == 2 * DENSE.size, 20):
        w.complain("catalog", "a volume was grown, and has its old size again")
    cluster.insist("volume", "delete", "--purge", "v", "--force", done=GONE)


@story_alone(light_load=True)
def long_listing(w):
    """Over a page of volumes is made, with repeats at other managers. They are listed while others come and go."""
    cluster, managers = w.cluster, w.cluster.named("manager")
    names, is_over = [f"page{n:04}" for n in range(1200)], threading.Event()

    def insist(method, path, body=None):
        """Returns the answer of the first manager that gives one."""
        for _ in range(10 * PATIENCE):
            status, text = cluster.ask(w.random.choice(managers), method, path, body)
            if status not in (0, 503):
                return status, text
            time.sleep(0.1)
        raise Stuck(f"no manager answers {method} {path}")

    def create(name):
        body = {"name": name, "size_bytes": MIB, "token": w.random.randrange(1, 1 << 48)}
        answers = [insist("POST", "/v1/volumes", body) for _ in range(1 + w.chance(0.1))]
        if any(status >= 300 for status, _ in answers) or len({json.loads(text)["id"] for _, text in answers}) > 1:
            w.complain("commands", f"creating {name} with one token gave {answers}")

    def churn():
        while not is_over.is_set():
            create(name := f"page{w.random.randrange(1200):04}-brief")
            insist("DELETE", f"/v1/volumes/{name}?purge=true")

    def check_listing():
        listed, path = [], "/v1/volumes"
        while page := json.loads(insist("GET", path)[1]):
            listed += [volume["name"] for volume in page]
            path = f"/v1/volumes?after={listed[-1]}"
            w.reached["pages"] += 1
        if (missed := set(names) - set(listed)) or len(set(listed)) < len(listed):
            w.complain("catalog", f"a listing has a volume twice, or lacks {sorted(missed)[:5]}")

    with ThreadPoolExecutor(16) as pool:
        creating = pool.map(create, names)
        for _ in range(3):
            w.dwell(2)
            w.cut(w.random.choice(managers), any_server(w))
            cluster.start()
        list(creating)
        churning = w.spawn(churn)
        for _ in range(10):
            check_listing()
        is_over.set()
        churning.join()
        lose_and_rebuild_map(w)
        check_listing()
        list(pool.map(lambda name: insist("DELETE", f"/v1/volumes/{name}?purge=true"), names))


@story_alone(drives=2, rebuild_grace="2s", light_load=True)
def lopsided_racks(w):
    """Two servers are rebuilt and return empty. Before the balancer has acted, their neighbours die."""
    w.cluster.must("balancer", "pause")
    for server in ("server4", "server5"):
        w.cut(server)
        wait_until(lambda: not copies_on(w, server), f"{server} to be rebuilt")
        w.cluster.start()
    w.cluster.wait_healthy()
    w.cut("server1", "server2")
    w.expect_service("from four servers of six")


@story_alone(servers=1, rebuild_grace="3s", light_load=True)
def moved_then_rebuild(w):
    """Groups move off all their first drives, two of which are dark. The map is lost, and every drive returns."""
    cluster, first = w.cluster, w.cluster.named("server")
    cluster.must("balancer", "pause")
    add_servers(w)
    cluster.wait_healthy()
    w.cut(*first[1:])
    w.spawn(cluster.run, "drain", "--server", first[0])
    wait_until(lambda: confirm_if_asked(w) or not copies_on(w, *first), "the first servers to be emptied")
    rewrite_idle(w)
    w.cut_site()
    lose_and_rebuild_map(w)


@story_alone(servers=1, light_load=True)
def stuck_clone(w):
    """While no group serves, a clone cannot be made. That must not block a forced detach of its parent."""
    cluster = w.cluster
    w.new_volume("parent", DENSE.size, w.host)
    cluster.must("snapshot", "create", "parent@s")
    w.cut("server1", "server2")
    time.sleep(2)
    cloning = cluster.spawn("volume", "clone", "parent@s", "child")
    time.sleep(5)
    cloning.kill()
    cluster.must("volume", "detach", "parent", "--force")
    cluster.start()
    cluster.insist("volume", "clone", "parent@s", "child", done=EXISTS)
    for volume in ("child", "parent"):
        cluster.insist("volume", "delete", "--purge", volume, "--with-snapshots", done=GONE)


@story_alone(servers=1, light_load=True)
def failed_drives_return(w):
    """Two drives of three fail, and guests go on without them. They work again, and return first with an old etcd."""
    cluster, (survivor, *failed) = w.cluster, shuffled(w, w.cluster.named("server"))
    cluster.must("balancer", "pause")
    rewrite_idle(w)
    time.sleep(3)
    restore = copy_etcd(w)
    with faulty(w, failed, write_error=1.0, barrier_error=1.0):
        time.sleep(3)
        for server in failed[: w.random.randint(1, 2)]:
            cluster.run("local", "add", "--rack", cluster.layout[server]["rack"])
        cluster.read_layout()
        batches = cover("write", DENSE.size)
        rewriting = w.send("idle", *batches)
        w.reached["rewrites without the failed drives"] += comes_true(lambda: not rewriting.is_alive(), 40)
        w.cut_site()
    has_gone_on = any(sent.succeeded for (sent,) in batches)
    restore()
    start_all_but(w, *[server for server in cluster.named("server") if server not in failed])
    time.sleep(15)

    def is_called_current():
        result = cluster.run("map", "rebuild", "--yes")
        return "nothing to rebuild" in result.stdout + result.stderr

    def has_heard_every_drive():
        answers = [cluster.ask(manager, "GET", "/v1/status") for manager in cluster.named("manager")]
        drives = [json.loads(text)["drives"] if status == 200 else [] for status, text in answers]
        return all(sum(drive["condition"] == "up" for drive in it) == len(cluster.named("server")) for it in drives)

    # Until the others have reported, nobody can know of a change that they alone have heard of and that was never saved (Q14).
    for when, step in [("were dark", lambda: None), ("were starting", cluster.start)]:
        step()
        if is_called_current() and has_gone_on:
            w.complain("commands", f"map rebuild called a map current that lacks a saved change, while some drives {when}")
    wait_until(lambda: has_heard_every_drive() or says(w, "gone backwards") or says(w, "map rebuild"), "every drive to report")
    insist_on_rebuild(w)


@story_alone(light_load=True, set=["manager.urgent-grace=10m"])
def newer_records_return(w, meanwhile=lambda fresh: None):
    """Two servers miss commands, and the map is rebuilt from them alone. The others return, and it is rebuilt again."""
    cluster, stale = w.cluster, [any_server(w, rack) for rack in shuffled(w, w.cluster.racks)[:2]]
    fresh = [server for server in cluster.named("server") if server not in stale]
    cluster.must("balancer", "pause")
    kinds = {
        "volume resize {} --size 32M": lambda v, listed: listed.get(v, {}).get("size_bytes") == 32 * MIB,
        "volume limit {} --iops 1000000": lambda v, listed: v in listed and listed[v]["limits"]["iops"] == 10**6,
        "volume delete {} --with-snapshots --purge": lambda v, listed: v not in listed,
        "snapshot delete {}@s": lambda v, listed: v in listed and not listed[v]["snapshots"],
        "volume clone {0}@s {0}-clone": lambda v, listed: f"{v}-clone" in listed,
    }
    volumes = {f"changed{n}": kind for n, kind in enumerate([*kinds] * 3)}
    for volume in volumes:
        cluster.must("volume", "create", volume, "--size", DENSE.size)
        cluster.must("snapshot", "create", f"{volume}@s")
    time.sleep(2)
    w.cut(*stale)
    time.sleep(3)
    done = [volume for volume, kind in volumes.items() if not cluster.run(*kind.format(volume).split()).returncode]
    w.reached["commands that two servers missed"] += len(done)
    w.cut_site()
    rebuild_without(w, fresh)
    meanwhile(fresh)
    cluster.start()
    # The operator has given these drives up, so until they speak nobody can know that the map is old.
    wait_until(lambda: {*fresh} <= {drive["server"] for drive in cluster.status()["drives"]}, "their reports")
    time.sleep(w.random.choice([0, 3, 10]))
    for when in ("a second rebuild", "etcd was lost once more"):
        insist_on_rebuild(w)
        w.expect_service(f"after {when}")
        listed = {shown["name"]: shown for shown in cluster.json("volume", "list")}
        if undone := [volumes[v].format(v) for v in done if not kinds[volumes[v]](v, listed)]:
            w.complain("catalog", f"after {when}, with every drive back, these are undone: {undone}")
        if when == "a second rebuild":
            erase_etcd(w)
            cluster.start()
    for volume in sorted(listed.keys() - w.guests.keys(), reverse=True):
        cluster.insist("volume", "delete", "--purge", volume, "--with-snapshots", done=GONE)


def rebuild_without(w, absent):
    erase_etcd(w)
    w.spawn(start_all_but, w, *absent)
    insist_on_rebuild(w, "--accept-missing")
    for _ in range(5):
        time.sleep(2)
        confirm_if_asked(w)
    w.reached["groups that served between the rebuilds"] += w.cluster.status()["groups"]["degraded"]


@story_alone(**newer_records_return.options)
def newer_records_outlast_etcd(w):
    """The same, but etcd is lost again before they return, with all that it knew of the doubt."""
    newer_records_return(w, lambda fresh: rebuild_without(w, fresh) if w.chance() else erase_etcd(w))


@story_alone(**newer_records_return.options)
def newer_records_return_in_turn(w):
    """The same, but they return one by one, and the operator rebuilds the map after each."""

    def return_in_turn(fresh):
        for server in shuffled(w, fresh)[:-1]:
            w.cluster.start(server)
            time.sleep(w.random.choice([1, 5]))
            w.cluster.run("map", "rebuild", "--yes", "--accept-missing")
            time.sleep(4)

    newer_records_return(w, return_in_turn)


def halves(w):
    """Each is a rack and one more server, and so has a copy of every group."""
    one, shared, other = (w.cluster.named("server", rack) for rack in shuffled(w, w.cluster.racks))
    return one + shared[:1], other + shared[1:]


def go_on_without(w, dark):
    """Returns when the other half has changed a volume, which takes the casting vote, and has two copies of all."""
    w.cut(*dark)
    w.expect_service(f"without {dark}")
    w.do("half of the servers to make a volume", w.new_guest, w.new_name("v"), DENSE, 1, "nbd", 10)
    wait_until(lambda: not says(w, "one whole copy"), "second copies")


@story_alone(rebuild_grace="2s", light_load=True)
def halves_in_turn(w):
    """Each half of the servers goes on without the other, several times. Some turns end in a cut of the site."""
    sides = halves(w)
    for turn in range(3):
        go_on_without(w, dark := sides[turn % 2])
        if w.chance():
            time.sleep(10)
            w.cut_site()
            start_all_but(w, *dark)
            w.expect_service(f"after a cut, still without {dark}")
        w.settle()


@story_alone(**halves_in_turn.options)
def old_casting_vote(w):
    """Each half has a turn. The first then returns alone, with the etcd in which it had the casting vote."""
    first, second = halves(w)
    go_on_without(w, second)
    restore = copy_etcd(w)
    w.settle()
    go_on_without(w, first)
    w.cut_site()
    restore() if w.chance(0.7) else erase_etcd(w)
    start_all_but(w, *second)
    time.sleep(12)
    if not w.cluster.run("volume", "create", "rogue", "--size", "8M", *QUICKLY).returncode:
        w.complain("commands", "the stale half made a volume")
    w.cluster.run("map", "rebuild", "--yes")
    w.cluster.start()
    insist_on_rebuild(w)


@story_alone(servers=1, light_load=True)
def stuck_delete(w):
    """While no group serves, a snapshot cannot be made. That must not block its volume's delete, which must last."""
    cluster = w.cluster
    w.new_volume("doomed", DENSE.size, w.host)
    w.cut("server1", "server2")
    time.sleep(2)
    cluster.run("snapshot", "create", "doomed@s", "--timeout", "3s")
    cluster.run("volume", "delete", "--purge", "doomed", "--with-snapshots", "--force")  # It cannot be saved yet, and says so.
    if any(volume["name"] == "doomed" for volume in cluster.json("volume", "list")):
        w.complain("service", "a delete did not take effect while no group served")
    if w.chance():
        w.cut_site()
    w.settle()
    lose_and_rebuild_map(w)


@story_alone(servers=1, light_load=True)
def unsaved_detach(w):
    """A forced detach while no group serves, and then the map is lost. It must last, or have said that it may not."""
    cluster = w.cluster
    w.new_volume("v", DENSE.size, w.other_hosts[0])
    w.cut("server1", "server2")
    time.sleep(2)
    result = cluster.run("volume", "detach", "v", "--force")
    w.cut_site()
    lose_and_rebuild_map(w)
    is_promised = not result.returncode and "saved" not in result.stdout + result.stderr
    if is_promised and w.other_hosts[0].gateway in cluster.insist("volume", "show", "v").stdout:
        w.complain("commands", "a forced detach succeeded without a warning, and was then undone")
    cluster.insist("volume", "delete", "--purge", "v", "--force", done=GONE)


@story_alone(servers=1, light_load=True, ends_stalled=True)
def delete_then_loss(w):
    """Every group goes on from a copy that missed a delete, and then the map is lost. The volume must stay deleted."""
    cluster = w.cluster
    for volume in list(w.guests):  # Errors are fair here, so nothing is recorded.
        w.stop_guest(volume)
    w.new_volume("doomed", DENSE.size, w.host)
    time.sleep(2)
    w.cut("server1")
    cluster.insist("volume", "delete", "--purge", "doomed", "--force", done=GONE)
    wait_until(lambda: not cluster.status()["purging_volumes"], "the delete to finish")
    destroy(w, "server2", "server3")
    cluster.start()

    def serves():
        confirm_if_asked(w)
        cluster.run("accept-loss", "--all", "--keep-old-data", "--yes")
        return cluster.status()["healthy"]

    wait_until(serves, "service after accept-loss")
    time.sleep(5)
    w.cut("--servers")
    lose_and_rebuild_map(w)
    if any(volume["name"] == "doomed" for volume in cluster.json("volume", "list")):
        w.complain("commands", "a deleted volume is back after a loss and a rebuild of the map")


@story_alone(light_load=True)
def one_manager_away(w):
    """Each manager in turn is frozen, and killed. Every command succeeds at its first try, and groups fail over."""
    cluster = w.cluster
    for manager in cluster.named("manager"):
        for number in (SIGSTOP, SIGKILL):
            name, server = w.new_name("lone"), any_server(w, w.random.choice(cluster.racks))
            cluster.signal(number, manager)
            cluster.must("volume", "create", name, "--size", "16M")
            w.cut(server)
            w.expect_service(f"without {server} and {manager}")
            with ThreadPoolExecutor() as pool:
                growths = [pool.submit(cluster.run, "volume", "resize", name, "--size", "+1M") for _ in range(3)]
            grown = sum(not growth.result().returncode for growth in growths)
            if not grown or cluster.json("volume", "show", name)["size_bytes"] != (16 + grown) * MIB:
                w.complain("commands", f"{grown} of three equal growths succeeded, and do not add up")
            cluster.must("snapshot", "create", f"{name}@s")
            cluster.must("volume", "delete", "--purge", name, "--with-snapshots")
            w.cut(manager)
            w.settle()


@story_alone(servers=1, light_load=True, ends_stalled=True)
def exports_across_a_loss(w):
    """Readers stay connected while every group goes on from a copy that missed the delete of one of their snapshots."""
    cluster = w.cluster
    for volume in list(w.guests):  # Errors are fair here, so nothing is recorded.
        w.stop_guest(volume)

    def uri(name):
        return cluster.insist("volume", "uri", name, "--gateway", w.host.gateway).stdout.strip()

    def reads(reader):
        print("read -P 7 0 4M", file=reader.stdin, flush=True)
        answer = next(line for line in reader.stdout if "bytes" in line or "failed" in line)
        return "failed" not in answer

    cluster.must("volume", "create", "base", "--size", "4M")
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write -P 7 0 4M", uri("base")], check=True, capture_output=True)
    for name in ("base@kept", "base@doomed"):
        cluster.must("snapshot", "create", name)
    with ExitStack() as stack:
        readers = {}
        for name in ("base@kept", "base@doomed"):
            command = ["timeout", str(3 * PATIENCE), "stdbuf", "-oL", "qemu-io", "-r", "-f", "raw", uri(name)]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
            readers[name] = stack.enter_context(subprocess.Popen(command, **pipes))
            require(reads(readers[name]), f"a reader of {name}")
        time.sleep(2)
        w.cut("server1")
        cluster.insist("snapshot", "delete", "base@doomed", done=GONE)
        time.sleep(3)
        destroy(w, "server2", "server3")
        cluster.start()

        def serves():
            confirm_if_asked(w)
            cluster.run("accept-loss", "--all", "--keep-old-data", "--yes")
            return cluster.status()["healthy"]

        wait_until(serves, "service after accept-loss")
        for name, reader in readers.items():
            if reads(reader) != name.endswith("kept"):
                w.complain("snapshots", f"after the loss, the reader of {name} gets the wrong kind of answer")
