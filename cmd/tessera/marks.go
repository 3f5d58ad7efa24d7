package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func isMark(conflict api.Conflict) bool { return conflict.Kind == api.ConflictSuperseded }

// formatMarkGroup returns the heading that the marks of two authors in one directory share.
func formatMarkGroup(mark namespaceConflict) string {
	return fmt.Sprintf("In %s:%s, saves by %s may lack changes by %s:",
		mark.NamespaceName, strings.TrimSuffix(path.Dir(mark.Document), "."), mark.Copy.User, mark.Original.User)
}

// writeMarks lists marks by authors and directory.
func writeMarks(output io.Writer, marks []namespaceConflict) {
	slices.SortStableFunc(marks, func(left, right namespaceConflict) int {
		return cmp.Or(cmp.Compare(formatMarkGroup(left), formatMarkGroup(right)), cmp.Compare(left.Copy.Path, right.Copy.Path))
	})
	for index, mark := range marks {
		if index == 0 || formatMarkGroup(mark) != formatMarkGroup(marks[index-1]) {
			writeRow(output, formatMarkGroup(mark))
			writeRow(output, "  FILE", "SAVED", "SUPERSEDED REVISION", "OF")
		}
		label := "  " + mark.NamespaceName + ":" + mark.Copy.Path
		if mark.Copy.Op != "" {
			label += " (deleted)"
		}
		writeRow(output, label, mark.Copy.Time, mark.SupersededRevision, mark.Original.Time)
	}
	writeRow(output, `Choose with "tessera resolve PATH --keep current|superseded|both". PATH may be a directory.`)
}

// selectMarks returns the marks of the documents that selectedPath is, contains or belongs to, by
// document. If revision is not 0, it returns only those of the versions to which that revision belongs.
func selectMarks(conflicts []api.Conflict, selectedPath string, revision api.Seq) []api.Conflict {
	isWithin := func(inner, outer string) bool {
		return outer == "" || strings.HasPrefix(api.FoldName(inner)+"/", api.FoldName(outer)+"/")
	}
	type version struct {
		document string
		seq      api.Seq
	}
	isSelectedDocument, isSelectedVersion := map[string]bool{}, map[version]bool{}
	for _, mark := range conflicts {
		if isMark(mark) && (isWithin(mark.Copy.Path, selectedPath) || isWithin(mark.Document, selectedPath)) {
			isSelectedDocument[mark.Document] = true
		}
		if mark.SupersededRevision == revision {
			isSelectedVersion[version{mark.Document, mark.SupersededSeq}] = true
		}
	}
	marks := slices.DeleteFunc(slices.Clone(conflicts), func(mark api.Conflict) bool {
		return !isSelectedDocument[mark.Document] || revision != 0 && !isSelectedVersion[version{mark.Document, mark.SupersededSeq}]
	})
	slices.SortStableFunc(marks, compareVersions)
	return marks
}

// selectOwnMarks returns the marks of the documents in which deviceID has saved a marked file.
func selectOwnMarks(marks []api.Conflict, deviceID string) []api.Conflict {
	isOwnDocument := map[string]bool{}
	for _, mark := range marks {
		isOwnDocument[mark.Document] = isOwnDocument[mark.Document] || mark.Copy.Device == deviceID
	}
	return slices.DeleteFunc(marks, func(mark api.Conflict) bool { return !isOwnDocument[mark.Document] })
}

// compareVersions returns 0 for two marks that name one version of one document.
func compareVersions(left, right api.Conflict) int {
	return cmp.Or(cmp.Compare(left.Document, right.Document), cmp.Compare(left.SupersededSeq, right.SupersededSeq))
}

// markResolution is the outcome of "tessera resolve" for supersession marks.
type markResolution struct {
	api.CommitResult
	MarkCount int      `json:"mark_count"`
	CopyPaths []string `json:"copy_paths,omitempty"`
}

// resolveMarks takes a result of selectMarks, from a listing that is newer than namespace.
func resolveMarks(ctx context.Context, sdk *client.Client, namespace api.Namespace, marks []api.Conflict, keptVersion api.KeptVersion) error {
	request := api.ResolutionRequest{Keep: keptVersion, Marks: marks, Seq: namespace.Seq, HistoryID: namespace.HistoryID}
	for index, mark := range marks {
		if previous := marks[max(index-1, 0)]; keptVersion == api.KeepSuperseded && mark.Document == previous.Document && mark.SupersededSeq != previous.SupersededSeq {
			return fmt.Errorf("%q has several superseded versions, such as revisions %d and %d; choose one with --revision, or keep both",
				mark.Document, previous.SupersededRevision, mark.SupersededRevision)
		}
		request.Seq = max(request.Seq, mark.Copy.Revision)
	}
	var resolution markResolution
	if err := resolution.commitRequest(ctx, sdk, namespace.ID, request); err != nil && resolution.MarkCount > 0 {
		return fmt.Errorf("%d of %d marks have ended, and repeating the command continues: %w", resolution.MarkCount, len(marks), err)
	} else if err != nil {
		return err
	}
	return printReport(resolution, func(output io.Writer) {
		for _, mark := range marks {
			writeRow(output, fmt.Sprintf("Resolved %s and its superseded revision %d, keeping %s.", mark.Copy.Path, mark.SupersededRevision, keptVersion))
		}
		for _, copyPath := range resolution.CopyPaths {
			writeRow(output, fmt.Sprintf("The superseded version is now %s.", copyPath))
		}
	})
}

// commitRequest uses one commit if the limits allow it. It never splits the marks of one version.
func (r *markResolution) commitRequest(ctx context.Context, sdk *client.Client, namespace api.NamespaceID, request api.ResolutionRequest) error {
	result, copyPaths, err := sdk.ResolveMarks(ctx, namespace, request)
	if err == nil {
		r.Seq, r.Files = result.Seq, append(r.Files, result.Files...)
		r.MarkCount, r.CopyPaths = r.MarkCount+len(request.Marks), append(r.CopyPaths, copyPaths...)
	}
	if api.GetCode(err) != api.CodeTooLarge {
		return err
	}
	marks := request.Marks
	splitIndex := len(marks) / 2
	if request.Keep != api.KeepCurrent { // Otherwise no file changes, so no document can be torn.
		splitIndex = slices.IndexFunc(marks, func(mark api.Conflict) bool { return compareVersions(mark, marks[len(marks)/2]) == 0 })
		if splitIndex == 0 {
			splitIndex = slices.IndexFunc(marks, func(mark api.Conflict) bool { return compareVersions(mark, marks[0]) != 0 })
		}
	}
	if splitIndex <= 0 {
		return err
	}
	for _, request.Marks = range [][]api.Conflict{marks[:splitIndex], marks[splitIndex:]} {
		if err := r.commitRequest(ctx, sdk, namespace, request); err != nil {
			return err
		}
	}
	return nil
}
