package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	storage "github.com/tessera-drive/tessera/internal/storage/server"
	"github.com/tessera-drive/tessera/internal/storage/sharedlog"
)

// These variables select an experiment for a local cluster. See journal/small-saves-on-storage-machines.md.
const (
	// nodesPerProcessVariable is the number of storage nodes in each domain. One process then runs all of them.
	nodesPerProcessVariable = "TESSERA_NODES_PER_PROCESS"
	// sharedLogVariable, if set, gives the nodes of such a process one log.
	sharedLogVariable = "TESSERA_SHARED_LOG"
	machineCPUCount   = 4
)

// serveMachine publishes config to the other storage processes of its domain. The first of them runs all nodes, and the others only wait.
func serveMachine(ctx context.Context, config node.Config, logger *slog.Logger) error {
	nodeCount, err := strconv.Atoi(os.Getenv(nodesPerProcessVariable))
	if err != nil {
		return err
	}
	directory := filepath.Join(filepath.Dir(config.DataDirectory), "machine-"+config.Domain)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := atomicfile.WriteJSON(filepath.Join(directory, config.NodeID+".json"), config); err != nil {
		return err
	}
	if os.Mkdir(filepath.Join(directory, "log"), 0o700) != nil {
		<-ctx.Done()
		return nil
	}
	var paths []string
	for len(paths) < nodeCount {
		if err := wait.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
		paths, _ = filepath.Glob(filepath.Join(directory, "*.json"))
	}
	runRole := storage.Run
	if os.Getenv(sharedLogVariable) != "" {
		log, err := sharedlog.Open(fault.WrapFS(vfs.Default), filepath.Join(directory, "log"))
		if err != nil {
			return err
		}
		runRole = func(ctx context.Context, runtime *node.Runtime) error {
			runtime.FS = log.WrapFS(runtime.FS)
			return storage.Run(ctx, runtime)
		}
	}
	nodes, ctx := errgroup.WithContext(ctx)
	for _, path := range paths {
		member := node.Config{ReportUnusable: config.ReportUnusable}
		if err := atomicfile.ReadJSON(path, &member); err != nil {
			return err
		}
		member.CPUCount = machineCPUCount
		nodes.Go(func() error { return node.Run(ctx, member, logger, runRole) })
	}
	return nodes.Wait()
}
