# S9: an update lost local attributes

An independent test of the release found it: extended attributes, the group and default ACLs were dropped.

The unreleased work that follows the release had fixed it. The reproduction of S9 passes on that code.
Test: `TestSyncProcess`, "local attributes survive a remote edit".
