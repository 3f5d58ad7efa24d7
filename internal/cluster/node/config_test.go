package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenPortZeroIsRefused(t *testing.T) {
	_, err := new(Config).checkListenAddress("127.0.0.1:0", "host")
	require.ErrorContains(t, err, "expected a fixed port")
}
