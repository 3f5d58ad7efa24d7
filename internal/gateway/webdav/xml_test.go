package webdav

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/api"
)

func TestBodyIsRefusedBeforeItsNamespacesAreExpanded(t *testing.T) {
	longNamespace := "urn:" + strings.Repeat(`"`, 10_000)
	for name, properties := range map[string]string{
		"long namespace":  `<prop xmlns:x='` + longNamespace + `'>` + strings.Repeat("<x:a/>", 2000) + "</prop>",
		"long attributes": `<prop xmlns:x='` + longNamespace + `'>` + strings.Repeat("<a x:b=''/>", 2000) + "</prop>",
		"many elements":   "<prop>" + strings.Repeat("<a/>", 12_000) + "</prop>",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := decodeXML([]byte(`<propfind xmlns="DAV:">`+properties+"</propfind>"), new(propfind))
		runtime.ReadMemStats(&after)
		assert.Equal(t, api.CodeTooLarge, api.GetCode(err), name)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4<<20), name)
	}
}
