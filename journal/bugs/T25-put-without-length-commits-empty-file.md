# T25: an HTTP/1.0 PUT without Content-Length saved an empty file

**Cause.** `net/http` ignores `Transfer-Encoding` in HTTP/1.0, and gives a request without a length an empty body.

**Fix.** A file's `PUT` refuses such a request with 400.

**Tests.** `TestAPI/truncated_upload_changes_nothing`, `test/repro/clients/T25-*`.
