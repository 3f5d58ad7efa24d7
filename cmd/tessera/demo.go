package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

var demoUsers = []string{"alice", "bob"}

// demoState lets a restarted demo keep its devices and namespace.
type demoState struct {
	Namespace   api.NamespaceID   `json:"namespace"`
	TokenByUser map[string]string `json:"tokens"`
}

// startDemo runs one sync process for each demo user until ctx ends, and prints what to try.
func startDemo(ctx context.Context, cluster *localcluster.Cluster, executable string, processes *sync.WaitGroup) error {
	directory := filepath.Join(cluster.Directory, "demo")
	statePath := filepath.Join(cluster.Directory, "demo.json")
	var state demoState
	err := atomicfile.ReadJSON(statePath, &state)
	if errors.Is(err, os.ErrNotExist) {
		if state, err = createDemoState(ctx, cluster); err == nil {
			err = atomicfile.WriteJSON(statePath, state)
		}
	}
	if err != nil {
		return err
	}
	for _, user := range demoUsers {
		root := filepath.Join(directory, user)
		environment := cluster.BuildClientEnvironment(state.TokenByUser[user])
		if err := errors.Join(os.MkdirAll(root, 0o755), writeEnvironmentFile(root+".env", environment)); err != nil {
			return err
		}
		if err := startDemoClient(ctx, processes, environment, executable, "sync", state.Namespace.String(), root); err != nil {
			return err
		}
	}
	fmt.Printf(`
alice and bob share the namespace "demo". In another terminal, try:

  cd %s
  echo 'first cut' > alice/notes.txt; sleep 2
  cat bob/notes.txt                            # bob's editor loads the file and closes it
  echo 'by alice' > alice/notes.txt; sleep 2   # alice's save replaces it on bob's disk
  echo 'by bob' > bob/notes.txt; sleep 2       # bob saves without having read her version
  head alice/*.txt                             # his save is a conflict copy; hers is intact
  . ./alice.env; %s log demo:notes.txt

`, quoteForShell(directory), quoteForShell(executable))
	if err := printDemoInvitations(ctx, cluster); ctx.Err() == nil {
		return err
	}
	return nil
}

func startDemoClient(ctx context.Context, processes *sync.WaitGroup, environment []string, executable string, arguments ...string) error {
	command := localcluster.NewChildCommand(ctx, executable, arguments...)
	command.Env, command.Stderr = append(os.Environ(), environment...), os.Stderr
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, 5*time.Second
	if err := command.Start(); err != nil {
		return err
	}
	processes.Go(func() {
		if err := command.Wait(); ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "tessera %s exited: %v\n", strings.Join(arguments, " "), err)
		}
	})
	return nil
}

func printDemoInvitations(ctx context.Context, cluster *localcluster.Cluster) error {
	administrator, err := cluster.NewClient(cluster.AdminToken)
	if err != nil {
		return err
	}
	defer administrator.Close()
	identity, err := administrator.GetIdentity(ctx)
	if err != nil {
		return err
	}
	fmt.Print("Or sign in with a browser, which warns about the cluster's own certificate authority. Each link works once:\n\n")
	for _, user := range slices.Concat(demoUsers, []string{identity.User}) {
		invitation, err := administrator.CreateInvitation(ctx, user, api.DefaultLinkLifetime)
		if err != nil {
			return err
		}
		fmt.Printf("  %-6s %s\n", user, administrator.FormatInvitationURL(invitation))
	}
	fmt.Println()
	return nil
}

func createDemoState(ctx context.Context, cluster *localcluster.Cluster) (demoState, error) {
	state := demoState{TokenByUser: map[string]string{}}
	administrator, err := cluster.NewClient(cluster.AdminToken)
	if err != nil {
		return state, err
	}
	defer administrator.Close()
	for _, user := range demoUsers {
		if _, err := administrator.CreateUser(ctx, user); err != nil && api.GetCode(err) != api.CodeAlreadyExists {
			return state, err
		}
		device, err := administrator.CreateDevice(ctx, user, "laptop")
		if err != nil {
			return state, err
		}
		state.TokenByUser[user] = device.Token
	}
	owner, err := cluster.NewClient(state.TokenByUser[demoUsers[0]])
	if err != nil {
		return state, err
	}
	defer owner.Close()
	namespace, err := owner.CreateNamespace(ctx, "demo")
	if err != nil {
		return state, err
	}
	state.Namespace = namespace.ID
	return state, owner.SetMember(ctx, namespace.ID, demoUsers[1], api.RoleEditor)
}

func writeEnvironmentFile(path string, environment []string) error {
	var script []byte
	for _, assignment := range environment {
		name, value, _ := strings.Cut(assignment, "=")
		script = fmt.Appendf(script, "export %s=%s\n", name, quoteForShell(value))
	}
	return atomicfile.WriteBytes(path, 0o600, script)
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
