package journal

import "github.com/tessera-drive/tessera/api"

// prefixNamePosting keys are: namespace, trigram of the folded name, file ID. They have no value.
const prefixNamePosting = 'n'

// writeNamePostings adds or removes the postings of target. It is the write side of a trigram
// index in the state machine, built to measure its cost; see journal/name-search.md.
func (t *transaction) writeNamePostings(target *entry, isPresent bool) {
	if t.shard.FormatVersion < 4 {
		return
	}
	foldedName := api.FoldName(target.Name)
	for offset := range len(foldedName) - 2 {
		key := append(newKey(prefixNamePosting, t.namespace), foldedName[offset:offset+3]...)
		t.buffer.addWrite(appendInteger(key, target.FileId), nil, isPresent)
	}
}
