# The office cache

## The problem

Thirty people in one office who open the same 1 GiB render fetch it thirty times, which takes 258 s on a link of 1 Gbit/s where one copy takes 8.6 s.
A cache in the office must fix that without becoming a second place to guard: it stands in a cupboard, and no operator of the cluster sees it.

## How devices trust the cache

| Option | For | Against |
|---|---|---|
| TLS with a certificate from the cluster's authority | The usual mechanism | The cache needs a join token, which is a cluster credential. Devices that trust a public authority for the gateways do not trust the cluster's |
| TLS with a self-signed certificate, pinned in the setting | No credential | The operator copies a fingerprint, and again after each lost disk. The cache's disk holds every project in plaintext, purged files too |
| **Gateways encrypt each block; the cache sees ciphertext** | No certificate, so the command with its three flags is safe. A stolen disk or an impostor yields nothing. A purge holds at once for all who have no key yet. The cache uses `sendfile` | The gateway encrypts twice, once per office. The cache cannot verify a block |

The third was built. On the device, AES-CTR replaces the AES-GCM of TLS. No tag is needed, because the device verifies the SHA-256 anyway.
IDs are encrypted too, since a plain hash would let the cache test whether the office has a known file.

Because the cache cannot verify blocks, devices heal it: a wrong block is requested again with `discard`. That one mechanism covers bit rot, a power loss and a wrong fill, so the store has no checksum and no fsync.

## Grants

Asking a gateway about each grant would put a second round trip of the link into every hit, so grants are signed, and the cache checks them alone.
They last 2 s, the manual's bound for a download after a revocation. A block can take longer than that on a slow link, so the cache cuts a response off at the expiry and the device resumes at a byte offset.
The cache's own fetch is not cut off. The gateway authorizes it as the device's download, every 2 s.

## A slow cache

A timeout cannot tell a slow cache from a slow link, and the wrong guess is expensive: thirty devices that leave a healthy cache multiply the load of the link that made it look slow.
So a late read is raced against one request to a gateway. On a saturated link that request gets one connection's share and loses. After a lost race, a read is late only at twice that age, and devices that wait for another device's fetch do not race while bytes arrive.

## Two round trips for a miss

The first version (48b6103d) fetched only once the device had its grant. `get -r` of 20,000 small files then took 8.33 (8.39) s through a cold cache, against 4.84 s without one:
its batches are bound by latency. Raising the size below which the cache is bypassed would have ended all sharing of small files, and was not built.
Now the device computes IDs itself and signs a prefetch with an earlier grant, which alone gives 5.12 (5.14) s. The first requests of a command still take two round trips.
A lookup of the cache by `GET /v1/me` was dropped, because it cost a round trip also in clusters without caches. Doubling the hedge delay wasted 9.5 MiB of 32 on a simulated 2 Mbit/s link; twice the read's age stays below 4 MiB.

## Targets that are missed

- A cold `get -r` of small files is 6% slower than without a cache.
- A cache that serves each request within 1 s, about 48 MB/s, is never compared with the gateway, so it can cost more than 2 s on a large file.
- With 64 KiB blocks, block lists and grants raised the bytes on the link to 1,112 MiB for 1 GiB, in one noisy run.
