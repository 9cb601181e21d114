"""An install that waits for its build keeps to its folder, though the launcher changes directory."""

import subprocess
from pathlib import Path

from harness import bug, fine, need
from harness.c_library import build_launcher, start_fleet
from harness.folders import differences, end, write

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
    lab = start_fleet()
    build = {"game.bin": b"a program"}
    write("source", build)
    Path("elsewhere").mkdir()
    build_launcher(LAUNCHER)
    command = ["./launcher", *(Path(it).read_text().strip() for it in ["fleet/console.toml", "token"])]
    launcher = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need("it has left" in launcher.stdout.readline(), "the launcher did not change its directory")
    lab.admin("publish", "source", "--name", "kestrel-1.0")
    code, words = end(launcher)
    need(code == 0, f"the install failed: {words}")
    if differences("game", build) or Path("elsewhere/game").exists():
        bug("the build went to another folder")
    fine("the build is in its folder")


body()
