# X820: `rclone move` to another normalization deletes the file

An independent test of the fix of X591 found it, so it is in no release. Within a minute of an upload, `rclone moveto` into another normalization of the directory deleted the file and exited with 0. The history kept it.

That fix answered `PROPFIND` under the other spelling for any file that the device had just written. rclone found an equal destination, and deleted the source.

That fix is undone, which opens X591 again. Answering only for files that were uploaded under the other spelling would keep the fault for those. `testMoveToAnotherNormalization` in `test/webdav` failed before.
