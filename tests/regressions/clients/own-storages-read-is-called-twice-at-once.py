"""A C program's `read` seeks and reads on a descriptor of its own, since the header says that "another thread calls it,
at the same time as `write`". It resumes a download of which it holds three quarters.

Expected: it is given only the blocks that it lacks, as with 0.7 (J8). CONTROL=1 has it use `pread`.
"""

import os
import subprocess
from pathlib import Path

from harness import CONTROL, MB, need, noise, verdict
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
static int data, list, reader, again;
static uint8_t had[1 << 16];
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
    if (pread(list, hash, 32, 0) == 32 && !memcmp(hash, title->hash, 32))
        return pread(list, held, title->blocks, 32) < 0 || !memcpy(had, held, title->blocks);
    return ftruncate(list, 0) || pwrite(list, title->hash, 32, 0) != 32 || ftruncate(data, title->length);
}
static int on_write(void *context, uint64_t offset, const uint8_t *bytes, size_t length) {
    again += had[offset / block_length];
    if (left-- <= 0) return ECANCELED;
    return pwrite(data, bytes, length, offset) != length || fdatasync(data) || pwrite(list, "\1", 1, 32 + offset / block_length) != 1;
}
static int on_read(void *context, uint64_t offset, uint8_t *bytes, size_t length) {
    if (getenv("PREAD")) return pread(reader, bytes, length, offset) != length;
    if (lseek(reader, offset, SEEK_SET) < 0) return errno;
    for (size_t at = 0, got; at < length; at += got)
        if ((got = read(reader, bytes + at, length - at < 4096 ? length - at : 4096)) + 1 < 2) return EIO;
    return 0;
}
int main(int argc, char **argv) {
    data = open("data", O_RDWR | O_CREAT, 0644), list = open("list", O_RDWR | O_CREAT, 0644), left = atol(argv[3]);
    reader = open("data", O_RDONLY);
    char *profile = text_of(argv[1]);
    tidecast_client *client;
    tidecast_download *download;
    tidecast_options options = {.size = sizeof options, .name = "pack", .token = text_of(argv[2]), .unicast_only = 1};
    tidecast_storage storage = {.size = sizeof storage, .open = on_open, .write = on_write, .read = on_read};
    int status = tidecast_client_new(profile, strlen(profile), &client);
    if (!status) status = tidecast_download_new(client, &options, &download);
    if (!status) status = tidecast_download_to_storage(download, &storage, NULL);
    printf("%d\n", again);
    return status != 0;
}
"""


def run(blocks):
    command = ["./launcher", "fleet/console.toml", "token", str(blocks)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


Path("pack.bin").write_bytes(noise("pack", 64 * MB))
build_launcher(PROGRAM)
lab = Lab()
lab.rates = "--backbone 2Gbit --slowest-line 25Mbit --fastest-line 200Mbit"
lab.init(1)
lab.bring_up(0)
lab.publish("pack", options="")
Path("token").write_text(lab.token("player-1"))
if CONTROL:
    os.environ["PREAD"] = "1"
need(run(384).returncode != 0, "the first run was not cut short")
need((done := run(1 << 30)).returncode == 0, "the second run failed")
again = int(done.stdout.split()[-1])
verdict(again, f"{again} of the 384 blocks that it held were written again")
