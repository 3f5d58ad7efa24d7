# X246: a paused backup became the newest point

- **Found by** an independent test of the operator's tools.
- **How it showed.** A run to S3 was paused, a second one finished, and the first then added the default point, with older data.
- **Cause.** A point got its number at the end of its run.
- **Fix.** It gets the number before the export. A run that finds another new point, before or after it writes its manifest, exports again.
- **Tests.** `TestBackupThatAnotherOvertakesExportsAgain`, and the script X246.
- **Cost.** One more listing of the points in each run.
