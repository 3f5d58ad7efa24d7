# S19: a download over a slow link never completed

An independent test of the release found it: 4 MiB blocks timed out although bytes arrived, and none was kept.

The unreleased work that follows the release had fixed it; see [slow-links.md](../slow-links.md). The reproduction of S19 passes on that code.
Test: `TestTransfersWithProductionBlocks`, "a response outlasts the progress timeout while bytes move".
