# Sorted listings and resumable uploads in the browser

All times are from one 32-core machine at a load average of 130 to 260, with `TestMeasureInterface` in test/browser. None is from a quiet machine.

## Sorting a large directory

The server orders names by their bytes, so `10` precedes `2`. The page sorted only directories of up to 1,000 entries, and image sequences are larger.

| Option | Verdict |
|---|---|
| An index for each order in the state machine | Not built. It adds four writes to every save, and fixes one collation for all languages. |
| The gateway reads and sorts the directory for each page | Not built. Each open tab would cause a whole read after each commit. |
| The page reads the directory once, and then applies the journal | Chosen. 100,000 entries: first rows in 0.34 and 0.43 s, sorted in 2.4 and 2.7 s, a live update in 0.16 s. |

The cost is the download of every entry's JSON, which was measured only on loopback. It ends at 200,000 entries. A purge, or a move or undeletion of the directory itself, makes the page read it again.

## Downloading a selection

A form cannot be posted under the page's policy, and a ZIP built in the page needs memory for all of it. So the archive endpoint takes the file IDs in its URL.
With the `seq` fixed, a range may span IDs that are not in the directory, so "all but three" has at most four ranges.

## PDF

The browser's viewer needs no library, and parses the file outside the gateway's origin. We expected the sandboxing policy of file responses to block it. Chromium 156 renders the file, so the policy is unchanged.
We also expected the frame to get an opaque origin. It holds an empty wrapper of the gateway's origin, with none of the file's content. Firefox and Safari were not tried.

## Outages

Only requests with blocks waited for the network. An outage during a look-up or a commit failed the row, and then the queue behind it; one during the staging of pages discarded all tokens.
Now the whole task runs again when a gateway answers, and keeps its tokens and its idempotency key. The tokens are also in IndexedDB. They are only hints: the file is hashed again, and the server verifies them.

A TCP relay stopped forwarding after 60 MB of a 100 MB upload, closed nothing, and did the same to new connections for 20 s. The file was saved 39 s after the cut, and 105.6 MB had been sent in all.

## Upload speed

A new small file took four round trips, of which three confirmed that its name was free. After one free name, the next file is now sent at once with `If-None-Match`.

| 200 files of 20 kB, 40 ms of latency, alternating runs | Seconds |
|---|---|
| With the look-up | 18.1, 17.0, 18.5 |
| Without it | 6.5, 6.7, 7.8 |
| Limit of three requests at a time | 2.7 |

With no added latency, 1,000 such files took 29 and 38 s, or about 100 ms for each request. That time was not broken down. More requests at a time, or several files in a commit, were not tried.

A first run sent 1 GB in 91 s. The cause was the test: DevTools records request bodies. Without that, 150 MB took 3.0 s instead of 13.1 s:

| Step | Seconds, summed over three workers |
|---|--:|
| Requests, of which 0.6 s is `send` on the main thread | 4.1 |
| Reading the file twice | 2.6 |
| SHA-256, twice, on the main thread | 0.6 |

The main thread's 1.2 s limits this design to about 125 MB/s on that machine. 1 GB took 22 and 24 s.
