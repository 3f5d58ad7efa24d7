# T160: `blocks/encrypted` recycled its buffer after a failed write

**Cause.** A write of HTTP/2 returns when its stream is reset, while the connection may still copy a frame from the caller's buffer. The gateway put that buffer back into the pool, so the frame could carry another request's plaintext to an office cache. A review found it; it was not observed on a connection.

**Fix.** The buffer is recycled only after a successful write, as in `blockSender`.

**Test.** `TestBufferOfAFailedEncryptedWriteIsNotRecycled`.
