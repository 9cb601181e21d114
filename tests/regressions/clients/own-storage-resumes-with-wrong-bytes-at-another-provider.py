"""A C program that resumes as the manual says is told that a title is complete, with much of it never written.

1. Two providers publish the same file. Their slowest lines differ, and so do their blocks.
2. A program with its own storage takes a third of it at the first. As docs/sdk/c-library.md says, it keeps "the title's
   hash with its list of blocks", and in `open` sets "those of the blocks that you hold of a title with this very hash".
3. The player moves, and the program resumes at the second provider.

Expected: the stored bytes have the title's hash once the download has succeeded (D1, D16).
With CONTROL=1 both providers have the same slowest line.
"""

import os
import subprocess
from pathlib import Path

from harness import CONTROL, MB, need, noise, say, sh, verdict
from harness.c_library import build_launcher
from harness.lab import Lab

PROGRAM = r"""
// ./launcher PROFILE TOKEN BLOCKS. It stops after so many blocks. `list` has the hash, and then a byte for each block.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <tidecast.h>
static int data, list;
static long left;
static uint32_t block_length;
static char *text_of(const char *path) {
    char *text = calloc(1, 1 << 16);
    size_t length = fread(text, 1, (1 << 16) - 1, fopen(path, "r"));
    while (length && text[length - 1] == '\n') text[--length] = 0;
    return text;
}
static int on_open(void *context, const tidecast_title *title, uint8_t *held) {
    uint8_t hash[32];
    printf("blocks of %u bytes\n", block_length = title->block_length);
    if (pread(list, hash, 32, 0) == 32 && !memcmp(hash, title->hash, 32)) return pread(list, held, title->blocks, 32) < 0;
    return ftruncate(list, 0) || pwrite(list, title->hash, 32, 0) != 32 || ftruncate(data, title->length);
}
static int on_write(void *context, uint64_t offset, const uint8_t *bytes, size_t length) {
    if (left-- <= 0) return ECANCELED;
    return pwrite(data, bytes, length, offset) != length || fdatasync(data) || pwrite(list, "\1", 1, 32 + offset / block_length) != 1;
}
static int on_read(void *context, uint64_t offset, uint8_t *bytes, size_t length) {
    return pread(data, bytes, length, offset) != length;
}
int main(int argc, char **argv) {
    data = open("data", O_RDWR | O_CREAT, 0644), list = open("list", O_RDWR | O_CREAT, 0644), left = atol(argv[3]);
    char *profile = text_of(argv[1]);
    tidecast_client *client;
    tidecast_download *download;
    tidecast_options options = {.size = sizeof options, .name = "pack", .token = text_of(argv[2]), .unicast_only = 1};
    tidecast_storage storage = {.size = sizeof storage, .open = on_open, .write = on_write, .read = on_read};
    int status = tidecast_client_new(profile, strlen(profile), &client);
    if (!status) status = tidecast_download_new(client, &options, &download);
    if (!status) status = tidecast_download_to_storage(download, &storage, NULL);
    printf("status %d\n", status);
    return status != 0;
}
"""


def run_at(provider, slowest, blocks):
    """Starts that provider's fleet, runs the program there, and returns its exit status."""
    Path(provider).mkdir()
    os.chdir(provider)
    Path("pack.bin").write_bytes(title)
    lab = Lab()
    lab.rates = f"--backbone 2Gbit --slowest-line {slowest} --fastest-line 200Mbit"
    lab.init(1)
    lab.bring_up(0)
    lab.publish("pack", options="")
    Path("token").write_text(lab.token("player-1"))
    os.chdir("..")
    command = ["./launcher", f"{provider}/fleet/console.toml", f"{provider}/token", str(blocks)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=100, check=False)
    say(provider, done.stdout.split("\n"))
    lab.stop()
    sh("ip route del 224.0.0.0/4")
    return done.returncode


title = noise("pack", 96 * MB)
build_launcher(PROGRAM)
need(run_at("rural", "2Mbit", 1000) != 0, "the first run was not cut short")
need(run_at("urban", "2Mbit" if CONTROL else "50Mbit", 1 << 30) == 0, "the second run failed")
stored = Path("data").read_bytes()
wrong = sum(stored[at : at + MB] != title[at : at + MB] for at in range(0, len(title), MB))
verdict(wrong, f"the download succeeded, and {wrong} of its 96 MiB are wrong")
