"""An operator who keeps moving volumes between pools, whatever is broken, and calls some of the moves off."""

import random
import threading
import time

from cluster import QUICKLY, wait_until


class Mover:
    """A move must change nothing that a client sees, so the record needs no entry for it. Any command may be refused."""

    def __init__(self, world) -> None:
        self.world, self.cluster, self.random = world, world.cluster, random.Random(world.random.random())
        self.busy = threading.Lock()

    def keep_acting(self) -> None:
        while True:
            time.sleep(self.random.uniform(0.1, 1.5))
            self.world.tenants_may_act.wait()
            with self.busy:
                self.move()

    def move(self) -> None:
        world = self.world
        names = [name for owner in [world, *world.tenants] for name in list(owner.guests)]
        name = self.random.choice(names)
        shown = {it["name"]: it for it in self.cluster.json("volume", "list")}.get(name)
        if not shown:
            return
        if not shown.get("moving_to"):
            goal = self.random.choice([pool for pool in world.pools if pool != shown["pool"]])
            if self.cluster.run("volume", "move", name, "--pool", goal, "--no-wait", *QUICKLY).returncode:
                return
            world.reached["moves"] += 1
        if self.random.random() < 0.3:
            time.sleep(3 * self.random.random() ** 2)
            world.reached["moves called off"] += not self.cluster.run("volume", "move", name, "--cancel").returncode

    def await_the_last(self) -> None:
        """On a healthy cluster, while the tenants may not act."""
        with self.busy:
            wait_until(lambda: not any(it.get("moving_to") for it in self.cluster.json("volume", "list")), "the moves")
