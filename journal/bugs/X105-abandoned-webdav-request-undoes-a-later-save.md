# X105: an abandoned WebDAV request undoes a later save

An independent check of recorded histories found it. A client timed out, closed its connection, repeated the request and saved a newer version. TCP then delivered the first request, one round trip or more before the close, and it replaced or deleted that version.

A WebDAV request has no base, so the device's later revision counted as seen. Between its reads and its commit, a request now confirms by a round trip that the client's socket is still open (`internal/gateway/httpstream/peer_probe.go`, and [the decision](../webdav-late-requests.md)).
`testUnconfirmedClient` in `test/webdav` and `TestProbeDetectsACloseWhoseFINIsLost` show it.

A change costs one more round trip, and the client's delayed acknowledgement, unless the connection was confirmed in the last 500 ms. That was not measured. Behind a proxy the probe reaches only the proxy.
