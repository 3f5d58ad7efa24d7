# A restart resolved `TesseraReplicaFault` on a full disk

**Found by** an independent test of the operator's tools.

**Symptom.** The alert ended and the node reported ready, while every group lacked its voter.

**Cause.** The gauge counted replicas, and storage that never opened has none. Readiness needed only a map.

**Fix.** The gauge is at least 1 while the storage has failed. A metadata node is ready only while its storage is open.

**Tests.** `TestMetadataNodeThatStartsWithAFullDiskReportsItsFaultAndIsNotReady`.
