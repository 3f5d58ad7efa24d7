//go:build !linux

package hugepages

import (
	"context"
	"time"
)

func isGrantedOnRequest() bool { return false }

func collapseMappings(context.Context, time.Duration) {}
