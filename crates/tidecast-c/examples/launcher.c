// A whole launcher. It installs or updates a game from the player's provider, or else from the platform's mirror.
//
//   cc launcher.c $(pkg-config --cflags --libs tidecast) -pthread -o launcher
//   ./launcher GAME FOLDER MIRROR_URL MIRROR_KEY ADDRESS_URL PROVIDER...
//
// Each provider has the files PROVIDER.toml and PROVIDER.token. The second stands in for a login service.

#define _POSIX_C_SOURCE 200809L

#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include <tidecast.h>

static tidecast_client *client;
static char **providers;
static atomic_bool has_ended;

static void check(tidecast_status status) {
    if (status == TIDECAST_STATUS_OK) return;
    fprintf(stderr, "error %d: %s\n", status, tidecast_last_error());
    exit(1);
}

// Returns the file's text with no line break at its end. The caller frees it.
static char *read_file(const char *provider, const char *extension) {
    char path[4096], *text = NULL;
    size_t room = 0;
    snprintf(path, sizeof path, "%s.%s", provider, extension);
    FILE *file = fopen(path, "r");
    ssize_t length = file ? getdelim(&text, &room, '\0', file) : -1;
    if (length < 0) {
        fprintf(stderr, "can't read %s\n", path);
        exit(1);
    }
    fclose(file);
    while (length > 0 && strchr("\r\n", text[length - 1])) text[--length] = '\0';
    return text;
}

static void on_event(void *context, const tidecast_event *event) {
    (void)context;
    if (event->kind != TIDECAST_EVENT_KIND_PROGRESS) fprintf(stderr, "%s\n", event->message);
    if (event->kind != TIDECAST_EVENT_KIND_TOKEN_EXPIRING && event->reason != TIDECAST_STATUS_TOKEN_EXPIRED) return;
    for (char **provider = providers; *provider; provider++) {
        char *token = read_file(*provider, "token");
        check(tidecast_client_renew_token(client, *provider, token));
        free(token);
    }
}

static void *show_progress(void *download) {
    for (int tenths = 1; !has_ended; tenths++) {
        nanosleep(&(struct timespec){.tv_nsec = 100000000}, NULL);
        tidecast_progress now = {.size = sizeof now};
        check(tidecast_download_progress(download, &now));
        if (tenths % 10 == 0) fprintf(stderr, "%.0f%%\n", 100 * now.fraction);
    }
    return NULL;
}

int main(int argc, char **argv) {
    if (argc < 6) {
        fprintf(stderr, "usage: launcher GAME FOLDER MIRROR_URL MIRROR_KEY ADDRESS_URL PROVIDER...\n");
        return 2;
    }
    const char *keys[] = {argv[4], NULL};
    tidecast_launcher launcher = {
        .size = sizeof launcher, .mirror_url = argv[3], .mirror_keys = keys, .address_url = argv[5]};
    check(tidecast_client_new_launcher(&launcher, &client));
    providers = argv + 6;
    for (char **provider = providers; *provider; provider++) {
        char *profile = read_file(*provider, "toml"), *token = read_file(*provider, "token");
        check(tidecast_client_add_provider(client, *provider, profile, strlen(profile), token));
        free(profile);
        free(token);
    }

    tidecast_options options = {.size = sizeof options, .name = argv[1], .on_event = on_event};
    tidecast_download *download;
    check(tidecast_download_new(client, &options, &download));
    pthread_t progress;
    if (pthread_create(&progress, NULL, show_progress, download) != 0) return 1;
    uint8_t hash[32];
    tidecast_status status = tidecast_download_to_folder(download, argv[2], hash);
    has_ended = 1;
    pthread_join(progress, NULL);
    check(status);

    for (int at = 0; at < 32; at++) printf("%02x", hash[at]);
    printf("  %s\n", argv[2]);
    tidecast_download_free(download);
    tidecast_client_free(client);
    tidecast_flush_reports();
}
