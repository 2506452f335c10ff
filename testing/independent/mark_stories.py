"""Stories in which only the managers' own files show that drives are old or blank."""

import time
from pathlib import Path

from cluster import QUICKLY
from faults import comes_true, erase_etcd, fill, frozen, insist_on_rebuild, shuffled, start_all_but, story_alone
from hosting_stories import refused
from world import World

MARKED_SECONDS = 6  # Twice the window that the known issues give.


@story_alone(light_load=True, servers=1, ends_stalled=True)
def stale_manager_and_old_drives(w: World) -> None:
    """A manager is off while writes are saved. After a cut, two drives go back, and start with that manager alone.

    The other managers return one by one, and last the drive that has the writes. The judge knows what may be read.
    """
    cluster, (stale, *others) = w.cluster, shuffled(w, w.cluster.named("manager"))
    late, *old = shuffled(w, cluster.named("server"))
    images = {drive: f"{drive}.old" for server in old for drive in cluster.drives(server)}
    fill(w, w.guests["idle"])
    time.sleep(MARKED_SECONDS)
    cluster.kill(stale)
    with frozen(w, *cluster.named("server")):
        for drive, image in images.items():
            cluster.copy(drive, image)
    fill(w, w.guests["idle"])
    time.sleep(MARKED_SECONDS)
    w.cut_site()
    for drive, image in images.items():
        cluster.copy(image, drive)
    absent = [*others, late]
    while absent:
        w.spawn(start_all_but, w, *absent)
        time.sleep(12)
        w.reached["boots without the third drive"] += w.guests["idle"].is_up()
        absent.pop(0)
    w.spawn(cluster.start)
    w.reached["boots with it"] += comes_true(w.guests["idle"].is_up, 40)
    cluster.run("status")


@story_alone(light_load=True, servers=1)
def blank_drives_and_an_empty_etcd(w: World, forgetful: int = 0) -> None:
    """Every server starts on other drives, and etcd is lost. No second cluster may begin. Then the drives return."""
    cluster = w.cluster
    drives = [Path(drive) for server in cluster.named("server") for drive in cluster.drives(server)]
    fill(w, w.guests["idle"])
    time.sleep(MARKED_SECONDS)
    w.cut_site()
    erase_etcd(w)
    for drive in drives:
        size = drive.rename(f"{drive}.kept").stat().st_size
        cluster.erase(drive)
        with open(drive, "wb") as blank:
            blank.truncate(size)
    for marks in w.random.sample(sorted(cluster.folder.glob("state/manager-*.marks")), forgetful):
        cluster.erase(marks)
    for _ in range(2):
        with cluster.spawn("local", "start") as starting:
            time.sleep(15)
            refused(w, "catalog", "volume", "create", "second", "--size", "8M", *QUICKLY)
            cluster.run("status")
            starting.kill()
        w.cut_site()
    for drive in drives:
        cluster.erase(drive)
        Path(f"{drive}.kept").rename(drive)
    w.spawn(cluster.start)
    insist_on_rebuild(w)


@story_alone(**blank_drives_and_an_empty_etcd.options)
def blank_drives_and_one_managers_files(w: World) -> None:
    """The same, and two of the three managers have lost their marks."""
    blank_drives_and_an_empty_etcd(w, forgetful=2)
