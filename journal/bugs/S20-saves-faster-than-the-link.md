# S20: repeated saves were never committed

An independent test of the release found it: each save discarded the upload of the previous one.

The unreleased work that follows the release had fixed it; see [slow-links.md](../slow-links.md). The reproduction of S20 passes on that code.
Test: `TestTransfersWithProductionBlocks`, "saves faster than the uplink are committed".
