// worn_disk IMAGE MAP FILE: shows IMAGE at FILE through FUSE. MAP has one byte for each 4 KiB sector.
// A sector marked 1 can't be read until it is written, as a drive then remaps it. One marked 2 never can.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <sys/mman.h>
#include <unistd.h>

static int image;
static volatile char *map;

static int look(const char *path, struct stat *found, struct fuse_file_info *file) {
    return fstat(image, found);
}

static int get(const char *path, char *bytes, size_t length, off_t at, struct fuse_file_info *file) {
    for (off_t sector = at / 4096; sector * 4096 < at + (off_t)length; sector++)
        if (map[sector]) return -EIO;
    return pread(image, bytes, length, at);
}

static int put(const char *path, const char *bytes, size_t length, off_t at, struct fuse_file_info *file) {
    for (off_t sector = at / 4096; sector * 4096 < at + (off_t)length; sector++)
        if (map[sector] == 1) map[sector] = 0;
    return pwrite(image, bytes, length, at);
}

static void *begin(struct fuse_conn_info *connection, struct fuse_config *config) {
    config->direct_io = 1;
    return NULL;
}

int main(int count, char **words) {
    static const struct fuse_operations calls = {.getattr = look, .read = get, .write = put, .init = begin};
    int marks;
    if (count != 4 || (image = open(words[1], O_RDWR)) < 0 || (marks = open(words[2], O_RDWR)) < 0) return 2;
    map = mmap(NULL, lseek(marks, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_SHARED, marks, 0);
    return fuse_main(2, ((char *[]){words[0], words[3], NULL}), &calls, NULL);
}
