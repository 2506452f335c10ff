"""Fifty volumes at once from one cached image take no longer, and no more space, if the image is large."""

import os
import time
from typing import Any

from . import stack
from .hosts import CONTROLLER, ask_holdfast, eventually, holdfast, say

COUNT = 50
MEBIBYTES = (8, 1024)
# The image is 128 times as large. This allows for a busy machine.
MOST_SLOWDOWN = 2


def check() -> None:
    cloud = stack.connect()
    small, large = (time_clones(cloud, size) for size in MEBIBYTES)
    assert large < small * MOST_SLOWDOWN, "the larger image took longer"


def time_clones(cloud: Any, mebibytes: int) -> float:
    file = CONTROLLER.path("/images/random.img")
    file.write_bytes(os.urandom(mebibytes << 20))
    image = stack.upload(cloud, f"random-{mebibytes}", "/images/random.img")

    def volumes() -> list[Any]:
        return list(cloud.block_storage.volumes(name=image.id))

    def make(count: int) -> float:
        began = time.monotonic()
        stack.side_by_side(
            lambda _: cloud.block_storage.create_volume(size=1, name=image.id, image_id=image.id), range(count)
        )
        eventually("the volumes", lambda: all(it.status in ("available", "error") for it in volumes()))
        return time.monotonic() - began

    first = make(1)
    (downloaded,) = volumes()
    seconds = make(COUNT)
    clones = [it for it in volumes() if it.id != downloaded.id]
    assert [it.status for it in clones] == ["available"] * COUNT
    shown = [ask_holdfast(f"volume show volume-{it.id}") for it in clones]
    assert len({it["parents"][0] for it in shown}) == 1 and not any(it["used_bytes"] for it in shown), shown
    for name in (shown[0]["name"], shown[-1]["name"]):
        CONTROLLER.run(f"qemu-img compare -f raw -F raw /images/random.img '{holdfast(f'volume uri {name}')}'")
        holdfast(f"volume detach {name}")
    say(f"From an image of {mebibytes} MiB, the first volume took {first:.1f} s, and {COUNT} more {seconds:.1f} s")

    stack.side_by_side(cloud.block_storage.delete_volume, volumes())
    eventually("the volumes to go", lambda: not volumes())
    cloud.image.delete_image(image)
    file.unlink()
    return seconds
