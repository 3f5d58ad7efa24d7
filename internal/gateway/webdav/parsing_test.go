package webdav

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIfHeaderKeepsTheResourceOfEarlierLists(t *testing.T) {
	lists, err := parseIfHeader(`</dav/a/b> (<urn:1> ["7"]) (not <DAV:no-lock>) <http://host/c>([W/"a)b"])`)
	require.NoError(t, err)
	require.Equal(t, []conditionList{
		{"/dav/a/b", []condition{{token: "urn:1"}, {etag: `"7"`}}},
		{"/dav/a/b", []condition{{isNegated: true, token: "DAV:no-lock"}}},
		{"http://host/c", []condition{{etag: `W/"a)b"`}}},
	}, lists)
}

func FuzzIfHeader(f *testing.F) {
	for _, header := range []string{`(<urn:1> ["7"]) (Not <DAV:no-lock>)`, `</a> (["1"])`, `()`, `(<a>`, `</a>`} {
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, header string) {
		lists, _ := parseIfHeader(header)
		for _, list := range lists {
			require.NotEmpty(t, list.conditions, "an empty list would be true")
			for _, term := range list.conditions {
				require.NotEqual(t, term.token == "", term.etag == "")
			}
		}
	})
}

// FuzzStoredProperty checks that a stored property is one well-formed element, because it is copied into the listings of other users.
func FuzzStoredProperty(f *testing.F) {
	for _, property := range []string{`<a xmlns="">x</a>`, `<t:a xmlns:t="urn:t" xml:lang="en">&lt;<t:b t:c="d"/><e/><![CDATA[<]]></t:a>`, `<a xmlns:t=""/>`, `<t:a/>`, `<t:0/>`} {
		f.Add(property)
	}
	f.Fuzz(func(t *testing.T, property string) {
		var update propertyUpdate
		if _, err := decodeXML([]byte(`<propertyupdate xmlns="DAV:"><set><prop>`+property+`</prop></set></propertyupdate>`), &update); err != nil {
			return
		}
		for _, change := range update.listChanges() {
			name := xml.Name{Space: change.Space, Local: change.Name}
			var decoded elementList
			require.NoError(t, xml.Unmarshal([]byte(`<list xmlns="urn:other">`+formatEmptyElement(name)+change.GetElement()+`</list>`), &decoded))
			for _, parsed := range decoded.Elements {
				require.Equal(t, name, parsed.name)
			}
		}
	})
}
