package journal

import (
	"bytes"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/cherokee"
)

// The keys of links distinguish the cases of Cherokee letters, so two indexes keep such names unique. Lookups use neither.
// prefixSpelling has the last spelling that was linked from version 3 on. prefixEarlierSpelling lists every spelling from
// before the end of the migration, when several could coexist. It is a linked list, because a scan has no bounded cost.

// linkNameOffset is the length of a link's key without the name.
const linkNameOffset = 1 + 3*integerSize

// getLinkName returns the folded name in the key of a current or old link.
func getLinkName(key []byte) string {
	name, _, _ := bytes.Cut(key[linkNameOffset:], []byte{0})
	return string(name)
}

func isCherokeeLinkKey(key []byte) bool {
	return (key[0] == prefixLink || key[0] == prefixOldLink) && cherokee.HasLetter(getLinkName(key))
}

// newEarlierSpellingKey returns the key that holds the successor of previousName in the list of the name in linkKey. The list starts at "".
func newEarlierSpellingKey(linkKey []byte, previousName string) []byte {
	key := append([]byte{prefixEarlierSpelling}, linkKey[1:linkNameOffset]...)
	return fmt.Appendf(key, "%s\x00%s", cherokee.CompleteFolding(getLinkName(linkKey)), previousName)
}

func indexEarlierSpelling(state *writeBuffer, linkKey []byte) {
	name := getLinkName(linkKey)
	headKey, nameKey := newEarlierSpellingKey(linkKey, ""), newEarlierSpellingKey(linkKey, name)
	if _, isListed := state.Get(nameKey); !isListed {
		firstName, _ := state.Get(headKey)
		state.setValue(nameKey, bytes.Clone(firstName))
		state.setValue(headKey, []byte(name))
	}
}

// listSpellings yields the children of directory whose names equal name in any case. It may repeat one.
func (v *view) listSpellings(directory *entry, name string) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		lastName, _ := v.state.Get(newSpellingKey(v.namespace, directory, name))
		if child := v.findChild(directory, string(lastName)); child != nil && !yield(child) {
			return
		}
		linkKey := newLinkKey(prefixLink, v.namespace, directory.node, api.FoldName(name))
		for foldedName := ""; ; {
			nextName, _ := v.state.Get(newEarlierSpellingKey(linkKey, foldedName))
			if foldedName = string(nextName); foldedName == "" {
				return
			}
			if link := v.findLink(directory.node, foldedName); link != nil {
				if child := v.getChild(directory, link.FileId); child != nil && !yield(child) {
					return
				}
			}
		}
	}
}

func (t *transaction) needsSpellingKey(target *entry) bool {
	return t.shard.FormatVersion >= 3 && cherokee.HasLetter(target.Name)
}

func newSpellingKey(namespace uint64, directory *entry, name string) []byte {
	return newLinkKey(prefixSpelling, namespace, directory.node, cherokee.CompleteFolding(api.FoldName(name)))
}

// reserveSpelling conflicts if a sibling has the new name of target in another case.
func (t *transaction) reserveSpelling(target *entry) *refusal {
	// An entry keeps the name that it had before the commit, even beside another case from an earlier version.
	if previous := t.getCommittedView().findByID(target.FileId); previous == nil || previous.ParentId != target.ParentId || previous.Name != target.Name {
		if occupant := t.findOtherSpelling(target); occupant != nil {
			return t.newOccupiedConflict(occupant)
		}
	}
	t.buffer.setValue(newSpellingKey(t.namespace, target.parent, target.Name), []byte(target.Name))
	if t.shard.FormatVersion >= migrationVersion && !t.shard.IsMigrated {
		indexEarlierSpelling(t.buffer, newLinkKey(prefixLink, t.namespace, target.parent.node, api.FoldName(target.Name)))
	}
	return nil
}

func (t *transaction) findOtherSpelling(target *entry) *entry {
	if t.shard.IsMigrated {
		for occupant := range t.listSpellings(target.parent, target.Name) {
			return occupant
		}
		return nil
	}
	// Version 3 finds an unindexed name only if all its letters have one case.
	lastName, _ := t.state.Get(newSpellingKey(t.namespace, target.parent, target.Name))
	for _, name := range [...]string{string(lastName), cherokee.ConvertCase(target.Name, unicode.UpperCase), cherokee.ConvertCase(target.Name, unicode.LowerCase)} {
		if occupant := t.findChild(target.parent, name); occupant != nil {
			return occupant
		}
	}
	return nil
}

// selectSpelling returns the name under which source returns to directory, which is nil if the plan creates it.
// Only one spelling can have the name, so each other one gets its file ID as a suffix.
func (p *undeletionPlanner) selectSpelling(source, directory *entry) string {
	if !cherokee.HasLetter(source.Name) || directory != nil && p.current.findChild(directory, source.Name) != nil {
		return source.Name
	}
	isOccupied := directory != nil && directory.isDirectory() && len(slices.Collect(p.current.listSpellings(directory, source.Name))) > 0
	for sibling := range p.past.listSpellings(source.parent, source.Name) {
		if isOccupied = isOccupied || sibling.FileId < source.FileId; isOccupied {
			break
		}
	}
	if !isOccupied {
		return source.Name
	}
	extension := path.Ext(source.Name)
	if len(extension) > api.MaxNameBytes/2 {
		extension = ""
	}
	stem, suffix := strings.TrimSuffix(source.Name, extension), fmt.Sprintf(" (%d)%s", source.FileId, extension)
	return strings.ToValidUTF8(stem[:min(len(stem), api.MaxNameBytes-len(suffix))], "") + suffix
}
