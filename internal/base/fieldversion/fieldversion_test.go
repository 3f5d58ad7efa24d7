package fieldversion

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/tessera-drive/tessera/internal/cluster/control/controlpb" // Registers its messages.
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// testVersion is version 3 without Operation.other_base_revisions and Command.record_lost_blocks.
const testVersion = 2

func init() {
	highestNumbers := map[protoreflect.FullName]protowire.Number{}
	for name, number := range getReleased()[3] {
		highestNumbers[name] = number
	}
	highestNumbers["tessera.journal.v1.Operation"], highestNumbers["tessera.journal.v1.Command"] = 14, 19
	getReleased()[testVersion] = highestNumbers
}

func newCommit(operations ...*journalpb.Operation) *journalpb.Command {
	return &journalpb.Command{User: "ana", Action: &journalpb.Command_Commit{Commit: &journalpb.Commit{Operations: operations}}}
}

func TestLaterFieldsAreFoundAndHidden(t *testing.T) {
	for expectedName, command := range map[string]*journalpb.Command{
		"": newCommit(&journalpb.Operation{Path: "a", SourceFileId: 7}),
		"tessera.journal.v1.Operation.other_base_revisions": newCommit(&journalpb.Operation{}, &journalpb.Operation{Path: "a", OtherBaseRevisions: []uint64{1, 2}}),
		"tessera.journal.v1.Command.record_lost_blocks":     {Action: &journalpb.Command_RecordLostBlocks{RecordLostBlocks: &journalpb.RecordLostBlocks{}}},
	} {
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, expectedName, FindLaterField(command, testVersion))
		require.Equal(t, expectedName, FindLaterEncodedField(command, encoded, testVersion))
		require.Empty(t, FindLaterField(command, 3)+FindLaterEncodedField(command, encoded, 3))

		HideLaterFields(command, testVersion)
		require.Empty(t, FindLaterField(command, testVersion))
		reencoded, err := command.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, encoded, reencoded, "an earlier release stores unknown fields unchanged")
	}
}

// A field that fills a gap between released numbers would pass for a released one.
func TestNewFieldsHaveHigherNumbersThanReleasedOnes(t *testing.T) {
	for version, expectedFieldCount := range map[uint32]int{3: 259, 4: 396} {
		require.Equal(t, expectedFieldCount, countReleasedFields(t, version), "version %d", version)
	}
}

func countReleasedFields(t *testing.T, version uint32) (fieldCount int) {
	for name, highestNumber := range getReleased()[version] {
		message, err := protoregistry.GlobalTypes.FindMessageByName(name)
		require.NoError(t, err)
		for number := range highestNumber + 1 {
			if message.Descriptor().Fields().ByNumber(number) != nil {
				fieldCount++
			}
		}
	}
	return fieldCount
}

func FuzzFindLaterEncodedField(f *testing.F) {
	seed, err := newCommit(&journalpb.Operation{OtherBaseRevisions: []uint64{1}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		command := &journalpb.Command{}
		name := FindLaterEncodedField(command, encoded, testVersion)
		if proto.Unmarshal(encoded, command) == nil && FindLaterField(command, testVersion) != "" {
			require.NotEmpty(t, name)
		}
	})
}
