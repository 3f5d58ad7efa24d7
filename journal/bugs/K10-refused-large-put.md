# K10: a refused large PUT reset its connection

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** A stale PUT of 100 MiB got a reset instead of 412. nginx then marked every gateway as failed for 10 s.
- **Cause:** The gateway read no refused body above 64 MiB, and closed the connection with unread input.
- **Fix:** It sends the refusal and then reads the rest: for as long as a device makes progress, and for 10 s from any other caller.
- **Rejected:** Reading everything before the refusal, which would make every client send its whole file.
- **Test:** `TestRefusalOfALargeBodyArrivesBeforeAndAfterItIsSent`.
- **Cost:** A client that ignores an early response uses bandwidth and a connection until its body ends.
