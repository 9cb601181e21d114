// Gives one process the clocks of another machine, through LD_PRELOAD (x86-64). This machine's clock is never set.
// CLOCK_FILE holds a `struct clocks`, which may change while the process runs. Unlike faketime, this also covers
// CLOCK_BOOTTIME as rustix reads it, and the kernel's stamps on packets.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>

// Nanoseconds, and moments by the true wall clock.
struct clocks {
    int64_t wall, wall_before, stepped_at;  // The wall clock is `wall` ahead, and was `wall_before` until it was stepped.
    int64_t slew_from, slew_to, slew_ppm;   // In that span the wall and boot clocks both run fast or slow, as under adjtimex.
};
static volatile struct clocks *clocks;
static int (*true_clock)(clockid_t, struct timespec *);
static ssize_t (*true_recvmsg)(int, struct msghdr *, int);
static unsigned long (*true_auxval)(unsigned long);
static char *vdso;

static int64_t nanos(struct timespec *t) { return t->tv_sec * 1000000000LL + t->tv_nsec; }

static void shift(struct timespec *t, int64_t at, int is_wall) {
    int64_t span = (at < clocks->slew_to ? at : clocks->slew_to) - clocks->slew_from;
    int64_t n = nanos(t) + (span > 0 ? span / 1000 * clocks->slew_ppm / 1000 : 0);
    if (is_wall) n += at < clocks->stepped_at ? clocks->wall_before : clocks->wall;
    t->tv_sec = n / 1000000000, t->tv_nsec = n % 1000000000;
}

static int shifted_clock(clockid_t id, struct timespec *t) {
    int failed = true_clock(id, t);
    if (!failed && id == CLOCK_REALTIME) shift(t, nanos(t), 1);
    if (!failed && id == CLOCK_BOOTTIME) {
        struct timespec wall;
        true_clock(CLOCK_REALTIME, &wall);
        shift(t, nanos(&wall), 0);
    }
    return failed;
}

__attribute__((constructor)) static void start(void) {
    if (clocks) return;
    true_clock = dlsym(RTLD_NEXT, "clock_gettime"), true_recvmsg = dlsym(RTLD_NEXT, "recvmsg");
    true_auxval = dlsym(RTLD_NEXT, "getauxval");
    clocks = mmap(0, sizeof *clocks, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
    // rustix finds clock_gettime in the vDSO, so it is shown a private copy whose function jumps here.
    char *real = (char *)true_auxval(AT_SYSINFO_EHDR);
    char *function = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    vdso = mmap(0, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(vdso, real, 8192);
    void *target = shifted_clock;
    memcpy(vdso + (function - real), "\xff\x25\0\0\0\0", 6);
    memcpy(vdso + (function - real) + 6, &target, 8);
}

int clock_gettime(clockid_t id, struct timespec *t) { return start(), shifted_clock(id, t); }

unsigned long getauxval(unsigned long kind) { return start(), kind == AT_SYSINFO_EHDR ? (unsigned long)vdso : true_auxval(kind); }

ssize_t recvmsg(int fd, struct msghdr *message, int flags) {
    ssize_t got = true_recvmsg(fd, message, flags);
    for (struct cmsghdr *c = got < 0 ? 0 : CMSG_FIRSTHDR(message); c; c = CMSG_NXTHDR(message, c))
        if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMPNS) {
            struct timespec *t = (void *)CMSG_DATA(c);
            shift(t, nanos(t), 1);
        }
    return got;
}
