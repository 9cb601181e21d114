"""The C library ends its application, if the last bytes of memory go just as a new handle starts its threads.

The library looks for room just before, so the moment is short. A preloaded `calloc` hits it, and fails
in each thread that has just been named "tidecast".
Expected: the download finishes or gives an error. With CONTROL=1 nothing is preloaded.
"""

import signal
from pathlib import Path

from harness import CONTROL, bug, fine, need, sh
from harness.c_library import build_example, publish_pack, start_example, start_fleet
from harness.folders import end

NO_MEMORY = """
#include <pthread.h>
#include <string.h>
void *__libc_calloc(size_t, size_t);
static __thread int is_starved;
int pthread_setname_np(pthread_t thread, const char *name) { is_starved = !strcmp(name, "tidecast"); return 0; }
void *calloc(size_t count, size_t size) { return is_starved ? 0 : __libc_calloc(count, size); }
"""


def body():
    build_example()
    lab = start_fleet()
    publish_pack(lab)
    Path("starve.c").write_text(NO_MEMORY)
    sh("cc", "-shared", "-fPIC", "starve.c", "-o", "starve.so")
    code, words = end(start_example(*[] if CONTROL else ["env", "LD_PRELOAD=./starve.so"]))
    need(code >= 0 or code == -signal.SIGABRT, f"it hung or crashed otherwise, with {code}: {words}")
    if code < 0:
        bug(f"signal {-code} ended the application: {words}")
    fine("the application lived")


body()
