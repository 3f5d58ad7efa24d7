# T316: the upload panel slowed large selections

**Found by.** Timing an upload through a link at ten times its usual number of files.

**Symptom.** Each file took longer the more files were selected.

**Cause.** Each finished file moved a row, after which Chromium laid out and painted all rows on the thread that also runs the uploads.

**Fix.** Rows are in chunks of 50, and `content-visibility` skips the chunks that are out of view.

| CPU time of the page's main thread for each file of 4 KiB | 300 selected | 3,000 selected, first 70 s |
|---|--:|--:|
| Before | 18 ms | 90 ms |
| After | 13 ms | 17 ms |

Each figure is one run in headless Chromium, at a load of 360 to 450 on 32 cores. No test checks it.
