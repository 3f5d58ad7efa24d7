// Package syncsim runs sync engines against the real journal state machine, on
// in-memory disks and a fake clock. A seed replays any failure:
//
//	go test ./test/syncsim -run Random -seeds 10000
//	go test ./test/syncsim -run Random -first-seed 1234 -seeds 1
package syncsim
