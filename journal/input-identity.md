# Identifying an input

## Problem

Release 0.1.0 compared inputs by a linear checksum with public 32-bit weights. Lattice reduction finds two rows of eight
symbols with one checksum in under a second, so a changed input got the old job's result, and a resumed upload kept a
stale segment. Likewise, both attempts of a job had constant fingerprint weights, and one row could defeat both.

The identity must have 128 bits, withstand chosen patterns, and not depend on the format, the edge order or the division
into parts. A machine has 5 million rows of 260 bytes, and 2% of a 60 s job are 2.4 s of its two cores.

## Options

Only the last was built. The costs of the others are estimates from `openssl speed` (SHA-256: 1.3 GB/s with SHA extensions).

| option | CPU a machine | why not |
| --- | --- | --- |
| SHA-256 of the segments | 0.07 s | It depends on the division into parts, and on the encoder's release. |
| SHA-256 tree over chunks | 1 s; more without the extensions | A chunk can straddle two parts, so the seal would read and hash 400 of them. |
| sum of SHA-256 of rows | 1.5 s | Wagner's attack finds collisions in a sum of 256 bits. A safe sum has kilobytes. |
| no hash: compare with the stored rows on demand | none | The input is deleted when the job ends, and that is when commands are repeated. |
| **keyed: four multilinear words a row, then a sum of AES blocks** | 0.3 s | |

The node hashes each segment while it validates it. With `input_digest`, which is about 40% of it, that adds 0.4 s of CPU
and 0.2 s of wall time to the upload of 5 million states on two cores ([transfer.md](transfer.md#uploads-on-two-cores)):
0.4% of a 60 s job, and about 1% on machines three times slower. A client hashes only what it may skip, and small parts.

The key is a separate etcd entry, because any write to an uploading job's record would invalidate the uploads in progress.
Parts of release 0.1.0 are hashed from storage when they are first compared or sealed. Its receipts are ignored. A job that
ended without hashes refuses every input, since falling back on the checksum would keep the fault.

## Weights of a retry

These must be equal in every rerun, so they cannot use the key. A retry reads the input once more and hashes each chunk with
SHA-256; ranks own whole chunks, so parts do not matter there. Each weight is a SHA-256 hash of the root and its index.

The first idea, a 32-bit or 64-bit seed from that root, fails: an author prepares collisions for m seeds, and varies another
pattern until the hash selects one, in 2^32 / m or 2^64 / m trials. Adding the chunks' hashes instead of hashing them in order
would again admit Wagner's attack.

Not prevented: fingerprints have only 64 or 78 bits, so a huge input has about 2^-14 of a chance to collide in an attempt.
An author who controls all of it, and can afford thousands of full-size trials, can find a variant that fails both.
