# K6: listings and numeric flags gave wrong answers

- **Found by:** A test of everyday use of the release.
- **Symptom:** Conflicts ended at 10,000, `log FILE` ignored `--limit`, and `010` was eight.
- **Fixed earlier:** Conflicts come in pages, the limit applies, and flags are decimal.
- **Verified by:** `TestConflictsBeyondOnePageAreListedAndResolved`, `TestNumericFlagsAreDecimalAndLogHonoursItsLimit`.
