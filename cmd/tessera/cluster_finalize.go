package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
)

func init() {
	clusterCommand.AddCommand(&cobra.Command{
		Use:   "finalize",
		Short: "Turn on the formats and features of an upgrade, after which no node can be rolled back",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			sdk, err := connect()
			if err != nil {
				return err
			}
			defer sdk.Close()
			version, err := sdk.FinalizeUpgrade(command.Context())
			if err != nil {
				return err
			}
			if version.Current < version.Target {
				return errors.New("the cluster is at version " + formatClusterVersion(version))
			}
			if version.Current < api.LatestClusterVersion { // A gateway of an earlier release finalizes only its own version.
				message := fmt.Sprintf("the cluster is at version %d, and the gateway that answered lacks version %d; upgrade every node first", version.Current, api.LatestClusterVersion)
				if len(version.WaitingFor) > 0 {
					message += ". These nodes are down or not upgraded: " + control.JoinNodeIDs(version.WaitingFor)
				}
				return errors.New(message)
			}
			return printResult(version, "The cluster is at version %d.", version.Current)
		},
	})
}

func formatClusterVersion(version api.ClusterVersionStatus) string {
	nodes := control.JoinNodeIDs(version.WaitingFor)
	switch {
	case version.Current < version.Target && nodes != "":
		return fmt.Sprintf("%d; the finalization of version %d completes by itself once these nodes run the new release or are removed: %s", version.Current, version.Target, nodes)
	case version.Current < version.Target:
		return fmt.Sprintf("%d; the finalization of version %d is in progress", version.Current, version.Target)
	case version.Current < version.Supported && nodes != "":
		return fmt.Sprintf("%d; the upgrade to version %d is pending, and these nodes are down or not upgraded: %s", version.Current, version.Supported, nodes)
	case version.Current < version.Supported:
		return fmt.Sprintf("%d; every node supports version %d, whose features and fixes wait for `tessera cluster finalize`", version.Current, version.Supported)
	}
	return fmt.Sprint(version.Current)
}
