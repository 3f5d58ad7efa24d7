# K7: proxies were ignored, or gave a misleading error

- **Found by:** A test of everyday use of the release.
- **Symptom:** `HTTPS_PROXY` had no effect, and the body limit of nginx blocked files with `internal`.
- **Fixed earlier:** The SDK uses the proxy, and adapts its requests to status 413.
- **Verified by:** `TestCommandsUseHTTPSProxy`, `TestRequestsAdaptToTheBodyLimitOfNginx`.
