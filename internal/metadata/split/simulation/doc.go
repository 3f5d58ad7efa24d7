// Package simulation has the seeded simulation of shard splits. It runs the real state machine, driver, coordinator,
// map edits and shard client. It models Raft as one log for each group, the block store, and the gateway's feeds.
//
// scripts/check-split-mutations removes one rule of the protocol at a time, and expects the simulation to fail.
package simulation
