package shard

import (
	"context"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// CredentialChecker verifies the credential of a caller, which a shard cannot do.
type CredentialChecker interface {
	// CheckCredential may be called concurrently.
	CheckCredential(ctx context.Context) error
}

type credentialCheckerKey struct{}

// WithCredentialChecker makes the client call checker before each attempt to send a user's command under
// the returned context. A request can wait for storage or a leader for a long time after it was authorized.
func WithCredentialChecker(ctx context.Context, checker CredentialChecker) context.Context {
	return context.WithValue(ctx, credentialCheckerKey{}, checker)
}

func checkCredential(ctx context.Context, command *journalpb.Command) error {
	if checker, isSet := ctx.Value(credentialCheckerKey{}).(CredentialChecker); isSet && command.User != "" {
		return checker.CheckCredential(ctx)
	}
	return nil
}
