// Downloads a title with the program's own sockets, thread, clock and files, on POSIX or Windows.
//
//     own_loop PROFILE TOKEN_FILE NAME FILE [MEGABITS_A_SECOND]
//
// Rows wait in a file for each generation, from which a later run resumes. To stay short, it speaks
// only IPv4, and does not record which blocks it has, so it fetches those again.

#define _FILE_OFFSET_BITS 64
#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
#define close closesocket
#define MSG_NOSIGNAL 0
#define stop_blocking(socket) ioctlsocket(socket, FIONBIO, &(u_long){1})
#else
#define _DEFAULT_SOURCE
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/select.h>
#include <unistd.h>
#define stop_blocking(socket) fcntl(socket, F_SETFL, O_NONBLOCK)
typedef int SOCKET;
#endif

#include <tidecast.h>

#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { MAX_GROUPS = 40, MAX_SOURCES = 16, MAX_CONNECTIONS = 8, MAX_ROW = 16409 };

static tidecast_receiver *receiver;
static tidecast_title title;
static const char *path;

static void check(tidecast_status status) {
    if (status == TIDECAST_STATUS_OK) return;
    fprintf(stderr, "error %d: %s\n", (int)status, tidecast_last_error());
    exit(1);
}

static void require(int has_worked, const char *what) {
    if (has_worked) return;
    perror(what);
    exit(1);
}

static uint64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (uint64_t)time.tv_sec * 1000000 + (uint64_t)time.tv_nsec / 1000;
}

// Storage. Both threads use the title's file and its list of blocks, so those have a lock.

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static FILE *file;
static uint8_t *held;

static void write_block(void *context, uint64_t offset, const uint8_t *bytes, size_t length) {
    (void)context;
    pthread_mutex_lock(&lock);
    require(fseeko(file, offset, SEEK_SET) == 0 && fwrite(bytes, 1, length, file) == length, path);
    held[offset / title.block_length] = 1;
    pthread_mutex_unlock(&lock);
}

// Returns the block's length, or 0 if it is not held.
static size_t read_block(uint32_t block, uint8_t *bytes) {
    pthread_mutex_lock(&lock);
    int can_read = held[block] && fseeko(file, (uint64_t)block * title.block_length, SEEK_SET) == 0;
    size_t length = can_read ? fread(bytes, 1, title.block_length, file) : 0;
    pthread_mutex_unlock(&lock);
    return length;
}

typedef struct { char text[4096]; } name;

static name rows_of(uint32_t generation) {
    name rows;
    snprintf(rows.text, sizeof rows.text, "%s.rows-%u", path, (unsigned)generation);
    return rows;
}

// Every slot has one length, so a row that a crash has cut short costs no other.
typedef struct { uint16_t length; uint8_t bytes[MAX_ROW + 1]; } slot;

static void keep_row(uint32_t generation, const uint8_t *bytes, size_t length) {
    slot row = {.length = (uint16_t)length};
    memcpy(row.bytes, bytes, length);
    name rows_path = rows_of(generation);
    FILE *rows = fopen(rows_path.text, "r+b");
    rows = rows ? rows : fopen(rows_path.text, "wb");
    require(rows && fseek(rows, 0, SEEK_END) == 0, rows_path.text);
    require(fseek(rows, -(ftell(rows) % (long)sizeof row), SEEK_END) == 0, rows_path.text);
    require(fwrite(&row, sizeof row, 1, rows) == 1 && fclose(rows) == 0, rows_path.text);
}

// Gives a generation's rows to `decoder`, or without one to the receiver.
static void pass_rows(uint32_t generation, tidecast_decoder *decoder) {
    FILE *rows = fopen(rows_of(generation).text, "rb");
    for (slot row; rows && fread(&row, sizeof row, 1, rows) == 1;) {
        size_t length = row.length <= MAX_ROW ? row.length : 0;
        check(decoder ? tidecast_decoder_add_row(decoder, row.bytes, length)
                      : tidecast_receiver_hold_row(receiver, row.bytes, length));
    }
    if (rows) fclose(rows);
}

// Decoding, one generation at a time, on a second thread.

static struct {
    tidecast_decoder *decoder;
    uint8_t *is_waiting;
    uint32_t generations, generation, outcome;
    pthread_t thread;
    int is_running;
    atomic_int has_ended;
} decode;

static void *run_decode(void *unused) {
    const uint32_t *blocks;
    size_t count, length;
    uint8_t *bytes = malloc(title.block_length);
    require(bytes != NULL, "malloc");
    check(tidecast_decoder_start(decode.decoder, decode.generation, &blocks, &count));
    for (size_t at = 0; at < count; at++)
        if ((length = read_block(blocks[at], bytes)) > 0)
            check(tidecast_decoder_add_block(decode.decoder, blocks[at], bytes, length));
    free(bytes);
    pass_rows(decode.generation, decode.decoder);
    check(tidecast_decoder_finish(decode.decoder, write_block, NULL, &decode.outcome));
    decode.has_ended = 1;
    return unused;
}

static void tend_decode(void) {
    if (decode.is_running && decode.has_ended) {
        pthread_join(decode.thread, NULL);
        decode.is_running = decode.has_ended = 0;
        check(tidecast_receiver_decoded(receiver, now(), decode.generation, decode.outcome));
    }
    uint8_t *next = decode.is_waiting ? memchr(decode.is_waiting, 1, decode.generations) : NULL;
    if (decode.is_running || !next) return;
    if (!decode.decoder) check(tidecast_decoder_new(receiver, &decode.decoder));
    *next = 0, decode.generation = (uint32_t)(next - decode.is_waiting), decode.is_running = 1;
    require(pthread_create(&decode.thread, NULL, run_decode, NULL) == 0, "pthread_create");
}

// The network: one socket for the edges, and one for each group.

static SOCKET unicast;
static struct in_addr interface_address;
static struct group {
    tidecast_address address, sources[MAX_SOURCES];
    size_t source_count;
    SOCKET socket;
} groups[MAX_GROUPS];
static size_t group_count;

static struct sockaddr_in to_system(const tidecast_address *address) {
    struct sockaddr_in system = {.sin_family = AF_INET, .sin_port = htons(address->port)};
    memcpy(&system.sin_addr, address->bytes, 4);
    return system;
}

static tidecast_address from_system(const struct sockaddr_in *system) {
    tidecast_address address = {.version = 4, .port = ntohs(system->sin_port)};
    memcpy(address.bytes, &system->sin_addr, 4);
    return address;
}

static SOCKET open_socket(struct sockaddr_in address) {
    SOCKET opened = socket(AF_INET, SOCK_DGRAM, 0);
    int shared = address.sin_port != 0, buffer = 4 << 20;
    setsockopt(opened, SOL_SOCKET, SO_REUSEADDR, (char *)&shared, sizeof shared);
    setsockopt(opened, SOL_SOCKET, SO_RCVBUF, (char *)&buffer, sizeof buffer);
#ifdef _WIN32
    // Windows binds no socket to a group, and gives a socket only the groups that it has joined.
    address.sin_addr.s_addr = INADDR_ANY;
#endif
    require(bind(opened, (struct sockaddr *)&address, sizeof address) == 0, "bind");
    return opened;
}

// Groups are joined on the interface that leads to the edges.
static void find_interface(struct sockaddr_in edge) {
    SOCKET probe = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in own;
    socklen_t length = sizeof own;
    if (connect(probe, (struct sockaddr *)&edge, sizeof edge) == 0 &&
        getsockname(probe, (struct sockaddr *)&own, &length) == 0)
        interface_address = own.sin_addr;
    close(probe);
}

static void set_source(struct group *group, const tidecast_address *source, int option) {
    struct ip_mreq_source membership = {
        .imr_multiaddr = to_system(&group->address).sin_addr,
        .imr_sourceaddr = to_system(source).sin_addr,
        .imr_interface = interface_address,
    };
    setsockopt(group->socket, IPPROTO_IP, option, (char *)&membership, sizeof membership);
}

static int is_among(const tidecast_address *address, const tidecast_address *list, size_t count) {
    while (count-- > 0)
        if (memcmp(address, list + count, sizeof *address) == 0) return 1;
    return 0;
}

// Gives a group these sources. With none, it is left.
static void set_group(const tidecast_address *address, const tidecast_address *sources, size_t count) {
    struct group *group = groups;
    while (group < groups + group_count && !is_among(address, &group->address, 1)) group++;
    if (group == groups + group_count) {
        if (count == 0 || address->version != 4 || group_count == MAX_GROUPS) return;
        groups[group_count++] = (struct group){.address = *address, .socket = open_socket(to_system(address))};
    }
    if (count == 0) {
        close(group->socket);
        *group = groups[--group_count];
        return;
    }
    count = count < MAX_SOURCES ? count : MAX_SOURCES;
    for (size_t at = 0; at < count; at++)
        if (!is_among(sources + at, group->sources, group->source_count))
            set_source(group, sources + at, IP_ADD_SOURCE_MEMBERSHIP);
    for (size_t at = 0; at < group->source_count; at++)
        if (!is_among(group->sources + at, sources, count))
            set_source(group, group->sources + at, IP_DROP_SOURCE_MEMBERSHIP);
    memcpy(group->sources, sources, count * sizeof *sources);
    group->source_count = count;
}

static void resolve(const char *host, uint16_t port) {
    struct addrinfo wanted = {.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM}, *found;
    if (getaddrinfo(host, NULL, &wanted, &found) != 0) return;
    for (struct addrinfo *one = found; one; one = one->ai_next) {
        tidecast_address edge = from_system((struct sockaddr_in *)one->ai_addr);
        edge.port = port;
        check(tidecast_receiver_add_edge(receiver, now(), &edge));
    }
    freeaddrinfo(found);
}

// TCP, for relays and for a home that blocks UDP.

static struct connection {
    uint32_t number;
    SOCKET socket;
    int is_connected;
} connections[MAX_CONNECTIONS];
static size_t connection_count;

static void end_connection(uint32_t number) {
    check(tidecast_receiver_tcp_received(receiver, now(), number, NULL, 0));
}

static void act_on_connection(const tidecast_action *action) {
    struct connection *it = connections;
    while (it < connections + connection_count && it->number != action->connection) it++;
    if (action->kind == TIDECAST_ACTION_KIND_TCP_CONNECT && action->address.version == 4 &&
        connection_count < MAX_CONNECTIONS) {
        struct sockaddr_in to = to_system(&action->address);
        connections[connection_count++] = (struct connection){action->connection, socket(AF_INET, SOCK_STREAM, 0), 0};
        setsockopt(it->socket, IPPROTO_TCP, TCP_NODELAY, (char *)&(int){1}, sizeof(int));
        stop_blocking(it->socket);
        // A failure shows at the first send or read.
        (void)connect(it->socket, (struct sockaddr *)&to, sizeof to);
    } else if (it == connections + connection_count) {
        end_connection(action->connection);
    } else if (action->kind == TIDECAST_ACTION_KIND_TCP_CLOSE) {
        close(it->socket);
        *it = connections[--connection_count];
    } else if (send(it->socket, (const char *)action->bytes, (int)action->length, MSG_NOSIGNAL) != (int)action->length) {
        end_connection(it->number);
    }
}

static void serve_connection(struct connection *it, fd_set *readable, fd_set *writable) {
    static uint8_t bytes[1 << 16];
    if (FD_ISSET(it->socket, writable)) {
        it->is_connected = 1;
        check(tidecast_receiver_tcp_connected(receiver, it->number));
    }
    if (!FD_ISSET(it->socket, readable)) return;
    long length = recv(it->socket, (char *)bytes, sizeof bytes, 0);
    check(tidecast_receiver_tcp_received(receiver, now(), it->number, bytes, length > 0 ? (size_t)length : 0));
}

// Waits up to `wait` microseconds, reads once from each socket that is ready, and says if any was.
static int receive(uint64_t wait) {
    fd_set ready, connected;
    FD_ZERO(&ready);
    FD_ZERO(&connected);
    FD_SET(unicast, &ready);
    for (size_t at = 0; at < group_count; at++) FD_SET(groups[at].socket, &ready);
    for (size_t at = 0; at < connection_count; at++)
        FD_SET(connections[at].socket, connections[at].is_connected ? &ready : &connected);
    if (select(FD_SETSIZE, &ready, &connected, NULL, &(struct timeval){0, (long)wait}) <= 0) return 0;
    for (size_t at = 0; at < connection_count; at++) serve_connection(connections + at, &ready, &connected);

    uint8_t bytes[2048];
    long length;
    struct sockaddr_in from;
    socklen_t from_length = sizeof from;
    if (FD_ISSET(unicast, &ready) &&
        (length = recvfrom(unicast, (char *)bytes, sizeof bytes, 0, (struct sockaddr *)&from, &from_length)) > 0) {
        tidecast_address edge = from_system(&from);
        check(tidecast_receiver_unicast(receiver, now(), &edge, bytes, (size_t)length));
    }
    for (size_t at = 0; at < group_count; at++)
        if (FD_ISSET(groups[at].socket, &ready) && (length = recv(groups[at].socket, (char *)bytes, sizeof bytes, 0)) > 0)
            check(tidecast_receiver_multicast(receiver, now(), bytes, (size_t)length));
    return 1;
}

static void wait_until(uint64_t until) {
    // A real program would have the decoding thread wake this one.
    uint64_t at = now(), longest = decode.is_running ? 2000 : 500000;
    uint64_t wait = until <= at ? 0 : until - at < longest ? until - at : longest;
    for (int round = 0; round < 32 && receive(round == 0 ? wait : 0); round++) continue;
    tend_decode();
}

static void open_title(const tidecast_title *known, uint32_t generations) {
    title = *known, decode.generations = generations;
    held = calloc(title.blocks + 1, 1), decode.is_waiting = calloc(generations + 1, 1);
    require(held && decode.is_waiting && (file = fopen(path, "w+b")), path);
    for (uint32_t generation = 0; generation < generations; generation++) pass_rows(generation, NULL);
}

static void act(const tidecast_action *action) {
    struct sockaddr_in to = to_system(&action->address);
    switch (action->kind) {
    case TIDECAST_ACTION_KIND_WAIT: wait_until(action->until); break;
    case TIDECAST_ACTION_KIND_SEND:
        if (action->address.version != 4) break;
        if (interface_address.s_addr == INADDR_ANY) find_interface(to);
        sendto(unicast, (const char *)action->bytes, (int)action->length, 0, (struct sockaddr *)&to, sizeof to);
        break;
    case TIDECAST_ACTION_KIND_TCP_CONNECT:
    case TIDECAST_ACTION_KIND_TCP_SEND:
    case TIDECAST_ACTION_KIND_TCP_CLOSE: act_on_connection(action); break;
    case TIDECAST_ACTION_KIND_RESOLVE: resolve(action->host, action->address.port); break;
    case TIDECAST_ACTION_KIND_JOIN: set_group(&action->address, action->sources, action->length); break;
    case TIDECAST_ACTION_KIND_LEAVE: set_group(&action->address, NULL, 0); break;
    case TIDECAST_ACTION_KIND_OPEN: open_title(action->title, action->generation); break;
    case TIDECAST_ACTION_KIND_WRITE: write_block(NULL, action->offset, action->bytes, action->length); break;
    case TIDECAST_ACTION_KIND_KEEP_ROW: keep_row(action->generation, action->bytes, action->length); break;
    case TIDECAST_ACTION_KIND_DECODE: decode.is_waiting[action->generation] = 1, tend_decode(); break;
    case TIDECAST_ACTION_KIND_DISCARD_ROWS: remove(rows_of(action->generation).text); break;
    case TIDECAST_ACTION_KIND_EVENT:
        if (*action->event->message) fprintf(stderr, "%s\n", action->event->message);
        break;
    default: break;
    }
}

static size_t read_text(const char *from, char *text, size_t room) {
    FILE *source = fopen(from, "rb");
    require(source != NULL, from);
    size_t length = fread(text, 1, room - 1, source);
    text[length] = 0;
    fclose(source);
    return length;
}

int main(int count, char **arguments) {
    if (count != 5 && count != 6) {
        fputs("usage: own_loop PROFILE TOKEN_FILE NAME FILE [MEGABITS_A_SECOND]\n", stderr);
        return 2;
    }
#ifdef _WIN32
    WSAStartup(MAKEWORD(2, 2), &(WSADATA){0});
#endif
    static char profile[1 << 16], token[1 << 14];
    size_t profile_length = read_text(arguments[1], profile, sizeof profile);
    read_text(arguments[2], token, sizeof token);
    path = arguments[4];
    tidecast_options options = {.size = sizeof options, .name = arguments[3], .token = token};
    check(tidecast_receiver_new(profile, profile_length, &options, now(), &receiver));
    check(tidecast_receiver_allow_tcp(receiver));
    check(tidecast_receiver_restrain(receiver, count == 6 ? 1000000 * strtoull(arguments[5], NULL, 10) : 0, 0));
    unicast = open_socket((struct sockaddr_in){.sin_family = AF_INET});

    tidecast_action action = {.size = sizeof action};
    do {
        check(tidecast_receiver_poll(receiver, now(), &action));
        act(&action);
    } while (action.kind != TIDECAST_ACTION_KIND_DONE);
    require(fclose(file) == 0, path);

    tidecast_progress progress = {.size = sizeof progress};
    check(tidecast_receiver_progress(receiver, &progress));
    fprintf(stderr, "%llu by multicast, %llu by unicast\n", (unsigned long long)progress.multicast_bytes,
            (unsigned long long)progress.unicast_bytes);
    for (int at = 0; at < 32; at++) printf("%02x", title.hash[at]);
    printf("  %s\n", path);
    tidecast_decoder_free(decode.decoder), tidecast_receiver_free(receiver);
    free(held), free(decode.is_waiting);
    return 0;
}
