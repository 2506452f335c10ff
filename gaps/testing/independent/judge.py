#!/usr/bin/env python3
"""Checks a record against the promises, which README.md lists under the names used here.

While a guest runs, each sector of its disk must behave as one register: there must be an order of
its reads and writes that respects real time, in which every read returns the last write. Because
each write's value is unique, no search is needed (Gibbons and Korach, 1997). A write took effect
*by* the time that it was answered or first seen, and was current at least *until* it was sent or
last seen. The order exists unless two writes each took effect while the other had yet to be current.
"""

import errno
import sys
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate, combinations

from record import NEVER, ZEROS, Record, Request

CHANGES = ("write", "trim", "zero")
IN_FLIGHT_SECONDS = 0.1  # Word that writes are saved can be on its way as an outage begins.


def judge(record):
    """Returns every violation, as (time, promise, text)."""
    histories = [History(boot) for boot in record.boots]
    found = [tuple(trouble) for trouble in record.troubles]
    for history in histories:
        found += history.check_reads()
        found += check_answers(record, history)
        found += check_first_image(record, histories, history.boot)
        found += check_predecessor(record, history)
    for name, snapshot in record.snapshots.items():
        found += check_snapshot(record, histories[snapshot.boot], name, snapshot)
    for names in record.joint_snapshots:
        found += check_joint_snapshot(record, histories, names)
    for time, name, baseline, dirty in record.bitmaps:
        changed = differences(record.snapshots[name].images[0], record.snapshots[baseline].images[0])
        if missed := sorted(set(changed) - set(dirty)):
            found.append((time, "bitmaps", f"{name} differs from {baseline} in unmarked blocks {missed[:5]}"))
    for time, expected, listed in record.listings:
        if set(expected) != set(listed):
            found.append((time, "catalog", f"missing or revived: {set(expected) ^ set(listed)}"))
    return sorted(set(found))


def sector_of(value, sector):
    return value[sector] if isinstance(value, list) else value


def written(change):
    return change.id if change.kind == "write" else ZEROS


class History:
    """One boot's requests, arranged by block."""

    def __init__(self, boot):
        self.boot = boot
        self.changes, self.reads = defaultdict(list), defaultdict(list)
        self.unaligned_trims = defaultdict(list)
        self.writes = {r.id: r for r in boot.requests if r.kind == "write"}
        for request in boot.requests:
            if request.kind in CHANGES:
                for block in request.blocks:
                    self.changes[block].append(request)
                    if written(request) == ZEROS and not request.is_aligned:
                        self.unaligned_trims[block].append(request)
            elif request.kind == "read" and request.succeeded:
                for block, value in zip(request.blocks, request.values):
                    self.reads[block].append((request, value))
        flushes = sorted((r.start, r.end) for r in boot.requests if r.kind == "flush" and r.succeeded)
        self.flush_starts = [start for start, _ in flushes] + [NEVER]
        self.flush_ends = [*accumulate([NEVER] + [end for _, end in flushes[::-1]], min)][::-1]

    def saved_at(self, change):
        if not change.succeeded:
            return NEVER
        return change.end if change.fua else self.flush_ends[bisect_right(self.flush_starts, change.end)]

    def has_unsaved(self, time):
        return any(r.kind in CHANGES and r.start < time < self.saved_at(r) for r in self.boot.requests)

    def sectors(self, block, values):
        """One sector speaks for all eight, unless something tells them apart."""
        alike = all(c.is_aligned for c in self.changes[block]) and not any(
            isinstance(value, list) for value in [self.boot.image[block], *values]
        )
        return range(1 if alike else 8)

    def changes_to(self, block, sector):
        """Begins with a write that stands for what the guest found there."""
        first = sector_of(self.boot.image[block], sector)
        kind = "trim" if first == ZEROS else "write"
        found = Request(first, kind, fua=True, start=-NEVER, end=self.boot.start)
        return [found] + [c for c in self.changes[block] if c.covers(block, sector)]

    def is_torn(self, block, value):
        """Whether sectors show two changes, of which each covers both."""
        if not isinstance(value, list):
            return False

        def covers(own, other):
            """Zeros do not say which trim made them, so every trim of that sector must cover the other."""
            if value[own] == ZEROS:
                trims = self.unaligned_trims[block]
                return all(trim.covers(block, other) for trim in trims if trim.covers(block, own))
            return value[own] not in self.writes or self.writes[value[own]].covers(block, other)

        seen = [sector for sector in range(8) if value[sector] is not None]
        pairs = ((a, b) for a, b in combinations(seen, 2) if value[a] != value[b])
        return any(
            covers(a, b) and covers(b, a)
            for a, b in pairs
            if value[a] in self.writes or value[b] in self.writes
        )

    def check_reads(self):
        for block, reads in self.reads.items():
            for read, value in reads:
                if self.is_torn(block, value):
                    yield read.end, "2", f"{self.boot.volume} block {block} is torn: {value}"
            for sector in self.sectors(block, [value for _, value in reads]):
                seen = [(read, sector_of(value, sector)) for read, value in reads if read.covers(block, sector)]
                for read, promise, text in self.check_register(self.changes_to(block, sector), seen):
                    where = f"{self.boot.volume} block {block}.{sector}, read {read.id}"
                    yield read.end, promise, f"{where}: {text}"

    def check_register(self, changes, reads):
        by_id = {c.id: c for c in changes}
        zeroings = [c for c in changes if written(c) == ZEROS]
        by = {c.id: c.end if c.succeeded else NEVER for c in changes}
        until = {c.id: c.start for c in changes}
        explained = []
        for read, value in reads:
            sources = zeroings if value == ZEROS else [by_id[value]] if value in by_id else []
            sources = [c for c in sources if c.start < read.end]
            if not sources:
                yield read, "2" if value == ZEROS else "4", f"nobody wrote {value} here"
                continue
            source = max(sources, key=lambda c: c.end)
            if value != ZEROS:  # Zeros do not say which trim made them, so they prove less.
                by[value] = min(by[value], source.end, read.end)
                until[value] = max(until[value], read.start)
            explained.append((read, source))

        batches = defaultdict(list)
        for change in changes:
            if change.batch and change.succeeded:
                batches[change.batch].append(change)
        for read, source in explained:
            for later in batches[source.batch] if source.kind == "write" else []:
                if later.id > source.id and later.end < read.start:
                    yield read, "order", f"returned write {source.id}, which was sent before {later.id}"
            for earlier in batches[read.batch]:
                is_ahead = source.kind == "write" and source.batch == read.batch and source.id < earlier.id
                if earlier.id < read.id and (is_ahead or source.end < earlier.start):
                    yield read, "order", f"overtook {earlier.kind} {earlier.id}, and returned {source.id}"

        order = sorted(by, key=by.get)
        times = [by[change] for change in order]
        latest_two = [*accumulate(order, lambda two, c: sorted([*two, c], key=until.get)[-2:], initial=[])]
        for read, source in explained:
            for other in latest_two[bisect_left(times, read.start)]:
                if other != source.id and min(by[source.id], source.end) < until[other]:
                    rival = by_id[other]
                    in_turn = source.end < rival.start and rival.end < read.start
                    stale = in_turn and source.succeeded and rival.succeeded
                    promise = "3" if stale else "stable"
                    if promise == "3" and self.saved_at(rival) < read.start:
                        promise = "1"
                    yield read, promise, f"returned {source.kind} {source.id} after {rival.kind} {other}"
                    break

    def check_image(self, image, latest):
        """For a whole disk as it was at some time before `latest`, yields (block, value, omitted).

        `omitted` lists the changes that did not fail, and are certainly newer than what the image has. It
        is None if the image has something that was never written, or is torn.
        """
        for block, value in enumerate(image):
            if value is None or (value == self.boot.image[block] and not self.changes.get(block)):
                continue
            if self.is_torn(block, value):
                yield block, value, None
            for sector in self.sectors(block, [value]):
                changes, shown = self.changes_to(block, sector), sector_of(value, sector)
                ends = [c.end for c in changes if written(c) == shown and c.start < latest]
                newer = ends and [c for c in changes if not c.error and max(ends) < c.start < NEVER]
                yield block, value, newer if ends else None

    def check_crash_image(self, name, image, earliest, latest):
        for block, value, omitted in self.check_image(image, latest):
            if omitted is None:
                yield latest, "2", f"{name} block {block} is torn or was never written: {value}"
            elif lost := [c.id for c in omitted if self.saved_at(c) < earliest]:
                yield latest, "1", f"{name} block {block} has {value}, but {lost[-1]} was saved"


def may_get_eio(record, boot, request):
    return request.end > min(record.loss_accepted, boot.deposed) or any(
        request.kind == "read" and volume == boot.volume and block in request.blocks
        for start, end, volume, block in record.ruined
        if start < request.end and request.start < end
    )


def is_in_an_outage(record, history, request):
    """A flush that has writes to save is allowed a message's time in flight. Nothing else is."""

    def is_within(outages, delay=0):
        return any(start + delay < request.start and request.end < end for start, end in outages)

    if is_within(record.strict_outages) or is_within(record.outages, IN_FLIGHT_SECONDS):
        return True
    return is_within(record.outages) and not (request.kind == "flush" and history.has_unsaved(request.start))


def check_answers(record, history):
    boot = history.boot
    for request in boot.requests:
        what = f"{boot.volume} {request.kind} {request.id}"
        if request.error == errno.ENOSPC and request.kind in CHANGES:
            fair = any(start < request.end and request.start < end for start, end in record.full_drives)
        else:
            fair = not request.error or (request.error == errno.EIO and may_get_eio(record, boot, request))
        if not fair:
            yield request.end, "errors", f"{what} at {request.offset} failed with errno {request.error}"
        if request.succeeded and request.kind in (*CHANGES, "flush"):
            if is_in_an_outage(record, history, request):
                yield request.end, "5", f"{what} succeeded with too few copies"
        if request.succeeded and request.kind in (*CHANGES, "read") and request.start > boot.barred:
            yield request.end, "ownership", f"{what} succeeded after the guest had lost its disk"


def check_predecessor(record, history):
    """Once a guest has booted, the one before it changes nothing, and reads nothing that it has changed."""
    boot = history.boot
    for old in record.boots[boot.origin[1]].requests if boot.origin[0] == "crash" else []:
        if old.succeeded and old.start > boot.start:
            changes = (change for block in old.blocks for change in history.changes.get(block, []))
            is_stale = old.kind == "read" and any(c.succeeded and c.end < old.start for c in changes)
            if is_stale or old.kind in CHANGES:
                yield old.end, "ownership", f"{boot.volume} {old.kind} {old.id} succeeded beside a later guest"


def differences(one, other):
    return [block for block, (a, b) in enumerate(zip(one, other)) if a != b and None not in (a, b)]


def check_first_image(record, histories, boot):
    if None in boot.image and boot.start < record.loss_accepted:
        yield boot.start, "errors", f"{boot.volume} block {boot.image.index(None)} cannot be read"
    match boot.origin:
        case ["blank"]:
            if blocks := differences(boot.image, [ZEROS] * len(boot.image)):
                yield boot.start, "isolation", f"the new volume {boot.volume} has data in {blocks[:5]}"
        case ["snapshot", name]:
            if blocks := differences(boot.image, record.snapshots[name].images[0]):
                yield boot.start, "snapshots", f"{boot.volume} differs from {name} in {blocks[:5]}"
        case ["crash", before]:
            yield from histories[before].check_crash_image(boot.volume, boot.image, NEVER, boot.start)


def check_snapshot(record, history, name, snapshot):
    if not snapshot.images:
        return
    image, time = snapshot.images[0], snapshot.end
    for later in snapshot.images:
        if blocks := differences(image, later):
            yield time, "snapshots", f"{name} changed later, in blocks {blocks[:5]}"
        if None in later and record.loss_accepted == NEVER:
            yield time, "errors", f"{name} block {later.index(None)} cannot be read"
    for block, value in snapshot.last_reads:
        if image[block] not in (None, value):
            yield time, "snapshots", f"{name} block {block} became {value} as the snapshot was deleted"
    if not snapshot.host_survived:
        yield from history.check_crash_image(name, image, snapshot.start, snapshot.end)
        return
    included = {sector_of(value, sector) for value in image for sector in range(8)}
    instant = max([snapshot.start] + [history.writes[w].start for w in included if w in history.writes])
    for block, value, omitted in history.check_image(image, snapshot.end):
        if omitted is None:
            yield time, "snapshots", f"{name} block {block} is torn, or from after it: {value}"
        for change in omitted or []:
            if change.end < instant:
                yield time, "snapshots", f"{name} block {block} has {value}, but lacks {change.id}"
            elif change.id in included:
                yield time, "snapshots", f"{name} has only part of write {change.id}: not block {block}"


def check_joint_snapshot(record, histories, names):
    """No member lacks a change that was answered before a write that another has was sent."""
    members = [(name, record.snapshots[name], histories[record.snapshots[name].boot]) for name in names]
    instant = -NEVER
    for _, snapshot, history in members:
        included = {sector_of(value, sector) for value in snapshot.images[0] for sector in range(8)}
        instant = max([instant] + [history.writes[w].start for w in included if w in history.writes])
    for name, snapshot, history in members:
        for block, _, omitted in history.check_image(snapshot.images[0], snapshot.end):
            if lacked := [change.id for change in omitted or [] if change.end < instant]:
                yield snapshot.end, "snapshots", f"{name} block {block} lacks {lacked[0]}, but {names} have a later write"


if __name__ == "__main__":
    violations = judge(Record.load(sys.argv[1]))
    for violation in violations:
        print("%.3f [%s] %s" % violation)
    sys.exit(bool(violations))
