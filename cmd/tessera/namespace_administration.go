package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bytesize"
)

func newNamespaceListCommand() *cobra.Command {
	var listsAll bool
	var query client.NamespaceQuery
	command := &cobra.Command{
		Use: "list [--all [--search TEXT] [--member USER]]", Short: "List your namespaces, or as an administrator all of them", Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			switch {
			case query.Limit < 0 || query.Limit > api.MaxListLimit:
				return newUsageError("--limit is %d, expected at most %d", query.Limit, api.MaxListLimit)
			case listsAll:
				return printAllNamespaces(command, sdk, query)
			case query != client.NamespaceQuery{}:
				return newUsageError("--search, --member, --limit and --page-token require --all")
			}
			return printNamespaces(command, sdk, arguments)
		}),
	}
	command.Flags().BoolVar(&listsAll, "all", false, "list the namespaces of all users; requires an administrator")
	command.Flags().StringVar(&query.Text, "search", "", "list only the namespaces whose name contains `TEXT`, in any case")
	command.Flags().StringVar(&query.Member, "member", "", "list only the namespaces in which `USER` has a role, also through a group")
	command.Flags().IntVar(&query.Limit, "limit", 0, "list one page of `N` namespaces, in the order of their IDs")
	command.Flags().StringVar(&query.PageToken, "page-token", "", "continue with the page that has this `TOKEN`")
	return command
}

func printAllNamespaces(command *cobra.Command, sdk *client.Client, query client.NamespaceQuery) (err error) {
	page := api.NamespaceSummaryPage{Namespaces: []api.NamespaceSummary{}}
	if query.Limit > 0 || query.PageToken != "" {
		if page, err = sdk.ListNamespacePage(command.Context(), query); err != nil {
			return err
		}
	} else {
		for summary, err := range sdk.ListAllNamespaces(command.Context(), query) {
			if err != nil {
				return err
			}
			page.Namespaces = append(page.Namespaces, summary)
		}
		slices.SortStableFunc(page.Namespaces, func(left, right api.NamespaceSummary) int { return cmp.Compare(left.Name, right.Name) })
	}
	if page.NextPageToken != "" {
		defer command.PrintErrf("For the next page, add: --page-token %s\n", page.NextPageToken)
	}
	return printReport(page.Namespaces, func(output io.Writer) {
		writeRow(output, "ID", "OWNERS", "MEMBERS", "SEQ", "QUOTA", "NAME")
		for _, summary := range page.Namespaces {
			writeRow(output, summary.ID, formatOwners(summary), formatMemberCounts(summary), summary.Seq, formatQuota(summary), summary.Name+formatArchiveNote(summary.IsArchived))
		}
	})
}

func formatOwners(summary api.NamespaceSummary) string {
	var owners []string
	for _, user := range summary.Owners {
		owners = append(owners, user+formatDisabledNote(slices.Contains(summary.DisabledOwners, user)))
	}
	for _, group := range summary.Groups {
		if group.Role == api.RoleOwner {
			owners = append(owners, group.Name+" (group)")
		}
	}
	return strings.Join(owners, ",")
}

func formatMemberCounts(summary api.NamespaceSummary) string {
	if len(summary.Groups) == 0 {
		return fmt.Sprint(cmp.Or(summary.UserCount, summary.MemberCount)) // A gateway of version 4 reports only the latter.
	}
	groupMemberCount := 0
	for _, group := range summary.Groups {
		groupMemberCount += group.MemberCount
	}
	return fmt.Sprintf("%d, and %d in groups", summary.UserCount, groupMemberCount)
}

func formatDisabledNote(isDisabled bool) string {
	if isDisabled {
		return " (disabled)"
	}
	return ""
}

func formatArchiveNote(isArchived bool) string {
	if isArchived {
		return " (archived)"
	}
	return ""
}

func formatQuota(summary api.NamespaceSummary) string {
	if summary.QuotaBytes == 0 || summary.StoredBytes == nil {
		return "none"
	}
	return formatByteCount(*summary.StoredBytes) + " of " + formatByteCount(summary.QuotaBytes)
}

func newNamespaceUpdateCommands() []*cobra.Command {
	return []*cobra.Command{
		{Use: "rename NAMESPACE NAME", Short: "Change the name of a namespace", Args: cobra.ExactArgs(2), RunE: withNamespace(renameNamespace)},
		{Use: "archive NAMESPACE", Short: "Make a namespace read-only", Args: cobra.ExactArgs(1), RunE: newArchiveAction(true, "%s is archived, and read-only.")},
		{Use: "unarchive NAMESPACE", Short: "Make an archived namespace writable again", Args: cobra.ExactArgs(1), RunE: newArchiveAction(false, "%s is writable.")},
		{Use: "transfer NAMESPACE USER", Short: "Make a user the owner, and the other owners editors", Args: cobra.ExactArgs(2), RunE: withNamespace(transferNamespace)},
		{
			Use: "quota NAMESPACE SIZE", Short: `Limit the usage of a namespace, to a size such as 500GB or to "none"`,
			Args: cobra.ExactArgs(2), RunE: withNamespace(setQuota),
		},
	}
}

func renameNamespace(command *cobra.Command, target remote, arguments []string) error {
	name := arguments[1]
	if err := checkNewName(command.Context(), target.sdk, name, target.namespace.ID); err != nil {
		return err
	}
	summary, err := target.sdk.UpdateNamespace(command.Context(), target.namespace.ID, api.UpdateNamespaceRequest{Name: &name})
	if err != nil {
		return err
	}
	return printResult(summary, "Renamed %s to %s.", target.namespace.Name, summary.Name)
}

func newArchiveAction(isArchived bool, format string) func(*cobra.Command, []string) error {
	return withNamespace(func(command *cobra.Command, target remote, _ []string) error {
		summary, err := target.sdk.UpdateNamespace(command.Context(), target.namespace.ID, api.UpdateNamespaceRequest{IsArchived: &isArchived})
		if err != nil {
			return err
		}
		return printResult(summary, format, summary.Name)
	})
}

func transferNamespace(command *cobra.Command, target remote, arguments []string) error {
	formerOwners, err := target.sdk.TransferNamespace(command.Context(), target.namespace.ID, arguments[1])
	if err != nil {
		return err
	}
	message := fmt.Sprintf("%s owns %s.", arguments[1], target.namespace.Name)
	if len(formerOwners) > 0 {
		message += fmt.Sprintf(" Former owners are now editors: %s.", strings.Join(formerOwners, ", "))
	}
	return printResult(map[string]any{"owner": arguments[1], "former_owners": append([]string{}, formerOwners...)}, "%s", message)
}

func setQuota(command *cobra.Command, target remote, arguments []string) error {
	var quotaBytes uint64
	if text := arguments[1]; text != "none" {
		var err error
		if quotaBytes, err = bytesize.Parse(text); err != nil || quotaBytes == 0 || quotaBytes > math.MaxInt64 {
			return newUsageError(`SIZE is %q, expected a size above 0 such as 500GB, or "none"`, text)
		}
	}
	summary, err := target.sdk.UpdateNamespace(command.Context(), target.namespace.ID, api.UpdateNamespaceRequest{QuotaBytes: new(int64(quotaBytes))})
	if err != nil {
		return err
	}
	if summary.QuotaBytes == 0 {
		return printResult(summary, "%s has no quota.", summary.Name)
	}
	return printResult(summary, "%s uses %s.", summary.Name, formatQuota(summary))
}
