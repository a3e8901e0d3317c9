# fsspec's caches over a pool

Testers and reviewers in this entry are models.

## Problem

fsspec names a cached copy after its path. `simplecache::` and `filecache::` returned the old value after a `Client.put`, and another pool's
value from a shared directory. About 900 lines tried to keep them coherent within one process, by changing 28 attributes of fsspec,
including the metaclass call of every file system. `blockcache::` raised `AttributeError`. `zip://` dropped a top-level `snapshot=`.

## Options

| Option | For | Against |
|---|---|---|
| Refuse a cache unless it reads a snapshot | Small; a hit needs no request | Breaks `open_local` on current data. Still needs patches for `exists`, `on_error="omit"` and writes. Serves deleted snapshots |
| Force `check_files=True` | fsspec's own mechanism | `simplecache` has none. `filecache` reads the id separately from the download |
| Replace `_mapper`, so that a name includes the version | One attribute | The value can change between naming and download, and the mapper would block the event loop |
| Turn the cache object into our own file system | One rule for all reads. Refusals, patterns and transactions are inherited | A request for each hit. It assigns `__class__` |

I built only the last. A copy's name is the hash of the pool id, the owner and the record header, which commits to the value. That is
stronger than a pool and a snapshot root, and needs no case for snapshots. The name comes from the reader that downloads, not from the earlier lookup.

## The two hooks

A target never learns about the layers above it, and the first chain imports this package during its own `__init__`. Patching `__init__` or
`_un_chain` therefore misses the first use. fsspec's metaclass sets `storage_options` on every instance afterwards, so one property there
sees every layer, and also refuses a top-level `snapshot`, `version` or `config`. The last one silently read the pool of `$JESPER_CONFIG`.
The second hook keeps fsspec from reusing a cache after the default config has changed.

Importing the package now changes 4 attributes instead of 30: these two, and two of `pyarrow.fs`, whose `copy_files` drops the error of `close`.
The first `open` still wraps the codecs in fsspec's registry.

My first version failed every cache test: `vars(cache)` goes through the cache's `__getattribute__`, which passes `__dict__` to its target.

## What is refused

A cache above an archive, a `DirFileSystem` or references would need the identity of everything below it; the cache can go directly before
`jesper://` instead. `blockcache::` needs `AbstractBufferedFile`. In a transaction, a read of a pending file through a cache is refused, which
removed the overlay of pending files. An append is now a compare-and-set, which replaces a search for other writers in the same process.

## Timings

Client CPU time in ms, with wall time in parentheses: medians of 60 files of 1 KiB and of two of 32 MiB, in three alternating runs. A six-node
pool and a test build ran on a 32-core machine at a load average of about 160, so only the CPU times can be compared.

| Call | Before | After |
|---|---|---|
| Write 1 KiB | 2.56 (17), 2.66 (16), 2.81 (22) | 2.66 (22), 2.77 (22), 2.67 (31) |
| Read 1 KiB | 0.69 (0.9), 1.29 (3.1), 1.42 (2.8) | 1.12 (1.5), 0.76 (1.4), 1.08 (1.6) |
| Cache miss, 1 KiB | 5.5 (16), 8.1 (24), 6.2 (18) | 4.9 (20), 6.5 (21), 8.1 (23) |
| **Cache hit, 1 KiB** | 0.14 (0.1), 0.26 (0.3), 0.24 (0.2) | **1.12 (1.6), 1.27 (3.9), 1.15 (2.3)** |
| Cached write, 1 KiB | 3.4 (21), 3.5 (22), 3.6 (23) | 3.3 (23), 3.3 (24), 2.9 (19) |
| Write 32 MiB | 138 (569), 179 (1,024), 132 (865) | 123 (870), 132 (747), 134 (682) |
| Read 32 MiB | 129 (181), 141 (215), 144 (332) | 129 (220), 135 (244), 128 (292) |
| Cache miss, 32 MiB | 151 (284), 152 (251), 147 (299) | 133 (234), 133 (254), 138 (236) |
| Cache hit, 32 MiB | 40 (80), 41 (43), 41 (43) | 42 (53), 42 (66), 39 (53) |
| Cached write, 32 MiB | 220 (964), 167 (815), 200 (1,109) | 150 (748), 170 (735), 164 (644) |
| 200,000 writes of 11 bytes | 358 (528), 567 (1,273), 509 (1,047) | 458 (1,055), 479 (1,441), 463 (950) |

A hit costs one read of a header, so caching small values gains nothing. No other difference exceeds the variation between runs.

## Review

A model that did not write this reviewed it, with caches that were built in 23 ways. One returned an old value: a cache over `ArrowFSWrapper` over pyarrow's wrapper
of `jesper://`. The search for a pool below a cache followed a list of attribute names, which also missed any layer of the user's. It now follows every attribute, and pyarrow's wrappers.
The conversion also dropped the methods of a user's subclass of a cache without an error, so a subclass is refused.
