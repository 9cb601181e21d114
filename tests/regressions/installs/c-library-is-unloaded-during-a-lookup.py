"""An application lives if it unloads the library while an edge's name is still being looked up.

It tries a plugin that needs the shared library, and one that has the static one in it. The resolver is this
script, which answers only after the `dlclose`.
"""

import os
import socket
import subprocess
from pathlib import Path

from harness import bug, fine, need, sh
from harness.c_library import FLAGS, PREFIX, start_fleet
from harness.folders import end

PLUGIN = """
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidecast.h>

static void *cancel(void *download) {
    getchar();
    tidecast_download_cancel(download);
    return NULL;
}

void *run(void *profile) {
    tidecast_options options = {.size = sizeof options, .name = "game", .token = "token"};
    tidecast_client *client;
    tidecast_download *download;
    pthread_t thread;
    if (tidecast_client_new(profile, strlen(profile), &client) || tidecast_download_new(client, &options, &download))
        return profile;
    pthread_create(&thread, NULL, cancel, download);
    tidecast_download_to_folder(download, "game", NULL);
    pthread_join(thread, NULL);
    tidecast_download_free(download), tidecast_client_free(client), tidecast_flush_reports();
    return NULL;
}
"""
HOST = """
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>

int main(int count, char **words) {
    void *plugin = dlopen("./plugin.so", RTLD_NOW), *failure;
    pthread_t thread;
    if (!plugin || pthread_create(&thread, NULL, dlsym(plugin, "run"), words[1])) return 2;
    if (pthread_join(thread, &failure) || failure || dlclose(plugin)) return 2;
    fputs("unloaded\\n", stderr);
    // The process ends with its last thread.
    pthread_exit(NULL);
}
"""


def start_resolver():
    for name, text in ("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30\n"), ("nsswitch.conf", "hosts: dns\n"):
        Path(name).write_text(text)
        sh("mount", "--bind", name, f"/etc/{name}")
    resolver = socket.socket(type=socket.SOCK_DGRAM)
    resolver.bind(("127.0.0.1", 53))
    resolver.settimeout(100)
    return resolver


def body():
    lab = start_fleet()
    profile = Path("fleet/console.toml").read_text().replace(lab.host(0), "edge.test")
    Path("plugin.c").write_text(PLUGIN)
    Path("host.c").write_text(HOST)
    sh("cc", "host.c", "-o", "host")
    os.environ["PKG_CONFIG_PATH"] = f"{PREFIX}/lib/pkgconfig"
    static = sh("pkg-config", "--static", "--cflags", "--libs", "tidecast").replace("-ltidecast", "-l:libtidecast.a")
    resolver = start_resolver()
    for kind, linking in ("shared", FLAGS), ("static", static.split()):
        sh("cc", "-shared", "-fPIC", "plugin.c", *linking, "-o", "plugin.so")
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        host = subprocess.Popen(["prlimit", "--core=0", "./host", profile], **pipes)
        resolver.settimeout(100)
        waiting = [resolver.recvfrom(512)]
        print(file=host.stdin, flush=True)
        need("unloaded" in host.stdout.readline(), "the plugin was not unloaded")
        resolver.settimeout(0.1)
        for _ in range(1000):
            for question, asker in waiting:
                # No such name.
                resolver.sendto(question[:2] + b"\x81\x83" + question[4:], asker)
            try:
                waiting = [resolver.recvfrom(512)]
            except TimeoutError:
                waiting = []
                if host.poll() is not None:
                    break
        code, words = end(host, 1)
        if code != 0:
            bug(f"with the {kind} library, the application ended with {code}: {words}")
    fine("the application lived")


body()
