# Later stale saves: a second buffer, a late recreation, another name

## Problem

[Supersession marks](supersession-marks.md) compared only the first save after a colleague's revision R, at R's path, with eight earlier versions. Each of these bounds left a silent overwrite, which a script showed on real processes.

| Bug | The stale buffer is saved | Change |
|---|---|---|
| T66 | After another save on that device | R stays recorded as a handover |
| T61 | Over 10 minutes after the file was deleted | The record does not expire |
| T62 | Under another name, and the original is deleted | The bytes pair the new file with the deleted one |
| T63 | From a version between the oldest and the seven newest | All versions are compared, and more than 64 give a mark |

## A second buffer (T66)

P is a version before R, C the current one, which this device has saved, and S the new save. The handover (P, R) lasts while the saves have a part of R's change.
So it ends at once for a format that each save rewrites, and such a file costs no further download.

S is suspect if its verdict for (P, R) is worse than that of C. The baseline is computed and not stored, so a change that was dropped once, by anybody, is not reported again.
A suspect save is usually a user who goes on editing the colleague's lines. The rules differ in how they tell that from a stale buffer.

The corpus is the earlier one: this repository's history up to 247be6d, with 2,483 turns. The next ten versions after each turn, as far as they exist, count as later saves by the same user, 6,025 in all.
A stale buffer is P with the next change applied by `git merge-file`. That merges cleanly 574 times after a clean first save. It overlaps 463 times, where `--ours` decides, which copies text from C into the buffer.

| A suspect save is marked | Later saves marked, of 6,025 | Merged buffers marked, of 574 | Overlapping, of 463 |
|---|---|---|---|
| Never, as before | 0 | 0 | 0 |
| Always | 565 (9.4%) | 574 | 463 |
| Unless it contains the whole change from R to C, and does not revert R | 251 (4.2%) | 574 | 458 |
| If it restores any window that R removed | 193 (3.2%) | 572 | 393 |
| If it reverts R | 21 (0.35%) | 556 | 249 |
| If it reverts R, or has no part of the change from R to C | 39 (0.65%) | 573 | 407 |
| The same, or if it reverts the change from R to C | 39 (0.65%) | 574 | 412 |
| **Chosen:** the same, unless it is unrelated to P and R | 37 (0.61%) | 574 | 411 |

A restored window looked like good evidence, and is not: source code repeats its 32-byte windows. A part of the user's own change is better, because a buffer from before that change cannot have one unless the same bytes are written twice.
That is what `--ours` does in the last column. When the buffer instead has new random text in each passage that R changed, the chosen rule marks 1,543 of 1,544.
After a first save that was marked, it marks 213 of 244 merged buffers again. The first save of 30 of the others had kept nothing of R's change.

The verdicts of the 2,483 first saves are unchanged: 1,544 clean, 901 marks and 38 reverts, of which the earlier measurement counts 9 as conflict copies (0.36%).
A later save only gets a mark, except before the cluster has version 4. A file that one device alone edits has no handover, and is never compared.
`scripts/compare-saves` takes the four paths P, R, C and S.

- The mark is on C, so one action brings back both the colleague's change and the first save.
- A handover keeps the newest and the oldest P. It keeps another version, also of the previous handover, only if a save of that version would pass both. That happens after an undo.
- After a lost state, the history supplies the handover. One that is older than the newest 1,000 revisions ends.
- **Cost.** While a handover lasts, each save lists the history, and fetches the block lists and the differing blocks of P and R, within the limits of one comparison. That applied to 5,580 of the 6,025 later saves. Its latency was not measured. If a comparison fails three times, the save gets a mark and the handover ends.
  A local sample of windows would avoid the downloads. It was not built, because sets of windows miss a flipped flag, and it would read all of each save.

## A late recreation (T61)

The limit of 10 minutes only saved one mark, for a user who deletes a file with a colleague's change and later uses its name for something else. A stale save can leave the same bytes, so that mark is correct.

## Another name (T62)

A mark on each deletion of a colleague's change would also mark each ordinary cleanup, and a deletion has no revision to carry it. So the later of the two steps compares the new file with the deleted one, in `engine/renamed_saves.go`.
They are related if a quarter of their windows are shared, and the rule for a first save then applies. Half was tried first, and missed a document of five lines with two of them changed.

## Any type, any distance (T65)

Comparing every pair is quadratic. The first design took the last eight creations or deletions with the same extension, and each of those bounds left a silent case.
Now a **sketch** selects the pairs: the 64 lowest hashes of the windows in the first and last 64 KiB, or in the first decoded MiB of a container. A second one has the lowest block hashes.

- Only deleted files with a colleague's change are indexed, on disk, with the sketches of R and the newest P. An entry lasts until the file has a successor.
- The deletion waits for a job that adds the entry, and then looks up each file that was created on this device and saved since R. Those sketches are computed on first use, and stored. Deletions share that job.
- While the index is not empty, each new file is looked up before its commit. Otherwise it only costs two small writes to the state.
- The eight most similar pairs get the full comparison, which decides as before.

The first rule passed every pair that the comparison might call related. That was a wrong guess: among thousands of files, one often shares a quarter of its windows through boilerplate.
The corpus is 540 files of this repository with their last two versions. A true pair is one version and the next. For false pairs, each file is deleted, and all 3,500 others count as created afterwards, which is the worst case.

| A pair needs, in shared windows | True pairs found, of 540 | Deletions with a false mark, of 540 |
|---|---|---|
| An eighth of the smaller file | 539 | 92 |
| A quarter of both, counted exactly | 536 | 24 |
| Half of both, counted exactly | 519 | 3 |
| Half of the smaller file, counted exactly | 533 | 12 |
| A third of each on average, counted exactly | 536 | 18 |
| **Chosen:** the same, estimated from the sketches | 536 | 31 |

The closest false pairs are generated code and files that were copied and then edited. The rule was chosen on this corpus. The first design, with eight random files of the same extension, marked 2 of another 300 deletions, and found nothing beyond its bounds.

**Cost.** The sketch of a file of 128 KiB or more took 0.4 ms on a busy machine (`BenchmarkComputeSketches`). The effect on a whole import was not measured. A deletion downloads the first and last block of R and P, or a container of up to 32 MiB, and waits while they are unavailable.

## A symlink that leaves and returns (T64)

A mark on each first edit while an external symlink exists would be sound, but one Python environment would cause it for every file. Resolving the symlink on the engine's loop would make it wait for any volume that a colleague names.
So once a colleague has retargeted a symlink, a first save of another device's file waits for a job that resolves the symlinks which name no entry of the local tree. The save is marked if one leads to the file or to an ancestor.

- The job ends after 5 s, and a timeout or I/O error gives a mark. A blocked system call cannot be canceled, so later jobs fail at once until it returns. At most one thread per directory is blocked.
- A UNC target counts as a failure and is never opened, because Windows would authenticate to that host. This was not run on Windows.
- An external directory may have further symlinks that lead back. The job searches 10,000 entries, breadth first, for at most 1 s. Reaching that limit gives no mark, because a symlink to a media volume would mark every first edit.

## More versions (T63)

Of 241 turns that follow at least nine unseen revisions, 16 are clean and 4 revert a change, both with eight versions and with all. None has more than 64.
Beyond that, the record gets an unrelated version, so the next save is marked unless it is an append.

## Limits, with proofs

A device sees the bytes and the operations in its directory, and on most systems no reads. In each pair of histories below, those are equal, so no rule can mark one and not the other.
The second of each pair is ordinary work, which would get a mark at each step. The replaced or deleted revision stays in the history.

| Stale | Ordinary |
|---|---|
| A second buffer writes S. Its verdict is no worse than that of C, or it has a part of the change from R to C and reverts neither change, or it is unrelated to P and R, as after an encoder | The application that saved C is used to edit it into S |
| A buffer is saved under another name as S, which is unrelated to P and R, and the original is deleted | The user deletes the file, and creates the new document S |
| A symlink outside the synced directory is pointed at a colleague's new file, and a buffer is saved through it | The user opens that file, and edits it into the same bytes |

## Tests

`test/syncsim/handovers_test.go` has the stale sequences, and beside each kind the ordinary ones that must get no mark.
