// Package syncsim runs sync engines on in-memory disks and a fake clock. The
// scenarios use a real cluster. The random tests use the journal state machine
// in memory, so that a seed replays any failure:
//
//	go test ./test/syncsim -run 'Random|Mirror' -seeds 10000 -timeout 1h
//	go test ./test/syncsim -run Random -first-seed 1234 -seeds 1
//
// Each seed also runs with on-demand directories, as the subtest "stubs" followed by the seed.
package syncsim
