package control

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fieldversion"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// checkCommandFields returns an api.CodeUpgradePending problem if command has a field that version lacks.
func checkCommandFields(command *controlpb.Command, version uint32) error {
	if field := fieldversion.FindLaterField(command, version); field != "" {
		return api.CheckClusterVersion(version, version+1, "the field "+field)
	}
	return nil
}

// sendUserCommand checks command before it sends it, because a leader of an earlier release would ignore its later fields.
func (c *Client) sendUserCommand(ctx context.Context, command *controlpb.Command, receipt *controlpb.Receipt) error {
	if err := checkCommandFields(command, c.Map().GetClusterVersion()); err != nil {
		return err
	}
	return c.router.Call(ctx, GroupID, methodExecuteUserCommand, command, receipt)
}

// stampCommand sets the format version of command to the cluster version, and refuses a command that needs a later one.
func (s *Service) stampCommand(ctx context.Context, command *controlpb.Command) error {
	stamp := func() error {
		command.FormatVersion = max(s.LocalMap().GetClusterVersion(), command.MapDelta.GetCluster().GetFinalizedVersion())
		if command.FormatVersion > formatVersion {
			return api.NewProblem(api.CodeInvalidState, "the cluster version is %d, and this node supports up to %d", command.FormatVersion, formatVersion)
		}
		return checkCommandFields(command, command.FormatVersion)
	}
	if stamp() == nil {
		return nil
	}
	// This replica may lag the map of the sender.
	if err := s.replica.ReadIndex(ctx); err != nil {
		return err
	}
	if err := stamp(); err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "%v", err)
	}
	return nil
}
