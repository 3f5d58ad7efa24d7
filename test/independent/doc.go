// Package independent checks the promises of docs/guarantees.md from outside.
//
// It imports nothing from this module, and uses only the HTTP API, cluster.json
// and the CLI. A workload records every request and reply while nodes fail, and
// a checker compares the record with a model built from the final journal.
//
//	go test ./test/independent
//	go test ./test/independent -v -run UnderFaults -timeout 0 -duration 10m -writers 32 -watchers 400 -max-delay 5s
//
// With -cluster FILE the workload runs against an existing cluster, to which the
// operator applies the faults. FILE needs the keys gateways, ca_file and
// admin_token of cluster.json. SIGTERM ends the load early and starts the checks.
// Send SIGUSR1 before a deliberate loss of quorum and SIGUSR2 after restarting the
// nodes: P7 is exempt until every gateway serves again. The run sets purge.enabled.
// No other client may cause audit events during the run.
// With gc.trash_period=0s, a later "tessera gc run" must leave no storage file
// that contains "independent:PURG".
//
// "-run RevocationsHold -cluster FILE" only revokes devices. Use it on a cluster with
// more metadata nodes than voters, where a partition can separate shards from the control group.
// Start one instance per gateway, 1 s apart: a single one can block for a whole partition.
package independent
