# T242, T243: open files hung or stayed unsynced after the service unmounted its drive

**Found by** an independent test of streaming and the background service.

**Symptom.** After `service remove` or a new `--cache-size`, a read of an open stub never returned, and kept the service busy (T242). A file that was closed after the unmount stayed "still open for writing" on the next mount (T243).

**Cause.** The drive relied on its process exiting. Every canceled request returned `EINTR`, which programs retry. And the kernel ends the connection at the last close, without delivering that release, so the service kept the descriptor.

**Fix.** A request of a stopped drive fails with `ENOTCONN`. The end of the connection releases all handles.

**Test.** `TestDriveOfTheService` in `test/drive`.
