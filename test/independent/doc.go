// Package independent checks the promises of docs/operators/guarantees.md from outside.
//
// It uses only the HTTP API, the Go SDK, cluster.json and the CLI, with sync and the drive, and the
// fault injection of a build with -tags faults. A workload records every request and reply
// while nodes and clients fail, and a checker compares the record with a model built from the final journal.
//
//	go test ./test/independent
//	scripts/check-promises
//	go test ./test/independent -v -run UnderFaults -timeout 0 -duration 10m -writers 32 -watchers 400 -aged-revisions 1000000 -discount-stalls=false
//	go test ./test/independent -v -run UnderFaults -timeout 0 -duration 5m -seed 2 -scenarios client -syncs 5 -write-interval 30ms
//
// PROMISES.md lists the promises. TestProfiles runs the workload once for each profile of profiles_test.go: with drives,
// an office cache, streamed renders, interrupted splits, sites, a rolling upgrade and each kind of restore.
// Run a test with -drives in a private mount namespace, as TestProfiles does.
//
// By default a delay excludes the time for which the test process itself waited for a CPU or the disk.
//
// With -cluster FILE the workload runs against an existing cluster, which tessera-bench fill
// can age first. The test kills and pauses sync, and the operator applies the
// faults of the nodes. FILE needs the keys gateways, ca_file and admin_token of cluster.json.
// SIGTERM ends the load early and starts the checks.
// Send SIGUSR1 before a deliberate loss of quorum and SIGUSR2 after restarting the
// nodes: P7 is exempt until every gateway serves again. The run sets purge.enabled.
// No other client may cause audit events during the run.
//
// To count copies on several machines, set gc.trash_period=0s and cut the power of all nodes. Before
// they restart, run the test binary with "-scan DATA_DIRECTORY..." in each failure domain.
// Copy the outputs to the files that -scan-files names. The clocks must agree within a second.
//
// "-run RevocationsHold -cluster FILE" only revokes devices. Use it on a cluster with
// more metadata nodes than voters, where a partition can separate shards from the control group.
// Start one instance per gateway, 1 s apart: a single one can block for a whole partition.
package independent
