"""Stories in which the time of day is wrong. They need a C compiler, for the library that shifts it."""

import subprocess
import time
from pathlib import Path

from faults import any_server, require, shuffled, story_alone

YEAR = 365 * 86400

# A process that is run as `holdfast ROLE --config FILE` finds its error, in seconds, in FILE.clock.
SHIFTER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
static char path[4096];
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void start(int count, char **words) {
    if (count > 3 && !strcmp(words[2], "--config")) snprintf(path, sizeof path, "%s.clock", words[3]);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    long error = 0;
    FILE *file = clock == CLOCK_REALTIME && *path ? fopen(path, "re") : NULL;
    if (file && fscanf(file, "%ld", &error) == 1) now->tv_sec += error;
    if (file) fclose(file);
    return result;
}
"""


def loosen_clocks(w):
    library = w.cluster.folder.parent / "shifter.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIFTER, text=True, check=True)
    w.cluster.environment["LD_PRELOAD"] = str(library)
    w.cut_site()
    w.cluster.start()
    w.cluster.wait_healthy()


def set_clock(w, name, error):
    w.cluster.note(f"{name}'s clock is off by {error} s")
    path = Path(f"{w.cluster.layout[name]['config']}.clock")
    path.with_suffix(".new").write_text(str(error))
    path.with_suffix(".new").replace(path)


def clocked(w):
    return [name for name, process in w.cluster.layout.items() if process["config"]]


@story_alone()
def clock_jumps(w):
    """Running processes' clocks jump by minutes or years, while others fail and start with the right time."""
    loosen_clocks(w)
    for _ in range(3):
        for name in clocked(w):
            set_clock(w, name, w.random.choice([-1, 1]) * w.random.choice([0, 600, 86400, 3 * YEAR]))
        time.sleep(6)
        restarted = [any_server(w), w.random.choice([*w.cluster.named("manager"), "gateway1"])]
        w.cut(*restarted)
        for name in restarted:
            set_clock(w, name, 0)
        time.sleep(6)
        w.cluster.start()
        w.expect_service("with wrong clocks")
        w.cluster.wait_healthy()
    require(len(w.cluster.count_in_logs(r"(?m)^\d{4}(?=-)")) > 1, "the logs show no jump")


@story_alone(light_load=True)
def start_with_a_wrong_clock(w):
    """The site returns from a cut with one server's clock years ahead, and another's years behind."""
    loosen_clocks(w)
    w.cut_site()
    for rack, error in zip(shuffled(w, w.cluster.racks), (3 * YEAR, -3 * YEAR)):
        set_clock(w, any_server(w, rack), error)
    w.spawn(w.cluster.start)
    time.sleep(10)
    w.reached["drives that a wrong clock kept out"] += sum(d["condition"] != "up" for d in w.cluster.status()["drives"])
    for name in clocked(w):  # As NTP would. Nothing is restarted.
        set_clock(w, name, 0)
    w.cluster.wait_healthy()
