# Strict input, and the cost of a refused request

**Problem.** A commit with `block` for `blocks` saved an empty revision, and `?rev=1` returned the current one. Refused requests were
also expensive. The tests in `test/httpapi/resource_limits_linux_test.go` measured the gateway's peak memory:

| Input | Before | After |
|---|--:|--:|
| Two commits of 16 MiB of `{},` from a non-member | 2,963 MiB | 51 MiB |
| 120 stalled `PUT`s, 4 MiB blocks, `gateway.buffer_size` 64 MiB | 1,086 MiB | 167 MiB |

**JSON.** `encoding/json` with `DisallowUnknownFields` still matches `Blocks` to `blocks`, keeps the last of two equal names and turns
`\ud800` into U+FFFD, which changes a file name. The gateway now decodes with the v2 package, from its module until Go 1.27.
A bound for each type would need a hook for each new request type, so one token pass counts the elements of all arrays.
Bodies under 72 KiB cannot exceed the bound and skip that pass.

**Query parameters.** Each endpoint lists its own, and a test compares the lists with `openapi.yaml`. Parsing that file at run time would avoid
the second list, but would put a YAML parser on the start-up path. The OpenID Connect callback and the pages accept any query, because other programs add to it.

**Role before storage.** A save of new blocks made no metadata read, which is why a viewer could store blocks. A read for each save would
add one quorum round to the main job. The gateway caches positive answers instead. A refusal removes the entry, so a demoted user stores
only the requests that are in progress until then. A first version renewed the entry after each successful commit. That was wrong:
a retry returns a recorded success to a demoted user too.

**Upload memory.** A streamed `PUT` reserved a batch only after it had filled it. Reserving at the start and again for each batch can deadlock, when
first reservations hold everything. So the first reservation covers one batch, and an upload that gets no more writes that batch before it reads on.

One mistake: the path for small bodies first built storage blocks from their hashes and left out the checksum. Storage nodes refused them all.
