# S56: an idle client deleted files beyond the path limit

An independent test of the release found it: a rename had lengthened their paths.

The unreleased work that follows the release had fixed it. The server now refuses such a move, so the first script no longer reaches the client.
Two others do, and pass: one replays a move that the release accepted, and one renames the directory on the device.
