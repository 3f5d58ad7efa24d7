//go:build !linux

package accesswatch

import "errors"

// Start returns errors.ErrUnsupported.
func Start(string) (Tracker, error) { return nil, errors.ErrUnsupported }
