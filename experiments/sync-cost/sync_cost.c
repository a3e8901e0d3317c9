// Measures synced appends by many processes that share a disk, for several ways to write them.
// cc -O2 sync_cost.c -o sync_cost && ./sync_cost PROCESS_COUNT BATCH_BYTES INTERVAL_US SECONDS [VARIANT...]
// It writes to the current directory. An INTERVAL_US of 0 finds the disk's limit. See journal/storage.md.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MARKER_BYTES = 25, PAGE_BYTES = 4096, PREWRITE_BYTES = 512 << 10, MAX_BATCH_BYTES = 8 << 20 };
enum { PREALLOCATION_BYTES = 8 << 20, RING_BYTES = 1 << 20 };

struct variant {
    const char *name;
    int open_flags;
    long zero_write_bytes;
    int is_preallocated;
    int is_recycled;
    int writes_marker;
};

struct totals {
    _Atomic long sync_count, cpu_us, wall_us;
};

struct disk_counters {
    long write_count, sector_count, flush_count;
};

static const struct variant VARIANTS[] = {
    {"zeros-4k", .zero_write_bytes = PAGE_BYTES, .writes_marker = 1},
    {"zeros-512k", .zero_write_bytes = PREWRITE_BYTES, .writes_marker = 1},
    {"append", .writes_marker = 1},
    {"append-no-marker", .writes_marker = 0},
    {"fallocate", .is_preallocated = 1, .writes_marker = 1},
    {"fallocate-no-marker", .is_preallocated = 1},
    {"recycled", .is_recycled = 1, .writes_marker = 1},
    {"direct-fallocate", .open_flags = O_DIRECT | O_DSYNC, .is_preallocated = 1},
    {"direct-recycled", .open_flags = O_DIRECT | O_DSYNC, .is_recycled = 1},
};

static _Alignas(PAGE_BYTES) char buffer[MAX_BATCH_BYTES + 2 * PAGE_BYTES];
static long process_count, batch_bytes, interval_us, duration_us;

static long get_microseconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static struct disk_counters read_disk_counters(void) {
    struct stat directory;
    struct disk_counters counters;
    char path[64];
    if (stat(".", &directory)) err(1, "stat");
    snprintf(path, sizeof path, "/sys/dev/block/%u:%u/stat", major(directory.st_dev), minor(directory.st_dev));
    FILE *file = fopen(path, "r");
    if (!file || fscanf(file, "%*d %*d %*d %*d %ld %*d %ld %*d %*d %*d %*d %*d %*d %*d %*d %ld", &counters.write_count,
                        &counters.sector_count, &counters.flush_count) != 3)
        err(1, "%s", path);
    fclose(file);
    return counters;
}

static void write_range(int file, long start, long end, long alignment) {
    start = start / alignment * alignment;
    end = (end + alignment - 1) / alignment * alignment;
    if (pwrite(file, buffer, end - start, start) != end - start) err(1, "pwrite");
}

static void write_batches(struct variant variant, int file, long first_us, long last_us, struct totals *totals) {
    long alignment = variant.open_flags & O_DIRECT ? PAGE_BYTES : 1, prepared_end = 0, start = 0;
    for (long due_us = first_us, now_us; (now_us = get_microseconds(CLOCK_MONOTONIC)) < last_us; due_us += interval_us) {
        if (due_us > now_us) usleep(due_us - now_us);
        long cpu_start = get_microseconds(CLOCK_THREAD_CPUTIME_ID), wall_start = get_microseconds(CLOCK_MONOTONIC);
        long end = start + batch_bytes;
        while (variant.zero_write_bytes && end > prepared_end)
            for (long limit = prepared_end + PREWRITE_BYTES; prepared_end < limit; prepared_end += variant.zero_write_bytes)
                write_range(file, prepared_end, prepared_end + variant.zero_write_bytes, alignment);
        for (; variant.is_preallocated && end > prepared_end; prepared_end += PREALLOCATION_BYTES)
            if (fallocate(file, 0, prepared_end, PREALLOCATION_BYTES)) err(1, "fallocate");
        write_range(file, start, end, alignment);
        if (!(variant.open_flags & O_DSYNC) && fdatasync(file)) err(1, "fdatasync");
        if (variant.writes_marker) write_range(file, end, end + MARKER_BYTES, alignment);
        start = variant.is_recycled && end > RING_BYTES ? 0 : end;
        totals->sync_count += 1;
        totals->cpu_us += get_microseconds(CLOCK_THREAD_CPUTIME_ID) - cpu_start;
        totals->wall_us += get_microseconds(CLOCK_MONOTONIC) - wall_start;
    }
}

static void measure_variant(struct variant variant) {
    struct totals *totals = mmap(0, sizeof *totals, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    int files[process_count];
    char paths[process_count][32];
    for (long index = 0; index < process_count; index++) {
        files[index] = mkostemp(strcpy(paths[index], "sync-cost-XXXXXX"), variant.open_flags);
        if (files[index] < 0) err(1, "mkostemp");
        if (variant.is_recycled) write_range(files[index], 0, RING_BYTES, PAGE_BYTES);
        if (fsync(files[index])) err(1, "fsync");
    }
    struct disk_counters before = read_disk_counters();
    long start_us = get_microseconds(CLOCK_MONOTONIC);
    for (long index = 0; index < process_count; index++) {
        if (fork()) continue;
        write_batches(variant, files[index], start_us + interval_us * index / process_count, start_us + duration_us, totals);
        _exit(0);
    }
    while (wait(0) > 0) {}
    double seconds = (get_microseconds(CLOCK_MONOTONIC) - start_us) / 1e6, count = totals->sync_count;
    struct disk_counters after = read_disk_counters();
    printf("%-19s %6.0f syncs/s %5.0f MB/s; per sync: %5.0f us CPU %6.0f us wall %4.2f writes %4.2f flushes %5.2f x bytes\n",
           variant.name, count / seconds, count * batch_bytes / seconds / 1e6, totals->cpu_us / count,
           totals->wall_us / count, (after.write_count - before.write_count) / count,
           (after.flush_count - before.flush_count) / count,
           (after.sector_count - before.sector_count) * 512 / count / batch_bytes);
    for (long index = 0; index < process_count; index++) {
        close(files[index]);
        unlink(paths[index]);
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count < 5) errx(2, "usage: sync_cost PROCESS_COUNT BATCH_BYTES INTERVAL_US SECONDS [VARIANT...]");
    process_count = atol(arguments[1]), batch_bytes = atol(arguments[2]), interval_us = atol(arguments[3]);
    duration_us = atof(arguments[4]) * 1e6;
    if (process_count < 1 || batch_bytes < 1 || batch_bytes > MAX_BATCH_BYTES)
        errx(2, "PROCESS_COUNT must be positive, and BATCH_BYTES from 1 to %d", MAX_BATCH_BYTES);
    for (size_t index = 0; index < sizeof buffer; index++) buffer[index] = random();
    for (size_t index = 0; index < sizeof VARIANTS / sizeof *VARIANTS; index++) {
        int is_selected = argument_count == 5;
        for (int argument = 5; argument < argument_count; argument++)
            is_selected |= !strcmp(arguments[argument], VARIANTS[index].name);
        if (is_selected) measure_variant(VARIANTS[index]);
    }
}
