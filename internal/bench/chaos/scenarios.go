package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// round is a set of overlapping faults on disjoint nodes of a healthy cluster.
// It stays within the fault model: at most two disks of each role lose synced data.
type round struct {
	faults []timedFault
	// outageStart is the offset at which the quorum is lost on purpose, or 0 if it is not.
	outageStart time.Duration
	// gcGateway, if set, runs additional GC cycles during the round.
	gcGateway *localcluster.Node
	// operation, if set, runs on a node without a fault.
	operation *operation
}

type timedFault struct {
	inject.Fault
	start, duration time.Duration
}

type scenario struct {
	name      string
	weight    float64
	planRound func(*planner) round
}

// scrubRoundCount mixed rounds take longer than the scrub interval.
const scrubRoundCount = 4

var allScenarios = []scenario{
	{"mixed", 12, (*planner).planMixedFaults},
	{"half-failed", 4, (*planner).planHalfFailures},
	{"domain", 3, (*planner).planDomainFault},
	{"delayed-commits", 2, (*planner).planDelayedCommits},
	{"power-loss", 1.5, (*planner).planPowerLoss},
	{"stale-majority", 1.5, (*planner).planStaleMajority},
	{"replace", 2, newOperationPlanner("replace", (*run).replaceNode, node.RoleStorage, node.RoleStorage, node.RoleMetadata)},
	{"move", 1.5, newOperationPlanner("move", (*run).moveNode, node.RoleStorage, node.RoleMetadata)},
	{"clone", 1.5, newOperationPlanner("clone", (*run).cloneNode, node.RoleStorage, node.RoleMetadata)},
	{"unmount", 1.5, newOperationPlanner("unmount", (*run).unmountDisk, node.RoleStorage, node.RoleStorage, node.RoleMetadata)},
}

var statelessActions = []workload.Action{
	workload.Kill, workload.Pause, workload.Partition, workload.PartitionInbound, workload.PartitionOutbound,
}

// halfFailureActions leave a node partly working.
var halfFailureActions = []workload.Action{
	workload.SlowLink, workload.DutyCycle, workload.CrashLoop, workload.RollingRestart, workload.SlowDisk, workload.Partition,
}

var outrightActions = workload.Actions[:slices.Index(workload.Actions, workload.SlowLink)]

// ListScenarios returns the names that Options.Scenarios accepts.
func ListScenarios() []string {
	var names []string
	for _, candidate := range allScenarios {
		names = append(names, candidate.name)
	}
	return names
}

func selectScenarios(names []string) ([]scenario, error) {
	if len(names) == 0 {
		return allScenarios, nil
	}
	var selected []scenario
	for _, name := range names {
		index := slices.Index(ListScenarios(), name)
		if index < 0 {
			return nil, fmt.Errorf("scenario is %q, expected one of %v", name, ListScenarios())
		}
		selected = append(selected, allScenarios[index])
	}
	return selected, nil
}

// planner draws rounds. It performs no I/O, so a seed determines the sequence.
type planner struct {
	random              *rand.Rand
	cluster             *localcluster.Manifest
	roundsUntilScrubbed int
}

func (p *planner) sampleDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(p.random.Int64N(int64(high-low)))
}

func (p *planner) shuffleNodes(role node.Role) []*localcluster.Node {
	nodes := p.cluster.ListNodes(role)
	p.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// sampleFault draws durations on both sides of the failure detection and out delays.
func (p *planner) sampleFault(actions []workload.Action, nodes ...*localcluster.Node) timedFault {
	return timedFault{
		Fault: inject.Fault{
			Action: actions[p.random.IntN(len(actions))], Nodes: nodes, SyncDelay: p.sampleDuration(20*time.Millisecond, 2*time.Second),
		},
		start: p.sampleDuration(0, 2*time.Second), duration: p.sampleDuration(100*time.Millisecond, 9*time.Second),
	}
}

// planMixedFaults gives independent faults to up to two storage nodes, a minority of the metadata nodes and one gateway.
func (p *planner) planMixedFaults() round {
	var planned round
	storage, metadata, gateways := p.shuffleNodes(node.RoleStorage), p.shuffleNodes(node.RoleMetadata), p.shuffleNodes(node.RoleGateway)
	metadataCount := p.random.IntN(min(2, (len(metadata)-1)/2) + 1)
	for index, member := range storage[:1+p.random.IntN(2)] {
		actions := outrightActions
		if index > 0 && p.roundsUntilScrubbed > 0 {
			actions = statelessActions // An undetected flipped bit already counts as one lost copy.
		}
		planned.faults = append(planned.faults, p.sampleFault(actions, member))
	}
	p.roundsUntilScrubbed--
	if slices.ContainsFunc(planned.faults, func(fault timedFault) bool { return fault.Action == workload.Corrupt }) {
		p.roundsUntilScrubbed = scrubRoundCount
	}
	for _, member := range metadata[:metadataCount] {
		planned.faults = append(planned.faults, p.sampleFault(outrightActions, member))
	}
	if p.random.IntN(2) == 0 && len(gateways) > 1 {
		planned.faults = append(planned.faults, p.sampleFault(statelessActions, gateways[0]))
	}
	return planned
}

// planHalfFailures makes one node of each role slow, unstable or partly unreachable.
func (p *planner) planHalfFailures() round {
	var planned round
	roles := []node.Role{node.RoleMetadata, node.RoleStorage, node.RoleGateway}
	for _, role := range roles {
		nodes := p.shuffleNodes(role)
		if len(nodes) == 1 {
			continue
		}
		fault := p.sampleFault(halfFailureActions, nodes[0])
		fault.PeerRole = append(roles, "")[p.random.IntN(len(roles)+1)]
		fault.ReadDelay = p.sampleDuration(0, 200*time.Millisecond)
		fault.Link.Delay, fault.Link.LossFraction = p.sampleDuration(0, 400*time.Millisecond), p.random.Float64()/10
		fault.Link.BytesPerSecond = 1 << (19 + p.random.IntN(8))
		fault.Period = p.sampleDuration(400*time.Millisecond, time.Second)
		fault.StopDuration = p.sampleDuration(fault.Period/2, fault.Period*9/10)
		if fault.Action == workload.CrashLoop {
			fault.Period *= 4
		}
		planned.faults = append(planned.faults, fault)
	}
	return planned
}

// planDomainFault gives one fault to every node of a failure domain.
func (p *planner) planDomainFault() round {
	domain := p.shuffleNodes(node.RoleStorage)[0].Domain
	nodes := slices.DeleteFunc(slices.Clone(p.cluster.Nodes), func(member *localcluster.Node) bool { return member.Domain != domain })
	return round{faults: []timedFault{p.sampleFault(append(slices.Clone(statelessActions), workload.PowerLoss, workload.Wipe), nodes...)}}
}

// planDelayedCommits holds one gateway's commits between their pins and their
// proposal, while another gateway runs GC cycles. The delay is too short for
// devices to retry elsewhere, which would pin the blocks again.
func (p *planner) planDelayedCommits() round {
	gateways := p.shuffleNodes(node.RoleGateway)
	planned := round{gcGateway: gateways[len(gateways)-1]}
	for index := range time.Duration(2) {
		planned.addFault(workload.PartitionOutbound, index*2*time.Second, p.sampleDuration(time.Second, 1400*time.Millisecond), gateways[0])
		planned.faults[index].PeerRole = node.RoleMetadata
	}
	return planned
}

// planPowerLoss cuts the power of every node at once.
func (p *planner) planPowerLoss() round {
	planned := round{outageStart: p.sampleDuration(time.Second, 2*time.Second)}
	planned.addFault(workload.PowerLoss, planned.outageStart, p.sampleDuration(0, time.Second), p.cluster.Nodes...)
	return planned
}

// planStaleMajority commits on a bare majority of the metadata nodes, rolls one
// of them back, and pauses the others. The nodes that remain are a majority
// without those commits, and must not elect a leader.
func (p *planner) planStaleMajority() round {
	const partitionDuration, pauseDuration, orderingDelay = 4 * time.Second, 6 * time.Second, 200 * time.Millisecond
	nodes := p.shuffleNodes(node.RoleMetadata)
	minorityCount := (len(nodes) - 1) / 2
	planned := round{outageStart: partitionDuration}
	planned.addFault(workload.Partition, 0, partitionDuration+2*orderingDelay, nodes[:minorityCount]...)
	planned.addFault(workload.Pause, partitionDuration, pauseDuration, nodes[minorityCount+1:]...)
	planned.addFault(workload.Rollback, partitionDuration+orderingDelay, 0, nodes[minorityCount])
	return planned
}

func (r *round) addFault(action workload.Action, start, duration time.Duration, nodes ...*localcluster.Node) {
	r.faults = append(r.faults, timedFault{inject.Fault{Action: action, Nodes: nodes}, start, duration})
}
