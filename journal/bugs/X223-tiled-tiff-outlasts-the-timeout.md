# X223: a tiled TIFF outlasted the decoding timeout

**Found by** an independent test of the connectors.

**Symptom.** A TIFF of 264 kB, whose 32,000 tiles share one compressed stream, held the memory for pixels for minutes. Other users' thumbnails got 503.

**Cause.** Only reads of the source check the context. `image.Decode` hides `ReadAt`, so the TIFF decoder buffered the file and then decoded its tiles without a read.

**Fix.** The TIFF decoder gets a reader with `ReadAt`, which checks the context for every tile. The work of the other decoders between two reads is at most a few passes over the pixels.
A child process that can be killed would not depend on the decoders, but it needs the gateway's own executable after an upgrade has replaced it, and a process for each image.

**Test.** `TestTimeoutEndsDecodingBetweenTheTilesOfATIFF` in `internal/gateway/thumbnail`, and the script X223.

**Cost.** Such a file still takes a worker for 15 s, or until its request is canceled. Speed was not measured.
