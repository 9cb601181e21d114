#!/usr/bin/env python3
"""An install that waits for its build keeps to its folder, though the launcher changes directory."""

import subprocess
import sys
from pathlib import Path

from c_lib import flags, start_real_fleet
from folders_lib import bug, differences, end, fine, main, need, sh, write

LAUNCHER = """
#include <stdio.h>
#include <string.h>
#include <tidecast.h>
#include <unistd.h>

static void leave(void *context, const tidecast_event *event) {
    if (chdir("elsewhere") == 0) fputs("it has left\\n", stderr);
}

int main(int count, char **words) {
    tidecast_options options = {.size = sizeof options, .name = "kestrel-1.0", .token = words[2], .on_event = leave};
    tidecast_client *client;
    tidecast_download *download;
    return tidecast_client_new(words[1], strlen(words[1]), &client)
        || tidecast_download_new(client, &options, &download) || tidecast_download_to_folder(download, "game", NULL);
}
"""


def body():
    start_real_fleet()
    build = {"game.bin": b"a program"}
    write("source", build)
    Path("elsewhere").mkdir()
    Path("launcher.c").write_text(LAUNCHER)
    sh("cc", "launcher.c", *flags(), "-o", "launcher")
    command = ["./launcher", *(Path(it).read_text().strip() for it in ["real/console.toml", "token"])]
    launcher = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need("it has left" in launcher.stdout.readline(), "the launcher did not change its directory")
    sh(sys.argv[1], "publish", "--fleet", "real", "source", "--name", "kestrel-1.0")
    code, words = end(launcher)
    need(code == 0, f"the install failed: {words}")
    if differences("game", build) or Path("elsewhere/game").exists():
        bug("the build went to another folder")
    fine("the build is in its folder")


main(body)
