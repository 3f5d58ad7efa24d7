package workclass

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContextCarriesTheInnermostClass(t *testing.T) {
	require.Equal(t, Interactive, FromContext(t.Context()))
	bulkContext := NewContext(t.Context(), Bulk)
	require.Equal(t, Bulk, FromContext(bulkContext))
	require.Equal(t, Interactive, FromContext(NewContext(bulkContext, Interactive)))
}

func TestRequestsAboveMaxInteractiveBytesAreBulk(t *testing.T) {
	require.Equal(t, Interactive, ClassifySize(MaxInteractiveBytes))
	require.Equal(t, Bulk, ClassifySize(MaxInteractiveBytes+1))
}
