# J27: tabs used up the connections of HTTP/1.1

- **Found by:** A code review of the release.
- **Symptom:** With six tabs open, all requests hung.
- **Cause:** Each tab's event stream holds one of the browser's six connections to the host.
- **Fix:** Without HTTP/2, Web Locks limit the streams to two. Other tabs poll about once a second.
- **Test:** `TestMoreTabsThanHTTP1ConnectionsStayLive`.
- **Cost:** Those tabs show a change up to 1.5 s later.
