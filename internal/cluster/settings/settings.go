// Package settings holds cluster-wide settings. Each package declares its own
// as package-level variables; the control group stores and distributes their text.
package settings

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Definition describes a declared setting.
type Definition struct {
	Key         string
	Default     string
	Description string

	index  int
	isSize bool
	parse  func(text string) (any, error)
}

// definitions is written only during package initialization.
var definitions = map[string]Definition{}

// ListDefinitions returns every declared setting, ordered by key.
func ListDefinitions() []Definition {
	return slices.SortedFunc(maps.Values(definitions), func(left, right Definition) int { return strings.Compare(left.Key, right.Key) })
}

// Setting is a typed handle to a declared setting.
type Setting[T any] struct {
	Key          string
	index        int
	defaultValue T
}

// Declare registers a setting with its own parser, which also checks the range.
func Declare[T any](key string, defaultValue T, description string, parse func(text string) (T, error)) *Setting[T] {
	if _, exists := definitions[key]; exists {
		panic(fmt.Sprintf("setting %q is declared twice", key))
	}
	index := len(definitions)
	definitions[key] = Definition{
		Key: key, Default: fmt.Sprint(defaultValue), Description: description,
		index: index, parse: func(text string) (any, error) { return parse(text) },
	}
	return &Setting[T]{Key: key, index: index, defaultValue: defaultValue}
}

func rejectNegative[T ~int | ~int64 | ~float64](parse func(string) (T, error)) func(string) (T, error) {
	return func(text string) (T, error) {
		value, err := parse(text)
		if err == nil && (value < 0 || math.IsNaN(float64(value))) {
			err = errors.New("expected a value of at least 0")
		}
		return value, err
	}
}

// Duration declares a non-negative Go duration.
func Duration(key string, defaultValue time.Duration, description string) *Setting[time.Duration] {
	return Declare(key, defaultValue, description, rejectNegative(time.ParseDuration))
}

// Bool declares a Boolean.
func Bool(key string, defaultValue bool, description string) *Setting[bool] {
	return Declare(key, defaultValue, description, strconv.ParseBool)
}

// Int declares a non-negative integer.
func Int(key string, defaultValue int, description string) *Setting[int] {
	return Declare(key, defaultValue, description, rejectNegative(strconv.Atoi))
}

// Bytes declares a size, written as a number with an optional unit such as KiB or MB.
func Bytes(key string, defaultValue int64, description string) *Setting[int64] {
	setting := Declare(key, defaultValue, description, rejectNegative(parseBytes))
	definition := definitions[key]
	definition.isSize = true
	definitions[key] = definition
	return setting
}

// parseBytes ignores commas, so that a stored value keeps its meaning. CheckTypedSizes refuses them in a new one.
func parseBytes(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	return int64(size), err
}

// Enum declares a string that is one of choices. The first is the default.
func Enum[T ~string](key, description string, choices ...T) *Setting[T] {
	return Declare(key, choices[0], description, func(text string) (T, error) {
		if !slices.Contains(choices, T(text)) {
			return "", fmt.Errorf("expected one of %q", choices)
		}
		return T(text), nil
	})
}
