"""Stories about snapshots across disks, schedules, backups, restores and imports."""

import random
import subprocess
import threading
import time
from pathlib import Path

import snapshots
from cluster import EXISTS, PATIENCE, QUICKLY, wait_until
from faults import comes_true, damage, frozen, lose_and_rebuild_map, require, story, story_alone
from guest import Machine
from hosting_stories import busy_machine, expect, keep, refused, start, trouble, upheaval, volumes
from ownership_stories import finish, new_machine, pause, run
from record import BLOCK, Snapshot
from workload import DENSE, cover, request
from world import World


def cut_off(w: World, *words: object) -> None:
    """Kills the command at some moment, if it lasts that long."""
    with w.cluster.spawn(*words) as command:
        w.dwell(0.1 if "prune" in words else 1)
        command.kill()
        w.cluster.note(f"cut off {words}: {command.communicate()}")
    w.reached["commands cut off"] += command.returncode < 0


@story
def long_outage(w: World) -> None:
    """Something that commands need is away for longer than the ten seconds that tenants give them."""
    role = w.random.choice(["server", "server", "gateway", "manager", "etcd"])
    away = w.cluster.named(role)
    if w.chance(0.3):
        with frozen(w, *away):
            time.sleep(12)
    else:
        w.cut("--servers") if role == "server" else w.cluster.kill(*away)
        time.sleep(12)


@story_alone(light_load=True, keepers=3)
def keepers(w: World) -> None:
    """Tenants back up, restore, import, rename and undelete, amid short faults and long ones."""
    chores = ["backups", "restores", "prunes", "imports", "overwrites", "renames", "undeletes"]
    for number in range(12):
        for _ in range(3):
            with trouble(w):
                w.dwell(4)
        long_outage(w)
        w.settle()
        missed = [it for it in [*chores, "scheduled backups", "scheduled snapshots"] if not w.reached[it]]
        if number >= 5 and not missed:
            break
    require(not missed, f"there were no {missed}")


@story_alone(light_load=True)
def joint_snapshots(w: World) -> None:
    """A guest writes to three disks, each write after the last one's answer, while they are snapshotted together."""
    disks, over = [new_machine(w, w.host) for _ in range(3)], threading.Event()

    def write_in_turn() -> None:
        while not over.is_set():
            random.choice(disks).submit([request("write", random.randrange(0, DENSE.size, BLOCK), BLOCK)])

    def take() -> None:
        label, began = w.new_name("s"), time.monotonic()
        names = [f"{disk.volume}@{label}" for disk in disks]
        if not w.cluster.run("snapshot", "create", *names).returncode:
            for disk, name in zip(disks, names):
                w.record.snapshots[name] = Snapshot(disk.boot_index, began, time.monotonic(), True)
            taken.append(names)

    writer, taken = w.spawn(write_in_turn), []
    for _ in range(5):
        take()
        with trouble(w):
            take()
    over.set()
    w.wait_for(writer, "the guest's last write")
    upheaval(w)
    for names in taken:
        for name in names:
            snapshots.read(w, name, DENSE)
        w.record.joint_snapshots.append(names)
    for disk in disks:
        finish(w, start(w, disk.volume, disk))
    expect(w, taken, "service", "no joint snapshot succeeded")


@story_alone(light_load=True)
def joint_snapshot_fails_whole(w: World) -> None:
    """One disk's gateway is frozen for longer than the command waits, or its name is taken."""
    cluster, (here, there) = w.cluster, w.other_hosts
    disks = [new_machine(w, host) for host in (here, here, there)]

    def attempt(label: str) -> None:
        names, before = [f"{disk.volume}@{label}" for disk in disks], listed()
        has_failed = cluster.run("snapshot", "create", *names, "--timeout", "5s").returncode
        expect(w, listed() == before | set([] if has_failed else names), "snapshots", f"{names} left {listed()}")
        w.reached["joint snapshots that failed"] += bool(has_failed)

    def listed() -> set[str]:
        return {f"{it['volume']}@{it['name']}" for it in cluster.json("snapshot", "list")}

    for disk in disks:
        disk.load()
    cluster.must("snapshot", "create", taken := f"{disks[1].volume}@taken")
    attempt("taken")
    with frozen(w, there.gateway):
        attempt("late")
    cluster.must("snapshot", "delete", taken)
    for disk in disks:
        finish(w, disk)


@story_alone(light_load=True)
def schedule_spares_an_export(w: World) -> None:
    cluster, machine, began = w.cluster, busy_machine(w), time.monotonic()

    def ready() -> set[str]:
        return {f"{it['volume']}@{it['name']}" for it in cluster.json("snapshot", "list") if it["state"] == "ready"}

    cluster.must("snapshot", "schedule", machine.volume, "--every", "60s", "--keep", 1)
    wait_until(ready, "a scheduled snapshot", 60 + PATIENCE)
    (first,) = ready()
    w.record.snapshots[first] = Snapshot(machine.boot_index, began, time.monotonic(), True)
    cluster.must("volume", "uri", first)
    wait_until(lambda: ready() - {first}, "its successor", 60 + PATIENCE)
    time.sleep(10)
    expect(w, first in ready(), "catalog", f"a schedule has deleted {first}, which is exported")
    snapshots.read(w, first, DENSE)
    wait_until(lambda: first not in ready(), "it to be deleted once its export has ended")
    finish(w, machine)


@story_alone(light_load=True)
def schedules(w: World) -> None:
    """Schedules outlive etcd. Each snapshot replaces the last, and spares the tenant's own, whatever that is called."""
    cluster, machine = w.cluster, busy_machine(w)
    own, place = keep(w, machine, "auto-20200101T000000Z"), f"file://{cluster.folder.parent}/backups"

    def ready() -> set[str]:
        return {f"{it['volume']}@{it['name']}" for it in cluster.json("snapshot", "list") if it["state"] == "ready"}

    def await_another(known: set[str], since: float) -> str:
        wait_until(lambda: ready() - known, "a scheduled snapshot", 60 + PATIENCE)
        name = max(ready() - known)
        w.record.snapshots[name] = Snapshot(machine.boot_index, since, time.monotonic(), True)
        snapshots.read(w, name, DENSE)
        return name

    began = time.monotonic()
    for kind in ("snapshot", "backup"):
        cluster.must(kind, "schedule", machine.volume, "--every", "60s", "--keep", 1)
    first = await_another({own}, began)
    began = w.record.snapshots[first].end
    cluster.kill(*cluster.named("manager"))
    lose_and_rebuild_map(w)
    await_another({own, first}, began)
    wait_until(lambda: first not in ready(), "the older snapshot to be deleted")
    expect(w, own in ready(), "catalog", f"a schedule has deleted {own}")
    began = time.monotonic()
    with trouble(w):
        cut_off(w, "backup", "run", "--to", place)
        cluster.insist("backup", "run", "--to", place)
    made = cluster.json("backup", "list", "--from", place)
    if len(made) != 1:
        return w.complain("backups", f"a schedule that keeps one backup has left {made}")
    w.record.snapshots[name := f"{machine.volume}@{made[0]['snapshot']}"] = Snapshot(
        machine.boot_index, began, time.monotonic(), True
    )
    cluster.must("volume", "clone", name, "original")
    cluster.must("backup", "restore", machine.volume, "restored", "--from", place)
    cluster.insist("volume", "uri", "original")
    with Machine(w, w.host, "original") as reader:
        w.record.snapshots[name].images.append(reader.image())
    for volume in ("original", "restored"):
        finish(w, start(w, volume, name))
    finish(w, machine)


@story_alone(light_load=True)
def backups(w: World) -> None:
    """Backups, prunes and restores are killed and repeated. Every listed backup is restored. Then a file rots."""
    cluster, machine, folder = w.cluster, busy_machine(w), w.cluster.folder.parent / "backups"
    volume, cluster.environment["HOLDFAST_BACKUP_URL"] = machine.volume, f"file://{folder}"
    if w.chance():
        cluster.must("backup", "keygen", key := folder.with_suffix(".key"))
        cluster.environment["HOLDFAST_BACKUP_KEY_FILE"] = str(key)

    def restore_all(wanted: set[str]) -> None:
        listed = {backup["snapshot"]: backup["name"] for backup in cluster.json("backup", "list")}
        expect(w, wanted <= set(listed), "backups", f"only {listed} are listed, of {wanted}")
        copies = {snapshot: w.new_name("restored") for snapshot in listed}
        with trouble(w):
            for snapshot, copy in copies.items():
                cut_off(w, *(words := ["backup", "restore", f"{volume}@{listed[snapshot]}", copy]))
                if copy not in volumes(w):
                    cluster.insist(*words, done=EXISTS)
        w.cut_site()
        cluster.start()
        for snapshot, copy in copies.items():
            finish(w, start(w, copy, f"{volume}@{snapshot}"))

    run(w, machine, *cover("write", DENSE.size))
    for label in "abcd":
        name = keep(w, machine, label)
        with trouble(w):
            cut_off(w, "backup", "create", name)
            cluster.insist("backup", "create", name)
    cut_off(w, "backup", "prune", "--keep-last", 3)
    restore_all({"c", "d"})  # A snapshot may have been copied twice.
    cluster.must("backup", "prune", "--keep-last", 1)
    restore_all({"d"})
    cluster.must("backup", "verify")
    for file in folder.glob("*/data/*/*"):
        if not file.name.startswith("manifest"):
            damage(w, [(file, offset) for offset in range(0, file.stat().st_size - 100, BLOCK)], at=50)
    refused(w, "backups", "backup", "verify")
    refused(w, "backups", "backup", "restore", volume, "rotten")
    finish(w, start(w, volume, machine))


@story_alone(light_load=True)
def killed_imports(w: World) -> None:
    """An import from a pipe is killed half way, and repeated with another image. So is one that overwrites."""
    cluster, machine, images = w.cluster, busy_machine(w), {}
    for label, kind in [("full", "write"), ("thin", "trim"), ("later", "write")]:
        run(w, machine, *cover(kind, DENSE.size))
        images[name] = cluster.folder.parent / f"{(name := keep(w, machine, label))}.raw"
        cluster.must("volume", "export", name, images[name])
    pause(w, machine)
    full, thin, later = images

    def pipe(image: Path, length: int, *flags: str) -> bool:
        """It is killed unless it is given the whole image. Returns whether it succeeded."""
        words = ["volume", "import", "-", "copy", "--size", DENSE.size, *flags]
        with cluster.spawn(*words, stdin=subprocess.PIPE) as command:
            subprocess.run(["head", "-c", str(length), image], stdout=command.stdin, check=False)
            if length < DENSE.size:
                require(comes_true(is_under_way, 20), "the import has not begun")
                w.dwell(1)
                command.kill()
            cluster.note(f"{words} of {length} bytes: {command.communicate()}")
        return not command.returncode

    def is_under_way() -> bool:
        return any(name.endswith("copy") and it["clients"] for name, it in volumes(w).items())

    for killed, finished, flags in [(later, full, []), (later, thin, ["--overwrite"])]:
        pipe(images[killed], DENSE.size * 3 // 4, *flags)
        upheaval(w)
        refused(w, "imports", "volume", "attach", "copy", *QUICKLY)
        with trouble(w):
            is_done = pipe(images[finished], DENSE.size, *flags)
        if not is_done and (flags or "copy" not in volumes(w)):
            w.expect_service("before an import is repeated")
            expect(w, pipe(images[finished], DENSE.size, *flags), "imports", "a repeated import failed")
        w.cut_site()
        cluster.start()
        start(w, "copy", finished).end()
        cluster.insist("volume", "detach", "copy")
    for name in (full, thin):  # Over NBD, holes are not read.
        cluster.must("volume", "import", cluster.insist("volume", "uri", name).stdout.strip(), "copy", "--overwrite")
    finish(w, start(w, "copy", thin))
    finish(w, start(w, machine.volume, machine))


@story_alone(light_load=True, unshare=True)
def backups_to_a_bare_mount_point(w: World) -> None:
    """The backups' disk is unmounted between commands, and during them. All that succeed must be on that disk."""
    cluster, machine, made = w.cluster, busy_machine(w), []
    disk, point = (cluster.folder.parent / name for name in ("disk", "mnt"))
    place = f"file://{point}{w.random.choice(['', '/site1'])}"

    def mount() -> None:
        subprocess.run(["mount", "--bind", disk, point], check=True)

    def unmount() -> None:
        subprocess.run(["umount", "--lazy", point], check=True)

    def back_up(name: str, to: str = place) -> None:
        has_failed = cluster.run("backup", "create", name, "--to", to).returncode
        made.extend([] if has_failed else [name])
        w.reached["backups that failed" if has_failed else "backups"] += 1

    disk.mkdir(), point.mkdir()
    mount()
    back_up(keep(w, machine, "first"))
    require(made, "the first backup failed")
    unmount()
    upheaval(w)
    newcomer = busy_machine(w)
    spellings = [place, f"{place}/", *(place.replace("/mnt", it) for it in ("//mnt", "/./mnt"))]
    for number, spelling in enumerate(spellings):
        back_up(keep(w, machine, f"bare{number}"), spelling)
    back_up(keep(w, newcomer, "new"))
    # An operator's mistake puts one volume's backup beneath the mount point. That must not admit the others'.
    cluster.must("backup", "create", newcomer.volume, "--to", place, "--new-folder")
    back_up(keep(w, machine, "beside"))
    cluster.must("backup", "schedule", machine.volume, "--every", "60s", "--keep", 100)
    refused(w, "backups", "backup", "run", "--to", place)
    for number in range(8):
        name = keep(w, machine, f"cut{number}")
        mount()
        command = w.spawn(back_up, name)
        w.dwell(0.5)
        unmount()
        w.wait_for(command, "a backup")
    mount()
    back_up(keep(w, machine, "last"))
    listed = {f"{it['volume']}@{it['snapshot']}": it["name"] for it in cluster.json("backup", "list", "--from", place)}
    expect(w, set(made) <= set(listed), "backups", f"{made} succeeded, but the disk has {list(listed)}")
    for name, backup in listed.items():
        cluster.must("backup", "restore", f"{name.split('@')[0]}@{backup}", copy := w.new_name("v"), "--from", place)
        finish(w, start(w, copy, name))
    unmount()
    for it in (machine, newcomer):
        finish(w, it)
