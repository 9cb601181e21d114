"""Once a download is made, the C library starts no thread, and its own note no new thread-local destructor.

glibc ends the process if either finds no memory. The launcher stands in for both calls, and counts them during a
download by channels and an install. When it has freed its handles, the library has no thread left.
"""

import subprocess

from harness import MB, bug, fine, need, noise, sh
from harness.c_library import build_launcher, publish_pack, start_fleet
from harness.folders import end, write

LAUNCHER = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidecast.h>
#include <unistd.h>

static _Atomic int is_made, early, late;

static void *next(const char *name) {
    if (is_made) fprintf(stderr, "late %s\n", name);
    ++*(is_made ? &late : &early);
    return dlsym(RTLD_NEXT, name);
}

int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*run)(void *), void *with) {
    return ((__typeof__(pthread_create) *)next("pthread_create"))(thread, how, run, with);
}

int __cxa_thread_atexit_impl(void (*end)(void *), void *value, void *library) {
    const char *name = "__cxa_thread_atexit_impl";
    void *real = gettid() == getpid() ? dlsym(RTLD_NEXT, name) : next(name);
    return ((__typeof__(__cxa_thread_atexit_impl) *)real)(end, value, library);
}

static int threads(void) {
    DIR *tasks = opendir("/proc/self/task");
    int count = -2;
    while (readdir(tasks)) count++;
    return closedir(tasks), count;
}

int main(int count, char **words) {
    tidecast_client *client;
    tidecast_download *download;
    tidecast_file *file;
    tidecast_progress progress = {.size = sizeof progress};
    tidecast_options options = {.size = sizeof options, .name = "pack", .token = words[2]};
    if (tidecast_client_new(words[1], strlen(words[1]), &client)) return 2;
    if (tidecast_download_new(client, &options, &download) || tidecast_file_open("got", &file)) return 2;
    is_made = 1;
    if (tidecast_download_to_file(download, file, NULL) || tidecast_download_progress(download, &progress)) return 2;
    is_made = 0;
    tidecast_download_free(download), tidecast_file_free(file);

    options.name = "game-1";
    if (tidecast_download_new(client, &options, &download)) return 2;
    is_made = 1;
    if (tidecast_download_to_folder(download, "game", NULL)) return 2;
    is_made = 0;
    tidecast_download_free(download), tidecast_client_free(client), tidecast_flush_reports();
    for (int tries = 0; threads() > 1 && tries < 2000; tries++) usleep(10000);
    printf("%d early, %d late, %d threads\n", early, late, threads());
    return !early || !progress.multicast_bytes ? 2 : late || threads() > 1;
}
"""


def body():
    build_launcher(LAUNCHER)
    lab = start_fleet()
    publish_pack(lab)
    write("build", {"main.pak": noise("pack", 30 * MB)})
    lab.admin("publish", "build", "--name", "game-1", quiet=True)
    command = ["./launcher", sh("cat fleet/console.toml"), sh("cat token").strip()]
    code, words = end(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
    need(code in (0, 1), f"the launcher gave {code}: {words}")
    if code:
        bug(words)
    fine(words)


body()
