#!/usr/bin/env python3
"""Shows that the judge can fail. Each test doctors a history that the judge accepts."""

import errno
import unittest

from judge import judge
from record import BLOCK, GARBAGE, NEVER, SECTOR, ZEROS, Boot, Record, Request, Snapshot, contents, values


def write(id, start, end, block=0, blocks=1, **rest):
    return Request(id, "write", block * BLOCK, blocks * BLOCK, start=start, end=end, **rest)


def other(kind, start, end, **rest):
    return Request(1000 + int(10 * start), kind, 0, BLOCK * (kind != "flush"), start=start, end=end, **rest)


def read(value, start, end):
    return other("read", start, end, values=[value])


def history(*requests, **rest):
    return Record([Boot("v", ["blank"], 0, [ZEROS, ZEROS], list(requests))], **rest)


def one_guest(request, **rest):
    return Record([Boot("v", ["blank"], 0, [ZEROS, ZEROS], [request], **rest)])


def after_crash(image, *requests):
    record = history(*requests)
    record.boots.append(Boot("v", ["crash", 0], 100, image))
    return record


def with_snapshot(images, *requests, host_survived=True):
    return history(*requests, snapshots={"v@s": Snapshot(0, 10, 20, host_survived, images)})


class DoctoredHistories(unittest.TestCase):
    def expect(self, promise, make, honest, doctored):
        self.assertEqual(judge(make(honest)), [])
        self.assertEqual({name for _, name, _ in judge(make(doctored))}, {promise})

    def test_a_saved_write_is_lost(self):
        writes = write(1, 1, 2), write(2, 3, 4), other("flush", 5, 6)
        for older in (1, ZEROS):
            self.expect("1", lambda value: history(*writes, read(value, 7, 8)), 2, older)
            self.expect("1", lambda value: after_crash([value, ZEROS], *writes), 2, older)

    def test_only_a_later_flush_or_fua_saves(self):
        blank = [ZEROS, ZEROS]
        self.expect("1", lambda at: after_crash(blank, write(1, 1, 3), other("flush", at, 5)), 2, 4)
        self.expect("1", lambda fua: after_crash(blank, write(1, 1, 3, fua=fua)), False, True)

    def test_a_block_is_torn(self):
        writes = write(1, 1, 4), write(2, 2, 3)
        for torn in ([1] * 4 + [2] * 4, [ZEROS] + [2] * 7):
            self.expect("2", lambda value: after_crash([value, ZEROS], *writes), 1, torn)
            self.expect("2", lambda value: history(*writes, read(value, 2, 6)), 1, torn)

    def test_a_write_of_one_sector_changes_only_that(self):
        writes = write(1, 1, 2), Request(2, "write", SECTOR, SECTOR, start=3, end=4)
        self.expect("3", lambda value: history(*writes, read(value, 5, 6)), [1, 2] + [1] * 6, 1)

    def test_a_block_long_write_that_begins_inside_a_block_is_lost(self):
        writes = write(1, 1, 2), Request(2, "write", SECTOR, BLOCK, start=3, end=4)
        self.expect("3", lambda value: history(*writes, read(value, 5, 6)), [1] + [2] * 7, 1)

    def test_the_padding_of_an_unaligned_write_undoes_its_neighbour(self):
        writes = write(1, 1, 2, fua=True), Request(2, "write", SECTOR, SECTOR, start=3, end=4)
        self.expect("1", lambda v: after_crash([[v, 2] + [v] * 6, ZEROS], *writes), 1, ZEROS)

    def test_an_unaligned_trim_takes_too_much_or_too_little(self):
        changes = write(1, 1, 2), Request(2, "trim", SECTOR, 2 * SECTOR, start=3, end=4)
        honest = [1, ZEROS, ZEROS] + [1] * 5
        self.expect("3", lambda value: history(*changes, read(value, 5, 6)), honest, 1)
        self.expect("2", lambda value: history(*changes, read(value, 3, 6)), honest, [1, ZEROS] + [1] * 6)
        self.assertNotEqual(judge(history(*changes, read(ZEROS, 5, 6))), [])

    def test_an_unaligned_read_is_stale(self):
        def make(write_id):
            found = values(contents(write_id, 7 * SECTOR, 2 * SECTOR), 7 * SECTOR)
            reading = Request(3, "read", 7 * SECTOR, 2 * SECTOR, start=5, end=6, values=found)
            return history(write(1, 1, 2, blocks=2), write(2, 3, 4, blocks=2), reading)

        self.expect("3", make, 2, 1)

    def test_a_read_is_stale(self):
        self.expect("3", lambda at: history(write(1, 1, 2), write(2, 3, 5), read(1, at, 7)), 4, 6)

    def test_a_trim_is_undone(self):
        self.expect("3", lambda v: history(write(1, 1, 2), other("trim", 3, 4), read(v, 5, 6)), ZEROS, 1)

    def test_a_block_changes_without_a_write(self):
        before = write(1, 1, 4), write(2, 2, 3), read(1, 5, 6)
        self.expect("stable", lambda value: history(*before, read(value, 7, 8)), 1, 2)

    def test_a_resent_write_lands_over_a_later_one(self):
        before = write(1, 1, 5, batch=1), write(2, 1.5, 2, batch=1)
        self.expect("order", lambda value: history(*before, read(value, 7, 8)), 2, 1)

    def test_an_unanswered_write_is_seen_and_then_vanishes(self):
        before = write(1, 1, NEVER), read(1, 2, 3)
        self.expect("stable", lambda value: history(*before, read(value, 4, 5)), 1, ZEROS)

    def test_a_refused_write_lands_later(self):
        before = write(1, 1, 2, error=errno.ENOSPC), read(ZEROS, 3, 4)
        self.expect("stable", lambda v: history(*before, read(v, 5, 6), full_drives=[[0, 9]]), ZEROS, 1)

    def test_data_that_nobody_wrote_here(self):
        writes = write(1, 1, 2), write(2, 1, 2, block=1), write(3, 8, 9)
        for wrong in (GARBAGE, 2, 3, 77):
            self.expect("4", lambda value: history(*writes, read(value, 3, 4)), 1, wrong)

    def test_a_flipped_bit_or_a_misplaced_block_is_garbage(self):
        data = bytearray(contents(7, BLOCK, BLOCK))
        self.assertEqual(values(data, BLOCK), [7])
        self.assertEqual(values(data, 0), [[GARBAGE] * 8])
        data[-1] ^= 1
        self.assertEqual(values(data, BLOCK), [[7] * 7 + [GARBAGE]])

    def test_success_in_an_outage(self):
        self.expect("5", lambda end: history(write(1, 11, end), outages=[[10, 20]]), 21, 19)
        self.expect("5", lambda at: history(other("flush", at, 15), outages=[[10, 20]]), 9.99, 10.01)

    def test_word_of_a_saved_write_can_be_in_flight(self):
        self.expect("5", lambda at: history(write(1, 8, 9), other("flush", at, 15), outages=[[10, 20]]), 10.09, 10.11)

    def test_an_error_without_cause(self):
        self.expect(
            "errors", lambda at: history(other("read", 3, 4, error=errno.EIO), loss_accepted=at), 2, 5
        )
        refused = write(1, 3, 4, error=errno.ENOSPC)
        self.expect("errors", lambda full: history(refused, full_drives=full), [[2, 5]], [])

    def test_a_snapshot_is_not_one_instant(self):
        def expect(honest, doctored, *writes):
            self.expect("snapshots", lambda image: with_snapshot([image], *writes), honest, doctored)

        expect([1, ZEROS], [ZEROS, ZEROS], write(1, 1, 2))
        expect([ZEROS, ZEROS], [1, ZEROS], write(1, 21, 22))
        expect([1, ZEROS], [ZEROS, 2], write(1, 11, 12), write(2, 13, 14, block=1))
        expect([1, 1], [1, ZEROS], write(1, 11, 12, blocks=2))
        expect([1, 1], [1, ZEROS], write(1, 11, NEVER, blocks=2))

    def test_a_snapshot_lacks_a_saved_write_after_its_host_died(self):
        def make(fua):
            return with_snapshot([[ZEROS, ZEROS]], write(1, 1, 2, fua=fua), host_survived=False)

        self.expect("1", make, False, True)

    def test_a_snapshot_changes(self):
        self.expect(
            "snapshots", lambda v: with_snapshot([[1, ZEROS], [v, ZEROS]], write(1, 11, 12)), 1, ZEROS
        )

    def test_a_clone_differs_from_its_snapshot(self):
        def make(value):
            record = with_snapshot([[1, ZEROS]], write(1, 1, 2))
            record.boots.append(Boot("clone", ["snapshot", "v@s"], 30, [value, ZEROS]))
            return record

        self.expect("snapshots", make, 1, ZEROS)

    def test_a_new_volume_has_data(self):
        self.expect("isolation", lambda value: Record([Boot("v", ["blank"], 0, [value])]), ZEROS, 5)

    def test_a_volume_vanishes_or_returns(self):
        for listed in ([], ["v", "deleted"]):
            self.expect("catalog", lambda names: history(listings=[[1, ["v"], names]]), ["v"], listed)

    def test_a_flush_in_a_strict_outage(self):
        self.expect("5", lambda at: history(other("flush", at, 15), strict_outages=[[10, 20]]), 9.9, 10.1)

    def test_only_a_ruined_block_may_fail_and_only_to_be_read(self):
        def make(kind, *ruined):
            return history(other(kind, 3, 4, error=errno.EIO), ruined=[list(ruined)])

        for doctored in [("read", 2, 5, "v", 1), ("read", 2, 5, "w", 0), ("read", 1, 2, "v", 0)]:
            self.expect("errors", lambda case: make(*case), ("read", 2, 5, "v", 0), doctored)
        self.expect("errors", lambda kind: make(kind, 2, 5, "v", 0), "read", "write")

    def test_only_a_deposed_guest_may_get_errors(self):
        self.expect("errors", lambda at: one_guest(write(1, 3, 4, error=errno.EIO), deposed=at), 2, 5)

    def test_a_barred_guest_is_served(self):
        for request in (write(1, 3, 4), read(ZEROS, 3, 4)):
            self.expect("ownership", lambda at: one_guest(request, deposed=1, barred=at), 5, 2)

    def test_a_deposed_guest_is_told_that_a_discarded_write_is_saved(self):
        def make(error):
            record = after_crash([ZEROS, ZEROS], write(1, 1, 2), other("flush", 101, 102, error=error))
            record.boots[0].deposed = 50
            return record

        self.expect("1", make, errno.EIO, 0)

    def test_an_old_guest_goes_on_beside_a_new_one(self):
        def make(request):
            record = after_crash([ZEROS, ZEROS], request)
            record.boots[1].requests.append(write(2, 103, 104))
            return record

        self.expect("ownership", make, write(1, 99, 102), write(1, 101, 102))
        self.expect("ownership", make, read(ZEROS, 101, 102), read(ZEROS, 105, 106))

    def test_a_bitmap_misses_a_block(self):
        def make(dirty):
            record = with_snapshot([[ZEROS, 1]], write(1, 5, 6, block=1))
            record.snapshots["v@old"] = Snapshot(0, 1, 2, True, [[ZEROS, ZEROS]])
            record.bitmaps.append([30, "v@s", "v@old", dirty])
            return record

        self.expect("bitmaps", make, [1], [0])

    def test_a_snapshot_changes_as_it_is_deleted(self):
        def make(value):
            record = with_snapshot([[1, ZEROS]], write(1, 1, 2))
            record.snapshots["v@s"].last_reads.append([0, value])
            return record

        self.expect("snapshots", make, 1, ZEROS)

    def test_a_read_overtakes_a_write_that_was_sent_before_it(self):
        def make(value):
            return history(write(1, 1, 5, batch=1), other("read", 2, 3, values=[value], batch=1))

        self.expect("order", make, 1, ZEROS)

    def test_disks_of_a_joint_snapshot_have_two_instants(self):
        def make(first):
            record = with_snapshot([[first, ZEROS]], write(1, 11, 12))
            record.boots.append(Boot("w", ["blank"], 0, [ZEROS, ZEROS], [write(2, 13, 14)]))
            record.snapshots["w@s"] = Snapshot(1, 10, 20, True, [[2, ZEROS]])
            record.joint_snapshots.append(["v@s", "w@s"])
            return record

        self.expect("snapshots", make, 1, ZEROS)


if __name__ == "__main__":
    unittest.main()
