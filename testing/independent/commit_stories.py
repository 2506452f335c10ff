"""Stories about the word that a flush needs, and about commits that pass bulk work."""

import os
import select
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from cluster import wait_until
from faults import extra_volume, holders, require, restart_gateway, shuffled, story_alone
from guest import Machine
from ownership_stories import either_frontend, finish, new_machine, passing_fault, run
from queues import Queue
from record import BLOCK, NEVER, Request
from workload import DENSE, MIB, request, spread
from world import World

FRESH_SECONDS = 0.002
Batches = Iterator[list[Request]]


def stop_every_thread(pids: list[int]) -> None:
    for pid in pids:
        os.kill(pid, SIGSTOP)
    for pid in pids:
        for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
            while stat.exists() and stat.read_text().rpartition(") ")[2][0] not in "TZX":
                os.sched_yield()


@story_alone(light_load=True, servers=1, flush_time="50us", set=["gateway.lanes=1"])
def flush_on_old_word(w: World) -> None:
    """Volumes that share a lane commit until two racks stop. Each flushes again just over 2 ms later."""
    machines, pids = [new_machine(w, w.host) for _ in range(4)], w.cluster.pids()

    def flush_after_a_stop(queues: list[Queue]) -> None:
        stopped = [pids[server] for server in shuffled(w, w.cluster.named("server"))[1:]]
        for machine, queue in zip(machines, queues):
            for kind in w.random.choice([["write"], ["flush"], ["write", "flush"]]):
                machine.submit([request(kind, 0, BLOCK * (kind == "write"))], queue)
        flushes = [request("flush") for _ in machines]
        stop_every_thread(stopped)
        time.sleep(FRESH_SECONDS)
        with w.during(w.record.strict_outages):
            for machine, queue, flush in zip(machines, queues, flushes):
                machine.boot.requests.append(flush)
                queue.link.send(flush.id, "flush", 0, 0, data=queue.start(flush))
            time.sleep(0.01)
            for queue, flush in zip(queues, flushes):
                if select.select([queue.link.socket], [], [], 0)[0]:
                    queue.take_answer({flush.id: flush}, queue.link.receive({}))
        for pid in stopped:
            os.kill(pid, SIGCONT)
        for queue, flush in zip(queues, flushes):
            if flush.end == NEVER:
                queue.take_answer({flush.id: flush}, queue.link.receive({}))
        last_answer = machines[-1].boot.requests[-2].end
        w.reached["flushes within 5 ms of an answer"] += sum(it.start < last_answer + 0.005 for it in flushes)

    with ExitStack() as stack:
        queues = [stack.enter_context(machine.queue()) for machine in machines]
        for _ in range(100):
            w.do("flushes once the servers are back", flush_after_a_stop, queues)
            time.sleep(0.05)
    for machine in machines:
        finish(w, machine)
    require(w.reached["flushes within 5 ms of an answer"], "this machine is too slow")


@story_alone(light_load=True, flush_time="50us", drive_size="64M", set=["gateway.lanes=1"])
def flush_on_other_groups_word(w: World) -> None:
    """Two copies of one group stop, after it has saved a write. The lane still hears from its other groups."""
    cluster, machine = w.cluster, new_machine(w, w.host)
    cluster.must("balancer", "pause")
    run(w, machine, writes := spread("write", DENSE.size), [request("flush")])
    copies, pids = {it.offset: list(holders(w, it)) for it in writes}, cluster.pids()
    require(all(len(it) == 3 for it in copies.values()), "a group has had a witness")

    def flush_after_a_stop(queue: Queue) -> None:
        offset, flush = w.random.choice(list(copies)), request("flush")
        stopped = [pids[server] for server in shuffled(w, copies[offset])[1:]]
        machine.submit([request("write", offset, BLOCK)], queue)
        time.sleep(w.random.choice([0, 0.002]))
        stop_every_thread(stopped)
        began = time.monotonic()
        time.sleep(FRESH_SECONDS)
        machine.boot.requests.append(flush)
        queue.link.send(flush.id, "flush", 0, 0, data=queue.start(flush))
        is_answered = select.select([queue.link.socket], [], [], 0.01)[0]
        if is_answered and time.monotonic() < began + 0.03:  # Any later, the group may have failed over.
            w.complain("5", f"flush {flush.id} was answered without two copies of the group that it had written to")
        for pid in stopped:
            os.kill(pid, SIGCONT)
        queue.take_answer({flush.id: flush}, queue.link.receive({}))

    with machine.queue() as queue:
        for _ in range(200):
            w.do("a flush once the servers are back", flush_after_a_stop, queue)
            time.sleep(0.05)
    finish(w, machine)


@story_alone(light_load=True, set=["gateway.lanes=1"])
def bulk_beside_commits(w: World) -> None:
    """A database commits beside its checkpoints and a neighbour's scan. Things fail, and at last the site does."""
    size, over = 16 * MIB, threading.Event()

    def log() -> Batches:
        for offset in range(0, MIB, BLOCK):
            yield [request("write", offset, BLOCK)]
            yield [request("flush")]

    def checkpoint() -> Batches:
        """Small requests may pass large ones, but not those that they overlap."""
        start = w.random.randrange(MIB, size - MIB, BLOCK)
        inside = [start + BLOCK * block for block in w.random.sample(range(MIB // BLOCK), 3)]
        yield [
            *(request("write", w.random.randrange(MIB, size, 4 * BLOCK), 4 * BLOCK) for _ in range(16)),
            request("write", start, MIB),
            *(request("write", offset, BLOCK) for offset in inside[1:]),
            *(request("read", offset, BLOCK) for offset in inside[:2]),
        ]
        yield [request("read", offset, BLOCK) for offset in inside]

    def scan() -> Batches:
        yield [request("read", offset, MIB) for offset in range(0, 2 * MIB, MIB)]
        time.sleep(0.03)

    def repeat(machine: Machine, work: Callable[[], Batches], queue: Queue | None) -> None:
        while not over.is_set():
            for batch in work():
                machine.submit(batch, queue)
                w.reached[f"batches of a {work.__name__}"] += 1

    with extra_volume(w, "db", size) as db, extra_volume(w, "scanned", 2 * MIB) as scanned:
        for _ in range(3):
            over.clear()
            rings = [db.machine.ring(n) for n in range(2)] if either_frontend(w) == "vhost" else [None, None]
            works = [(db.machine, log, rings[0]), (db.machine, checkpoint, rings[1]), (scanned.machine, scan, None)]
            threads = [w.spawn(repeat, *work) for work in works]
            time.sleep(1)
            passing_fault(w, w.host).join()
            restart_gateway(w)
            w.expect_service("beside bulk work")
            time.sleep(1)
            w.cut_site()
            over.set()
            for thread in threads:
                w.wait_for(thread, "a guest to end with its host")
            w.cluster.start()
            wait_until(lambda: db.is_up() and scanned.is_up(), "the guests to boot")
