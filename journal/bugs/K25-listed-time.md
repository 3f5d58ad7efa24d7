# K25: a time from `log` selected the previous revision

- **Found by:** An independent test of durability on the devices.
- **Symptom:** `restore --time` with the time of a row restored the row before it.
- **Cause:** Listings truncate times to seconds, and `--time` took the start of that second.
- **Fix:** A time with whole seconds includes that second. A fraction is exact.
- **Test:** `TestHistoryCommands`.
- **Cost:** Of several revisions in one second, the last is selected.
