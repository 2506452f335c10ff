"""A tenant who also backs up, restores, exports, imports, renames, undeletes and runs schedules, whatever is broken.

Most commands are first killed, or given too little time, and then repeated. Whatever is restored or imported gets a
guest, and is itself snapshotted and backed up.
"""

from __future__ import annotations

import json
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import snapshots
from cluster import EXISTS, GONE, PATIENCE, QUICKLY, wait_until
from host import Ended
from record import Snapshot, values
from tenant import Tenant
from workload import DENSE, request

if TYPE_CHECKING:
    from world import World

SETTINGS = ["project", "labels", "serial", "cache", "limits"]


@dataclass
class Backup:
    store: str
    name: str  # VOLUME@BACKUP
    snapshot: str  # Its name in the record.
    settings: dict


class Keeper(Tenant):
    def __init__(self, world: World, name: str, most_snapshots: int) -> None:
        super().__init__(world, name, DENSE, most_snapshots)
        self.folder, self.backups = self.cluster.folder.parent / name, []
        self.store, self.scheduled_store = (f"file://{self.folder}/{it}" for it in ("by-hand", "scheduled"))
        self.second_exists = [f'"{self.second}" already exists']  # And not only its unfinished forerunner.
        self.has_repeated = False  # The last command that it hurried.
        self.folder.mkdir()
        self.cluster.insist("volume", "set", name, "--label", f"keeper={name}")

    def chores(self) -> list[Callable[[], None]]:
        backups = [self.back_up, self.back_up_a_snapshot, self.restore, self.prune, self.schedule_backups]
        return [*backups, self.import_anew, self.overwrite, self.rename, self.undelete, self.schedule_snapshots]

    def actions(self) -> list[Callable[[], None]]:
        return [*super().actions(), *self.chores()]

    def is_unlisted(self, name: str) -> bool:
        volume, _, label = name.partition("@")
        return volume in self.guests and label.startswith(("auto-", "backup-"))

    def expect(self, is_so: object, promise: str, text: str) -> None:
        if not is_so:
            self.world.complain(promise, text)

    def hurry(self, *words: object, done: Sequence[str] = (), timeout: bool = True) -> subprocess.CompletedProcess:
        """As `insist`, after a try that may be killed or run out of time."""
        limit, through = ["--timeout", self.random.choice(["20ms", "200ms", "1s", "3s"])] * timeout, []
        if self.random.random() < 0.4:
            limit, through = [], ["timeout", "--foreground", "-s", "KILL", f"{0.01 + self.random.random() ** 3:.3f}"]
        result = self.cluster.run(*words, *limit, through=through)
        self.has_repeated = bool(result.returncode)
        if not self.has_repeated:
            return result
        self.world.reached["commands repeated"] += 1
        return self.cluster.insist(*words, *QUICKLY * timeout, done=done, repeated=True)

    def show(self, volume: str) -> dict:
        return self.cluster.json("volume", "show", volume)

    def settings(self, volume: str) -> dict:
        shown = self.show(volume)
        return {key: shown[key] for key in SETTINGS}

    def any_snapshot(self) -> str:
        if not self.snapshots:
            self.take_snapshot()
        return self.random.choice(self.snapshots)

    @contextmanager
    def one_boot(self, volume: str) -> Iterator[Callable[[str], str]]:
        """Yields a function that records a snapshot as taken since the block began."""
        with self.guests[volume].may_boot:
            machine, start = self.guests[volume].machine, time.monotonic()

            def taken(name: str) -> str:
                survived = machine.process.cuts == machine.host.cuts
                self.world.record.snapshots[name] = Snapshot(machine.boot_index, start, time.monotonic(), survived)
                return name

            yield taken

    @contextmanager
    def detached(self, volume: str) -> Iterator[list]:
        """The guest ends with no flush. The block must detach its volume, which is judged as one. Yields what it left."""
        guest, flush = self.guests[volume], request("flush")
        self._stop_guest(volume)
        flush.start = time.monotonic()
        yield guest.origin
        flush.end = time.monotonic()
        if guest.machine.process.cuts == guest.machine.host.cuts:
            guest.machine.boot.requests.append(flush)

    def make_room(self) -> None:
        if self.second in self.guests:
            self.delete_second()

    def clone(self, snapshot: str) -> None:
        super().clone(snapshot)
        own, parent = self.settings(self.second), self.settings(self.name)
        is_heir = not own["labels"] and all(own[key] == parent[key] for key in ("cache", "limits"))
        self.expect(is_heir, "catalog", f"a clone of {parent} has {own}")

    def listed(self, store: str, volume: str) -> list[str]:
        """The oldest is first."""
        if not (Path(store.removeprefix("file://")) / volume).exists():
            return []
        return [f"{volume}@{it['name']}" for it in self.cluster.json("backup", "list", volume, "--from", store)]

    def create_backup(self, source: str) -> str:
        flags = ["--full"] * (self.random.random() < 0.1)
        made = json.loads(self.hurry("backup", "create", source, "--to", self.store, "--json", *flags).stdout)
        self.world.reached["backups"] += 1
        return f"{source.split('@')[0]}@{made['name']}"

    def back_up(self, volume: str | None = None) -> None:
        volume = volume or self.random.choice(list(self.guests))
        with self.one_boot(volume) as taken:
            name = taken(self.create_backup(volume))
        self.backups.append(Backup(self.store, name, name, self.settings(volume)))
        if self.random.random() < 0.5:
            self.restore(self.backups[-1])

    def back_up_a_snapshot(self) -> None:
        self.take_snapshot()  # One that is older than the newest backup would be refused.
        snapshot = self.snapshots[-1]
        settings = self.settings(snapshot.split("@")[0])
        self.backups.append(Backup(self.store, self.create_backup(snapshot), snapshot, settings))
        if self.has_repeated:  # known-bugs/backups/killed-backup-leaves-its-export
            self.cluster.insist("volume", "detach", snapshot, *QUICKLY)

    def restore(self, backup: Backup | None = None) -> None:
        if not self.backups:
            self.back_up_a_snapshot()
        backup, image = backup or self.random.choice(self.backups), None
        self.make_room()
        self.hurry("backup", "restore", backup.name, self.second, "--from", backup.store, done=self.second_exists)
        settings = self.settings(self.second)
        self.expect(settings == backup.settings, "backups", f"{backup} was restored with {settings}")
        while not image:
            with suppress(Ended), snapshots.export(self.world, self.second, self.shape) as reader:
                image = reader.image()
        images = self.world.record.snapshots[backup.snapshot].images
        if not images:
            images.append(image)  # The judge compares it with the guest's requests.
        self.expect(image == images[0], "backups", f"{backup.name} was restored with other data")
        self._start_guest(self.second, ["snapshot", backup.snapshot])
        self.world.reached["restores"] += 1

    def prune(self) -> None:
        self.back_up(self.name)
        before, kept = self.listed(self.store, self.name), self.random.randint(1, 3)
        words = ["backup", "prune", self.name, "--from", self.store, "--keep-last", kept]
        self.cluster.must(*words, "--dry-run")
        self.expect(self.listed(self.store, self.name) == before, "backups", f"a dry run has changed {before}")
        self.hurry(*words, timeout=False)
        after = self.listed(self.store, self.name)
        self.expect(after == before[-kept:], "backups", f"a prune of {before} has left {after}")
        self.backups = [it for it in self.backups if it.name in after or it.name not in before]
        verdict = self.cluster.run("backup", "verify", "--from", self.store)
        self.expect(not verdict.returncode, "backups", f"after a prune: {verdict.stdout} {verdict.stderr}")
        self.world.reached["prunes"] += 1

    def schedule_backups(self) -> None:
        store, before = self.scheduled_store, self.listed(self.scheduled_store, self.name)
        with self.one_boot(self.name) as taken:
            self.cluster.insist("backup", "schedule", self.name, "--every", "60s", "--keep", 1)
            self.hurry("backup", "run", "--to", store, "--label", f"keeper={self.name}")
            self.cluster.insist("backup", "schedule", self.name, "--off")
            after = self.listed(store, self.name)
            made = [taken(name) for name in after if name not in before]
        self.expect(after, "backups", f"a schedule has left {self.name} no backup, after {before}")
        volumes = {it["volume"] for it in self.cluster.json("backup", "list", "--from", store)}
        self.expect(volumes <= {self.name}, "backups", f"a run for {self.name}'s label has copied {volumes}")
        for name in made:
            self.restore(Backup(store, name, name, self.settings(self.name)))
            self.world.reached["scheduled backups"] += 1

    def schedule_snapshots(self) -> None:
        def scheduled() -> dict[str, str]:
            listed = self.cluster.json("snapshot", "list", self.name)
            return {f"{self.name}@{it['name']}": it["state"] for it in listed if it["name"].startswith("auto-")}

        before = scheduled()
        with self.one_boot(self.name) as taken:
            self.hurry("snapshot", "schedule", self.name, "--every", "60s", "--keep", 1)
            time.sleep(3)
            self.hurry("snapshot", "schedule", self.name, "--off")
            wait_until(lambda: "pending" not in scheduled().values(), "a scheduled snapshot", 3 * PATIENCE)
            after = scheduled()
            made = [taken(name) for name in after if name not in before and after[name] == "ready"]
        self.expect(after or not before, "catalog", f"a schedule has deleted {before}, and made no other")
        for name in made:
            snapshots.read(self.world, name, self.shape)
            self.world.reached["scheduled snapshots"] += 1

    def export(self, snapshot: str) -> Path:
        file = self.folder / self.random.choice(["image.raw", "image.qcow2"])
        file.unlink(missing_ok=True)
        self.hurry("volume", "export", snapshot, file, done=[f"{file} exists"])
        before = file.stat()
        again = self.cluster.run("volume", "export", snapshot, file, *QUICKLY)
        is_kept = (file.stat().st_ino, file.stat().st_mtime_ns) == (before.st_ino, before.st_mtime_ns)
        self.expect(again.returncode and is_kept, "imports", f"an export has replaced {file}")
        self.cluster.insist("volume", "detach", snapshot, *QUICKLY)  # As the manual says, after a kill.
        raw = self.folder / "converted"
        subprocess.run(["qemu-img", "convert", "-f", file.suffix[1:], file, raw], check=True)
        image = values(raw.read_bytes()[: self.shape.size], 0)
        self.expect(image == self.world.record.snapshots[snapshot].images[0], "imports", f"{file} is not {snapshot}")
        self.world.reached["exports"] += 1
        return file

    def import_anew(self) -> None:
        file = self.export(snapshot := self.any_snapshot())
        self.make_room()
        self.hurry("volume", "import", file, self.second, done=self.second_exists)
        self.expect(not self.show(self.second)["gateway"], "imports", f"an import has left {self.second} attached")
        self._start_guest(self.second, ["snapshot", snapshot])
        self.world.reached["imports"] += 1

    def overwrite(self) -> None:
        self.take_snapshot()  # An older one may be smaller.
        volume = (snapshot := self.snapshots[-1]).split("@")[0]
        file, settings = self.export(snapshot), self.settings(volume)
        self._stop_guest(volume)
        self.hurry("volume", "import", file, volume, "--overwrite")
        self.expect(self.settings(volume) == settings, "imports", f"an overwrite has changed {volume}'s {settings}")
        self._start_guest(volume, ["snapshot", snapshot])
        self.world.reached["overwrites"] += 1

    def rename(self) -> None:
        """There and back."""
        volume, alias = self.random.choice(list(self.guests)), f"{self.name}-alias{next(self.numbers)}"
        identity = self.show(volume)["id"]
        with self.detached(volume) as origin:
            self.hurry("volume", "rename", volume, alias, done=GONE + EXISTS)
        self.expect(self.show(alias)["id"] == identity, "catalog", f"{alias} is not what {volume} was")
        for name in [it for it in self.snapshots if it.startswith(f"{volume}@")][-1:]:
            self.world.record.snapshots[renamed := name.replace(volume, alias, 1)] = self.world.record.snapshots[name]
            snapshots.read(self.world, renamed, self.shape)
        self.hurry("volume", "rename", alias, volume, done=GONE + EXISTS)
        self._start_guest(volume, origin)
        self.world.reached["renames"] += 1

    def undelete(self) -> None:
        """A namesake comes and goes meanwhile."""
        if (volume := self.second) not in self.guests:
            self.create(volume)
        identity, start = self.show(volume)["id"], time.monotonic()
        with self.detached(volume) as origin:
            self.hurry("volume", "delete", volume, "--with-snapshots", done=GONE)
        self.create(volume)
        self._stop_guest(volume)
        self.hurry("volume", "delete", volume, "--purge", done=GONE)

        def is_in(place: str) -> bool:
            return any(it["id"] == identity for it in self.cluster.json(place, "list"))

        def has_left_the_trash() -> bool:
            self.cluster.run("volume", "undelete", identity, "--timeout", self.random.choice(["20ms", "10s"]))
            return not is_in("trash")

        wait_until(has_left_the_trash, f"{volume} to be undeleted", 3 * PATIENCE)
        if is_in("volume"):
            self._start_guest(volume, origin)
            self.world.reached["undeletes"] += 1
        else:
            was_full = any(start < end for _, end in self.world.record.full_drives)
            self.expect(was_full, "catalog", f"{volume} has gone from the trash")
            self.forget_second()
