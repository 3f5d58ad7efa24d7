package files

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// CreateIfHome creates the user's home namespace on its first use.
func (s *Service) CreateIfHome(ctx context.Context, scope shard.Scope) error {
	if _, hasHome := s.usersWithHome.Load(scope.User); hasHome || scope.Namespace != api.DeriveHomeNamespaceID(scope.User) {
		return nil
	}
	_, err := s.shards.GetNamespace(ctx, scope)
	if api.GetCode(err) == api.CodeNamespaceNotFound {
		_, err = s.shards.CreateNamespace(ctx, scope, scope.User)
	}
	// The namespace exists without the user if the user has passed it to another owner.
	if err != nil && api.GetCode(err) != api.CodeAlreadyExists {
		return err
	}
	s.usersWithHome.Store(scope.User, nil)
	return nil
}

// ForgetHomes makes CreateIfHome check again, which a new history requires.
func (s *Service) ForgetHomes() { s.usersWithHome.Clear() }
