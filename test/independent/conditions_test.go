package independent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/fault/powerloss"
)

func getFaultFile(dataDirectory string) string { return dataDirectory + ".faults.json" }

func getUndoLog(dataDirectory string) string {
	return powerloss.GetLogPath(getFaultFile(dataDirectory))
}

func listAddresses(nodes []*node) (addresses []string) {
	for _, member := range nodes {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

func (f *faultInjector) setConditions(nodes []*node, conditions fault.Conditions) {
	data, err := json.Marshal(conditions)
	require.NoError(f.t, err)
	for _, target := range nodes {
		require.NoError(f.t, os.WriteFile(getFaultFile(target.DataDirectory), data, 0o600))
	}
}

func (f *faultInjector) listOthers(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(f.cluster.Nodes), func(other *node) bool { return slices.Contains(nodes, other) })
}

// partitionNodes cuts a minority off in one or both directions, or every gateway from two metadata nodes.
func (f *faultInjector) partitionNodes() {
	targets := f.chooseTargets()
	others, kind := f.listOthers(targets), f.random.IntN(4)
	if kind == 3 {
		targets = f.chooseNodes("metadata", 2)
		others = slices.DeleteFunc(slices.Clone(f.cluster.Nodes), func(other *node) bool { return other.Role != "gateway" })
	}
	f.t.Logf("%s partition of %v", []string{"inbound", "outbound", "two-way", "partial"}[kind], listAddresses(targets))
	if kind != 0 {
		f.setConditions(targets, fault.Conditions{BlockedAddresses: listAddresses(others)})
	}
	if kind != 1 {
		f.setConditions(others, fault.Conditions{BlockedAddresses: listAddresses(targets)})
	}
	f.holdFault()
	f.holdFault()
	f.setConditions(f.cluster.Nodes, fault.Conditions{})
}

func (f *faultInjector) slowDownNodes() {
	targets := slices.Concat(f.chooseNodes("storage", 1), f.chooseNodes("metadata", 1), f.chooseNodes("gateway", 1))
	delay := time.Duration(20+f.random.IntN(300)) * time.Millisecond
	f.setConditions(targets, fault.Conditions{SyncDelay: delay, ReadDelay: delay / 10,
		Links: []fault.LinkConditions{{Addresses: listAddresses(f.cluster.Nodes), Delay: delay / 2, LossFraction: 0.05}}})
	f.holdFault()
	f.holdFault()
	f.setConditions(targets, fault.Conditions{})
}

func (f *faultInjector) revertUnsyncedWrites(directory string) {
	if _, err := os.Stat(getUndoLog(directory)); !errors.Is(err, fs.ErrNotExist) { // A gateway has none.
		require.NoError(f.t, powerloss.RevertUnsyncedWrites(directory, getUndoLog(directory), f.random.Float64()))
	}
}

func (f *faultInjector) cutPowerOfMinority() {
	f.restartNodes(f.chooseTargets(), f.revertUnsyncedWrites)
}

// killNodesAfter calls apply, during which targets may exit by themselves, and then kills the others.
func (f *faultInjector) killNodesAfter(targets []*node, apply func()) {
	var processes []*os.Process
	for _, target := range targets {
		process, err := os.FindProcess(target.PID)
		require.NoError(f.t, err)
		processes = append(processes, process)
	}
	apply()
	for _, process := range processes {
		waitUntil(f.t, "a node exited", func() bool { return process.Kill() != nil })
	}
}

// failDisks fails every write or fsync of a minority, which then loses what was not synced.
func (f *faultInjector) failDisks() {
	targets, isFull := slices.Concat(f.chooseNodes("storage", 2), f.chooseNodes("metadata", 2)), f.random.IntN(2) == 0
	f.killNodesAfter(targets, func() {
		f.setConditions(targets, fault.Conditions{IsDiskFull: isFull, IsSyncFailing: !isFull})
		f.holdFault()
		f.setConditions(targets, fault.Conditions{})
		f.holdFault()
	})
	for _, target := range targets {
		f.revertUnsyncedWrites(target.DataDirectory)
	}
	f.cluster.startNodes(f.t, targets)
}

// flipBits flips a bit in a third of the files below directory.
func (f *faultInjector) flipBits(directory string) {
	require.NoError(f.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || f.random.IntN(3) != 0 {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[f.random.IntN(len(data))] ^= 1 << f.random.IntN(8)
		return os.WriteFile(path, data, 0o600)
	}))
}

// corruptDisks flips a bit in a third of the files of a stopped minority. It runs fsck until that
// finds no damage, because an undetected corrupt copy would add to the losses of the next scenario.
func (f *faultInjector) corruptDisks() {
	f.restartNodes(f.chooseTargets(), func(directory string) {
		f.revertUnsyncedWrites(directory)
		f.flipBits(directory)
	})
	waitUntil(f.t, "fsck found no damage", func() bool {
		f.cluster.waitUntilHealthy(f.t)
		return !f.cluster.admin.requireStatus(f.t, 200, "POST", "/v1/fsck", object{}).fields.Damaged
	})
}

// replaceNode adds a node with role, drains another of its domain, cuts the power of both during the move, and removes the drained one.
func (f *faultInjector) replaceNode(role string) {
	c := f.cluster
	drained, suffix := f.chooseNodes(role, 1)[0], fmt.Sprintf("%08x", f.random.Uint32())
	added := &node{ID: role + "-" + suffix, Role: role, Domain: drained.Domain, Command: slices.Clone(drained.Command)}
	added.DataDirectory = strings.TrimSuffix(drained.DataDirectory, drained.ID) + added.ID
	// The ports of the drained node are free at any other loopback address.
	host := fmt.Sprintf("127.%d.%d.1", 1+f.random.IntN(250), f.random.IntN(250))
	for _, flag := range []string{"--monitoring-listen", "--listen"} {
		_, port, err := net.SplitHostPort(*added.findArgument(flag))
		require.NoError(f.t, err)
		added.Address = net.JoinHostPort(host, port)
		*added.findArgument(flag) = added.Address
	}
	*added.findArgument("--id"), *added.findArgument("--data-directory") = added.ID, added.DataDirectory
	c.Nodes = append(c.Nodes, added)
	c.startNodes(f.t, []*node{added})
	waitUntil(f.t, added.ID+" was up", func() bool { return f.getNodeStatus(added).State == "up" })
	c.admin.requireStatus(f.t, 204, "PATCH", "/v1/cluster/nodes/"+drained.ID, object{"is_draining": true})
	f.holdFault()
	f.restartNodes([][]*node{{drained}, {added}, {drained, added}}[f.random.IntN(3)], f.revertUnsyncedWrites)
	waitUntil(f.t, drained.ID+" was drained", func() bool {
		status := f.getNodeStatus(drained)
		return status.IsDraining && status.AssignmentCount == 0
	})
	c.waitUntilHealthy(f.t)
	f.killNodesAfter([]*node{drained}, func() { c.admin.requireStatus(f.t, 204, "DELETE", "/v1/cluster/nodes/"+drained.ID, nil) })
	c.Nodes = f.listOthers([]*node{drained})
	f.removeDirectory(drained.DataDirectory)
	seeds := strings.Join(listAddresses(f.chooseNodes("metadata", 5)), ",")
	for _, member := range c.Nodes {
		*member.findArgument("--seeds") = seeds
	}
}

// findArgument returns the element of n.Command that is the value of flag.
func (n *node) findArgument(flag string) *string { return &n.Command[slices.Index(n.Command, flag)+1] }

// getNodeStatus returns the zero value if the cluster does not list target.
func (f *faultInjector) getNodeStatus(target *node) (status api.Node) {
	var listed api.Cluster
	require.NoError(f.t, json.Unmarshal(f.cluster.admin.requireStatus(f.t, 200, "GET", "/v1/cluster", nil).body, &listed))
	if index := slices.IndexFunc(listed.Nodes, func(other api.Node) bool { return other.ID == target.ID }); index >= 0 {
		return listed.Nodes[index]
	}
	return status
}

// interruptClients kills or pauses the process of each directory, twice. It never pauses a drive: a child of
// this process would block in exec while it closes a file of that drive, and the Go runtime would wait for it.
func (f *faultInjector) interruptClients() {
	for range 2 {
		start, killed := f.getTime(), []*directoryClient{}
		for _, target := range f.directories.clients {
			if f.random.IntN(3) == 0 && !target.isDrive {
				require.NoError(f.t, syscall.Kill(target.pid, syscall.SIGSTOP))
			} else {
				target.killProcess(f.t)
				killed = append(killed, target)
			}
		}
		f.holdFault()
		for _, target := range f.directories.clients {
			if slices.Contains(killed, target) {
				target.startProcess(f.t)
			}
			require.NoError(f.t, syscall.Kill(target.pid, syscall.SIGCONT))
		}
		for _, target := range killed {
			target.waitUntilRunning(f.t)
			target.generation.Add(1)
		}
		f.updateRecord(func(r *record) {
			for _, target := range killed {
				r.Directories.Stops[target.id] = append(r.Directories.Stops[target.id], interval{start, f.getTime()})
			}
		})
		f.holdFault()
	}
}

// interruptClientsWithoutReplies kills clients whose commits were applied but not answered, and restarts them offline.
func (f *faultInjector) interruptClientsWithoutReplies() {
	f.link.areRepliesBlocked.Store(true)
	f.holdFault()
	f.interruptClients()
	f.link.areRepliesBlocked.Store(false)
}

// impairClientLink slows the link down, drops requests, and drops replies, so that commits have unknown outcomes.
func (f *faultInjector) impairClientLink() {
	f.link.isSlow.Store(true)
	f.holdFault()
	f.link.isSlow.Store(false)
	f.link.areRequestsBlocked.Store(true)
	f.holdFault()
	f.link.areRequestsBlocked.Store(false)
	f.link.areRepliesBlocked.Store(true)
	f.holdFault()
	f.link.resetCount.Add(1)
	f.link.areRepliesBlocked.Store(false)
}
