# Appends and resumed uploads

## Problem

A model that used the product as a researcher stored one file of 63 MB, and then touched it, appended five bytes, added a tag and synced again. Each step stored and sent
the whole file, 315 MB in all. A killed upload restarted from its first byte. [Chunks may be removed](chunk-removal.md) only after a saved record leaves them unreferenced,
and until now no two versions shared one.

## Options for sharing chunks

| Option | Verdict, by reasoning |
|---|---|
| A manifest refers to other uploads | Once a version has expired, only its header leads to its chunks, and a trim removes the earlier headers. Each envelope would have to list all its uploads |
| Any equal chunk, also after a change in the middle | The new record key would decrypt the replaced bytes too, unless each chunk had its own key in the manifest |
| The same record key for all versions | A key that was sent to another lab for one version would decrypt all later ones |
| **The whole current value as a prefix, under its upload's id** | Reads, exports, loss checks and trims are unchanged. An attribute change is an append of no bytes |

## Why no referenced chunk is removed

An append's manifest has the condition that its base is the latest version. A remover reads the key's history `H`, then the manifests of its retained versions, and then lists the chunks.

| Race | Rule |
|---|---|
| An append that `H` lacks inherits chunks | Its base is the latest version of `H`, or descends from it. That version is retained and lists them |
| That version expires before the remover reads its manifest | The remover used to take that as "lists nothing". It now reads the history again |
| An append's new chunks are in no manifest yet | Their part id has a tag. Tagged parts stay while the latest version of `H` has that upload. Otherwise no append can apply |
| An abandoned append's chunks would then stay | It has an ordinary marker, whose end permits the removal of that one part |
| A possible loss undoes a later version, after which a remover had purged the chunks | The version number recurs, so the append sends no manifest to a shard with a loss that it did not know before it read its base |
| A remover still works from a history that a possible loss has undone | A version from before a loss is no base ([bug](bugs/append-inherits-purged-chunks.md)) |
| Another writer aborts a marker that names the same part | The part id is a hash of the marker's id ([bug](bugs/forged-marker-removes-appended-chunks.md)) |
| A put is meant to repair a value that lacks a chunk | A quorum must list each inherited chunk. They then pass the same checks for losses as new ones |

With the rule `spare-appends` disabled, `append_during_removals` loses a current version in 16 of 16 seeds.

## Knowing that bytes are equal

A private chunk had a random nonce, so only a download could compare it. Its nonce is now a keyed hash of its position and plaintext, and the comparison is local. That costs one more
BLAKE3 pass per chunk. Storing the nonce in the chunk's header would have saved the pass, but then every comparison would have to list all chunks first.

The first design listed the earlier *record* keys in the manifest. Those also decrypt the earlier versions' metadata, so chunks now have a derived key.
A private value from before that change is uploaded once more. So is one whose generation of data keys was replaced.

## Resuming

| Option | Verdict |
|---|---|
| Search the open markers | One more round trip per put, and it would take over the upload of a running process |
| **A locked file per key in the state directory** | Only on the same machine, but the lock proves that the earlier put has ended |

A copied state directory can still give two puts one upload. The one that loses the closing of the marker fails, so they never share a request id.
Removals now spare single chunks instead of whole parts, because a resumed put of a changed file uses only some of the earlier part.

## Python

`put_file` calls the function of `jesper put`. Its comparison used to block a thread until the file's end, and a `fork` waits for every such thread, so it is now asynchronous.
A transaction stages its files and commits them later. An append could then fail with a conflict, and each resumable put would keep a file open, so it uses neither.

## What remains

A rename, a change inside a file, a restore and Python's puts of bytes and streams upload the whole value. An interrupted append starts again.
An expiry reads the manifest of each retained version of the same upload, one after another. A resumed put keeps its record key, which therefore also decrypts the interrupted put's chunks.
