// Package simulation tests the real replication core, write-ahead log and state
// store on a simulated clock, network and crashable disk. It has only tests. A
// seed replays a run exactly:
//
//	go test ./internal/raft/simulation -run RandomFaults -first-seed 7 -seeds 1 -trace-events
package simulation
