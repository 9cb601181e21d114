// Downloads titles from a Tidecast fleet. The manual is c-library.md.
//
// Systems    The calls for a receiver and a decoder work on any system. Those for a client, a download
//            and a file need Linux.
// Errors     A call that can fail returns a status, and tidecast_last_error() has the message.
// Pointers   None may be NULL unless its comment says so. Text is UTF-8, and ends in a zero byte.
// Ownership  Arguments are copied, apart from callbacks and their contexts. What a callback is given
//            lasts until it returns. Free each handle once, in any order, when no call is using it.
// Threads    A receiver or decoder takes one call at a time. Otherwise any thread may make any call, at
//            the same time as others. Callbacks but `read` run on the thread that made the call. They
//            may call the library, and must not throw or longjmp.
// Structs    Fill a struct with zeros, and set its `size` to its sizeof. Later versions add fields,
//            statuses and kinds of event, so expect values that this header does not have.

#ifndef TIDECAST_H
#define TIDECAST_H

// Generated from the Rust source: UPDATE_HEADER=1 cargo test -p tidecast-c

#include <stddef.h>
#include <stdint.h>

// How a call ended, or why an edge refused. The numbers never change.
enum tidecast_status
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
    // It succeeded.
    TIDECAST_STATUS_OK = 0,
    // A NULL pointer, text that is not UTF-8, or a bad name, range or `size`.
    TIDECAST_STATUS_INVALID_ARGUMENT = 1,
    // The download has already been run, or another program is using the file or the folder.
    TIDECAST_STATUS_IN_USE = 2,
    // The profile can't be used.
    TIDECAST_STATUS_BAD_PROFILE = 3,
    // A bug in the library. Free the download and its file. New ones can resume.
    TIDECAST_STATUS_INTERNAL = 4,
    // `tidecast_download_cancel` was called.
    TIDECAST_STATUS_CANCELLED = 5,
    // The title does not have `expected_hash`. Nothing was stored.
    TIDECAST_STATUS_UNEXPECTED_HASH = 6,
    // The storage has no room.
    TIDECAST_STATUS_DISK_FULL = 7,
    // The storage failed in another way.
    TIDECAST_STATUS_STORAGE = 8,
    // The system refused a socket or a thread.
    TIDECAST_STATUS_NETWORK = 9,
    // The edges have no certificate from the profile's authority.
    TIDECAST_STATUS_UNTRUSTED = 10,
    // The edges speak another version of the protocol.
    TIDECAST_STATUS_INCOMPATIBLE = 11,
    // A folder was asked for, and the title is a single file.
    TIDECAST_STATUS_NOT_A_BUILD = 12,
    // The build is malformed, or has an entry that no build may have.
    TIDECAST_STATUS_BAD_BUILD = 13,
    // The build needs a path at which the player keeps something else.
    TIDECAST_STATUS_IN_THE_WAY = 14,
    // The folder holds another product, or files of which nothing says that they are this one. See the options
    // `product` and `replace`.
    TIDECAST_STATUS_ANOTHER_GAME = 15,
    // The process has too little memory left for a download. A new one resumes once there is more.
    TIDECAST_STATUS_NO_MEMORY = 16,
    // Kept pieces are of another version of their file. The message names the build to install first.
    TIDECAST_STATUS_NEEDS_BUILD = 17,
    // The build is not of the option `product`.
    TIDECAST_STATUS_UNEXPECTED_PRODUCT = 18,
    // The mirror can't be used as it was given, or nothing says which of its builds is the right one.
    TIDECAST_STATUS_BAD_MIRROR = 19,
    // The mirror denies access, so call `tidecast_client_renew_mirror`. Only an event has this.
    TIDECAST_STATUS_MIRROR_DENIED = 20,
    // The fleet refused, for a reason that has no status of its own, such as a full edge.
    TIDECAST_STATUS_REFUSED = 100,
    // The token is malformed, or no key that the fleet trusts has signed it.
    TIDECAST_STATUS_BAD_TOKEN = 101,
    // The token has expired.
    TIDECAST_STATUS_TOKEN_EXPIRED = 102,
    // The token's time has not come. Only an event has this.
    TIDECAST_STATUS_TOKEN_NOT_YET_VALID = 103,
    // The token is for other titles.
    TIDECAST_STATUS_NOT_ENTITLED = 104,
    // The operator has locked this console out.
    TIDECAST_STATUS_REVOKED = 105,
    // No title has this name yet. Only an event has this.
    TIDECAST_STATUS_UNKNOWN_TITLE = 106,
    // The title's release time has not come. Only an event has this.
    TIDECAST_STATUS_NOT_RELEASED = 107,
    // The operator took the title down.
    TIDECAST_STATUS_WITHDRAWN = 108,
    // No edge has a good copy of the title.
    TIDECAST_STATUS_LOST = 109,
    // The name has come to stand for other bytes. A new download fetches those.
    TIDECAST_STATUS_REPLACED = 110,
    // The console is outside the network that the fleet serves.
    TIDECAST_STATUS_OUTSIDER = 111,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum tidecast_status tidecast_status;
#else
typedef int32_t tidecast_status;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What a download to a folder is doing. With several patches, it goes through these for each.
enum tidecast_stage
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
    // Waiting for bytes to arrive.
    TIDECAST_STAGE_DOWNLOADING = 0,
    // Reading what the folder has.
    TIDECAST_STAGE_CHECKING = 1,
    // Making the new bytes.
    TIDECAST_STAGE_APPLYING = 2,
    // Putting files in their places, and reading them back.
    TIDECAST_STAGE_FINISHING = 3,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum tidecast_stage tidecast_stage;
#else
typedef uint32_t tidecast_stage;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The kinds of event. The numbers never change.
enum tidecast_event_kind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
    // The title became known, or more of it arrived or was proven: see the counts of bytes.
    TIDECAST_EVENT_KIND_PROGRESS = 0,
    // An edge turned the console away for `reason`, and may have asked it to wait `milliseconds`.
    TIDECAST_EVENT_KIND_REFUSED = 1,
    // Nothing has come for a few seconds. This holds until the next progress or refusal. It has a `reason` only if a
    // mirror denies access.
    TIDECAST_EVENT_KIND_WAITING = 2,
    // The token expires in `milliseconds`, so call `tidecast_download_renew_token`.
    TIDECAST_EVENT_KIND_TOKEN_EXPIRING = 3,
    // Multicast does not arrive, so everything comes by unicast.
    TIDECAST_EVENT_KIND_NO_MULTICAST = 4,
    // An edge sent what no correct edge would, so the console is moving to another.
    TIDECAST_EVENT_KIND_EDGE_MISBEHAVED = 5,
    // Channels now come by the route that `message` names: a repeater, or native multicast.
    TIDECAST_EVENT_KIND_REROUTED = 6,
    // A launcher's download now comes from where `message` says: a `provider`, or the mirror.
    TIDECAST_EVENT_KIND_SUPPLIER = 7,
    // The download is far slower than its line, for the cause in `message`.
    TIDECAST_EVENT_KIND_SLOW = 8,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum tidecast_event_kind tidecast_event_kind;
#else
typedef int32_t tidecast_event_kind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What a folder needs to be a build.
enum tidecast_need
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
    // It has the build, and no file is missing. A download to it would make a full check.
    TIDECAST_NEED_NOTHING = 0,
    // It has no version of the game.
    TIDECAST_NEED_INSTALL = 1,
    // It has another version.
    TIDECAST_NEED_UPDATE = 2,
    // It has the build, but for some files.
    TIDECAST_NEED_REPAIR = 3,
    // An update was cut short, and the game must not run until one has ended.
    TIDECAST_NEED_FINISH = 4,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum tidecast_need tidecast_need;
#else
typedef uint32_t tidecast_need;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The kinds of action. The numbers never change, and a kind that you don't know can be ignored.
enum tidecast_action_kind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
    // Wait for datagrams or a decode, but not past `until`. Pass in all that came, and poll again.
    TIDECAST_ACTION_KIND_WAIT = 0,
    // Send `bytes` as one UDP datagram to `address`, always from the same port. It may be dropped.
    TIDECAST_ACTION_KIND_SEND = 1,
    // Look `host` up, and give each of its addresses, with `address.port`, to
    // `tidecast_receiver_add_edge`.
    TIDECAST_ACTION_KIND_RESOLVE = 2,
    // Join the group `address` for these `sources`. If it is joined already they replace its sources,
    // and those that stay must not be interrupted. A join that fails needs no answer.
    TIDECAST_ACTION_KIND_JOIN = 3,
    // Leave the group `address`.
    TIDECAST_ACTION_KIND_LEAVE = 4,
    // The `title` is known. Before the next poll, pass in what you hold of it, with
    // `tidecast_receiver_hold_block` and `tidecast_receiver_hold_row`.
    TIDECAST_ACTION_KIND_OPEN = 5,
    // Store `bytes`, which are one whole, proven block, at `offset`.
    TIDECAST_ACTION_KIND_WRITE = 6,
    // Keep `bytes`, which are a row of at most 16,409 bytes, with the others of its `generation`.
    TIDECAST_ACTION_KIND_KEEP_ROW = 7,
    // Decode a `generation` on another thread, and then call `tidecast_receiver_decoded`.
    TIDECAST_ACTION_KIND_DECODE = 8,
    // Forget the rows of a `generation`. Sync its blocks first, or a power cut could cost them.
    TIDECAST_ACTION_KIND_DISCARD_ROWS = 9,
    // Something has happened that needs no answer: see `event`.
    TIDECAST_ACTION_KIND_EVENT = 10,
    // The download is complete, and its connections are closed.
    TIDECAST_ACTION_KIND_DONE = 11,
    // Begin a TCP `connection` to `address`, with no Nagle delay, and don't wait for it. Call
    // `tidecast_receiver_tcp_connected` once it is made.
    TIDECAST_ACTION_KIND_TCP_CONNECT = 12,
    // Send `bytes` on a `connection`. They are few, so if its buffer is full, say that it has ended.
    TIDECAST_ACTION_KIND_TCP_SEND = 13,
    // Close a `connection`. This comes for each, even if it has failed or ended.
    TIDECAST_ACTION_KIND_TCP_CLOSE = 14,
    // Every block has been proven and handed over, so the copy can be used. `DONE` follows once the
    // fleet has counted the download: mostly in a round trip, and always within 8 s.
    TIDECAST_ACTION_KIND_VERIFIED = 15,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum tidecast_action_kind tidecast_action_kind;
#else
typedef int32_t tidecast_action_kind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// A fleet's profile, or a launcher's providers and mirror, and the console's line. A client's downloads take turns on that line.
typedef struct tidecast_client tidecast_client;

// Decodes one generation at a time, in up to 55 MB. It does not use its receiver, so each thread can
// have its own.
typedef struct tidecast_decoder tidecast_decoder;

// One attempt to download a title. It runs once, and a new one resumes from what is stored.
typedef struct tidecast_download tidecast_download;

// A path to download to, and what is proven of it so far.
typedef struct tidecast_file tidecast_file;

// One download of one title, with no socket, thread, clock or file. One thread may use it at a time.
// Times are microseconds on any one clock that never goes back.
typedef struct tidecast_receiver tidecast_receiver;

// How far a download has come.
typedef struct tidecast_progress {
    // `sizeof(tidecast_progress)`.
    size_t size;
    // Bytes proven, those from before a resume included. Most are proven near the end.
    uint64_t proven_bytes;
    // The title's length, or 0 until an edge has told it.
    uint64_t total_bytes;
    // Bytes that this download has received by multicast.
    uint64_t multicast_bytes;
    // Bytes that it has received by unicast.
    uint64_t unicast_bytes;
    // 1 if another of the client's downloads has the line.
    uint32_t waiting_for_turn;
    // 1 if the storage, and not the network, is holding it up.
    uint32_t waiting_for_storage;
    // Bytes proven, or received and waiting to be decoded. Show this in a file's progress bar.
    uint64_t received_bytes;
    // 1 if it is decoding what it has received.
    uint64_t decoding;
    // For a folder, the bytes of `stage` that are done. The fields above are then of the title that
    // it is downloading, but the bytes by multicast and unicast are of all.
    uint64_t stage_done_bytes;
    // All the bytes of `stage`, or 0 while that is not known.
    uint64_t stage_total_bytes;
    // What a download to a folder is doing.
    tidecast_stage stage;
    // Always 0.
    uint32_t reserved;
    // 1 once a download to a folder has ended with every file read and found right. It stays 0 after a quick update.
    uint64_t verified;
    // For a folder, how much of the whole job's time has gone, from 0 to 1. It never falls, and is 1 only once the
    // job is done. Show this in a folder's progress bar.
    double fraction;
    // For a folder, about how long the rest will take once it is not paused. It is negative while that can't be told.
    double seconds_left;
    // Of the bytes by unicast, those that came from a mirror.
    uint64_t mirror_bytes;
} tidecast_progress;

// The bytes from `start` up to, and not including, `end`. This struct never grows.
typedef struct tidecast_range {
    // The first offset.
    uint64_t start;
    // It may be past the title's end.
    uint64_t end;
} tidecast_range;

// Something that happened to a download. None needs an answer, and none ends the download.
typedef struct tidecast_event {
    // The library's `sizeof(tidecast_event)`.
    size_t size;
    // What happened. Fields that its comment does not name are 0.
    tidecast_event_kind kind;
    // Why an edge refused.
    tidecast_status reason;
    // The same in English, or "" for progress.
    const char *message;
    // A time from now.
    uint64_t milliseconds;
    // Bytes proven, those from before a resume included.
    uint64_t proven_bytes;
    // The title's length.
    uint64_t total_bytes;
    // Bytes proven, or received and waiting to be decoded.
    uint64_t received_bytes;
    // The name of the provider that a launcher's download has turned to, or else "".
    const char *provider;
} tidecast_event;

// What to download, and as whom.
typedef struct tidecast_options {
    // `sizeof(tidecast_options)`.
    size_t size;
    // The title's name: 1 to 128 bytes, with no control characters.
    const char *name;
    // This console's token. A launcher's download does not read it.
    const char *token;
    // The 32 bytes of the BLAKE3 hash that the title must have, or NULL to take the edge's word.
    const uint8_t *expected_hash;
    // Told what happens during the download. It may be NULL.
    void (*on_event)(void *context, const struct tidecast_event *event);
    // Passed to `on_event`.
    void *context;
    // If this is not 0, the download joins no multicast group.
    uint64_t unicast_only;
    // The path of an earlier version, whose unchanged parts are then not fetched. It may be NULL.
    // The file that `tidecast_download_to_file` replaces is always tried.
    const char *old_version;
    // If this is not 0, `tidecast_download_to_folder` deletes another game that the folder holds.
    uint64_t replace;
    // The product that the name and the folder are for, as `tidecast publish` printed it, or NULL. A build of
    // another is refused. A build that states no product, or a folder with no record, is taken to be of this one.
    const char *product;
    // If this is not 0, `tidecast_download_to_folder` reads and repairs every file, even in an update.
    uint64_t full_check;
} tidecast_options;

// What a name stands for.
typedef struct tidecast_title {
    // `sizeof(tidecast_title)`.
    size_t size;
    // Its length in bytes.
    uint64_t length;
    // The bytes in each block but the last, which may be shorter.
    uint32_t block_length;
    // How many blocks it has.
    uint32_t blocks;
    // Its BLAKE3 hash.
    uint8_t hash[32];
} tidecast_title;

// Storage of your own. Each callback returns 0, or an errno value that ends the download. ENOSPC and
// EDQUOT become `TIDECAST_STATUS_DISK_FULL`, and the rest `TIDECAST_STATUS_STORAGE`.
typedef struct tidecast_storage {
    // `sizeof(tidecast_storage)`.
    size_t size;
    // Passed to each callback.
    void *context;
    // Called once the title is known. `held` has a zero byte for each block. To resume, set those of
    // the blocks that you hold of a title with this hash and this `block_length`, which differs between
    // providers. With a `read`, the library first proves them, and `write` gets those that are wrong.
    int (*open)(void *context, const struct tidecast_title *title, uint8_t *held);
    // Takes one whole, proven block. Each block that is not held comes once, in any order.
    int (*write)(void *context, uint64_t offset, const uint8_t *bytes, size_t length);
    // Called after the last block, to check what is stored. If it sets `*again` to 1, `open` is
    // called again, and the blocks that are not held then are fetched. It may be NULL.
    int (*confirm)(void *context, int *again);
    // Called at the end of a download that succeeds. It may be NULL.
    int (*finish)(void *context);
    // Reads back one whole block that you hold, so that a resumed download need not receive its
    // worth again. Any thread calls it, one at a time, but beside `write`. A failure costs only that
    // block. It may be NULL.
    int (*read)(void *context, uint64_t offset, uint8_t *bytes, size_t length);
    // A file for the library to keep what it has received but not yet decoded, which can be as much
    // as the title. Give the same path to resume. With NULL, it uses $TMPDIR or /var/tmp.
    const char *scratch_path;
} tidecast_storage;

// A launcher's mirror, and how it learns the player's address. Each pointer may be NULL.
typedef struct tidecast_launcher {
    // `sizeof(tidecast_launcher)`.
    size_t size;
    // The URL of an export's public folder. A query in it, such as a signature, goes with every request.
    const char *mirror_url;
    // The keys that sign the mirror's branch files, as `tidecast publish --export` printed them, and then NULL.
    const char *const *mirror_keys;
    // If this is not 0, a mirror with no key is believed, over HTTPS. With neither, a download needs `expected_hash`.
    uint64_t trust_mirror;
    // The PEM text of the certificate authorities to trust in place of the system's.
    const char *mirror_authorities;
    // A URL that answers with the player's public address as text. It is asked again when the network changes.
    const char *address_url;
    // Where providers' refusals are kept between runs. The default is a folder in `$TMPDIR` or `/var/tmp`.
    const char *state_folder;
} tidecast_launcher;

// An unfinished download that is not running, and can be resumed.
typedef struct tidecast_paused {
    // `sizeof(tidecast_paused)`.
    size_t size;
    // The path that `tidecast_file_open` was given, or else the download's scratch file.
    const char *path;
    // Its title's length in bytes.
    uint64_t length;
    // The room that discarding it would free.
    uint64_t disk_bytes;
    // When it last stored anything, in seconds since 1970.
    uint64_t changed;
    // Its title's BLAKE3 hash.
    uint8_t hash[32];
} tidecast_paused;

// What `tidecast_download_to_folder` would do, as far as the folder's record and the names of its files show.
// Damage to files that a patch needs will cost more than it says.
typedef struct tidecast_plan {
    // `sizeof(tidecast_plan)`.
    size_t size;
    // What there is to do.
    tidecast_need need;
    // How many patches it would take.
    uint32_t patches;
    // The bytes in the build's files.
    uint64_t build_bytes;
    // About how many bytes it would download, beyond what a preload or an earlier try has left.
    uint64_t download_bytes;
    // The bytes of the new build that the folder lacks in their places.
    uint64_t changed_bytes;
    // About how much free room it needs. Where that depends on the disk or on a changed file, this is the most.
    uint64_t room_bytes;
    // The hash of the build that the name stands for, which the option `expected_hash` pins.
    uint8_t hash[32];
    // That of the version that the folder holds, or zeros if none is known.
    uint8_t installed_hash[32];
} tidecast_plan;

// An IP address and a port. This struct never grows.
typedef struct tidecast_address {
    // In network order. An IPv4 address has the first four.
    uint8_t bytes[16];
    // 4 or 6.
    uint16_t version;
    // In the machine's own order.
    uint16_t port;
} tidecast_address;

// One thing to do. Fields that its kind does not name are 0. What it points to lasts until the next
// `tidecast_receiver_poll`.
typedef struct tidecast_action {
    // `sizeof(tidecast_action)`.
    size_t size;
    // What to do.
    tidecast_action_kind kind;
    // A generation's number, or for `OPEN` how many the title has.
    uint32_t generation;
    // A time on your clock, in microseconds.
    uint64_t until;
    // A place in the title.
    uint64_t offset;
    // A datagram, block or row, or a connection's next bytes.
    const uint8_t *bytes;
    // How many `bytes` or `sources` there are.
    size_t length;
    // The addresses that a group's packets may come from.
    const struct tidecast_address *sources;
    // An edge's name in the DNS.
    const char *host;
    // What the name stands for.
    const struct tidecast_title *title;
    // What happened.
    const struct tidecast_event *event;
    // An edge, a relay, or a multicast group.
    struct tidecast_address address;
    // The number of a TCP connection. None is used twice.
    uint32_t connection;
} tidecast_action;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// The library's version, such as "0.2.0". The text lasts for ever.
const char *tidecast_version(void);

// Waits until the fleet has counted this process's finished downloads: mostly for a round trip, and
// never over 8 s. Call it before you exit or unload the library. Receivers don't need it.
void tidecast_flush_reports(void);

// Makes a client from the `length` bytes of a profile, which need not end in a zero byte. It opens
// no socket and starts no thread. On failure, `*client` is NULL.
tidecast_status tidecast_client_new(const char *profile,
                                    size_t length,
                                    struct tidecast_client **client);

// Limits all the client's downloads together, in bits a second of whole IP packets. 0 lifts the limit.
tidecast_status tidecast_client_set_cap(const struct tidecast_client *client,
                                        uint64_t bits_per_second);

// Lets each download that starts from now on keep so many more `bytes` of coded rows in memory, which
// spares its disk writing and reading them. A crash loses those rows. The default is 0.
tidecast_status tidecast_client_offer_memory(const struct tidecast_client *client,
                                             uint64_t bytes);

// Frees a client, or does nothing with NULL. Its downloads go on, under its last cap.
void tidecast_client_free(struct tidecast_client *client);

// Fills `progress`.
tidecast_status tidecast_download_progress(const struct tidecast_download *download,
                                           struct tidecast_progress *progress);

// Stops taking anything from the line, and a folder's work on the disk. Blocks that were already asked for still arrive.
tidecast_status tidecast_download_pause(const struct tidecast_download *download);

// Undoes `tidecast_download_pause`.
tidecast_status tidecast_download_resume(const struct tidecast_download *download);

// Makes the run return `TIDECAST_STATUS_CANCELLED`, and does not wait for that. What is stored stays.
tidecast_status tidecast_download_cancel(const struct tidecast_download *download);

// Limits this download, in bits a second of whole IP packets. 0 leaves only its client's limit.
tidecast_status tidecast_download_set_cap(const struct tidecast_download *download,
                                          uint64_t bits_per_second);

// Of a client's downloads, those of the highest priority go first, and among them the one with least
// left to fetch. The default is 0.
tidecast_status tidecast_download_set_priority(const struct tidecast_download *download,
                                               int32_t priority);

// Replaces the ranges to fetch before the rest, the most urgent first. With a `count` of 0 there are
// none, and `ranges` may be NULL.
tidecast_status tidecast_download_want(const struct tidecast_download *download,
                                       const struct tidecast_range *ranges,
                                       size_t count);

// Replaces the token, without interrupting the download. Call it before the old one expires, or
// within 30 seconds of its refusal. A download that has begun outwaits a mere expiry. For a
// launcher's download, call `tidecast_client_renew_token`.
tidecast_status tidecast_download_renew_token(const struct tidecast_download *download,
                                              const char *token);

// Makes a download that has not started. It starts the threads that it will need, and can be steered at once.
// On failure, `*download` is NULL.
tidecast_status tidecast_download_new(const struct tidecast_client *client,
                                      const struct tidecast_options *options,
                                      struct tidecast_download **download);

// Downloads to a file, and returns once the whole title is proven and at the file's path. It keeps
// trying through whatever can pass, until it is cancelled. On success it fills `title`, which may be NULL.
tidecast_status tidecast_download_to_file(const struct tidecast_download *download,
                                          const struct tidecast_file *file,
                                          struct tidecast_title *title);

// Makes the existing file at `path` the title, by writing only the blocks that differ once they have
// all come. It needs no room for a second copy. A crash at the very end can leave the file as neither
// version, which a new download mends.
tidecast_status tidecast_download_in_place(const struct tidecast_download *download,
                                           const char *path,
                                           struct tidecast_title *title);

// Like `tidecast_download_to_file`, for storage of your own.
tidecast_status tidecast_download_to_storage(const struct tidecast_download *download,
                                             const struct tidecast_storage *storage,
                                             struct tidecast_title *title);

// Fills `title`, and downloads nothing. This counts as the download's one run, and waits as that would.
tidecast_status tidecast_download_look_up(const struct tidecast_download *download,
                                          struct tidecast_title *title);

// Frees a download, or does nothing with NULL. If it is running, cancel it and wait for it first.
void tidecast_download_free(struct tidecast_download *download);

// Prepares to download to `path`, which need not be UTF-8. It reads and proves all that an earlier
// download left in PATH.partial, which can take minutes. On failure, `*file` is NULL.
tidecast_status tidecast_file_open(const char *path, struct tidecast_file **file);

// Copies up to `length` bytes from `offset`, as far as they are proven, and sets `*copied`. It never
// waits for the download: 0 bytes means not yet, or past the end. The rest of `buffer` is zeroed.
// What an earlier download left may be another version's, so it can be read only once a download to
// this file knows its title's hash: at its start if that is `expected_hash`, or else from an edge.
tidecast_status tidecast_file_read(const struct tidecast_file *file,
                                   uint64_t offset,
                                   void *buffer,
                                   size_t length,
                                   size_t *copied);

// Sets `*end` to the first offset, from `offset` on, that can't be read now.
tidecast_status tidecast_file_proven_until(const struct tidecast_file *file,
                                           uint64_t offset,
                                           uint64_t *end);

// Sets `*bytes` to how many are proven. This needs no network. Until a download to this file starts,
// it counts what an earlier one left, and from then on the bytes that can be read.
tidecast_status tidecast_file_proven_bytes(const struct tidecast_file *file,
                                           uint64_t *bytes);

// Syncs and frees a file, or does nothing with NULL. An unfinished one stays on disk, to be resumed.
void tidecast_file_free(struct tidecast_file *file);

// Installs, updates or repairs the folder at `path`, and returns once all that it wrote is proven and synced.
// An update is quick: it leaves the files that it has no need to change. With the option `full_check`, or with
// nothing to update, it reads and repairs every file, and then sets the progress's `verified`.
// It keeps trying as `tidecast_download_to_file` does. The options' `expected_hash`
// is then the build's, as `tidecast publish` printed it, and `old_version` and wanted ranges have no
// effect. On success it fills the 32 bytes at `hash`, which may be NULL.
tidecast_status tidecast_download_to_folder(const struct tidecast_download *download,
                                            const char *path,
                                            uint8_t *hash);

// Like `tidecast_download_to_folder`, but it only downloads a preload: the build that is named, or the
// one that the branch is to move to. It waits until there is one, and changes no file of the game.
tidecast_status tidecast_download_preload(const struct tidecast_download *download,
                                          const char *path,
                                          uint8_t *hash);

// Calls `visit` for each changed or damaged file that an install has replaced so far, even one that failed.
// Tell the player of each, since it may be a save. Both paths start at the top of the folder, and last
// until `visit` returns. `kept_as` is the whole old file. It is NULL if `tidecast_download_kept_pieces` has that file.
tidecast_status tidecast_download_replaced(const struct tidecast_download *download,
                                           void (*visit)(void *context,
                                                         const char *path,
                                                         const char *kept_as),
                                           void *context);

// Once a quick update has ended, calls `visit` for each changed file that it had no need to touch, such as the
// player's settings. The paths are as in `tidecast_download_replaced`.
tidecast_status tidecast_download_left(const struct tidecast_download *download,
                                       void (*visit)(void *context, const char *path),
                                       void *context);

// Calls `visit` for each file of over 64 MiB of which an install has kept only the pieces that differed from
// the build's. `pieces` is the file that has them, for `tidecast_put_back`. The paths are as in
// `tidecast_download_replaced`.
tidecast_status tidecast_download_kept_pieces(const struct tidecast_download *download,
                                              void (*visit)(void *context,
                                                            const char *path,
                                                            const char *pieces),
                                              void *context);

// Puts kept `pieces` back into their file in `folder`, and syncs it. It needs no network, and overwrites only
// bytes of the installed build. If an update has changed that file, it gives `TIDECAST_STATUS_NEEDS_BUILD`.
// With a nonzero `any_version` it writes them at their old offsets even so, which may break the file.
tidecast_status tidecast_put_back(const char *folder,
                                  const char *pieces,
                                  uint32_t any_version);

// Makes a client that installs folders from the player's own provider if there is one, and otherwise from the mirror.
// Its downloads need no `token`, and can't fetch single files. On failure, `*client` is NULL.
tidecast_status tidecast_client_new_launcher(const struct tidecast_launcher *launcher,
                                             struct tidecast_client **client);

// Gives a launcher a provider, or replaces the one with this `name`. The profile is as for `tidecast_client_new`.
// No other provider is ever shown its `token`.
tidecast_status tidecast_client_add_provider(const struct tidecast_client *client,
                                             const char *name,
                                             const char *profile,
                                             size_t length,
                                             const char *token);

// Replaces the token of one of a launcher's providers, for running downloads too.
tidecast_status tidecast_client_renew_token(const struct tidecast_client *client,
                                            const char *provider,
                                            const char *token);

// Replaces the URL and the headers of a launcher's mirror, for running downloads too. Each of `headers` is like
// "Authorization: Bearer x", and the last is followed by NULL. With none, `headers` may be NULL.
tidecast_status tidecast_client_renew_mirror(const struct tidecast_client *client,
                                             const char *url,
                                             const char *const *headers);

// Tells a launcher the player's public IP addresses as text, one for each family that the home has, and then NULL. They
// override `address_url`, and running downloads follow them. A list that is NULL takes them back. While no address is
// known, providers are tried in the order in which they were added.
tidecast_status tidecast_client_set_addresses(const struct tidecast_client *client,
                                              const char *const *addresses);

// Calls `each` for every paused download that has files in `folder`, oldest first. With a NULL
// folder, it lists those of storages that have no `scratch_path`. `context` may be NULL.
tidecast_status tidecast_paused_list(const char *folder,
                                     void (*each)(void *context,
                                                  const struct tidecast_paused *paused),
                                     void *context);

// Deletes the working files of the paused download with this `path`. A finished file that it was to
// replace stays. While a download or a `tidecast_file` has them, it gives `TIDECAST_STATUS_IN_USE`.
tidecast_status tidecast_paused_discard(const char *path);

// Fills `plan`, and changes nothing in the folder at `path`, so the game may be running. It fails as
// `tidecast_download_to_folder` would if that holds another game. This counts as the download's one run, and waits as
// that would.
tidecast_status tidecast_download_plan(const struct tidecast_download *download,
                                       const char *path,
                                       struct tidecast_plan *plan);

// Makes a decoder, at or after the first `DECODE` action. On failure, `*decoder` is NULL.
tidecast_status tidecast_decoder_new(const struct tidecast_receiver *receiver,
                                     struct tidecast_decoder **decoder);

// Begins on a generation, and sets `*blocks` to the numbers of its `*count` blocks, which last until
// the decode ends. Add those of them that you hold, and all of its rows.
tidecast_status tidecast_decoder_start(struct tidecast_decoder *decoder,
                                       uint32_t generation,
                                       const uint32_t **blocks,
                                       size_t *count);

// Adds a whole block that you hold. One of another generation or length is ignored.
tidecast_status tidecast_decoder_add_block(struct tidecast_decoder *decoder,
                                           uint32_t block,
                                           const uint8_t *bytes,
                                           size_t length);

// Adds a row as `KEEP_ROW` gave it. One that is damaged, or of another generation, is ignored.
tidecast_status tidecast_decoder_add_row(struct tidecast_decoder *decoder,
                                         const uint8_t *bytes,
                                         size_t length);

// Decodes, and gives `write` each block that was not added, whole and proven, with its offset. It sets
// `*outcome`, which is for `tidecast_receiver_decoded` whether or not the rows were enough.
tidecast_status tidecast_decoder_finish(struct tidecast_decoder *decoder,
                                        void (*write)(void *context,
                                                      uint64_t offset,
                                                      const uint8_t *bytes,
                                                      size_t length),
                                        void *context,
                                        uint32_t *outcome);

// Frees a decoder, or does nothing with NULL.
void tidecast_decoder_free(struct tidecast_decoder *decoder);

// Makes a receiver from the `length` bytes of a profile. Of the options, `on_event` and `old_version`
// must be NULL. On failure, `*receiver` is NULL.
tidecast_status tidecast_receiver_new(const char *profile,
                                      size_t length,
                                      const struct tidecast_options *options,
                                      uint64_t now,
                                      struct tidecast_receiver **receiver);

// Fills `action` with the next thing to do. Do it and poll again, until the action is `DONE` or this
// fails. It fails as a download would, once the edge has been told.
tidecast_status tidecast_receiver_poll(struct tidecast_receiver *receiver,
                                       uint64_t now,
                                       struct tidecast_action *action);

// Passes in a datagram that came `from` an address to your own port. `arrived` is when it came off the
// line, if the system tells you: the rate is set by those times.
tidecast_status tidecast_receiver_unicast(struct tidecast_receiver *receiver,
                                          uint64_t arrived,
                                          const struct tidecast_address *from,
                                          const uint8_t *bytes,
                                          size_t length);

// Says which router leads to the edges, or with NULL that none does. If that has a repeater, the
// receiver can get its channels from there by unicast. The port is ignored.
tidecast_status tidecast_receiver_set_router(struct tidecast_receiver *receiver,
                                             const struct tidecast_address *router);

// Passes in a datagram that came to a group, and overwrites it.
tidecast_status tidecast_receiver_multicast(struct tidecast_receiver *receiver,
                                            uint64_t arrived,
                                            uint8_t *bytes,
                                            size_t length);

// Says, before the first poll, that you carry out the `TCP_` actions. The receiver does its own TLS.
// Without them, a home that blocks UDP can't download, and no cache is used.
tidecast_status tidecast_receiver_allow_tcp(struct tidecast_receiver *receiver);

// Says that a TCP connection has been made.
tidecast_status tidecast_receiver_tcp_connected(struct tidecast_receiver *receiver,
                                                uint32_t connection);

// Passes in a TCP connection's next bytes. A `length` of 0 says that it has failed or ended.
tidecast_status tidecast_receiver_tcp_received(struct tidecast_receiver *receiver,
                                               uint64_t now,
                                               uint32_t connection,
                                               const uint8_t *bytes,
                                               size_t length);

// Adds an edge to try, at any time.
tidecast_status tidecast_receiver_add_edge(struct tidecast_receiver *receiver,
                                           uint64_t now,
                                           const struct tidecast_address *edge);

// Says, after `OPEN`, that you hold a block of a title with this hash and this `block_length`, which
// differs between providers. It is taken on trust.
tidecast_status tidecast_receiver_hold_block(struct tidecast_receiver *receiver,
                                             uint32_t block);

// Passes in, after `OPEN`, a row that an earlier receiver had you keep. One that is damaged or of
// another title is ignored.
tidecast_status tidecast_receiver_hold_row(struct tidecast_receiver *receiver,
                                           const uint8_t *bytes,
                                           size_t length);

// Answers a `DECODE` action with what `tidecast_decoder_finish` said, once its blocks are stored.
tidecast_status tidecast_receiver_decoded(struct tidecast_receiver *receiver,
                                          uint64_t now,
                                          uint32_t generation,
                                          uint32_t outcome);

// Limits the download, in bits a second of whole IP packets, or not with 0. While `paused` is not 0,
// it takes nothing from the line: use that also when your storage falls behind.
tidecast_status tidecast_receiver_restrain(struct tidecast_receiver *receiver,
                                           uint64_t bits_per_second,
                                           uint32_t paused);

// Like `tidecast_download_want`.
tidecast_status tidecast_receiver_want(struct tidecast_receiver *receiver,
                                       const struct tidecast_range *ranges,
                                       size_t count);

// Like `tidecast_download_renew_token`.
tidecast_status tidecast_receiver_renew_token(struct tidecast_receiver *receiver,
                                              uint64_t now,
                                              const char *token);

// Fills `progress`.
tidecast_status tidecast_receiver_progress(const struct tidecast_receiver *receiver,
                                           struct tidecast_progress *progress);

// Gives the download up. The next polls say goodbye to the edge, and then fail with `CANCELLED`.
tidecast_status tidecast_receiver_cancel(struct tidecast_receiver *receiver, uint64_t now);

// Frees a receiver, or does nothing with NULL. Leave the groups that are still joined.
void tidecast_receiver_free(struct tidecast_receiver *receiver);

// The message of the last call that failed on this thread, in English, or "" if none has. The text
// lasts until the next failure on this thread, or the thread's end.
const char *tidecast_last_error(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* TIDECAST_H */
