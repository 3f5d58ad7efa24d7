package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func init() {
	var access directAccess
	command := &cobra.Command{
		Use: "status", Short: "Show health, alarms, repair progress, groups and nodes", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := callCluster(command.Context(), &access, (*client.Client).GetCluster, func(pool *rpc.Pool) (api.Cluster, error) {
				survey := clusterstatus.RunSurvey(command.Context(), pool, access.seeds)
				if survey.CountGroups() == 0 {
					return api.Cluster{}, fmt.Errorf("%d of the nodes at %v answered, and none has a replica", len(survey.Hosts), access.seeds)
				}
				return survey.DescribeCluster(), nil
			})
			if err != nil {
				return err
			}
			return printReport(cluster, func(output io.Writer) {
				writeClusterSummary(output, cluster)
				writeSites(output, cluster.Sites)
				writeGroups(output, cluster.Groups)
				writeNodes(output, cluster.Nodes)
			})
		},
	}
	access.addFlags(command)
	clusterCommand.AddCommand(command)
}

func writeClusterSummary(output io.Writer, cluster api.Cluster) {
	switch {
	case cluster.Healthy:
		writeRow(output, "Cluster:", "healthy")
	case cluster.IsStale:
		writeRow(output, "Cluster:", "NOT HEALTHY; the control group does not answer, so nodes and partitions are as last known")
	default:
		writeRow(output, "Cluster:", "NOT HEALTHY")
	}
	for _, alarm := range cluster.Alarms {
		writeRow(output, "Alarm:", fmt.Sprintf("%s: %s", alarm.Kind, alarm.Message))
	}
	if cluster.MapVersion == 0 {
		return
	}
	partitions := cluster.Partitions
	writeRow(output, "Partitions:", fmt.Sprintf("%d of %d healthy, %d reconciling, %d degraded, %d critical",
		partitions.Healthy, partitions.Total, partitions.Reconciling, partitions.Degraded, partitions.Critical))
	writeRow(output, "Repair:", formatRepairProgress(cluster.Repair))
	if cluster.Rebalance != (api.RebalanceProgress{}) {
		writeRow(output, "Rebalance:", formatRebalanceProgress(cluster.Rebalance))
	}
	if cluster.Capacity.CapacityBytes > 0 {
		writeRow(output, "Capacity:", formatCapacity(cluster.Capacity))
	}
	if cluster.Version.Current > 0 {
		writeRow(output, "Version:", formatClusterVersion(cluster.Version))
	}
	writeRow(output, "History ID:", fmt.Sprintf("%s (map version %d, GC epoch %d)", cluster.HistoryID, cluster.MapVersion, cluster.GCEpoch))
}

func formatRepairProgress(repair api.RepairProgress) string {
	var start string
	if repair.SecondsUntilStart > 0 {
		start = "; a node that is down is replaced in " + formatEstimate(repair.SecondsUntilStart)
	}
	if repair.PendingBlocks == 0 {
		return "no backlog" + start
	}
	return fmt.Sprintf("%d blocks (%s) pending at %s/s, %s remaining%s",
		repair.PendingBlocks, humanize.IBytes(repair.PendingBytes), humanize.IBytes(uint64(repair.BytesPerSecond)), formatEstimate(repair.RemainingSeconds), start)
}

// formatEstimate formats a duration in seconds, of which 0 means unknown.
func formatEstimate(seconds float64) string {
	const secondsPerDay = 24 * 60 * 60
	switch {
	case seconds <= 0:
		return "unknown time"
	case seconds >= 2*secondsPerDay:
		return fmt.Sprintf("about %.0f days", seconds/secondsPerDay)
	}
	return "about " + (time.Duration(math.Ceil(seconds)) * time.Second).String()
}

func formatRebalanceProgress(progress api.RebalanceProgress) string {
	return fmt.Sprintf("%d partitions moving (%s pending, %s remaining), %d releasing their old copies",
		progress.MovingPartitions, humanize.IBytes(progress.PendingBytes), formatEstimate(progress.RemainingSeconds), progress.ReleasingPartitions)
}

func formatCapacity(capacity api.Capacity) string {
	text := fmt.Sprintf("%s of %s used; %s of new content fits",
		humanize.IBytes(capacity.UsedBytes), humanize.IBytes(capacity.CapacityBytes), humanize.IBytes(capacity.WritableBytes))
	if capacity.SecondsUntilFull > 0 {
		text += ", for " + formatEstimate(capacity.SecondsUntilFull)
	}
	if capacity.FullestNode != "" {
		text += fmt.Sprintf("; fullest disk: %s at %.0f%%", capacity.FullestNode, 100*capacity.FullestFill)
	}
	return text
}

func writeSites(output io.Writer, sites []api.Site) {
	if len(sites) == 0 {
		return
	}
	writeRow(output)
	writeRow(output, "SITE", "NODES UP", "SURVIVES ITS LOSS")
	for _, site := range sites {
		verdict := "NO"
		if site.SurvivesLoss {
			verdict = "yes"
		}
		writeRow(output, site.Name, fmt.Sprintf("%d/%d", site.UpNodeCount, site.NodeCount), verdict)
	}
}

func writeGroups(output io.Writer, groups []api.Group) {
	writeRow(output)
	writeRow(output, "GROUP", "LEADER", "TERM", "APPLIED", "VOTERS", "WAITING FOR", "COMMANDS/S", "BUSY", "BYTES", "SPLIT")
	for _, group := range groups {
		name := fmt.Sprint(group.ID)
		if group.ID == control.GroupID {
			name += " (control)"
		}
		rate, utilization, size := "-", "-", "-"
		if load := group.Load; load != nil {
			rate, utilization, size = fmt.Sprintf("%.0f", load.CommandsPerSecond), fmt.Sprintf("%.0f%%", 100*load.Utilization), humanize.IBytes(load.Bytes)
		}
		writeRow(output, name, cmp.Or(group.Leader, "NONE"), group.Term, group.AppliedIndex,
			fmt.Sprintf("%d/%d", len(group.CurrentVoters), len(group.Voters)), cmp.Or(strings.Join(group.WaitingFor, ", "), "-"), rate, utilization, size, formatSplit(group))
	}
}

func formatSplit(group api.Group) string {
	split := group.Split
	switch {
	case group.IsUnused:
		return "unused"
	case split == nil:
		return "-"
	}
	text := fmt.Sprintf("%s from group %d", split.FirstNamespace, split.ParentGroup)
	if split.FirstNamespace != split.LastNamespace {
		text = fmt.Sprintf("%s to %s from group %d", split.FirstNamespace, split.LastNamespace, split.ParentGroup)
	}
	if split.State != api.SplitFinished {
		text += fmt.Sprintf(" (%s)", split.State)
	}
	return text
}

func writeNodes(output io.Writer, nodes []api.Node) {
	writeRow(output)
	hasSites := slices.ContainsFunc(nodes, func(node api.Node) bool { return node.Site != "" })
	writeNodeRow := func(site string, cells ...any) {
		if hasSites {
			cells = append(cells, site)
		}
		writeRow(output, cells...)
	}
	writeNodeRow("SITE", "NODE", "ROLE", "DOMAIN", "ADDRESS", "STATE", "ASSIGNMENTS", "BLOCKS", "USED", "VERSION")
	for _, node := range nodes {
		state, blockCount, used, version := node.State, "-", "-", "-"
		if node.Version > 0 {
			version = fmt.Sprint(node.Version)
		}
		if node.IsDraining {
			state += ", draining"
		}
		if node.IsOpening {
			state += ", opening"
		}
		if node.IsFull {
			state += ", full"
		}
		if node.CapacityBytes > 0 {
			blockCount = fmt.Sprint(node.BlockCount)
			used = fmt.Sprintf("%s of %s (%.0f%%)", humanize.IBytes(node.UsedBytes), humanize.IBytes(node.CapacityBytes), 100*float64(node.UsedBytes)/float64(node.CapacityBytes))
		}
		writeNodeRow(cmp.Or(node.Site, "-"), node.ID, node.Role, node.Domain, node.Address, state, node.AssignmentCount, blockCount, used, version)
	}
}
