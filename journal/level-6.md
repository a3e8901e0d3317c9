# Level 6

## Problem

Three speed changes were written while level 5 was still open, and edited its messages in place: a report repeated the probe's time, a witness carried the ages of retirements,
and directory nodes announced seals. The commit before them was then released as 0.5.0, whose manual promises an upgrade lab by lab. A node of 0.5.0 could decode no report of the later code.

## Options

| Change | Options | Chosen |
|---|---|---|
| The probe's time | A second variant of `Report`; or a message of its own before the report | `ProbeEcho`. Eighteen places match on `Report`, most of them filters of simulator scenarios, which a second variant would have bypassed silently. It costs one frame of 9 bytes per answered probe, in the report's packet |
| Ages of retirements | A second variant of `Witness`; or a message before it | `RetirementAges`. A missing or old one gives a lower age, and so a longer wait for leases, which is the rule of level 5 |
| Announced seals | Drop them for old nodes, which the comparison of checksums repairs later; or forward whole successions until the activation | The latter, in five lines. A directory node that lacks a seal is a wrong witness, so it should not learn later than in 0.5.0 |

## New pools

A pool that is founded now must start at level 6, or it would accept the certificates that level 6 replaces.

| Option | Result |
|---|---|
| The founders sign an activation | Founding has no signatures, and an offline verifier without `pool.updates` would see level 5 |
| A field outside the pool id | Whoever hands out `pool.toml` could lower the level under the same id |
| **Version 3 of `pool.toml`, with the level in the pool id** | Chosen. 0.5.0 refuses the file by its version. Every seeded test pool got a new id, and so a new placement; no simulator scenario failed for that |

## Check

`check_upgrade.py --check rolling` restarts each node of a pool of 0.5.0 with the new binary, takes one back, and activates the level. After every step, clients of both releases write and read each other's values in every lab, and no call may fail.
