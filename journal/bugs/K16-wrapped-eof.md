# K16: `Split` took a wrapped `io.EOF` for the end of input

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** A program committed 8 of 12 MiB after its source closed a connection.
- **Cause:** `errors.Is`, where the contract of `io.Reader` is equality.
- **Fix:** `Split` compares with `==`, as the content-defined chunker does.
- **Test:** `TestSplitReportsAnErrorThatWrapsEOF`.
- **Cost:** None.
