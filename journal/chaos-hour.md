# One hour of chaos before the first release

One hour on commit 588be37, as six runs of 600 s (seeds 107 to 112), each on an 8-core VM that also ran the devices:

| Faults | Revisions read back | Violations | Slowest delivery outside outages, per run |
|--:|--:|--:|---|
| 802 | 1,015,355 | 0 | 3.4, 3.2, 2.3, 2.8, 3.8 and 3.2 s |

1,906 requests failed or timed out, all but 9 during the deliberate outages. The save p99 was 4.5 to 8.7 s, those outages included.
