# Open files and slow S3 requests

A model that tested the product found three failures in plain use.

## A client ran out of files

`sync` from 740 nodes failed at the usual limit of 1,024, because a client kept each connection for five minutes.

| Option | Verdict |
|---|---|
| Raise the soft limit | The command line does. It fails under a low hard limit, and a library must not change its host's limit |
| A fixed number of connections per client | A process can have many clients, and a reader at 3,000 nodes needs 2,500 |
| **One bound per process that follows its limit, with eviction** | A new connection costs two round trips, and only at the limit |

The first test still failed: the state directory wrote up to 16 files for each of 64 shards at once. Its locks now have a bound too.

## pyarrow gave up on a part

Its SDK ends a request after 3 s below one byte per second, and counts only bytes of bodies.

| Option | Verdict, by reading |
|---|---|
| Read the body only as fast as the pool saves it | The socket's buffers and the last chunk of each concurrent part still take over 3 s at 10 Mbit/s |
| Interim 1xx responses | Headers do not count |
| Status 200 at once for every operation | A client that ignores the body would take a failed PutObject for a saved one |
| **Status 200 and whitespace where the body decides** | For parts only with clients that read it. A completion checks its parts anyway |

## A listing took a round trip per directory

A proved page has consecutive keys. A query that skips prefixes would need a new proof and new votes, so the client guesses where siblings start, and reads those ranges concurrently.

| 200 directories of 1,100 keys, in the unit test | Round trips | Reads |
|---|---|---|
| One read after another, by calculation | 200 | 200 |
| Numbers or dates | 8 | 390 to 450 |

Random hexadecimal names exposed three wrong guesses, with 20 keys each. Cutting at the deepest index at which any two names had differed took 17 round trips and 2,686 reads, and at the latest
such index 14 and 1,754. Cutting only after a range's second name took 15 and 485. The remaining round trips came from treating `9` as the last digit; the test now allows 12.
