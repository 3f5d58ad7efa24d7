package api

import (
	"slices"
	"strings"
	"time"
	"unicode"
)

// ValidateNamespaceName checks the name of a new namespace, which people must be able to see and type.
func ValidateNamespaceName(name string) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	isInvisible := func(character rune) bool {
		return unicode.In(character, unicode.White_Space, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point)
	}
	if name != strings.TrimFunc(name, isInvisible) || strings.ContainsFunc(name, unicode.IsControl) {
		return NewProblem(CodeInvalidRequest, "name %+q has a control character, or starts or ends with a space or an invisible character", name)
	}
	if _, err := ParseNamespaceID(name); err == nil {
		return NewProblem(CodeInvalidRequest, "name %q has the form of a namespace ID", name)
	}
	return nil
}

// SelectByName returns the namespace that name means for the caller. Among several, only the caller's own
// acts decide: the name means the home namespace, or the one that the caller created, or the one to which the caller
// committed before joining the others. A rename never takes the name from another namespace. Otherwise it is ambiguous, because any user can share a namespace
// of any name at any time. The error has CodeUnavailable if the answer depends on a shard that has no quorum.
func (l NamespaceList) SelectByName(name string) (Namespace, error) {
	var matches []Namespace
	var matchingIDs []NamespaceID
	for _, namespace := range l.Namespaces {
		if namespace.Name == name && namespace.IsCreator && namespace.ID == DeriveHomeNamespaceID(name) {
			return namespace, namespace.checkAvailable()
		} else if namespace.Name == name {
			matches, matchingIDs = append(matches, namespace), append(matchingIDs, namespace.ID)
		}
	}
	if len(matches) == 0 && l.IsStale {
		return Namespace{}, NewProblem(CodeUnavailable, "no available namespace has the name %q, and some shards have no quorum", name)
	} else if len(matches) == 0 {
		return Namespace{}, NewProblem(CodeNamespaceNotFound, "you are not a member of a namespace with the ID or name %q", name)
	}
	index := slices.IndexFunc(matches, func(candidate Namespace) bool {
		return !slices.ContainsFunc(matches, func(other Namespace) bool { return other.ID != candidate.ID && !candidate.takesPrecedence(other) })
	})
	if index < 0 {
		return Namespace{}, NewProblem(CodeInvalidRequest, "namespace name %q is ambiguous; use one of the IDs %v, or leave the other namespaces", name, matchingIDs)
	}
	selected := matches[index]
	if l.IsIncomplete && !selected.IsCreator {
		return Namespace{}, NewProblem(CodeUnavailable, "a shard that does not answer may have another namespace named %q; if you mean %s, use that ID", name, selected.ID)
	}
	return selected, selected.checkAvailable()
}

// takesPrecedence reports whether the caller's acts show that their common name means n and not other.
func (n Namespace) takesPrecedence(other Namespace) bool {
	switch {
	case !n.RenamedAt.IsZero() && !n.RenamedAt.Before(other.getNamingTime()):
		return false // Another owner may have chosen the name, to receive what is meant for other.
	case other.RenamedAt.After(n.getNamingTime()) && (n.IsCreator || !n.FirstCommitAt.IsZero() && n.FirstCommitAt.Before(other.RenamedAt)):
		return true
	case other.IsCreator:
		return false
	case n.IsCreator:
		return other.FirstCommitAt.IsZero() || other.FirstCommitAt.After(n.JoinedAt)
	default:
		return !n.FirstCommitAt.IsZero() && n.FirstCommitAt.Before(other.JoinedAt)
	}
}

// getNamingTime returns when the caller first had n under its name.
func (n Namespace) getNamingTime() time.Time {
	if n.RenamedAt.After(n.JoinedAt) {
		return n.RenamedAt
	}
	return n.JoinedAt
}

func (n Namespace) checkAvailable() error {
	if n.IsUnavailable {
		return NewProblem(CodeUnavailable, "the shard of namespace %q has no quorum", n.Name)
	}
	return nil
}
