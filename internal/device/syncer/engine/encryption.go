package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// describeOriginal sets the revision that the local file of node may be an encryption of: its own, or that of "a.mov" for a new "a.mov.locked".
func (g *changeGuard) describeOriginal(file *transfer.File, node *tree.Node) {
	if g.confirmed.Contains(node) || g.state.IsAlarmed() {
		return
	}
	original := node
	for name := range masschange.ListOriginalNames(node.Local.Name) {
		if original == nil || original.Remote == nil {
			original = g.trees.FindChild(tree.Remote, tree.Location{Parent: node.Local.Parent, Name: name})
		}
	}
	if original != nil && original.Remote != nil && original.Synced != nil && original.Kind == localfs.KindFile && !isRepositoryInternal(original) {
		g.transfers.Monitor.RecordChange(g.state.Cursor, g.config.Now())
		file.OriginalName = original.Remote.Name
		file.Original = transfer.Version{Content: original.Remote.Content, FileID: original.FileID, Revision: original.Revision, NodeID: original.ID}
	}
}

func (g *changeGuard) isHolding() bool { return g.state.HeldDeletionCount+g.state.HeldRewriteCount > 0 }

// updateAlarm runs after the results of jobs are applied, and before anything is planned.
func (g *changeGuard) updateAlarm() {
	wasAlarmed := g.state.IsAlarmed()
	if g.transfers.Monitor.UpdateAlarm(&g.state.Alarm, g.isHolding(), g.config.Now()); wasAlarmed || !g.state.IsAlarmed() {
		return
	}
	g.addNotice(".", masschange.AlarmNotice)
	for node := range g.trees.All() {
		g.trackDestructiveChange(node)
	}
}

// reportMassChange names the command that undoes the committed part of a mass change.
func (g *changeGuard) reportMassChange() {
	commits := masschange.Commits{Namespace: g.config.Namespace, Device: g.remote.identity.Device, LastSeq: g.state.CommittedSeq}
	if notice := g.transfers.Monitor.TakeNotice(commits, g.isHolding() || g.state.IsAlarmed(), g.config.Now()); notice != "" {
		g.addNotice(".", notice)
	}
}
