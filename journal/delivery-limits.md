# Charging a commit for its deliveries

## Problem

`bulk-import.json` commits 20,000 files a second to a namespace with 2,000 devices. That is 2.6 MB/s of entries and 5 GB/s of deliveries. The shard charged only the keys that a commit writes,
so it accepted all of it, and entries arrived after 7.7 s. The gateway's only defence was to refuse every namespace's requests once its workers were late.

## Options

| Option | Verdict |
|---|---|
| The gateway that receives a commit charges it | An importer uses one gateway, and its subscribers are on all. That gateway may have none |
| Gateways acknowledge deliveries, and the shard keeps a window | It reacts only after the backlog exists, and needs a message for each namespace and round |
| The shard refuses with a time to retry | The entry's size is known only at apply, so reservations overshoot, and each wait costs a second request |
| **Gateways send a rate for each namespace, and the shard's queue enforces the lowest** | Chosen. The limit exists before an import starts, and costs no message while subscribers and load are steady |

Only the last was built. The others were rejected by reasoning.

## The rate

A worker sent about 0.7 GB per CPU second in a profile of `hot-folder`. I first planned to measure that speed at run time, but a write to a full socket is only a copy, so the measurement
is highest exactly when the network is the limit. The capacity is therefore a constant per worker, and a second rule covers slower hosts, a gateway's link and an office's link alike: follow the rate of the subscribers once most of them are late.

That rule must not let one device slow its colleagues. It needs a majority of at least 8 devices that have been current and still make progress, and stops at 1 Mbit/s.

An estimate from the command's size can be 30 times too low, because an entry has whole paths and an operation may name its parent by ID. The bucket learns that ratio from the previous batch.

## What an independent test found

- **T102.** Small saves had their own turn but shared the import's debt. With devices at 100 KB/s and commits of 2,000 files, a third of them were refused. They may now borrow a quarter of the rate, and only against the debt of bulk commits, so small saves alone still keep the limit.
- **T103.** The limit of a paused gateway lasted as long as its connection. Limits are now leases.

## Result

One run of `bulk-import.json --duration 8s` on a busy machine: the slowest delivery took 384 ms, and the other namespaces had a save p99 of 101 ms and no error.
The import was held to 121 of its 200 commits/s, and 46 of its saves failed, most at the generator's timeout of 10 s. An open-loop load above the limit must lose saves.
