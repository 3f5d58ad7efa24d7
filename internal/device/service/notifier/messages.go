package notifier

import (
	"context"
	"fmt"
	"html"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/gen2brain/beeep"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/terminal"
)

const (
	// With more than maxGroupCount groups, one notification covers them all.
	maxGroupCount = 3
	maxNameCount  = 3
)

// Message is a notification. Title has no text from users. Body is plain text.
type Message struct{ Title, Body string }

type groupKey struct {
	isMark                              bool
	savingUser, previousUser, directory string
}

func getGroupKey(conflict api.Conflict) groupKey {
	return groupKey{conflict.SupersededRevision != 0, conflict.Copy.User, conflict.Original.User, path.Dir(conflict.Copy.Path)}
}

// groupConflicts groups by kind, authors and directory.
func groupConflicts(conflicts []api.Conflict) (groups [][]api.Conflict) {
	indexes := map[groupKey]int{}
	for _, conflict := range conflicts {
		key := getGroupKey(conflict)
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], conflict)
	}
	if len(groups) > maxGroupCount {
		return [][]api.Conflict{conflicts}
	}
	return groups
}

func describeGroup(namespaceName, user string, group []api.Conflict) Message {
	key := getGroupKey(group[0])
	var names []string
	for _, conflict := range group[:min(len(group), maxNameCount)] {
		names = append(names, conflict.Copy.Path)
	}
	files := namespaceName + ": " + strings.Join(names, ", ")
	if len(group) > maxNameCount {
		files += fmt.Sprintf(" and %d more", len(group)-maxNameCount)
	}
	var title, explanation string
	switch {
	case slices.ContainsFunc(group, func(conflict api.Conflict) bool { return getGroupKey(conflict) != key }):
		title, explanation = fmt.Sprintf("%d conflicts need your decision", len(group)), "All versions are kept."
	case key.isMark:
		title = english.Plural(len(group), "save", "") + " may lack a change"
		explanation = fmt.Sprintf("Saved by %s over a change by %s.", describeUser(key.savingUser, user), describeUser(key.previousUser, user))
	default:
		title = english.Plural(len(group), "file has a conflict", "files have conflicts")
		explanation = fmt.Sprintf("Changed by %s and by %s. Both versions are kept.", describeUser(key.savingUser, user), describeUser(key.previousUser, user))
	}
	return Message{title, "In " + files + ". " + explanation + " Decide on the Conflicts tab, or with tessera resolve."}
}

func describeUser(name, user string) string {
	if name == user {
		return "you"
	}
	return name
}

// windowsReplacer gives full-width forms to the characters that end or expand the XML section and the PowerShell string into which the library puts the text.
var windowsReplacer = strings.NewReplacer("$", "＄", "`", "｀", "<", "＜", ">", "＞", `"`, "＂")

// escapeBody keeps file names from being markup or commands on the platform goos.
func escapeBody(goos, body string) string {
	switch body = terminal.Escape(body); goos {
	case "windows":
		return windowsReplacer.Replace(body)
	case "darwin":
		return body
	}
	return html.EscapeString(body)
}

func init() { beeep.AppName = "Tessera Drive" }

// ShowOnDesktop is Config.Show. It stops waiting for a desktop that does not answer when ctx ends.
func ShowOnDesktop(ctx context.Context, message Message) error {
	result := make(chan error, 1)
	go func() { result <- beeep.Notify(message.Title, escapeBody(runtime.GOOS, message.Body), "") }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
