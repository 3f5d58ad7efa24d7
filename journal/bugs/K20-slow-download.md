# K20: the gateway aborted a slow download

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** Progress was recorded once for each block.
- **Fixed earlier:** It is recorded for each 64 KiB, and from the socket ([slow-links.md](../slow-links.md)).
- **Verified by:** The reproduction script, and `TestTransfersWithProductionBlocks`, "a response outlasts the progress timeout while bytes move".
