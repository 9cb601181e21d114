// The least application of the C library that installs a folder, for `tidecast-bench --clients c`.

#include <stdio.h>
#include <string.h>
#include <tidecast.h>

int main(int argc, char **argv) {
    if (argc != 5) {
        fputs("usage: c-installer PROFILE_TEXT TOKEN NAME FOLDER\n", stderr);
        return 2;
    }
    struct tidecast_options options = {.size = sizeof options, .token = argv[2], .name = argv[3]};
    struct tidecast_client *client;
    struct tidecast_download *download;
    if (tidecast_client_new(argv[1], strlen(argv[1]), &client) != TIDECAST_STATUS_OK ||
        tidecast_download_new(client, &options, &download) != TIDECAST_STATUS_OK ||
        tidecast_download_to_folder(download, argv[4], NULL) != TIDECAST_STATUS_OK) {
        fprintf(stderr, "%s\n", tidecast_last_error());
        return 1;
    }
    return 0;
}
