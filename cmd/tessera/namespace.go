package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	command := newParentCommand("namespace", "Create, list and administer namespaces", groupSharing,
		&cobra.Command{Use: "create NAME", Short: "Create a namespace that you own", Args: cobra.ExactArgs(1), RunE: withClient(createNamespace)},
		newNamespaceListCommand(),
		&cobra.Command{Use: "members NAMESPACE", Short: "List the members of a namespace", Args: cobra.ExactArgs(1), RunE: withNamespace(printMembers)},
	)
	command.AddCommand(newNamespaceUpdateCommands()...)
	rootCommand.AddCommand(command)
}

// checkNewName refuses a name that the user's commands could not resolve afterwards. id is 0 for a new namespace.
func checkNewName(ctx context.Context, sdk *client.Client, name string, id api.NamespaceID) error {
	if strings.Contains(name, ":") {
		return newUsageError("name %q contains a colon, which is the separator in NAMESPACE:PATH", name)
	}
	list, err := sdk.ListAvailableNamespaces(ctx)
	if err != nil {
		return err
	}
	for _, existing := range list.Namespaces {
		if existing.Name == name && existing.ID != id {
			return fmt.Errorf("you are already a member of a namespace named %q, with ID %s", name, existing.ID)
		}
	}
	return nil
}

func createNamespace(command *cobra.Command, sdk *client.Client, arguments []string) error {
	if err := checkNewName(command.Context(), sdk, arguments[0], 0); err != nil {
		return err
	}
	namespace, err := sdk.CreateNamespace(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	return printResult(namespace, "Created namespace %s with ID %s.", namespace.Name, namespace.ID)
}

func printNamespaces(command *cobra.Command, sdk *client.Client, _ []string) error {
	list, err := sdk.ListAvailableNamespaces(command.Context())
	if err != nil {
		return err
	}
	err = printReport(list.Namespaces, func(output io.Writer) {
		writeRow(output, "ID", "ROLE", "SEQ", "NAME")
		for _, namespace := range list.Namespaces {
			writeRow(output, namespace.ID, namespace.Role, namespace.Seq, namespace.Name+formatArchiveNote(namespace.IsArchived)+formatNameNote(list, namespace))
		}
	})
	if err == nil && list.IsStale {
		err = errors.New("some shards have no quorum, so the list may be incomplete or out of date")
	}
	return err
}

// formatNameNote returns a suffix for the name of a namespace that this name does not select.
func formatNameNote(list api.NamespaceList, namespace api.Namespace) string {
	if namespace.IsUnavailable {
		return " (unavailable)"
	}
	if selected, _ := list.SelectByName(namespace.Name); selected.ID != namespace.ID {
		return " (use the ID)"
	}
	return ""
}
