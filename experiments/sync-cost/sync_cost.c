// Measures the CPU and wall time of one small synced append, for several ways to write it.
// cc -O2 sync_cost.c -o sync_cost && ./sync_cost   (see journal/storage.md)
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { BATCH_BYTES = 2048, BATCH_COUNT = 2000, MARKER_BYTES = 21, PAGE_BYTES = 4096, PREWRITE_BYTES = 512 << 10 };

struct variant {
    const char *name;
    int open_flags;
    long zero_write_bytes;
    int writes_marker;
};

static _Alignas(PAGE_BYTES) char buffer[PREWRITE_BYTES];

static double get_microseconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void write_range(int file, long start, long end, long alignment) {
    start = start / alignment * alignment;
    end = (end + alignment - 1) / alignment * alignment;
    if (pwrite(file, buffer, end - start, start) != end - start) err(1, "pwrite");
}

static void measure_variant(struct variant variant) {
    char path[] = "sync-cost-XXXXXX";
    int file = mkostemp(path, variant.open_flags);
    if (file < 0) err(1, "mkostemp");
    long alignment = variant.open_flags & O_DIRECT ? PAGE_BYTES : 1, zeros_end = 0;
    double cpu_start = get_microseconds(CLOCK_THREAD_CPUTIME_ID), wall_start = get_microseconds(CLOCK_MONOTONIC);
    for (long start = 100; start < BATCH_COUNT * BATCH_BYTES; start += BATCH_BYTES) {
        long end = start + BATCH_BYTES;
        if (variant.zero_write_bytes && end > zeros_end)
            for (long limit = zeros_end + PREWRITE_BYTES; zeros_end < limit; zeros_end += variant.zero_write_bytes)
                write_range(file, zeros_end, zeros_end + variant.zero_write_bytes, alignment);
        write_range(file, start, end, alignment);
        if (!(variant.open_flags & O_DSYNC) && fdatasync(file)) err(1, "fdatasync");
        if (variant.writes_marker) write_range(file, end, end + MARKER_BYTES, alignment);
    }
    printf("%-32s %6.1f us CPU %7.1f us wall\n", variant.name,
           (get_microseconds(CLOCK_THREAD_CPUTIME_ID) - cpu_start) / BATCH_COUNT,
           (get_microseconds(CLOCK_MONOTONIC) - wall_start) / BATCH_COUNT);
    close(file);
    unlink(path);
}

int main(void) {
    struct variant variants[] = {
        {"append", 0, 0, 1},
        {"zeros in one write", 0, PREWRITE_BYTES, 1},
        {"zeros in 16 KiB writes", 0, 16 << 10, 1},
        {"zeros in 4 KiB writes", 0, PAGE_BYTES, 1},
        {"16 KiB writes, no sync marker", 0, 16 << 10, 0},
        {"O_DIRECT|O_DSYNC, no sync marker", O_DIRECT | O_DSYNC, PREWRITE_BYTES, 0},
    };
    for (int round = 0; round < 5; round++)
        for (size_t index = 0; index < sizeof variants / sizeof *variants; index++) measure_variant(variants[index]);
}
