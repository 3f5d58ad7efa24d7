# X303: the EXIF data of a PNG outlasted the decoding timeout

**Found by** an independent test of the contracts between components.

**Symptom.** The thumbnail of a PNG of one pixel and 797 kB still used a core after 40 s.

**Cause.** `bep/imagemeta` followed 10,000 pointers to one directory of 65,535 fields. Its limit on tags does not count those that it skips.

**Fix.** The gateway reads the orientation itself, from the first directory, and follows no pointer. The library is no longer a dependency.
A reader that checks the context would not stop it, because it copies the chunk first. Its `Timeout` option leaves the goroutine running.

**Test.** `TestOrientationIsReadWithoutVisitingOtherDirectories` and `FuzzReadOrientation` in `internal/gateway/thumbnail`, and the script X303.

**Cost.** About 100 lines of parsing. A JPEG whose EXIF segment follows another APP1 segment is now turned upright too.
