package webdav

import (
	"context"
	"regexp"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// A DELETE does not tell a person's wish from a program's step: editors send one before a save, and rclone before a move and after
// a failed upload. An unseen file can therefore be deleted only after the device has moved it to a trash directory, which no save does.

// trashPattern matches the paths at and beneath a top-level "Trash", or the trash directory that macOS or a Linux desktop creates.
var trashPattern = regexp.MustCompile(`^(?i:Trash|\.Trashes|\.Trash(-\d+)?)(/|$)`)

func isInTrash(entryPath string) bool { return trashPattern.MatchString(entryPath) }

// discardedEntries finds the entries of a trash directory that device has put there, and that nobody has changed since.
type discardedEntries struct {
	device string
	// ancestors holds the directories above the next entry, each with the seq at which device discarded it, or 0.
	ancestors []discardedDirectory
}

type discardedDirectory struct {
	fileID api.FileID
	seq    api.Seq
}

// addEntry reports whether file is discarded. It must receive the entries depth first, starting with the trash directory.
func (d *discardedEntries) addEntry(file api.FileInfo) bool {
	for len(d.ancestors) > 0 && d.ancestors[len(d.ancestors)-1].fileID != file.ParentID {
		d.ancestors = d.ancestors[:len(d.ancestors)-1]
	}
	var seq api.Seq
	if len(d.ancestors) > 0 && file.Revision <= d.ancestors[len(d.ancestors)-1].seq {
		seq = d.ancestors[len(d.ancestors)-1].seq
	} else if file.Device == d.device {
		seq = file.Revision
	}
	if file.Kind == api.KindDirectory {
		d.ancestors = append(d.ancestors, discardedDirectory{file.FileID, seq})
	}
	return seq != 0
}

// checkDeletion refuses the deletion of target unless the device has seen or discarded all of it.
func (r *Request) checkDeletion(ctx context.Context, target *resource) error {
	if err := r.checkFailedUpload(target); err != nil {
		return err
	}
	if !isInTrash(target.path) {
		unseen, err := r.findUnseenFile(ctx, target, nil)
		if err != nil || unseen != nil {
			return refuseDeletion(unseen, err)
		}
		return r.checkDocument(ctx, target)
	}
	discarded, components := discardedEntries{device: r.Caller.Scope.Device}, strings.Split(target.path, "/")
	for length := 1; length < len(components); length++ {
		ancestor, err := r.Shards.StatFile(ctx, r.Caller.Scope, shard.Selector{Path: strings.Join(components[:length], "/"), Seq: target.Seq})
		if err != nil {
			return err
		}
		discarded.addEntry(ancestor)
	}
	if discarded.addEntry(*target.File) && !target.isDirectory() {
		return r.checkDiscardedLog(ctx, target)
	}
	return refuseDeletion(r.findUnseenFile(ctx, target, discarded.addEntry))
}

// checkDiscardedLog refuses the deletion of target if that is the log of an unseen database beside it.
// The log has followed its database into the trash, and rclone deletes it as the destination of its own move of the log.
func (r *Request) checkDiscardedLog(ctx context.Context, target *resource) error {
	err := r.checkDatabase(ctx, target)
	if api.GetCode(err) == api.CodeInvalidState {
		return api.NewProblem(api.CodeForbidden, "%q is the log of a database from another device; delete the database first", target.path)
	}
	return err
}

// refuseDeletion returns err if unseen is nil. The status is not 409, which macOS takes for the absence of the file.
func refuseDeletion(unseen *api.FileInfo, err error) error {
	if unseen == nil {
		return err
	}
	if isInTrash(unseen.Path) {
		return api.NewProblem(api.CodeForbidden, `%q was moved to the trash or changed by another device; to delete it, rename it first, `+
			`and give rclone one --backup-dir per device, such as "Trash/DEVICE"`, unseen.Path)
	}
	return api.NewProblem(api.CodeForbidden, `%q has content from another device; to delete it, move it into the directory "Trash" at the top of the namespace `+
		`and delete it there, or send its ETag in If-Match`, unseen.Path)
}
