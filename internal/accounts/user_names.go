package accounts

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// foldUserName maps names to one key if they differ only in case, Unicode form, spacing or invisible characters.
func foldUserName(name string) string {
	const blankBraillePattern = '\u2800'
	visible := strings.Map(func(character rune) rune {
		if character == blankBraillePattern || unicode.In(character, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) {
			return -1
		}
		return character
	}, name)
	return strings.Join(strings.Fields(api.FoldName(norm.NFKC.String(visible))), " ")
}

// reserveUserName refuses a name that people cannot tell from an existing one or from no name.
func (w *accountWriter) reserveUserName(name string) error {
	folded := foldUserName(name)
	if folded == "" {
		return rpc.Errorf(rpc.InvalidArgument, "user name %+q has no visible character", name)
	}
	w.indexUserNames()
	if existing, exists := w.batch.Get([]byte(prefixFoldedName + folded)); exists {
		return rpc.Errorf(rpc.AlreadyExists, "user %q already exists, and %q differs only in case, spacing or Unicode form", existing, name)
	}
	w.batch.Set([]byte(prefixFoldedName+folded), []byte(name))
	return nil
}

// indexUserNames adds the users of version 1 to an empty index. Those whose names collide keep their accounts.
func (w *accountWriter) indexUserNames() {
	for range w.batch.Scan([]byte(prefixFoldedName), kv.PrefixEnd([]byte(prefixFoldedName))) {
		return
	}
	for _, user := range records.Scan[User](w.batch, prefixUser, prefixUser, records.NoLimit) {
		w.batch.Set([]byte(prefixFoldedName+foldUserName(user.Name)), []byte(user.Name))
	}
}
