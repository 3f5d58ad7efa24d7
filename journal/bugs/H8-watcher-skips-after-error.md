# H8: a watcher skipped entries after a handler error

- **Found by:** An independent test of the unreleased code.
- **Symptom:** Over HTTP, a second `Run` continued one namespace after entries that the handler had never received.
- **Cause:** All cursors of one read advanced before the first call of the handler.
- **Fix:** A cursor advances just before the handler receives that namespace's entries.
- **Test:** `TestWatcherSkipsNoEntryWhenItRunsAgainAfterAHandlerError`.
- **Cost:** `OnFrames` gets one namespace in each call, as it does on the channel.
