package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// fixedConditions gives each node the same conditions.
type fixedConditions struct {
	isHeld, isExcluded, isCheckPending, isRestored, needsComparison, isEditedBackup, isLockFile bool
	uploadHold                                                                                  error
	upload                                                                                      tree.State
}

func (fixedConditions) IsBusy(*tree.Node) bool            { return false }
func (fixedConditions) GetBatchedAction(*tree.Node) Kind  { return None }
func (c fixedConditions) IsExcluded(*tree.Node) bool      { return c.isExcluded }
func (fixedConditions) HasOmittedEntries(*tree.Node) bool { return false }
func (c fixedConditions) IsRemovalHeld(*tree.Node) bool   { return c.isHeld }

func (fixedConditions) HasJob(*tree.Node) bool                   { return false }
func (c fixedConditions) NeedsComparison(*tree.Node) bool        { return c.needsComparison }
func (fixedConditions) KeepsLocalNames() bool                    { return false }
func (fixedConditions) LacksExclusiveRename(*tree.Node) bool     { return false }
func (c fixedConditions) GetUploadHold([]*tree.Node) error       { return c.uploadHold }
func (c fixedConditions) IsRestoreCheckPending() bool            { return c.isCheckPending }
func (fixedConditions) MayHaveReturned(*tree.Node) bool          { return false }
func (c fixedConditions) IsRestoredEntry(*tree.Node) bool        { return c.isRestored }
func (fixedConditions) IsPurged(*tree.Node) bool                 { return false }
func (fixedConditions) IsResubmitted(*tree.Node) bool            { return false }
func (fixedConditions) FindRenamedFile(tree.Location) *tree.Node { return nil }
func (fixedConditions) HasUncommittedWrite(*tree.Node) bool      { return false }
func (c fixedConditions) IsEditedBackup(*tree.Node) bool         { return c.isEditedBackup }
func (c fixedConditions) IsLockFile(*tree.Node) bool             { return c.isLockFile }
func (c fixedConditions) FindCommittableUpload(*tree.Node) (tree.State, bool) {
	return c.upload, c.upload.Local != nil
}
func (fixedConditions) HasStagedChange(*tree.Node, *tree.Entry) bool { return false }

// addFile takes the local, synced and remote entries as a name and a version, such as "a1", or "" for none.
func addFile(trees *tree.Tree, descriptions [3]string) *tree.Node {
	var entries [3]*tree.Entry
	for index, description := range descriptions {
		if description != "" {
			entries[index] = &tree.Entry{
				Location: tree.Location{Parent: trees.Root(), Name: description[:1]}, Content: tree.Content{ID: block.Hash{description[1]}},
			}
		}
	}
	node := trees.AddNode(localfs.KindFile)
	trees.SetEntries(node, entries[0], entries[1], entries[2])
	return node
}

func TestActionForEachCombinationOfChanges(t *testing.T) {
	for descriptions, expected := range map[[3]string]Kind{
		{"a1", "a1", "a1"}: None,
		{"a1", "", ""}:     Upload, {"", "", "a1"}: Download,
		{"a2", "a1", "a1"}: Upload, {"a1", "a1", "a2"}: Download,
		{"b1", "a1", "a1"}: MoveRemote, {"a1", "a1", "b1"}: MoveLocal,
		{"", "a1", "a1"}: DeleteRemote, {"a1", "a1", ""}: DeleteLocal,
		{"a2", "a1", ""}: KeepLocal, {"", "a1", "a2"}: KeepRemote,
		{"b1", "a1", ""}: KeepLocal, {"", "a1", "b1"}: KeepRemote,
		{"a2", "a1", "a3"}: CopyConflict, {"a2", "", "a3"}: CopyConflict,
		{"a2", "a1", "a2"}: SetBase, {"a2", "", "a2"}: SetBase, {"b1", "a1", "c1"}: SetBase, {"", "a1", ""}: SetBase,
	} {
		trees := tree.New()
		assert.Equal(t, expected, New(trees, fixedConditions{}).PlanNode(addFile(trees, descriptions)).Kind, "%q", descriptions)
	}
}

func TestHeldOrExcludedAbsenceIsNotADeletion(t *testing.T) {
	trees := tree.New()
	node := addFile(trees, [3]string{"", "a1", "a1"})
	assert.Equal(t, Wait, New(trees, fixedConditions{isHeld: true}).PlanNode(node).Kind)
	assert.Equal(t, SetBase, New(trees, fixedConditions{isExcluded: true}).PlanNode(node).Kind)
}

func TestNewFileAtAVacatedNameContinuesItsHistory(t *testing.T) {
	trees := tree.New()
	document, replacement := addFile(trees, [3]string{"b1", "a1", "a1"}), addFile(trees, [3]string{"a2", "", ""})
	action := New(trees, fixedConditions{isHeld: true}).PlanNode(replacement)
	assert.Equal(t, Rebind, action.Kind)
	assert.Same(t, document, action.Other)
}

func TestRemoteSwapUsesATemporaryName(t *testing.T) {
	trees := tree.New()
	addFile(trees, [3]string{"a1", "a1", "b1"})
	assert.Equal(t, VacateLocal, New(trees, fixedConditions{}).PlanNode(addFile(trees, [3]string{"b2", "b2", "a2"})).Kind)
}

func TestConditionsReplaceTheActionOfTheTrees(t *testing.T) {
	edit, deletion, conflicting := [3]string{"a2", "a1", "a1"}, [3]string{"", "a1", "a1"}, [3]string{"a2", "a1", "a3"}
	for _, test := range []struct {
		descriptions [3]string
		conditions   fixedConditions
		expected     Kind
	}{
		{edit, fixedConditions{isCheckPending: true}, Wait},
		{deletion, fixedConditions{isCheckPending: true}, Wait},
		{[3]string{"a2", "a1", "a2"}, fixedConditions{isCheckPending: true}, SetBase},
		{edit, fixedConditions{uploadHold: assert.AnError, isRestored: true}, Hold},
		{[3]string{"a1", "", ""}, fixedConditions{isRestored: true}, CopyRestored},
		{deletion, fixedConditions{isEditedBackup: true}, RestoreBackup},
		{conflicting, fixedConditions{isLockFile: true}, KeepSeparate},
		{conflicting, fixedConditions{isLockFile: true, needsComparison: true}, Compare},
		{edit, fixedConditions{needsComparison: true}, Upload},
	} {
		trees := tree.New()
		action := New(trees, test.conditions).PlanNode(addFile(trees, test.descriptions))
		assert.Equal(t, test.expected, action.Kind, "%+v", test)
		assert.Equal(t, test.conditions.uploadHold, action.Reason)
	}
}

func TestUploadedVersionIsCommittedOnlyOnItsBase(t *testing.T) {
	trees := tree.New()
	node := addFile(trees, [3]string{"a2", "a1", "a1"})
	conditions := fixedConditions{upload: node.CaptureState()}
	trees.SetLocal(node, node.Local.WithContent(tree.Content{Size: 1}))
	assert.Equal(t, CommitUploaded, New(trees, conditions).PlanNode(node).Kind)
	node.Revision++
	assert.Equal(t, Hash, New(trees, conditions).PlanNode(node).Kind)
}

func (fixedConditions) NeedsHydration(*tree.Node) bool   { return false }
func (fixedConditions) NeedsStub(*tree.Node) bool        { return false }
func (fixedConditions) IsContentGone(*tree.Node) bool    { return false }
func (fixedConditions) MayContentReturn(*tree.Node) bool { return false }
