/* Preloaded, this gives a program the receive buffers of an ordinary user under Linux's long-standing
   net.core.rmem_max. That setting is the whole machine's, so a benchmark must not change it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/socket.h>

static const int RMEM_MAX = 212992;

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    __typeof__(setsockopt) *next = dlsym(RTLD_NEXT, "setsockopt");
    int is_buffer = level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_RCVBUFFORCE);
    if (is_buffer && *(const int *)value > RMEM_MAX) value = &RMEM_MAX;
    return next(socket, level, name, value, length);
}
