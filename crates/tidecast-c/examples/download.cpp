// Downloads titles into the current folder, under one cap. Ctrl-C stops it, and it resumes when run again.
// A title given as NAME=HASH must have that hash. The token's file is read again when the token runs out.
//
//   c++ -std=c++17 download.cpp $(pkg-config --cflags --libs tidecast) -o download
//   ./download console.toml token 50 patch-1.2 soundtrack

#include <tidecast.h>

#include <atomic>
#include <chrono>
#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <future>
#include <iterator>
#include <list>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

template <typename T> using Handle = std::unique_ptr<T, void (*)(T *)>;

std::atomic<bool> interrupted;

void check(tidecast_status status) {
    if (status != TIDECAST_STATUS_OK) throw std::runtime_error(tidecast_last_error());
}

std::string read_file(const std::string &path) {
    std::ifstream file(path, std::ios::binary);
    if (!file) throw std::runtime_error("can't read " + path);
    return {std::istreambuf_iterator<char>(file), {}};
}

// A real console would ask its login service.
std::string read_token(const std::string &path) {
    std::string token = read_file(path);
    return token.erase(token.find_last_not_of("\r\n") + 1);
}

std::vector<uint8_t> parse_hash(const std::string &hex) {
    if (hex.size() != 64 || hex.find_first_not_of("0123456789abcdefABCDEF") != hex.npos)
        throw std::runtime_error("a hash has 64 hexadecimal digits");
    std::vector<uint8_t> hash;
    for (size_t at = 0; at < hex.size(); at += 2)
        hash.push_back(static_cast<uint8_t>(std::stoi(hex.substr(at, 2), nullptr, 16)));
    return hash;
}

// One title, which downloads on a thread of its own.
class Job {
  public:
    Job(tidecast_client *client, const std::string &argument, const std::string &token_path)
        : name(argument.substr(0, argument.find('='))), token_path(token_path) {
        std::string token = read_token(token_path);
        std::vector<uint8_t> hash;
        if (name != argument) hash = parse_hash(argument.substr(name.size() + 1));

        tidecast_options options{};
        options.size = sizeof options;
        options.name = name.c_str();
        options.token = token.c_str();
        options.expected_hash = hash.empty() ? nullptr : hash.data();
        options.context = this;
        options.on_event = [](void *job, const tidecast_event *event) noexcept {
            static_cast<Job *>(job)->on_event(*event);
        };
        tidecast_download *made;
        check(tidecast_download_new(client, &options, &made));
        download.reset(made);
        outcome = std::async(std::launch::async, [this] { return run(); });
    }

    // `outcome` is destroyed first, and waits for the thread.
    ~Job() { cancel(); }

    void cancel() { tidecast_download_cancel(download.get()); }

    void show_progress() {
        tidecast_progress now{};
        now.size = sizeof now;
        check(tidecast_download_progress(download.get(), &now));
        if (now.proven_bytes == now.total_bytes) return;
        std::fprintf(stderr,
                     "%s: %" PRIu64 " of %" PRIu64 " bytes, %" PRIu64 " by multicast and %" PRIu64 " by unicast\n",
                     name.c_str(), now.received_bytes, now.total_bytes, now.multicast_bytes, now.unicast_bytes);
    }

  private:
    bool run() {
        tidecast_file *opened;
        tidecast_status status = tidecast_file_open(name.c_str(), &opened);
        Handle<tidecast_file> file(opened, tidecast_file_free);
        tidecast_title title{};
        title.size = sizeof title;
        if (status == TIDECAST_STATUS_OK)
            status = tidecast_download_to_file(download.get(), file.get(), &title);
        if (status != TIDECAST_STATUS_OK) {
            // Each thread has its own last error, so it must be read here.
            std::fprintf(stderr, "%s: error %d: %s\n", name.c_str(), status, tidecast_last_error());
            return false;
        }
        char hex[65];
        for (int at = 0; at < 32; at++) std::snprintf(hex + 2 * at, 3, "%02x", title.hash[at]);
        std::printf("%s  %s\n", hex, name.c_str());
        return true;
    }

    // No exception may leave a callback.
    void on_event(const tidecast_event &event) noexcept try {
        if (event.kind != TIDECAST_EVENT_KIND_PROGRESS)
            std::fprintf(stderr, "%s: %s\n", name.c_str(), event.message);
        if (event.kind == TIDECAST_EVENT_KIND_TOKEN_EXPIRING || event.reason == TIDECAST_STATUS_TOKEN_EXPIRED)
            check(tidecast_download_renew_token(download.get(), read_token(token_path).c_str()));
    } catch (const std::exception &error) {
        std::fprintf(stderr, "%s: %s\n", name.c_str(), error.what());
    }

    std::string name, token_path;
    Handle<tidecast_download> download{nullptr, tidecast_download_free};

  public:
    std::future<bool> outcome;
};

} // namespace

int main(int argc, char **argv) try {
    uint64_t mbit = 0;
    char rest;
    if (argc < 5 || std::sscanf(argv[3], "%" SCNu64 "%c", &mbit, &rest) != 1) {
        std::fprintf(stderr, "usage: download PROFILE TOKEN_FILE MBIT_OR_0 NAME[=HASH]...\n");
        return 2;
    }
    std::signal(SIGINT, [](int) { interrupted = true; });

    std::string profile = read_file(argv[1]);
    tidecast_client *made;
    check(tidecast_client_new(profile.data(), profile.size(), &made));
    Handle<tidecast_client> client(made, tidecast_client_free);
    check(tidecast_client_set_cap(client.get(), mbit * 1'000'000));

    std::list<Job> jobs;
    for (int at = 4; at < argc; at++) jobs.emplace_back(client.get(), argv[at], argv[2]);

    bool all_done = true;
    for (Job &job : jobs) {
        while (job.outcome.wait_for(std::chrono::milliseconds(500)) != std::future_status::ready)
            for (Job &each : jobs) interrupted ? each.cancel() : each.show_progress();
        all_done &= job.outcome.get();
    }
    return all_done ? 0 : 1;
} catch (const std::exception &error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 1;
}
