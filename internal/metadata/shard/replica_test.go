package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestFeedResumesOnlyFromRetainedPositions(t *testing.T) {
	state := kv.NewMemory()
	openReplica := func() *replica {
		machine, err := journal.NewMachine(state)
		require.NoError(t, err)
		return newReplica(machine)
	}
	source := openReplica()
	applyCommand := func(command *journalpb.Command, err error) {
		require.NoError(t, err)
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		source.Apply(state, 0, journal.EncodeBatch(journal.FormatVersion, 0, 0, [][]byte{encoded}))
		source.Publish(0)
	}
	applyCommand(&journalpb.Command{User: "olga", Action: &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: "project"}}}, nil)
	const lastPosition = maxRetainedEventBytes/api.MaxPathBytes + 10
	for index := range lastPosition {
		link := api.Operation{Op: api.OpSymlink, Path: fmt.Sprint(index), Attributes: api.Attributes{Target: strings.Repeat("t", api.MaxPathBytes)}}
		applyCommand((&Commit{Operations: []api.Operation{link}}).newCommand(Scope{User: "olga"}))
	}

	var frames []wire.EntryFrame
	for position := uint64(lastPosition - 200); position < lastPosition; {
		message, changed, err := source.readEvents(&position)
		require.NoError(t, err)
		frames, _, err = wire.ParseFrames(frames, message.Frames)
		require.NoError(t, err)
		position = message.Position
		require.Equal(t, position == lastPosition, changed != nil)
		require.EqualValues(t, position, frames[len(frames)-1].Seq)
	}
	require.Len(t, frames, 200)

	for position, candidate := range map[uint64]*replica{1: source, lastPosition + 1: source, lastPosition - 1: openReplica()} {
		message, _, err := candidate.readEvents(&position)
		require.NoError(t, err)
		require.True(t, message.IsReset)
		require.EqualValues(t, lastPosition, message.Position)
	}
	source.Close()
	_, _, err := source.readEvents(nil)
	require.ErrorIs(t, err, errReplicaClosed)
}
