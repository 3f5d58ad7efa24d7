//go:build browser

package browser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestNothingIsReplacedOrMisfiledUnasked(t *testing.T) {
	f := startFixture(t, localcluster.Options{StorageNodeCount: 3})
	p := f.openProject(t, "Mix")
	for name, test := range map[string]func(project){
		"an archive sets the bases of its files":            project.testArchiveBases,
		"a deleted directory is not merged into another":    project.testUndeletionAtUnrelatedDirectory,
		"an undeleted file follows its renamed grandparent": project.testUndeletionBeneathRenamedAncestor,
		"a discarded package returns or says what to do":    project.testUndeletionOfDiscardedPackage,
	} {
		t.Run(name, func(subtest *testing.T) {
			p.t = subtest
			defer func() { p.t = t }()
			test(p)
		})
	}
}

func (p project) testArchiveBases() {
	mixRevision := p.writeRemoteFile("session/mix.txt", 0, "first mix")
	notesRevision := p.writeRemoteFile("session/notes.txt", 0, "first notes")
	p.openTab("files/session")
	p.activateControl("notes.txt")
	p.activateControl("Download")
	p.readDownload("notes.txt")
	p.closeDialog()
	p.writeRemoteFile("session/notes.txt", notesRevision, "notes of bob")
	p.activateControl("ZIP download")
	require.Contains(p.t, p.readDownload("session.zip"), "notes of bob")
	p.writeRemoteFile("session/mix.txt", mixRevision, "mix of bob")
	p.moveRemoteFile(p.bob, "session", "renamed session", 0)

	p.dropFile("mix.txt", "first mix")
	p.waitForText("Saved as a conflict copy")
	require.Equal(p.t, "mix of bob", p.readRemoteFile("renamed session/mix.txt"))
	p.dropFile("notes.txt", "notes of bob and alice")
	p.activateControl("Replace")
	p.waitUntil("!document.querySelector('#uploads .scrolling progress')")
	require.Equal(p.t, "notes of bob and alice", p.readRemoteFile("renamed session/notes.txt"))
	p.activateControl("Clear")
}

func (p project) testUndeletionAtUnrelatedDirectory() {
	p.writeRemoteFile("Final/old.txt", 0, "old")
	p.writeRemoteFile("Final v2/new.txt", 0, "new")
	p.deleteRemoteEntry("Final")
	p.moveRemoteFile(p.bob, "Final v2", "Final", 0)
	p.openTab("deleted")
	p.activateControl("Restore Final")
	p.waitForText("Another entry is now called Final. Rename it")
	require.Equal(p.t, []string{"Final/new.txt"}, p.listRemotePaths("Final"))
	p.openTab("files")
}

func (p project) testUndeletionBeneathRenamedAncestor() {
	p.writeRemoteFile("Client/Drafts/secret.txt", 0, "secret")
	fileID := p.statRemoteFile("Client/Drafts/secret.txt").FileID
	p.deleteRemoteEntry("Client/Drafts/secret.txt")
	p.deleteRemoteEntry("Client/Drafts")
	p.moveRemoteFile(p.bob, "Client", "Former client", 0)
	p.writeRemoteFile("Client/brief.txt", 0, "unrelated")
	p.openTab("deleted")
	p.activateControl("Restore Former client/Drafts/secret.txt")
	p.waitForText("Restored Former client/Drafts/secret.txt.")
	require.Equal(p.t, fileID, p.statRemoteFile("Former client/Drafts/secret.txt").FileID)
	require.Equal(p.t, []string{"Client/brief.txt"}, p.listRemotePaths("Client"))
	p.openTab("files")
}

func (p project) testUndeletionOfDiscardedPackage() {
	p.writeRemoteFile("talk.key/Index.zip", 0, "discarded")
	p.writeRemoteFile("kept.key/Index.zip", 0, "kept")
	p.deleteRemoteEntry("talk.key")
	p.moveRemoteFile(p.bob, "kept.key", "talk.key", 0)
	p.openTab("deleted")
	p.activateControl("Restore talk.key")
	p.waitForText("Another entry is now called talk.key. Rename it")
	p.moveRemoteFile(p.bob, "talk.key", "kept.key", 0)
	p.activateControl("Restore talk.key")
	p.waitForText("Restored talk.key.")
	require.Equal(p.t, "discarded", p.readRemoteFile("talk.key/Index.zip"))
	p.openTab("files")
}
