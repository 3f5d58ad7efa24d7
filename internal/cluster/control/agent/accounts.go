package agent

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// accountsControl implements accounts.Control.
type accountsControl struct{ *Client }

func (c accountsControl) RefreshFrom(ctx context.Context, address string) error {
	return c.readChanges(ctx, address, control.MethodReadChanges)
}

func (c accountsControl) Execute(ctx context.Context, command *controlpb.Command) (*controlpb.Receipt, error) {
	receipt := &controlpb.Receipt{}
	return receipt, hideIndefiniteRefusal(c.sendUserCommand(ctx, command, receipt))
}

func (c accountsControl) SurveyLeaders(ctx context.Context) func(group uint32) *controlpb.ReplicaStatus {
	survey := c.RunSurvey(ctx)
	return func(group uint32) *controlpb.ReplicaStatus {
		_, leader := survey.FindLeader(group)
		return leader
	}
}
