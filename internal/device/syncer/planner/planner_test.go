package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

type fixedConditions struct{ isHeld, isExcluded bool }

func (fixedConditions) IsBusy(*tree.Node) bool            { return false }
func (fixedConditions) GetBatchedAction(*tree.Node) Kind  { return None }
func (c fixedConditions) IsExcluded(*tree.Node) bool      { return c.isExcluded }
func (fixedConditions) HasOmittedEntries(*tree.Node) bool { return false }
func (c fixedConditions) IsRemovalHeld(*tree.Node) bool   { return c.isHeld }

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
