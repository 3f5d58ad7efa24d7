package journal

import (
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// A gateway sets is_administrator in the commands and queries of an administrator. The flag replaces the
// role only for those listed here, none of which reads or writes the content of a file.

const (
	// One answer to LIST_ALL_NAMESPACES starts no summary once it has examined maxExaminedRecords heads and members.
	maxExaminedRecords = 1 << 15
	// A summary has the first maxListedOwners users who are owners.
	maxListedOwners = 3
)

func isAdministrativeCommand(command *journalpb.Command) bool {
	switch action := command.Action.(type) {
	case *journalpb.Command_SetMember, *journalpb.Command_UpdateNamespace, *journalpb.Command_CountUsage, *journalpb.Command_PurgeSuperseded:
		return command.IsAdministrator
	case *journalpb.Command_ReleaseLock:
		return command.IsAdministrator && action.ReleaseLock.IsForced
	}
	return false
}

// authorizeQuery loads the head if the caller may send query.
func (v *view) authorizeQuery(query *journalpb.Query) *refusal {
	switch query.Type {
	case journalpb.Query_GET_NAMESPACE, journalpb.Query_LIST_MEMBERS, journalpb.Query_LIST_LOCKS,
		journalpb.Query_GET_SUMMARY, journalpb.Query_SCAN_BLOCKS, journalpb.Query_LIST_SUPERSEDED, journalpb.Query_LIST_LAST_VERSION_BLOCKS:
		if query.IsAdministrator {
			return v.loadHead()
		}
	}
	return v.authorizeUser(query.User, api.RoleViewer)
}

func (v *view) answerAdministrationQuery(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	switch query.Type {
	case journalpb.Query_GET_SUMMARY:
		summary, _ := v.getSummary()
		answer.Summaries = append(answer.Summaries, summary)
	case journalpb.Query_SCAN_BLOCKS:
		answer.BlockScan = v.scanBlocks(query.ScanPosition, maxReportedScanCost)
	case journalpb.Query_LIST_SUPERSEDED:
		return v.listSuperseded(query, answer)
	case journalpb.Query_LIST_LAST_VERSION_BLOCKS:
		return v.listLastVersionBlocks(query, answer)
	}
	return nil
}

func newAdministratorRequired(user string) *refusal {
	return newRefusal(api.CodeForbidden, "user %q is not an administrator", user)
}

// checkNotArchived refuses the commands that an archived namespace does not accept.
func (t *transaction) checkNotArchived() *refusal {
	if !t.head.GetIsArchived() {
		return nil
	}
	switch t.command.Action.(type) {
	case *journalpb.Command_CreateNamespace, *journalpb.Command_UpdateNamespace, *journalpb.Command_CountUsage, *journalpb.Command_SetMember,
		*journalpb.Command_ReleaseLock, *journalpb.Command_Purge, *journalpb.Command_PurgeSuperseded, *journalpb.Command_ExpireMember:
		return nil
	}
	return convertValidationError(api.NewArchivedProblem(api.NamespaceID(t.namespace)))
}

func (t *transaction) updateNamespace(update *journalpb.UpdateNamespace) *refusal {
	t.result.PreviousName = t.head.Name
	if update.Name != nil && *update.Name != t.head.Name {
		if api.DeriveHomeNamespaceID(t.head.Name) == api.NamespaceID(t.namespace) {
			return newRefusal(api.CodeInvalidState, "namespace %q is a home namespace, which has the name of its user", t.head.Name)
		}
		t.head.Name, t.head.RenameUnixNano = *update.Name, t.leaderTime
	}
	if update.IsArchived != nil {
		t.head.IsArchived = *update.IsArchived
	}
	if update.QuotaBytes != nil {
		if reason := t.setQuota(*update.QuotaBytes); reason != nil {
			return reason
		}
	}
	t.storeHead()
	return nil
}

// getSummary also returns the number of members that it has examined.
func (v *view) getSummary() (summary *journalpb.NamespaceSummary, examinedCount int) {
	summary = &journalpb.NamespaceSummary{
		Namespace: v.namespace, Name: v.head.Name, Seq: v.head.Seq, TimeUnixNano: v.head.TimeUnixNano,
		MemberCount: v.head.MemberCount, IsArchived: v.head.IsArchived, Accounting: v.head.Accounting, GroupIds: v.listGroupIDs(),
	}
	for _, id := range summary.GroupIds {
		summary.GroupRoles = append(summary.GroupRoles, string(v.getRole(FormatGroupPrincipal(api.GroupID(id)))))
	}
	prefix := newKey(prefixMember, v.namespace)
	for key, value := range scanPrefix(v.state, prefix) {
		if user := key[len(prefix):]; decodeMember(value).role == api.RoleOwner && !isGroupPrincipal(string(user)) {
			summary.Owners = append(summary.Owners, string(user))
		}
		if examinedCount++; len(summary.Owners) == min(maxListedOwners, int(v.head.OwnerCount)) {
			break
		}
	}
	return summary, examinedCount + len(summary.GroupIds)
}

// listAllNamespaces adds the matching namespaces from the ID query.Namespace on, in the order of IDs.
// If answer.HasMore is set, answer.Seq is the first ID that was not examined.
func listAllNamespaces(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) {
	text, examinedCount, limit := api.FoldName(query.Path), 0, getLimit(query, api.MaxListLimit)
	searchedID, parseError := api.ParseNamespaceID(query.Path)
	for key, head := range decodeRecords[journalpb.Head](state.Scan(newKey(prefixHead, query.Namespace), kv.PrefixEnd(newKey(prefixHead)))) {
		_, namespace := cutLastInteger(key)
		if examinedCount++; examinedCount > maxExaminedRecords || len(answer.Summaries) == limit {
			answer.HasMore, answer.Seq = true, namespace
			return
		}
		current := view{state: state, namespace: namespace, head: head, nowUnixNano: query.ArrivalUnixNano, caller: query.Caller}
		hasText := text == "" || strings.Contains(api.FoldName(head.Name), text) || parseError == nil && uint64(searchedID) == namespace
		if hasText && (query.Member == "" || current.getCallerRole(query.Member) != "") {
			summary, memberCount := current.getSummary()
			answer.Summaries, examinedCount = append(answer.Summaries, summary), examinedCount+memberCount
		}
	}
}
