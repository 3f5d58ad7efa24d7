# T106: an admitted download times out while it waits for the link

**Found by** 12 concurrent `GET`s of 24 MiB in one namespace, with 40 Mbit/s from the storage nodes to the gateway.

**Symptom.** Eight got 503, "the request made no progress for 30s", while the link was busy.

**Cause.** That of [T100](T100-upload-times-out-while-it-waits-for-credit.md), for reads: the first read of a download waits behind the read-ahead of the others.

**Fix.** A download suspends that timeout while it waits for a block.

**Tests.** `TestDownloadSuspendsItsTimeoutOnlyWhileItWaitsForStorage`. There is no script; the link is that of `test/repro/delivery/H30-hedges-saturate-slow-storage-link`.
