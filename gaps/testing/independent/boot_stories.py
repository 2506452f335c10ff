"""Stories about the first seconds after a machine has booted."""

import os
import time
from signal import SIGCONT, SIGSTOP

from faults import any_server, set_faults, shuffled, story_alone
from record import BLOCK

MARK_ADDRESS = 2


@story_alone(boots=True)
def cut_in_the_boot(w):
    """The power goes again while the drives open, or just after."""
    for _ in range(2):
        w.cut_site() if w.chance() else w.cut("--servers")
        w.spawn(w.cluster.start)
        time.sleep(w.random.choice([0.2, 1, 2.2, 2.5, 3]))
    w.cut("--servers")
    w.spawn(w.cluster.start)
    w.expect_service("after the boot")


@story_alone(boots=True)
def rack_cut_in_the_boot(w):
    """A rack returns, and as its drives open, it or another goes dark."""
    w.cut("--rack", w.random.choice(w.cluster.racks))
    w.expect_service("with a rack dark")
    starting = w.spawn(w.cluster.start)
    time.sleep(w.random.uniform(0, 3))
    w.cut("--rack", w.random.choice(w.cluster.racks))
    starting.join()


@story_alone(boots=True)
def rolling_reboot(w):
    """Servers reboot one by one in maintenance, and meanwhile another may fail."""
    cluster = w.cluster
    for server in shuffled(w, cluster.named("server"))[:3]:
        cluster.must("maintenance", "start", "--server", server, "--for", "30m")
        cluster.must("local", "stop", server)
        cluster.start()
        w.expect_service(f"with {server} in maintenance")
        if w.chance():
            w.cut(any_server(w))
            w.spawn(cluster.start)
            w.expect_service("after another server's cut")
        cluster.insist("maintenance", "end", "--server", server)
        cluster.wait_healthy()


@story_alone(boots=True)
def trouble_in_the_boot(w):
    """One server is paused, one's drives hang, and one's marks are ruined."""
    cluster = w.cluster
    w.cut("--servers")
    paused, hung, ruined = shuffled(w, cluster.named("server"))[:3]
    w.spawn(cluster.start)
    time.sleep(w.random.uniform(0.5, 3))
    cluster.signal(SIGSTOP, paused)
    set_faults(w, [hung], hung=True)
    for drive in cluster.drives(ruined):
        with open(drive, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), w.random.choice([bytes(BLOCK), os.urandom(BLOCK)]), MARK_ADDRESS * BLOCK)
    time.sleep(w.random.uniform(4, 12))
    cluster.signal(SIGCONT, paused)
    set_faults(w, [hung])
