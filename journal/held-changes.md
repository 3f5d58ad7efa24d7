# Holding destructive changes

**Problem.** The client held a deletion of over 500 pending files, and nothing else. Process tests committed all of: 100 of 100 files
overwritten, renamed to `*.locked`, or replaced by encrypted copies, and the deletion of two files with 80 MiB of 80 MiB.

| Option | Result |
|---|---|
| Count pending changes only | A rewrite is pending for 100 ms, so a process that encrypts 100 files a second never reaches a limit. Rejected. |
| Delay every rewrite | Costs each save its latency. Rejected. |
| Count distinct files over 10 minutes | Chosen. Up to the limit is committed, and is in the history. The size of a hold is stored, or a restart would release the rest. |
| Entropy, to tell a render from encryption | Compressed media has the entropy of ciphertext. Rejected without a trial. |
| A numbered sequence counts as one file | Encrypted sequences would never be held. Rejected. |
| A rewrite that keeps its format's signature does not count | Chosen: 8 bytes are read. Ransomware that spares headers and names was missed until the alarm below. |

Encrypted copies doubled the number of files, so the deleted originals were never "over half". The share of deleted files
now leaves out the files committed since the first pending deletion.

Undoing a hold moves rewritten files to `.tessera/rejected/`. Overwriting them would lose a real edit among them, and conflict copies would upload the ciphertext.

## The alarm for encryption

Counting alone missed header-preserving encryption, and let 500 files through. A lower count would hold every `git checkout` and batch edit.

| Option | Result |
|---|---|
| Validate each format | Rejected: one parser per format, and H.264 or raw frames have no checksum |
| Store a sketch of every file | Rejected: more state per file, and none for files that are already synced |
| The changed bytes are uniform (chi-squared over up to 256 KiB) and occur nowhere in the previous block | Rejecting entropy without a trial was a wrong guess for most formats: 0 of 200 re-rendered frames each of PNG, JPEG, zipped EXR, DPX and TIFF are uniform. But 200 of 200 WebP frames are, and 87 of 100 short H.264 clips |
| And the file has not shrunk, and grown by at most 4 KiB or 0.1% | Leaves 72 of 200 WebP frames and 78 of 100 clips |
| And an ordinary rewrite exempts the next 32 files of its directory and type | Chosen. At most 3 of 100 files counted, where 10 raise the alarm; at most 3 blocks downloaded per 100 files |

The inputs were ffmpeg renders with another noise seed or an added box, `+faststart` remuxes and `exiftool` edits; the last two never counted.
Encrypting a quarter of each file raised the alarm at the 15th file in all seven formats. The first five files are not examined, so ordinary saves download nothing.
A previous revision that is random from its first byte is no evidence, and falls under the limit of 500. So does ransomware that compresses first or renames its copies at random.

Some threshold is inherent, so a notice names one command that undoes the committed part. A plain `restore --time` would also have undone colleagues' saves; `--device` leaves those.

## Half of a move

A move to a path that scans omit looks like a deletion. Rename events cannot reveal it: excluded directories are not watched, and the client may be stopped.
Before a deletion is committed, the scanner searches the omitted entries for the inode. One search serves all the entries that vanished before it,
and costs a `stat` per omitted entry. The price is that deleting a file with a hard link in an ignored directory needs confirmation.

## Exclusions follow moves

Exclusions stay paths in `binding.json`, which survives a rebuild of the state, and journal moves rewrite them. Node IDs would be lost with the state.
A pair of local and remote paths per exclusion needed rules for when the two converge. Instead, the scanner translates a local path to the remote one.

The randomized test with exclusions then failed 34 of 3,000 seeds. A file that was moved into an excluded package stayed pending for ever.
An entry that an ancestor's move put on an excluded path stayed on disk untracked, and was later uploaded as new. Keeping entries tracked
while their two paths differ, with the package fix, left 19 seeds. Removing such entries before the move left 4, which pointed to unrecorded downloads.

## Ignore patterns

go-git's matcher inverts `[!m]`, because it passes patterns to `filepath.Match` unchanged. Patterns are now translated to `path.Match`, segment by segment.
500 random pattern files over 96 paths agree with `git ls-files`. A line that is not UTF-8 does not pause sync: the file is itself synced,
so every device would pause, and none would receive the correction.
