# S7: an exclusion did not follow a rename

An independent test of the release found it: the excluded directory was downloaded.

The unreleased work that follows the release had fixed it. The reproduction of S7 passes on that code.
Test: `TestSyncProcess`, "exclusion follows renames on either device".
