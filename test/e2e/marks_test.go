package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const sqliteSignature = "SQLite format 3\x00"

// markFixture is a namespace in which ben saves over the administrator's revisions.
type markFixture struct {
	historyFixture
	ben testcluster.Device
}

func TestSupersessionMarks(t *testing.T) {
	cluster := startFixture(t, localcluster.Options{}).Cluster
	ben := cluster.CreateDevice("ben", "laptop")
	for name, test := range map[string]func(markFixture){
		"marks are listed by authors and directory":    markFixture.testListing,
		"each choice ends the mark of a file":          markFixture.testChoices,
		"a revision selects one of several marks":      markFixture.testSeveralMarks,
		"a package is kept as a whole":                 markFixture.testPackage,
		"a package with new file IDs is kept":          markFixture.testStagedPackage,
		"a database is kept with its log":              markFixture.testDatabase,
		"a sibling with the name of a log is separate": markFixture.testUnrelatedSibling,
		"the mark of a deleted file is resolved":       markFixture.testDeletedFile,
		"an unseen change or a lock changes nothing":   markFixture.testUnseenChange,
		"a later save by a third user is kept":         markFixture.testLaterSave,
		"no later change by any user is replaced":      markFixture.testLaterChanges,
		"a change during a slow save is kept":          markFixture.testInterveningChange,
		"a file never replaces a directory":            markFixture.testMarkedDirectory,
		"a package under a backup name is kept":        markFixture.testRenamedPackage,
		"a directory exceeds one commit":               markFixture.testLargeDirectory,
	} {
		namespace := cluster.CreateNamespace(cluster.Admin, "marks", "ben")
		t.Run(name, func(t *testing.T) {
			test(markFixture{historyFixture{&fixture{Cluster: cluster, t: t, namespace: namespace}}, ben})
		})
	}
}

// saveOver commits texts by path as ben, with a mark on each replaced revision. An empty text deletes its file.
func (f markFixture) saveOver(texts map[string]string) {
	commit := client.Commit{KeepLogs: true}
	for _, path := range slices.Sorted(maps.Keys(texts)) {
		revision, content := f.findFile(path).Revision, block.New([]byte(texts[path]))
		operation := api.Operation{Op: api.OpDelete, Path: path, BaseRevision: revision}
		if texts[path] != "" {
			operation.Op, operation.Blocks, operation.SupersededRevision = api.OpPut, []api.BlockClaim{{Ref: content.Ref}}, revision
			commit.Blocks = append(commit.Blocks, content)
		}
		commit.Operations = append(commit.Operations, operation)
	}
	_, err := f.ben.Commit(f.t.Context(), f.namespace, commit)
	require.NoError(f.t, err)
}

func (f markFixture) applyOperations(operations ...api.Operation) api.Seq {
	result, err := f.Admin.Apply(f.t.Context(), f.namespace, operations...)
	require.NoError(f.t, err)
	return result.Seq
}

func (f markFixture) listMarks() []api.Conflict {
	marks, err := f.Admin.ListConflictsAndMarks(f.t.Context(), f.namespace)
	require.NoError(f.t, err)
	return marks
}

// readFiles returns the text of each file by path. The label of a copy is replaced with " (copy)".
func (f markFixture) readFiles() map[string]string {
	texts := map[string]string{}
	for file, err := range f.Admin.List(f.t.Context(), f.namespace, client.Tree, client.Query{}) {
		if require.NoError(f.t, err); file.Kind != api.KindFile {
			continue
		}
		content, err := f.Admin.ReadFile(f.t.Context(), f.namespace, file.Path, 0)
		require.NoError(f.t, err)
		if stem, remainder, isCopy := strings.Cut(file.Path, " (conflict admin revision-"); isCopy {
			file.Path = stem + " (copy" + remainder[strings.Index(remainder, ")"):]
		}
		texts[file.Path] = string(content)
	}
	return texts
}

func (f markFixture) resolvePath(expectedExitCode int, path, keptVersion string, flags ...string) string {
	f.t.Helper()
	return f.runAsAdmin(expectedExitCode, append([]string{"resolve", f.formatRemote(path), "--keep", keptVersion}, flags...)...)
}

func (f markFixture) testListing() {
	for _, path := range []string{"film/a", "notes", "film/b"} {
		f.writeText(path, "first")
		f.saveOver(map[string]string{path: "second"})
	}
	var listing struct{ Conflicts []map[string]any }
	require.NoError(f.t, json.Unmarshal([]byte(f.runAsAdmin(0, "conflicts", f.formatRemote(""), "--json")), &listing))
	require.Len(f.t, listing.Conflicts, 3)
	require.Equal(f.t, "superseded", listing.Conflicts[1]["kind"])
	require.EqualValues(f.t, 3, listing.Conflicts[1]["superseded_revision"])
	require.Regexp(f.t, `(?s)^In marks:, saves by ben may lack changes by admin:\n[^\n]*\n  marks:notes [^\n]* 3 [^\n]*\nIn marks:film, [^\n]*\n[^\n]*\n  marks:film/a [^\n]*\n  marks:film/b `,
		f.runAsAdmin(0, "conflicts", f.formatRemote("")))

	f.resolvePath(1, "notes", "original")
	f.resolvePath(1, "fil", "current")
	f.resolvePath(2, "", "superseded")
	f.resolvePath(0, "film", "current")
	require.Len(f.t, f.listMarks(), 1)
	require.Equal(f.t, map[string]string{"film/a": "second", "film/b": "second", "notes": "second"}, f.readFiles())
}

func (f markFixture) testChoices() {
	for _, keptVersion := range []string{"current", "superseded", "both"} {
		f.writeText(keptVersion, "first")
		f.saveOver(map[string]string{keptVersion: "second"})
		file := f.findFile(keptVersion)
		f.applyOperations(api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: "moved/" + keptVersion + ".txt"})
		f.resolvePath(0, "moved/"+keptVersion+".txt", keptVersion)
		require.Equal(f.t, file.FileID, f.findFile("moved/"+keptVersion+".txt").FileID)
	}
	require.Empty(f.t, f.listMarks())
	require.Equal(f.t, map[string]string{
		"moved/current.txt": "second", "moved/superseded.txt": "first", "moved/both.txt": "second", "moved/both (copy).txt": "first",
	}, f.readFiles())
}

func (f markFixture) testSeveralMarks() {
	firstRevision := f.writeText("cut", "first")
	f.saveOver(map[string]string{"cut": "second"})
	thirdRevision := f.writeText("cut", "third")
	f.saveOver(map[string]string{"cut": "fourth"})
	f.resolvePath(1, "cut", "superseded")
	require.Contains(f.t, f.resolvePath(1, "cut", "superseded", "--revision", firstRevision), "since the marked save")
	f.resolvePath(0, "cut", "superseded", "--revision", thirdRevision)
	require.Equal(f.t, map[string]string{"cut": "third"}, f.readFiles())
	f.resolvePath(0, "cut", "both")
	require.Equal(f.t, map[string]string{"cut": "third", "cut (copy)": "first"}, f.readFiles())
}

func (f markFixture) testPackage() {
	for _, keptVersion := range []string{"superseded", "both"} {
		root := keptVersion + ".key/"
		for _, member := range []string{"index", "data/slide", "data/removed", "unchanged"} {
			f.writeText(root+member, "first "+member)
		}
		f.saveOver(map[string]string{root + "index": "second index", root + "data/slide": "second slide", root + "data/removed": "", root + "new/added": "added"})
		f.resolvePath(0, root+"index", keptVersion)
	}
	require.Empty(f.t, f.listMarks())
	expected := map[string]string{
		"both.key/index": "second index", "both.key/data/slide": "second slide", "both.key/new/added": "added", "both.key/unchanged": "first unchanged",
	}
	for _, member := range []string{"index", "data/slide", "data/removed", "unchanged"} {
		expected["superseded.key/"+member], expected["both (copy).key/"+member] = "first "+member, "first "+member
	}
	require.Equal(f.t, expected, f.readFiles())
	require.Zero(f.t, f.findFile("superseded.key/new").FileID)
}

func (f markFixture) testStagedPackage() {
	f.writeText("talk.key/index", "first")
	f.writeText("talk.key/notes", "first notes")
	f.writeText("staged/index", "second")
	index, seq := f.findFile("talk.key/index"), f.findFile("staged/index").Revision
	f.applyOperations(api.Operation{Op: api.OpDelete, Path: "talk.key", BaseRevision: seq}, api.Operation{
		Op: api.OpMove, FileID: f.findFile("staged").FileID, BaseRevision: seq, Destination: "talk.key", SupersededFileID: index.FileID, SupersededRevision: index.Revision,
	})
	f.resolvePath(0, "talk.key", "superseded")
	require.Equal(f.t, map[string]string{"talk.key/index": "first", "talk.key/notes": "first notes"}, f.readFiles())
}

func (f markFixture) testDatabase() {
	for _, name := range []string{"a.db", "b.db", "c.db"} {
		if f.writeText(name, sqliteSignature+"first"); name != "c.db" {
			f.writeText(name+"-wal", "first log")
		}
		f.saveOver(map[string]string{name: sqliteSignature + "second", name + "-wal": "second log"})
	}
	f.resolvePath(0, "a.db-wal", "superseded")
	f.resolvePath(0, "b.db", "both")
	f.resolvePath(0, "c.db", "superseded")
	require.Empty(f.t, f.listMarks())
	require.Equal(f.t, map[string]string{
		"a.db": sqliteSignature + "first", "a.db-wal": "first log",
		"b.db": sqliteSignature + "second", "b.db-wal": "second log", "b (copy).db": sqliteSignature + "first", "b (copy).db-wal": "first log",
		"c.db": sqliteSignature + "first",
	}, f.readFiles())
}

func (f markFixture) testUnrelatedSibling() {
	f.writeText("travel", "first plan")
	f.writeText("travel-journal", "first day")
	f.saveOver(map[string]string{"travel": "second plan", "travel-journal": "second day"})
	f.resolvePath(0, "travel", "superseded")
	require.Equal(f.t, map[string]string{"travel": "first plan", "travel-journal": "second day"}, f.readFiles())
	require.Len(f.t, f.listMarks(), 1)
}

func (f markFixture) testDeletedFile() {
	for _, path := range []string{"film/cut", "film/talk.key/index", "taken"} {
		f.writeText(path, "first")
		f.saveOver(map[string]string{path: "second"})
	}
	seq := f.findFile("taken").Revision
	f.applyOperations(api.Operation{Op: api.OpDelete, Path: "film", BaseRevision: seq}, api.Operation{Op: api.OpDelete, Path: "taken", BaseRevision: seq})
	f.writeText("taken", "another file")
	require.Contains(f.t, f.runAsAdmin(0, "conflicts", f.formatRemote("")), "marks:film/cut (deleted)")
	f.resolvePath(0, "film", "superseded")
	require.Contains(f.t, f.resolvePath(1, "taken", "superseded"), "another entry is now called")
	f.resolvePath(0, "taken", "both")
	require.Empty(f.t, f.listMarks())
	require.Equal(f.t, map[string]string{"film/cut": "first", "film/talk.key/index": "first", "taken": "another file", "taken (copy)": "first"}, f.readFiles())
}

func (f markFixture) testUnseenChange() {
	f.writeText("talk.key/index", "first")
	f.writeText("talk.key/notes", "first notes")
	f.saveOver(map[string]string{"talk.key/index": "second"})
	request := api.ResolutionRequest{Keep: api.KeepSuperseded, Marks: f.listMarks(), Seq: f.findFile("talk.key/index").Revision}
	f.writeText("talk.key/added", "unseen")
	_, _, err := f.Admin.ResolveMarks(f.t.Context(), f.namespace, request)
	require.Equal(f.t, api.CodeConflict, api.GetCode(err))
	expected := map[string]string{"talk.key/index": "second", "talk.key/notes": "first notes", "talk.key/added": "unseen"}
	require.Equal(f.t, expected, f.readFiles())

	added := f.findFile("talk.key/added")
	f.applyOperations(api.NewDeleteOperation(added, added.Revision))
	delete(expected, "talk.key/added")
	_, err = f.ben.Lock(f.t.Context(), f.namespace, "talk.key/index")
	require.NoError(f.t, err)
	require.Contains(f.t, f.resolvePath(1, "talk.key", "superseded"), "locked")
	require.Len(f.t, f.listMarks(), 1)
	require.Equal(f.t, expected, f.readFiles())
	f.resolvePath(0, "talk.key", "current")
}

func (f markFixture) testLargeDirectory() {
	const fileCount = 65 // One more than a plan accepts.
	puts := make([]api.Operation, fileCount)
	for index := range puts {
		puts[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprintf("frames/%d", index)}
	}
	revision := f.applyOperations(puts...)
	for index := range puts {
		puts[index].BaseRevision, puts[index].SupersededRevision, puts[index].IsExecutable = revision, revision, true
	}
	f.applyOperations(puts...)
	f.resolvePath(0, "frames", "superseded")
	require.Empty(f.t, f.listMarks())
	for file, err := range f.Admin.List(f.t.Context(), f.namespace, client.Children, client.Query{Path: "frames"}) {
		require.NoError(f.t, err)
		require.False(f.t, file.IsExecutable, file.Path)
	}
}

func (f markFixture) testLaterSave() {
	f.writeText("cut", "first")
	f.saveOver(map[string]string{"cut": "second"})
	f.writeText("cut", "third")
	result := f.RunCLI(f.ben.Token, "resolve", f.formatRemote("cut"), "--keep", "superseded")
	require.Contains(f.t, result.Stderr, "since the marked save")
	require.Equal(f.t, map[string]string{"cut": "third"}, f.readFiles())
	f.resolvePath(0, "cut", "both")
	require.Equal(f.t, map[string]string{"cut": "third", "cut (copy)": "first"}, f.readFiles())
}

func (f markFixture) moveEntry(source, destination string) {
	entry := f.findFile(source)
	f.applyOperations(api.Operation{Op: api.OpMove, FileID: entry.FileID, BaseRevision: entry.Revision, Destination: destination})
}

func (f markFixture) testLaterChanges() {
	for _, path := range []string{"interview", "b-roll/clip"} {
		f.writeText(path, "older work")
	}
	for _, testCase := range []struct {
		document, markedPath string
		applyChange          func()
	}{
		{"author", "author", func() {
			_, err := f.ben.WriteFile(f.t.Context(), f.namespace, "author", f.findFile("author").Revision, []byte("later work"))
			require.NoError(f.t, err)
		}},
		{"caller", "caller", func() { f.writeText("caller", "later work") }},
		{"log.db", "log.db", func() { f.writeText("log.db-wal", "later work") }},
		{"added.key", "added.key/index", func() { f.writeText("added.key/notes", "later work") }},
		{"file.key", "file.key/index", func() { f.moveEntry("interview", "file.key/interview") }},
		{"directory.key", "directory.key/index", func() { f.moveEntry("b-roll", "directory.key/b-roll") }},
	} {
		f.writeText(testCase.markedPath, sqliteSignature+"first")
		f.saveOver(map[string]string{testCase.markedPath: sqliteSignature + "second"})
		testCase.applyChange()
		expected := f.readFiles()
		require.Contains(f.t, f.resolvePath(1, testCase.document, "superseded"), "since the marked save")
		require.Equal(f.t, expected, f.readFiles())
		f.resolvePath(0, testCase.document, "both")
	}
}

func (f markFixture) testInterveningChange() {
	f.writeText("interview", "older work")
	f.writeText("talk.key/index", "first")
	superseded := f.findFile("talk.key/index")
	f.applyOperations(api.NewDeleteOperation(superseded, superseded.Revision))
	f.moveEntry("interview", "talk.key/interview")
	_, err := f.ben.Apply(f.t.Context(), f.namespace, api.Operation{
		Op: api.OpPut, Path: "talk.key/index", SupersededFileID: superseded.FileID, SupersededRevision: superseded.Revision,
	})
	require.NoError(f.t, err)
	require.Contains(f.t, f.resolvePath(1, "talk.key", "superseded"), "since the superseded version")
	require.Equal(f.t, map[string]string{"talk.key/index": "", "talk.key/interview": "older work"}, f.readFiles())
}

func (f markFixture) testMarkedDirectory() {
	for path, text := range map[string]string{"job/cut": "first", "job.new/cut": "second", "job.new/mix": "mix"} {
		f.writeText(path, text)
	}
	superseded, replacement := f.findFile("job/cut"), f.findFile("job.new")
	f.applyOperations(api.NewDeleteOperation(f.findFile("job"), superseded.Revision), api.Operation{
		Op: api.OpMove, FileID: replacement.FileID, BaseRevision: replacement.Revision, Destination: "job",
		SupersededFileID: superseded.FileID, SupersededRevision: superseded.Revision,
	})
	f.resolvePath(0, "job", "superseded")
	require.Equal(f.t, map[string]string{"job/cut": "first", "job/mix": "mix"}, f.readFiles())
}

func (f markFixture) testRenamedPackage() {
	f.writeText("talk.key/slides", "first")
	f.writeText("talk.key/notes", "notes")
	superseded, backup := f.findFile("talk.key/slides"), f.findFile("talk.key")
	seq := f.applyOperations(api.Operation{Op: api.OpMove, FileID: backup.FileID, BaseRevision: backup.Revision, Destination: "talk.key.old"})
	f.writeText("talk.new/slides", "second")
	replacement := f.findFile("talk.new")
	f.applyOperations(api.NewDeleteOperation(f.findFile("talk.key.old"), seq), api.Operation{
		Op: api.OpMove, FileID: replacement.FileID, BaseRevision: replacement.Revision, Destination: "talk.key",
		SupersededFileID: superseded.FileID, SupersededRevision: superseded.Revision,
	})
	f.resolvePath(0, "talk.key", "superseded")
	require.Equal(f.t, map[string]string{"talk.key/slides": "first", "talk.key/notes": "notes"}, f.readFiles())
}
