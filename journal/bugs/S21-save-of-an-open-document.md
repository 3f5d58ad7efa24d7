# S21: the save of an open document waited 10 minutes

An independent test of the release found it: its application kept a descriptor.

The unreleased work that follows the release had fixed it. The reproduction of S21 passes on that code.
Test: `TestSyncProcess`, "saved document syncs while it is open, and a stalled render does not".
