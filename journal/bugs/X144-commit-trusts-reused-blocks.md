# X144: a commit is acknowledged without a valid copy of a block that it reuses

**Found by** an independent test of the block path. Every copy of a block was corrupted, and a commit that referenced it beyond the first 16 MiB was acknowledged.

**Cause.** The gateway pins those blocks from the index, and the nodes verify them afterwards.

**State.** Open for saves, copies and restores. The two commands after which the last other copy is erased now verify everything that they rely on: [`import`](X212-import-accepts-a-file-with-lost-blocks.md) and [`purge --superseded`](X570-purge-erases-versions-before-a-lost-one.md).

| Option, by reading | Why it was not built |
|---|---|
| Verify every carried block | Each save of a 100 GB file would read 300 GB before its acknowledgement, and a copy would take as long |
| Also verify the uploaded blocks, as the script's third variant needs | Every written byte would be read back from the device |
| Verify a copy whose last verification is older than a bound | It bounds the exposure, and is the one to build. The index has no time for each copy or segment. The script would still fail, because it corrupts a block within a second of its write |
