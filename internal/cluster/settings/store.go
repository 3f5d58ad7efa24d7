package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tessera-drive/tessera/internal/base/bytesize"
)

// Store holds a node's current values. The zero value and nil hold the defaults.
type Store struct {
	values atomic.Pointer[[]any] // By Definition.index; nil elements are defaults.
}

// Get returns the setting's value in store.
func (s *Setting[T]) Get(store *Store) T {
	if store != nil {
		if values := store.values.Load(); values != nil {
			if value, isSet := (*values)[s.index].(T); isSet {
				return value
			}
		}
	}
	return s.defaultValue
}

// Replace sets the given values and resets all others. An unknown key or invalid
// value is reported and skipped, so a node keeps running when a newer release adds a setting.
func (s *Store) Replace(textByKey map[string]string) error {
	values := make([]any, len(definitions))
	var failures []error
	for _, key := range slices.Sorted(maps.Keys(textByKey)) {
		definition, isKnown := definitions[key]
		if !isKnown {
			failures = append(failures, fmt.Errorf("unknown setting %q", key))
		} else if value, err := definition.parse(textByKey[key]); err != nil {
			failures = append(failures, fmt.Errorf("setting %s has invalid value %q: %w", key, textByKey[key], err))
		} else {
			values[definition.index] = value
		}
	}
	s.values.Store(&values)
	return errors.Join(failures...)
}

// Validate returns an error that names every unknown key and invalid value.
func Validate(textByKey map[string]string) error { return new(Store).Replace(textByKey) }

// ParseAssignments converts and validates KEY=VALUE arguments. The last assignment to a key wins.
func ParseAssignments(assignments []string) (map[string]string, error) {
	textByKey := map[string]string{}
	for _, assignment := range assignments {
		key, text, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("setting %q does not have the form KEY=VALUE", assignment)
		}
		textByKey[strings.TrimSpace(key)] = strings.TrimSpace(text)
	}
	return textByKey, cmp.Or(Validate(textByKey), CheckTypedSizes(textByKey))
}

// CheckTypedSizes returns an error if the value of a size is not empty, and bytesize.Parse refuses it.
func CheckTypedSizes(textByKey map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(textByKey)) {
		if _, err := bytesize.Parse(textByKey[key]); err != nil && definitions[key].isSize && textByKey[key] != "" {
			return fmt.Errorf("setting %s has invalid value %q: %w", key, textByKey[key], err)
		}
	}
	return nil
}
