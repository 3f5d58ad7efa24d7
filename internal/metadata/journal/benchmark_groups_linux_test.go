package journal_test

import (
	"fmt"
	"testing"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// BenchmarkGroupCommit measures one replica's cost per save of a user with groupCount groups. Each namespace has
// five groups, of which the user is in one. Without groups, the user is the owner.
func BenchmarkGroupCommit(b *testing.B) {
	const namespaceCount, batchLength = 100, 10
	for _, groupCount := range []uint64{0, 20, 200} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			n, caller := newBenchmarkNode(b, namespaceCount), &journalpb.Caller{}
			for id := range groupCount {
				caller.GroupIds, caller.GroupJoinUnixMs = append(caller.GroupIds, id+1), append(caller.GroupJoinUnixMs, 1_800_000_000_000)
			}
			for namespace := range uint64(namespaceCount) {
				for id := range uint64(5) {
					member := &journalpb.SetMember{User: journal.FormatGroupPrincipal(api.GroupID(groupCount + id)), Role: string(api.RoleEditor)}
					n.applyBatch(&journalpb.Command{Namespace: namespace, User: benchmarkUser, Action: &journalpb.Command_SetMember{SetMember: member}})
				}
			}
			var revisions [namespaceCount]api.Seq
			namespace := 0
			runMeasuredLoop(b, batchLength, func() {
				namespace = (namespace + 1) % namespaceCount
				var commands [batchLength]*journalpb.Command
				for index := range commands {
					commands[index] = n.newCommit(namespace, n.newSave("file", revisions[namespace]))
					if revisions[namespace]++; groupCount > 0 {
						commands[index].User, commands[index].Caller = "gina", caller
					}
				}
				n.applyBatch(commands[:]...)
			})
		})
	}
}
