package journal

import (
	"unicode"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/cherokee"
)

// The keys of links distinguish the cases of Cherokee letters, so a second index keeps such names unique. Lookups do not use it.

func (t *transaction) needsSpellingKey(target *entry) bool {
	return t.shard.FormatVersion >= 3 && cherokee.HasLetter(target.Name)
}

func (t *transaction) newSpellingKey(target *entry) []byte {
	return newLinkKey(prefixSpelling, t.namespace, target.parent.node, cherokee.CompleteFolding(api.FoldName(target.Name)))
}

// reserveSpelling conflicts if a sibling has the new name of target in another case.
func (t *transaction) reserveSpelling(target *entry) *refusal {
	key := t.newSpellingKey(target)
	// An entry keeps the name that it had before the commit, even beside another case from version 1 or 2.
	if previous := t.getCommittedView().findByID(target.FileId); previous == nil || previous.ParentId != target.ParentId || previous.Name != target.Name {
		indexedName, _ := t.state.Get(key)
		// Those versions did not index their names.
		for _, name := range [...]string{string(indexedName), cherokee.ConvertCase(target.Name, unicode.UpperCase), cherokee.ConvertCase(target.Name, unicode.LowerCase)} {
			if occupant := t.findChild(target.parent, name); occupant != nil {
				return t.newOccupiedConflict(occupant)
			}
		}
	}
	t.buffer.setValue(key, []byte(target.Name))
	return nil
}
