// Every call of the C library, against a running fleet. packaging/tests/c-library starts the fleet,
// publishes the files `empty`, `small`, `large` and `other`, and runs this in their folder.

#define _POSIX_C_SOURCE 200809L
#include <tidecast.h>

#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

// Programs that are already built rely on these. A field may only be added at the end.
#if UINTPTR_MAX == UINT64_MAX
#define AT(type, field, offset) _Static_assert(offsetof(tidecast_##type, field) == offset, "it moved")
AT(options, name, 8); AT(options, token, 16); AT(options, expected_hash, 24); AT(options, on_event, 32);
AT(options, context, 40); AT(options, unicast_only, 48);
AT(title, length, 8); AT(title, block_length, 16); AT(title, blocks, 20); AT(title, hash, 24);
AT(progress, proven_bytes, 8); AT(progress, total_bytes, 16); AT(progress, multicast_bytes, 24);
AT(progress, unicast_bytes, 32); AT(progress, waiting_for_turn, 40); AT(progress, waiting_for_storage, 44);
AT(event, kind, 8); AT(event, reason, 12); AT(event, message, 16); AT(event, milliseconds, 24);
AT(event, proven_bytes, 32); AT(event, total_bytes, 40);
AT(storage, context, 8); AT(storage, open, 16); AT(storage, write, 24); AT(storage, confirm, 32);
AT(storage, finish, 40); AT(storage, read, 48); AT(storage, scratch_path, 56); AT(options, old_version, 56);
AT(progress, received_bytes, 48); AT(progress, decoding, 56); AT(event, received_bytes, 48);
AT(progress, stage_done_bytes, 64); AT(progress, stage_total_bytes, 72); AT(progress, stage, 80);
AT(action, kind, 8); AT(action, generation, 12); AT(action, until, 16); AT(action, offset, 24);
AT(action, bytes, 32); AT(action, length, 40); AT(action, sources, 48); AT(action, host, 56);
AT(action, title, 64); AT(action, event, 72); AT(action, address, 80); AT(address, version, 16);
#endif

#define SLOW 8000000
#define CHECK(claim) \
    do { \
        if (claim) break; \
        fprintf(stderr, "line %d: %s (last error: %s)\n", __LINE__, #claim, tidecast_last_error()); \
        _exit(1); \
    } while (0)
#define OK(call) CHECK((call) == TIDECAST_STATUS_OK)
#define FAILS(call, status, words) \
    CHECK((call) == TIDECAST_STATUS_##status && strstr(tidecast_last_error(), words))
#define INVALID(call, words) FAILS(call, INVALID_ARGUMENT, words)
#define AWAIT(claim) for (double began = seconds(); !(claim); nap(20)) CHECK(seconds() < began + 90 && #claim)

static tidecast_client *client;
static char *token;

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void nap(int ms) { nanosleep(&(struct timespec){ms / 1000, ms % 1000 * 1000000}, NULL); }

// The first line that a command prints.
static char *output_of(const char *command) {
    FILE *pipe = popen(command, "r");
    char *line = NULL;
    size_t room;
    CHECK(pipe && getline(&line, &room, pipe) > 0 && pclose(pipe) == 0);
    line[strcspn(line, "\n")] = 0;
    return line;
}

// No zero byte follows, so a sanitizer sees a read past the end.
typedef struct { uint8_t *start; size_t length; } bytes;

static bytes contents(const char *path) {
    FILE *file = fopen(path, "rb");
    CHECK(file && fseek(file, 0, SEEK_END) == 0);
    bytes all = {.length = (size_t)ftell(file)};
    rewind(file);
    all.start = malloc(all.length);
    CHECK(fread(all.start, 1, all.length, file) == all.length && fclose(file) == 0);
    return all;
}

static bool same_files(const char *one, const char *other) {
    bytes a = contents(one), b = contents(other);
    bool same = a.length == b.length && memcmp(a.start, b.start, a.length) == 0;
    free(a.start), free(b.start);
    return same;
}

static tidecast_status load(const char *path, tidecast_client **loaded) {
    bytes profile = contents(path);
    tidecast_status status = tidecast_client_new((char *)profile.start, profile.length, loaded);
    free(profile.start);
    return status;
}

// A download to a file, on a thread of its own, and what it has been told.
typedef struct {
    tidecast_options options;
    tidecast_download *download;
    tidecast_file *file;
    pthread_t thread;
    tidecast_status status;
    char message[300];
    const char *next_token;
    _Atomic uint64_t events[9], told_proven, told_total, token_left;
    _Atomic tidecast_status reason;
} job;

static void note(void *context, const tidecast_event *event) {
    job *it = context;
    CHECK(event->size == sizeof *event && (event->kind < 6 || event->kind == TIDECAST_EVENT_KIND_SLOW));
    CHECK((event->kind == TIDECAST_EVENT_KIND_PROGRESS) == (strlen(event->message) == 0));
    if (event->kind == TIDECAST_EVENT_KIND_PROGRESS) {
        it->told_proven = event->proven_bytes;
        it->told_total = event->total_bytes;
    }
    if (event->kind == TIDECAST_EVENT_KIND_REFUSED) it->reason = event->reason;
    if (event->kind == TIDECAST_EVENT_KIND_TOKEN_EXPIRING) it->token_left = event->milliseconds;
    if (event->reason == TIDECAST_STATUS_TOKEN_EXPIRED && it->next_token)
        OK(tidecast_download_renew_token(it->download, it->next_token));
    it->events[event->kind]++;
}

static void *work(void *context) {
    job *it = context;
    it->status = tidecast_download_to_file(it->download, it->file, NULL);
    snprintf(it->message, sizeof it->message, "%s", tidecast_last_error());
    return NULL;
}

static job *start(job *it, const char *name, const char *path) {
    it->options.size = sizeof it->options;
    it->options.name = name;
    it->options.token = it->options.token ? it->options.token : token;
    it->options.on_event = note;
    it->options.context = it;
    OK(tidecast_download_new(client, &it->options, &it->download));
    OK(tidecast_file_open(path, &it->file));
    CHECK(pthread_create(&it->thread, NULL, work, it) == 0);
    return it;
}

static tidecast_progress progress(job *it) {
    tidecast_progress now = {.size = sizeof now};
    OK(tidecast_download_progress(it->download, &now));
    return now;
}

static tidecast_progress finish(job *it, tidecast_status expected, const char *words) {
    CHECK(pthread_join(it->thread, NULL) == 0);
    if (it->status != expected) fprintf(stderr, "status %d: %s\n", it->status, it->message);
    CHECK(it->status == expected && strstr(it->message, words));
    tidecast_progress last = progress(it);
    tidecast_download_free(it->download);
    tidecast_file_free(it->file);
    return last;
}

static tidecast_download *download_of(const char *name) {
    tidecast_download *download;
    tidecast_options options = {.size = sizeof options, .name = name, .token = token};
    OK(tidecast_download_new(client, &options, &download));
    return download;
}

static void bad_arguments(void) {
    CHECK(strcmp(tidecast_last_error(), "") == 0);
    char *version = output_of("pkg-config --modversion tidecast");
    CHECK(strcmp(tidecast_version(), version) == 0);
    free(version);

    tidecast_client *other = client;
    INVALID(tidecast_client_new(NULL, 5, &other), "`profile` is NULL");
    CHECK(other == NULL);
    INVALID(tidecast_client_new("x", SIZE_MAX, &other), "length");
    INVALID(tidecast_client_new("x", 1, NULL), "`client` is NULL");
    FAILS(tidecast_client_new(NULL, 0, &other), BAD_PROFILE, "missing field");
    FAILS(tidecast_client_new("\xff", 1, &other), BAD_PROFILE, "not UTF-8");
    FAILS(tidecast_client_new("a = \1", 5, &other), BAD_PROFILE, "line 1");
    INVALID(tidecast_client_offer_memory(NULL, 1), "`client` is NULL");
    INVALID(tidecast_client_set_cap(NULL, 1), "`client` is NULL");

    tidecast_download *download;
    const tidecast_options good = {.size = sizeof good, .name = "small", .token = token};
    INVALID(tidecast_download_new(NULL, &good, &download), "`client` is NULL");
    INVALID(tidecast_download_new(client, NULL, &download), "`options` is NULL");
    INVALID(tidecast_download_new(client, &good, NULL), "`download` is NULL");
#define WITH(field, value, words) \
    do { \
        tidecast_options bad = good; \
        bad.field = value; \
        INVALID(tidecast_download_new(client, &bad, &download), words); \
        CHECK(download == NULL); \
    } while (0)
    WITH(size, 0, "sizeof");
    WITH(name, NULL, "`name` is NULL");
    WITH(name, "", "1 to 128 bytes");
    WITH(name, "a\nb", "control character");
    WITH(name, "\xc3", "`name` is not UTF-8");
    WITH(token, NULL, "`token` is NULL");

    // A program that was built for a later version.
    struct { tidecast_options known; uint64_t later; } grown = {good, 1};
    grown.known.size = sizeof grown;
    INVALID(tidecast_download_new(client, &grown.known, &download), "this version");
    grown.later = 0;
    OK(tidecast_download_new(client, &grown.known, &download));

    tidecast_progress now = {0};
    INVALID(tidecast_download_progress(download, &now), "sizeof");
    INVALID(tidecast_download_progress(download, NULL), "`progress` is NULL");
    INVALID(tidecast_download_progress(NULL, &now), "`download` is NULL");
    INVALID(tidecast_download_pause(NULL), "NULL");
    INVALID(tidecast_download_resume(NULL), "NULL");
    INVALID(tidecast_download_cancel(NULL), "NULL");
    INVALID(tidecast_download_set_cap(NULL, 1), "NULL");
    INVALID(tidecast_download_set_priority(NULL, 1), "NULL");
    INVALID(tidecast_download_want(NULL, NULL, 0), "NULL");
    INVALID(tidecast_download_want(download, NULL, 1), "`ranges` is NULL");
    INVALID(tidecast_download_want(download, &(tidecast_range){2, 1}, 1), "runs back");
    INVALID(tidecast_download_renew_token(NULL, token), "NULL");
    INVALID(tidecast_download_renew_token(download, NULL), "`token` is NULL");
    INVALID(tidecast_download_renew_token(download, "\xff"), "not UTF-8");

    tidecast_file *file, *again;
    size_t copied;
    uint64_t count;
    INVALID(tidecast_file_open(NULL, &file), "`path` is NULL");
    INVALID(tidecast_file_open("copy", NULL), "`file` is NULL");
    FAILS(tidecast_file_open("nowhere/copy", &file), STORAGE, "nowhere");
    FAILS(tidecast_file_open("fleet", &file), STORAGE, "folder");
    OK(tidecast_file_open("copy-\xff", &file));
    FAILS(tidecast_file_open("copy-\xff", &again), IN_USE, "another download");
    INVALID(tidecast_file_read(NULL, 0, &count, 1, &copied), "`file` is NULL");
    INVALID(tidecast_file_read(file, 0, NULL, 1, &copied), "`buffer` is NULL");
    INVALID(tidecast_file_read(file, 0, &count, 1, NULL), "`copied` is NULL");
    INVALID(tidecast_file_proven_until(NULL, 0, &count), "NULL");
    INVALID(tidecast_file_proven_until(file, 0, NULL), "NULL");
    INVALID(tidecast_file_proven_bytes(NULL, &count), "NULL");
    INVALID(tidecast_file_proven_bytes(file, NULL), "NULL");

    INVALID(tidecast_download_to_file(NULL, file, NULL), "`download` is NULL");
    INVALID(tidecast_download_to_file(download, NULL, NULL), "`file` is NULL");
    INVALID(tidecast_download_to_file(download, file, &(tidecast_title){0}), "sizeof");
    INVALID(tidecast_download_to_storage(download, NULL, NULL), "`storage` is NULL");
    tidecast_storage storage = {.size = sizeof storage};
    INVALID(tidecast_download_to_storage(download, &storage, NULL), "`open` is NULL");
    INVALID(tidecast_download_look_up(download, NULL), "`title` is NULL");

    // None of that has used up the download, and extreme values are only values.
    OK(tidecast_download_set_cap(download, UINT64_MAX));
    OK(tidecast_client_set_cap(client, UINT64_MAX));
    OK(tidecast_client_offer_memory(client, UINT64_MAX));
    OK(tidecast_download_set_priority(download, INT32_MIN));
    tidecast_range ranges[] = {{0, 0}, {UINT64_MAX - 1, UINT64_MAX}, {5, UINT64_MAX}};
    OK(tidecast_download_want(download, ranges, 3));
    OK(tidecast_download_to_file(download, file, NULL));
    OK(tidecast_client_offer_memory(client, 0));
    CHECK(same_files("small", "copy-\xff"));
    OK(tidecast_file_read(file, UINT64_MAX, &count, sizeof count, &copied));
    CHECK(copied == 0);
    FAILS(tidecast_download_to_file(download, file, NULL), IN_USE, "only once");
    tidecast_download_free(download), tidecast_file_free(file);
    tidecast_download_free(NULL), tidecast_file_free(NULL), tidecast_client_free(NULL);
}

static void pinned_hash(void) {
    tidecast_title title = {.size = sizeof title};
    tidecast_download *download = download_of("small");
    OK(tidecast_download_look_up(download, &title));
    tidecast_download_free(download);
    char hex[65], *published = output_of("cat small.hash");
    for (int at = 0; at < 32; at++) snprintf(hex + 2 * at, 3, "%02x", title.hash[at]);
    CHECK(strncmp(hex, published, 64) == 0 && title.length == 1000001);
    CHECK(title.blocks == title.length / title.block_length + 1);
    free(published);

    job wrong = {.options.expected_hash = title.hash}, right = {.options.expected_hash = title.hash};
    right.options.unicast_only = 1;
    finish(start(&wrong, "large", "copy"), TIDECAST_STATUS_UNEXPECTED_HASH, hex);
    CHECK(access("copy", F_OK) != 0 && wrong.told_proven == 0);
    CHECK(finish(start(&right, "small", "copy"), TIDECAST_STATUS_OK, "").multicast_bytes == 0);
    CHECK(same_files("small", "copy") && right.told_proven == title.length && right.told_total == title.length);
}

static void empty_title(void) {
    job it = {0};
    finish(start(&it, "empty", "copy"), TIDECAST_STATUS_OK, "");
    CHECK(system("cmp empty copy") == 0);
}

static void pause_cancel_and_resume(void) {
    job first = {0}, second = {0};
    OK(tidecast_client_set_cap(client, SLOW));
    start(&first, "large", "copy");
    AWAIT(progress(&first).multicast_bytes > 1000000);
    tidecast_download *rival = download_of("small");
    FAILS(tidecast_download_to_file(rival, first.file, NULL), IN_USE, "another download");
    tidecast_download_free(rival);

    OK(tidecast_download_pause(first.download));
    OK(tidecast_client_set_cap(client, 0));
    uint64_t held;
    AWAIT((held = progress(&first).received_bytes, nap(2000), held == progress(&first).received_bytes));
    CHECK(held < progress(&first).total_bytes / 2);

    double began = seconds();
    OK(tidecast_download_set_cap(first.download, SLOW));
    OK(tidecast_download_resume(first.download));
    AWAIT(progress(&first).received_bytes > held + 3000000);
    CHECK((seconds() - began) * SLOW / 8 > 2500000);
    OK(tidecast_download_cancel(first.download));
    tidecast_progress kept = finish(&first, TIDECAST_STATUS_CANCELLED, "cancelled");
    uint64_t found;

    tidecast_file *file;
    OK(tidecast_file_open("copy", &file));
    OK(tidecast_file_proven_bytes(file, &found));
    tidecast_file_free(file);
    CHECK(found == kept.proven_bytes);
    start(&second, "large", "copy");
    // A download outlives its client.
    tidecast_client_free(client), client = NULL;
    AWAIT(progress(&second).total_bytes > 0);
    CHECK(progress(&second).received_bytes >= kept.received_bytes);
    finish(&second, TIDECAST_STATUS_OK, "");
    CHECK(same_files("large", "copy"));
}

static void hotfix(void) {
    CHECK(system("cp large copy-old && echo changed | dd of=copy-old bs=1M seek=9 conv=notrunc status=none") == 0);
    job it = {.options.old_version = "copy-old"};
    tidecast_progress last = finish(start(&it, "large", "copy"), TIDECAST_STATUS_OK, "");
    CHECK(last.multicast_bytes + last.unicast_bytes < 1000000 && same_files("large", "copy"));
    tidecast_download *download;
    it.options.old_version = "absent";
    FAILS(tidecast_download_new(client, &it.options, &download), STORAGE, "can't reuse absent");
}

static void several_titles(void) {
    job first = {0}, second = {0};
    double began = seconds();
    OK(tidecast_client_set_cap(client, SLOW));
    start(&first, "large", "copy");
    AWAIT(progress(&first).received_bytes > 0);
    start(&second, "other", "copy-2");
    AWAIT(progress(&second).waiting_for_turn && second.events[TIDECAST_EVENT_KIND_WAITING]);

    // A wanted range does not wait for its title's turn.
    enum { START = 20000001, LENGTH = 300000 };
    static uint8_t buffer[LENGTH];
    uint64_t end;
    size_t copied;
    OK(tidecast_file_read(second.file, START, buffer, LENGTH, &copied));
    CHECK(copied == 0);
    OK(tidecast_download_want(second.download, &(tidecast_range){START, START + LENGTH}, 1));
    AWAIT((tidecast_file_proven_until(second.file, START, &end), end >= START + LENGTH));
    OK(tidecast_file_read(second.file, START, buffer, LENGTH, &copied));
    bytes other = contents("other");
    CHECK(copied == LENGTH && memcmp(buffer, other.start + START, LENGTH) == 0);
    free(other.start);
    CHECK(progress(&second).received_bytes < 1000000 && !progress(&first).waiting_for_turn);
    OK(tidecast_download_want(second.download, NULL, 0));

    OK(tidecast_download_set_priority(second.download, 1));
    AWAIT(progress(&first).waiting_for_turn && progress(&second).received_bytes > 2000000);
    CHECK(progress(&first).received_bytes + progress(&second).received_bytes < (seconds() - began) * SLOW / 8);
    OK(tidecast_client_set_cap(client, 0));
    finish(&first, TIDECAST_STATUS_OK, ""), finish(&second, TIDECAST_STATUS_OK, "");
    CHECK(same_files("large", "copy") && same_files("other", "copy-2"));
}

// Storage in memory, which fills up, and later loses a block.
typedef struct {
    bytes data;
    uint8_t *held;
    uint32_t block_length, opens, writes, room, confirms, finishes;
    int open_error, finish_error;
    pthread_t thread;
    tidecast_download *download;
} memory;

static int memory_open(void *context, const tidecast_title *title, uint8_t *held) {
    memory *it = context;
    tidecast_progress now = {.size = sizeof now};
    AWAIT((tidecast_download_progress(it->download, &now), now.waiting_for_storage));
    if (it->opens++ == 0) {
        it->data = (bytes){calloc(title->length, 1), title->length};
        it->held = calloc(title->blocks, 1);
        it->block_length = title->block_length;
    }
    memcpy(held, it->held, title->blocks);
    return it->open_error;
}

static int memory_write(void *context, uint64_t offset, const uint8_t *data, size_t length) {
    memory *it = context;
    CHECK(pthread_equal(it->thread, pthread_self()) && offset % it->block_length == 0);
    if (it->writes == it->room) return ENOSPC;
    CHECK(it->held[offset / it->block_length]++ == 0);
    memcpy(it->data.start + offset, data, length);
    it->writes++;
    return 0;
}

static int memory_confirm(void *context, int *again) {
    memory *it = context;
    if (it->confirms++ == 0) it->held[0] = 0, it->data.start[0] ^= 1, *again = 1;
    return 0;
}

static int memory_finish(void *context) {
    memory *it = context;
    it->finishes++;
    return it->finish_error;
}

static tidecast_status fill(memory *it, tidecast_storage *storage, tidecast_title *title) {
    it->download = download_of("small");
    tidecast_status status = tidecast_download_to_storage(it->download, storage, title);
    tidecast_download_free(it->download);
    return status;
}

static void own_storage(void) {
    memory it = {.room = 2, .open_error = EIO, .finish_error = EROFS, .thread = pthread_self()};
    // It has the size that a program built for version 0.2 gives.
    tidecast_storage storage = {offsetof(tidecast_storage, read), &it, memory_open, memory_write,
                                memory_confirm, memory_finish, NULL, NULL};
    tidecast_title title = {.size = sizeof title};
    FAILS(fill(&it, &storage, &title), STORAGE, "`open` failed: Input/output error");
    it.open_error = 0;
    FAILS(fill(&it, &storage, &title), DISK_FULL, "`write` failed");
    CHECK(it.writes == 2 && it.confirms == 0);
    it.room = UINT32_MAX;
    FAILS(fill(&it, &storage, &title), STORAGE, "`finish` failed");
    CHECK(it.opens == 4 && it.confirms == 2 && it.finishes == 1 && title.length == 0);
    storage.confirm = NULL, storage.finish = NULL;
    OK(fill(&it, &storage, &title));
    bytes small = contents("small");
    CHECK(it.writes == title.blocks + 1 && title.length == small.length);
    CHECK(memcmp(it.data.start, small.start, small.length) == 0);
    storage.write = NULL;
    INVALID(fill(&it, &storage, &title), "`write` is NULL");
    free(small.start), free(it.data.start), free(it.held);
}

static int memory_read(void *context, uint64_t offset, uint8_t *data, size_t length) {
    memcpy(data, ((memory *)context)->data.start + offset, length);
    return 0;
}

static void cancel_half_way(void *context, const tidecast_event *event) {
    if (event->received_bytes > 22000000) OK(tidecast_download_cancel(((memory *)context)->download));
}

// It holds the first third as blocks, and a first download leaves as much again as rows.
static void own_storage_with_scratch(void) {
    tidecast_title title = {.size = sizeof title};
    tidecast_download *question = download_of("large");
    OK(tidecast_download_look_up(question, &title));
    tidecast_download_free(question);
    memory it = {.room = UINT32_MAX, .thread = pthread_self(), .opens = 1, .block_length = title.block_length};
    it.data = contents("large"), it.held = calloc(title.blocks, 1);
    size_t kept = title.blocks / 3 * (size_t)title.block_length;
    memset(it.held, 1, title.blocks / 3), memset(it.data.start + kept, 0, title.length - kept);
    tidecast_storage storage = {sizeof storage, &it, memory_open, memory_write, NULL, NULL, memory_read, "copy.rows"};

    tidecast_options options = {sizeof options, "large", token, .on_event = cancel_half_way, .context = &it};
    OK(tidecast_client_set_cap(client, 5 * SLOW));
    OK(tidecast_download_new(client, &options, &it.download));
    FAILS(tidecast_download_to_storage(it.download, &storage, NULL), CANCELLED, "cancelled");
    tidecast_download_free(it.download);
    CHECK(access("copy.rows", F_OK) == 0);

    tidecast_progress last = {.size = sizeof last};
    OK(tidecast_download_to_storage(it.download = download_of("large"), &storage, NULL));
    OK(tidecast_download_progress(it.download, &last));
    tidecast_download_free(it.download);
    bytes large = contents("large");
    CHECK(memcmp(it.data.start, large.start, large.length) == 0 && access("copy.rows", F_OK) != 0);
    CHECK(last.multicast_bytes + last.unicast_bytes < 14000000);
    free(large.start), free(it.data.start), free(it.held);
}

// examples/own_loop.c runs a whole download on a receiver. This has the calls that it leaves out.
static void receiver_without_a_network(void) {
    bytes profile = contents("named.toml");
    tidecast_options options = {.size = sizeof options, .name = "small", .token = token, .on_event = note};
    tidecast_receiver *it;
    INVALID(tidecast_receiver_new((char *)profile.start, profile.length, &options, 0, &it), "`on_event`");
    options.on_event = NULL;
    OK(tidecast_receiver_new((char *)profile.start, profile.length, &options, 0, &it));
    free(profile.start);

    tidecast_action action = {0};
    INVALID(tidecast_receiver_poll(it, 0, &action), "sizeof");
    action.size = sizeof action;
    OK(tidecast_receiver_poll(it, 0, &action));
    CHECK(action.kind == TIDECAST_ACTION_KIND_RESOLVE && strcmp(action.host, "edge.example") == 0);
    tidecast_address edge = {{192, 0, 2, 1}, 0, action.address.port};
    INVALID(tidecast_receiver_add_edge(it, 0, &edge), "not 4 or 6");
    INVALID(tidecast_receiver_set_router(it, &edge), "not 4 or 6");
    OK(tidecast_receiver_set_router(it, NULL));
    edge.version = 4;
    OK(tidecast_receiver_add_edge(it, 0, &edge));
    do OK(tidecast_receiver_poll(it, 0, &action));
    while (action.kind == TIDECAST_ACTION_KIND_EVENT);
    CHECK(action.kind == TIDECAST_ACTION_KIND_SEND && action.length >= 1200);
    CHECK(memcmp(&action.address, &edge, sizeof edge) == 0 && edge.port == 4433);

    tidecast_decoder *decoder;
    uint8_t noise[1300] = {0x40};
    OK(tidecast_receiver_unicast(it, 1, &edge, noise, sizeof noise));
    OK(tidecast_receiver_multicast(it, 1, noise, sizeof noise));
    OK(tidecast_receiver_multicast(it, 1, NULL, 0));
    OK(tidecast_receiver_want(it, &(tidecast_range){0, UINT64_MAX}, 1));
    OK(tidecast_receiver_renew_token(it, 1, token));
    INVALID(tidecast_receiver_hold_block(it, 0), "after OPEN");
    INVALID(tidecast_receiver_decoded(it, 1, 0, 0), "awaits no decode");
    INVALID(tidecast_decoder_new(it, &decoder), "nothing to decode");
    INVALID(tidecast_decoder_add_row(NULL, noise, 1), "`decoder` is NULL");
    OK(tidecast_receiver_cancel(it, 2));
    tidecast_status status;
    while (!(status = tidecast_receiver_poll(it, 2, &action))) CHECK(action.kind == TIDECAST_ACTION_KIND_SEND);
    CHECK(status == TIDECAST_STATUS_CANCELLED);
    tidecast_receiver_free(it), tidecast_receiver_free(NULL), tidecast_decoder_free(NULL);
}

static void token_renewal(void) {
    char *brief = output_of("tidecast token --fleet fleet den --valid-for 8s");
    job it = {.options.token = brief, .next_token = token};
    OK(tidecast_client_set_cap(client, SLOW));
    start(&it, "large", "copy");
    AWAIT(it.events[TIDECAST_EVENT_KIND_TOKEN_EXPIRING]);
    CHECK(it.token_left > 0 && it.token_left <= 9000);
    AWAIT(it.reason == TIDECAST_STATUS_TOKEN_EXPIRED);
    OK(tidecast_client_set_cap(client, 0));
    finish(&it, TIDECAST_STATUS_OK, "");
    CHECK(same_files("large", "copy"));
    free(brief);
}

static void refuse(char *shown, tidecast_status status, const char *words) {
    job it = {.options.token = shown};
    finish(start(&it, "small", "copy"), status, words);
    free(shown);
}

static void refusals(void) {
    refuse(strdup(""), TIDECAST_STATUS_BAD_TOKEN, "does not accept");
    refuse(memset(calloc(100001, 1), 'a', 100000), TIDECAST_STATUS_BAD_TOKEN, "does not accept");
    refuse(output_of("tidecast token --fleet fleet den --title large"), TIDECAST_STATUS_NOT_ENTITLED, "title");
    refuse(output_of("tidecast revoke --fleet fleet thief >&2 && tidecast token --fleet fleet thief"),
           TIDECAST_STATUS_REVOKED, "revoked");

    job late = {0}, stranger = {0};
    start(&late, "late", "copy");
    AWAIT(late.reason == TIDECAST_STATUS_UNKNOWN_TITLE);
    free(output_of("tidecast publish --fleet fleet small --name late --release-in 1d"));
    AWAIT(late.reason == TIDECAST_STATUS_NOT_RELEASED);
    CHECK(system("tidecast withdraw --fleet fleet late") == 0);
    finish(&late, TIDECAST_STATUS_WITHDRAWN, "withdrawn");

    tidecast_client_free(client);
    OK(load("foreign/console.toml", &client));
    finish(start(&stranger, "small", "copy"), TIDECAST_STATUS_UNTRUSTED, "not the profile's fleet");
}

static void no_multicast(void) {
    job it = {0};
    tidecast_client_free(client);
    OK(load("wrong-interface.toml", &client));
    OK(tidecast_client_set_cap(client, SLOW));
    start(&it, "large", "copy");
    AWAIT(it.events[TIDECAST_EVENT_KIND_NO_MULTICAST]);
    OK(tidecast_client_set_cap(client, 0));
    tidecast_progress last = finish(&it, TIDECAST_STATUS_OK, "");
    CHECK(last.multicast_bytes == 0 && last.unicast_bytes >= last.total_bytes && same_files("large", "copy"));
}

static void discard_each(void *count, const tidecast_paused *paused) {
    CHECK(strcmp(paused->path, "./copy") == 0 && paused->length > 0 && paused->disk_bytes > 0);
    OK(tidecast_paused_discard(paused->path));
    ++*(int *)count;
}

static void paused_downloads(void) {
    int count = 0;
    CHECK(system("tidecast get --fleet fleet large -o copy --max-rate 8Mbit & "
                 "until grep -qs tidecast copy.resume; do sleep 0.1; done; kill $!; wait") == 0);
    tidecast_file *file = NULL;
    OK(tidecast_file_open("copy", &file));
    FAILS(tidecast_paused_discard("copy"), IN_USE, "another download");
    tidecast_file_free(file);
    OK(tidecast_paused_list(".", discard_each, &count));
    CHECK(count == 1 && access("copy.partial", F_OK) != 0);
    FAILS(tidecast_paused_discard("large"), STORAGE, "no paused download");
    INVALID(tidecast_paused_list(NULL, NULL, NULL), "each");
}

static tidecast_download *pinned_to(const char *name, const uint8_t *hash) {
    tidecast_options options = {.size = sizeof options, .name = name, .token = token, .expected_hash = hash};
    tidecast_download *download = NULL;
    OK(tidecast_download_new(client, &options, &download));
    return download;
}

static tidecast_download *of_product(const char *name, const char *product) {
    tidecast_options options = {.size = sizeof options, .name = name, .token = token, .product = product};
    tidecast_download *download = NULL;
    OK(tidecast_download_new(client, &options, &download));
    return download;
}

// Frees the download, and returns how far it came.
static tidecast_progress last_of(tidecast_download *download) {
    tidecast_progress last = {.size = sizeof last};
    OK(tidecast_download_progress(download, &last));
    tidecast_download_free(download);
    return last;
}

static void *install_until_cancelled(void *download) {
    FAILS(tidecast_download_to_folder(download, "game", NULL), CANCELLED, "cancelled");
    return NULL;
}

static void count_kept(void *count, const char *path, const char *kept_as) {
    *(int *)count += strcmp(path, "small") == 0 && strcmp(kept_as, "small.yours-1") == 0;
}

static void folders(void) {
    CHECK(system("mkdir build && cp large small build && tidecast publish --fleet fleet build --name game-1 --product game && "
                 "cat small large >build/large && tidecast publish --fleet fleet build --name game-2 --product game --preload") == 0);
    tidecast_download *it = download_of("game-1");
    tidecast_progress now = {.size = sizeof now};
    pthread_t thread;
    INVALID(tidecast_download_to_folder(it, NULL, NULL), "path");
    OK(tidecast_download_set_cap(it, SLOW));
    CHECK(pthread_create(&thread, NULL, install_until_cancelled, it) == 0);
    AWAIT((tidecast_download_progress(it, &now), now.multicast_bytes + now.unicast_bytes > 1000000));
    OK(tidecast_download_cancel(it));
    CHECK(pthread_join(thread, NULL) == 0 && last_of(it).received_bytes < 30000000);

    uint8_t hash[32];
    OK(tidecast_download_to_folder(it = download_of("game-1"), "game", hash));
    now = last_of(it);
    CHECK(now.stage == TIDECAST_STAGE_FINISHING && now.stage_total_bytes == 31000001);
    OK(tidecast_download_preload(it = download_of("game-2"), "game", NULL));
    CHECK(last_of(it).unicast_bytes > 0 && same_files("large", "game/large"));
    CHECK(system("tidecast branch set --fleet fleet live game-2") == 0);
    FAILS(tidecast_download_to_folder(it = pinned_to("game-2", hash), "game", NULL), UNEXPECTED_HASH, "expected");
    tidecast_download_free(it);
    FAILS(tidecast_download_to_folder(it = download_of("small"), "game", NULL), NOT_A_BUILD, "single file");
    tidecast_download_free(it);
    OK(tidecast_download_to_folder(it = download_of("live"), "game", NULL));
    now = last_of(it);
    CHECK(now.multicast_bytes + now.unicast_bytes < 100000 && system("diff -r -x .tidecast build game") == 0);
    int kept = 0;
    CHECK(system("echo saved >game/small") == 0);
    OK(tidecast_download_to_folder(it = download_of("live"), "game", NULL));
    OK(tidecast_download_replaced(it, count_kept, &kept));
    CHECK(kept == 1 && system("grep -qx saved game/small.yours-1") == 0);
    tidecast_download_free(it);

    FAILS(tidecast_download_to_folder(it = of_product("live", "hawk"), "game", NULL), UNEXPECTED_PRODUCT, "is game");
    tidecast_download_free(it);
    CHECK(system("rm -r game/.tidecast && echo later >game/small") == 0);
    FAILS(tidecast_download_to_folder(it = download_of("live"), "game", NULL), ANOTHER_GAME, "no record");
    tidecast_download_free(it);
    OK(tidecast_download_to_folder(it = of_product("live", "game"), "game", NULL));
    CHECK(same_files("small", "game/small") && system("grep -qx later game/small.yours-2") == 0);
    tidecast_download_free(it);
    CHECK(system("tidecast withdraw --fleet fleet game-1 && tidecast withdraw --fleet fleet game-2") == 0);
}

static void count_left(void *count, const char *path) {
    *(int *)count += strcmp(path, "settings") == 0;
}

static void quick_updates(void) {
    CHECK(system("mkdir fix && cp small fix && echo quiet >fix/settings && for v in 1 2; do echo $v >fix/code && "
                 "tidecast publish --fleet fleet fix --name fix-$v --product fix || exit; done") == 0);
    tidecast_download *it = download_of("fix-1");
    OK(tidecast_download_to_folder(it, "fixed", NULL));
    CHECK(last_of(it).verified == 1 && system("echo loud >fixed/settings") == 0);
    tidecast_plan plan = {.size = sizeof plan};
    INVALID(tidecast_download_plan(it = download_of("fix-2"), "fixed", NULL), "plan");
    OK(tidecast_download_plan(it, "fixed", &plan));
    CHECK(plan.need == TIDECAST_NEED_UPDATE && plan.patches == 1 && plan.changed_bytes == 2 && plan.download_bytes < 1000);
    CHECK(last_of(it).fraction == 0 && system("grep -qx 1 fixed/code") == 0);
    int left = 0;
    OK(tidecast_download_to_folder(it = pinned_to("fix-2", plan.hash), "fixed", NULL));
    tidecast_progress now = {.size = sizeof now};
    OK(tidecast_download_progress(it, &now));
    CHECK(now.fraction == 1 && now.seconds_left == 0);
    OK(tidecast_download_left(it, count_left, &left));
    CHECK(left == 1 && last_of(it).verified == 0 && system("grep -qx 2 fixed/code && grep -qx loud fixed/settings") == 0);
    tidecast_options options = {.size = sizeof options, .name = "fix-1", .token = token, .full_check = 1};
    OK(tidecast_download_new(client, &options, &it));
    OK(tidecast_download_to_folder(it, "fixed", NULL));
    CHECK(last_of(it).verified == 1 && system("grep -qx quiet fixed/settings && grep -qx loud fixed/settings.yours-1") == 0);
    CHECK(system("tidecast withdraw --fleet fleet fix-1 && tidecast withdraw --fleet fleet fix-2") == 0);
}

static void count_pieces(void *count, const char *path, const char *pieces) {
    *(int *)count += strcmp(path, "pack") == 0 && strcmp(pieces, "pack.yours-1.pieces") == 0;
}

static void kept_pieces(void) {
    CHECK(system("mkdir long && yes | head -c 70M >long/pack && tidecast publish --fleet fleet long --name long-1 --product long && "
                 "yes no | head -c 70M >long/pack && tidecast publish --fleet fleet long --name long-2 --product long") == 0);
    tidecast_download *it = download_of("long-1");
    OK(tidecast_download_to_folder(it, "modded", NULL));
    tidecast_download_free(it);
    CHECK(system("echo mod | dd of=modded/pack bs=1M seek=9 conv=notrunc status=none && cp modded/pack own") == 0);
    int kept = 0;
    OK(tidecast_download_to_folder(it = download_of("long-2"), "modded", NULL));
    OK(tidecast_download_kept_pieces(it, count_pieces, &kept));
    tidecast_download_free(it);
    CHECK(kept == 1 && same_files("long/pack", "modded/pack"));
    INVALID(tidecast_put_back("modded", NULL, 0), "pieces");
    FAILS(tidecast_put_back("modded", "pack.yours-1.pieces", 0), NEEDS_BUILD, "long-1");
    OK(tidecast_download_to_folder(it = download_of("long-1"), "modded", NULL));
    tidecast_download_free(it);
    OK(tidecast_put_back("modded", "pack.yours-1.pieces", 0));
    CHECK(same_files("own", "modded/pack") && system("rm -r long modded own") == 0);
    CHECK(system("tidecast withdraw --fleet fleet long-1 && tidecast withdraw --fleet fleet long-2") == 0);
}

static void repair_in_place(void) {
    CHECK(system("cp large copy && echo rot | dd of=copy bs=1M seek=9 conv=notrunc status=none") == 0);
    tidecast_download *it = download_of("large");
    FAILS(tidecast_download_in_place(it, "absent", NULL), STORAGE, "No such file");
    OK(tidecast_download_in_place(it, "copy", NULL));
    tidecast_progress last = last_of(it);
    CHECK(last.multicast_bytes + last.unicast_bytes < 4000000 && same_files("large", "copy"));
}

static void note_provider(void *name, const tidecast_event *event) {
    if (event->kind == TIDECAST_EVENT_KIND_SUPPLIER) snprintf(name, 20, "%s", event->provider);
}

static tidecast_status launch(tidecast_client *launcher, char *provider) {
    tidecast_download *it;
    tidecast_options options = {.size = sizeof options, .name = "tool", .on_event = note_provider, .context = provider};
    OK(tidecast_download_new(launcher, &options, &it));
    tidecast_title title = {.size = sizeof title};
    INVALID(tidecast_download_look_up(it, &title), "only folders");
    tidecast_status status = tidecast_download_to_folder(it, "installed", NULL);
    tidecast_download_free(it);
    return status;
}

static void launchers(void) {
    CHECK(system("mkdir tool && cp small tool && tidecast publish --fleet fleet tool --name tool --product tool && "
                 "tidecast network profile --fleet fleet --prefix 192.0.2.0/24 >provider.toml") == 0);
    tidecast_client *launcher;
    const char *keys[] = {"no key", NULL}, *headers[] = {"Authorization: Bearer x", NULL};
    tidecast_launcher settings = {.size = sizeof settings, .mirror_url = "https://127.0.0.1:1", .mirror_keys = keys};
    INVALID(tidecast_client_new_launcher(&settings, &launcher), "mirror_keys");
    settings.mirror_keys = NULL;
    char provider[20] = "";
    OK(tidecast_client_new_launcher(&settings, &launcher));
    FAILS(launch(launcher, provider), BAD_MIRROR, "hash");
    tidecast_client_free(launcher);
    settings.trust_mirror = 1;
    OK(tidecast_client_new_launcher(&settings, &launcher));
    OK(tidecast_client_renew_mirror(launcher, "https://127.0.0.1:2", headers));
    INVALID(tidecast_client_renew_mirror(launcher, "https://127.0.0.1:2", keys), "NAME: VALUE");
    INVALID(tidecast_client_set_addresses(launcher, keys), "addresses");
    INVALID(tidecast_client_set_addresses(client, NULL), "new_launcher");
    INVALID(tidecast_client_renew_token(launcher, "east", token), "not been added");

    bytes profile = contents("provider.toml");
    OK(tidecast_client_add_provider(launcher, "east", (char *)profile.start, profile.length, "stale"));
    OK(tidecast_client_renew_token(launcher, "east", token));
    OK(tidecast_client_set_addresses(launcher, (const char *[]){"2001:db8::1", "192.0.2.1", NULL}));
    OK(launch(launcher, provider));
    CHECK(strcmp(provider, "east") == 0 && same_files("small", "installed/small"));
    CHECK(system("rm -r tool installed && tidecast withdraw --fleet fleet tool") == 0);
    tidecast_client_free(launcher);
    free(profile.start);
}

int main(void) {
#define CASE(name) {#name, name}
    struct { const char *name; void (*run)(void); } cases[] = {
        CASE(bad_arguments), CASE(pinned_hash), CASE(pause_cancel_and_resume), CASE(several_titles),
        CASE(own_storage), CASE(token_renewal), CASE(refusals), CASE(no_multicast), CASE(empty_title),
        CASE(hotfix), CASE(own_storage_with_scratch), CASE(receiver_without_a_network), CASE(paused_downloads),
        CASE(folders), CASE(quick_updates), CASE(kept_pieces), CASE(repair_in_place), CASE(launchers),
    };
    token = output_of("cat token");
    for (size_t at = 0; at < sizeof cases / sizeof *cases; at++) {
        // A run that never returns must fail too.
        alarm(300);
        CHECK(system("rm -f copy*") == 0);
        OK(load("fleet/console.toml", &client));
        cases[at].run();
        tidecast_client_free(client);
        fprintf(stderr, "test %s ... ok\n", cases[at].name);
    }
    tidecast_flush_reports();
    free(token);
}
