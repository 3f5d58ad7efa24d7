# F2: an empty 200 counted as success

- **Found by:** A test of everyday use in office networks.
- **Symptom:** Commands such as `device revoke` exited with 0, and sync crashed.
- **Fix:** [Only a gateway's response settles a request](../foreign-responses.md).
- **Verified by:** `TestNoForeignResponseSettlesAnyCall`, `TestForeignResponsesSettleNoRequest`.
