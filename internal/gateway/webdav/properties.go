package webdav

import (
	"cmp"
	"context"
	"encoding/xml"
	"mime"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	listingPageLength = 1000
	// maxNamedProperties bounds the properties in the body of one request.
	maxNamedProperties = 256
)

// member is an entry in the response to a PROPFIND.
type member struct {
	*Request
	file       *api.FileInfo
	name, href string
	properties []*shard.Property
	leases     []*shard.Lease
}

// liveProperty returns the content of a property, if the member has it.
type liveProperty struct {
	name     string
	getValue func(member) (inner string, exists bool)
}

var supportedLocks = formatElement("lockentry", formatLockKind(false)) + formatElement("lockentry", formatLockKind(true))

var liveProperties = []liveProperty{
	{"resourcetype", func(m member) (string, bool) {
		if m.file.Kind == api.KindDirectory {
			return "<D:collection/>", true
		}
		return "", true
	}},
	{"displayname", func(m member) (string, bool) { return escapeText(m.name), true }},
	{"getlastmodified", func(m member) (string, bool) {
		return cmp.Or(m.file.GetModifiedTime(), m.Time).UTC().Format(http.TimeFormat), true
	}},
	{"getcontentlength", func(m member) (string, bool) { return strconv.FormatInt(m.file.Size, 10), m.file.Kind == api.KindFile }},
	{"getcontenttype", func(m member) (string, bool) {
		return escapeText(cmp.Or(mime.TypeByExtension(path.Ext(m.name)), "application/octet-stream")), m.file.Kind == api.KindFile
	}},
	{"getetag", func(m member) (string, bool) { return escapeText(m.formatETag(m.file)), m.file.Kind == api.KindFile }},
	{"supportedlock", func(member) (string, bool) { return supportedLocks, true }},
	{"lockdiscovery", func(m member) (string, bool) { return m.formatLeases(m.leases), true }},
}

func isLiveProperty(name xml.Name) bool {
	return name.Space == davSpace && slices.ContainsFunc(liveProperties, func(live liveProperty) bool { return live.name == name.Local })
}

// propfind is the body of a PROPFIND. An empty one selects all properties.
type propfind struct {
	XMLName   xml.Name     `xml:"DAV: propfind"`
	All       *struct{}    `xml:"DAV: allprop"`
	NamesOnly *struct{}    `xml:"DAV: propname"`
	Named     *elementList `xml:"DAV: prop"`
}

// formatMember returns the response element of m.
func (p *propfind) formatMember(m member) string {
	var found, missing strings.Builder
	var foundNames []xml.Name
	addProperty := func(name xml.Name, getText func() (string, bool)) {
		if p.Named != nil && !slices.ContainsFunc(p.Named.Elements, func(named element) bool { return named.name == name }) {
			return
		}
		if text, exists := getText(); exists {
			if foundNames = append(foundNames, name); p.NamesOnly != nil {
				text = formatEmptyElement(name)
			}
			found.WriteString(text)
		}
	}
	for _, live := range liveProperties {
		addProperty(xml.Name{Space: davSpace, Local: live.name}, func() (string, bool) {
			inner, exists := live.getValue(m)
			return formatElement(live.name, inner), exists
		})
	}
	for _, property := range m.properties {
		addProperty(xml.Name{Space: property.Space, Local: property.Name}, func() (string, bool) { return property.GetElement(), true })
	}
	if p.Named != nil {
		for _, named := range p.Named.Elements {
			if !slices.Contains(foundNames, named.name) {
				missing.WriteString(formatEmptyElement(named.name))
			}
		}
	}
	return formatResponse(m.href, formatPropstat(http.StatusOK, found.String())+formatPropstat(http.StatusNotFound, missing.String()))
}

func (r *Request) findProperties(ctx context.Context) error {
	depth, err := r.getDepth("0", "1", "infinity")
	if err != nil {
		return err
	}
	var query propfind
	isPresent, err := r.readXML(&query)
	switch {
	case err != nil:
		return err
	case isPresent && query.All == nil && query.NamesOnly == nil && query.Named == nil:
		return api.NewProblem(api.CodeInvalidRequest, "propfind has none of prop, allprop and propname")
	case query.Named != nil && len(query.Named.Elements) > maxNamedProperties:
		return api.NewProblem(api.CodeTooLarge, "propfind names %d properties, the limit is %d", len(query.Named.Elements), maxNamedProperties)
	}
	visitMembers := r.visitEntries
	if r.namespace == "" {
		visitMembers = r.visitNamespaces
	}
	return r.streamXML(ctx, http.StatusMultiStatus, "multistatus", func(add func(string) error) error {
		return visitMembers(ctx, depth, func(m member) error { return add(query.formatMember(m)) })
	})
}

// visitNamespaces lists a namespace under its ID if its name selects another one, or none.
func (r *Request) visitNamespaces(ctx context.Context, depth string, visit func(member) error) error {
	if depth == "infinity" {
		return api.NewProblem(api.CodeForbidden, "Depth is infinity, but %s/ accepts only 0 and 1", Prefix)
	}
	directory := &api.FileInfo{FileState: api.FileState{Kind: api.KindDirectory}}
	if err := visit(member{Request: r, file: directory, href: Prefix + "/"}); err != nil || depth == "0" {
		return err
	}
	list, err := r.Exchange.ListNamespaces(ctx)
	namesakes := map[string][]api.Namespace{}
	for _, namespace := range list.Namespaces {
		namesakes[namespace.Name] = append(namesakes[namespace.Name], namespace)
	}
	for index := 0; index < len(list.Namespaces) && err == nil; index++ {
		id, name := list.Namespaces[index].ID, list.Namespaces[index].Name
		if selected, _ := (api.NamespaceList{Namespaces: namesakes[name]}).SelectByName(name); selected.ID != id {
			name = id.String()
		}
		err = visit(member{Request: r, file: directory, name: name, href: formatHref(name, "", true)})
	}
	return err
}

func (r *Request) visitEntries(ctx context.Context, depth string, visit func(member) error) error {
	target, err := r.describeExisting(ctx, r.path, false)
	if err != nil {
		return err
	}
	covering := target.listCoveringLeases()
	err = visit(member{
		Request: r, file: target.File, name: path.Base(cmp.Or(target.File.Path, r.namespace)), href: formatHref(r.namespace, r.path, target.isDirectory()),
		properties: target.State.Properties, leases: covering,
	})
	if err != nil || depth == "0" || !target.isDirectory() {
		return err
	}
	inherited, list := slices.DeleteFunc(covering, func(lease *shard.Lease) bool { return !lease.IsRecursive }), r.Shards.ListChildren
	if depth == "infinity" {
		list = r.Shards.ListSubtree
	}
	return r.visitPages(ctx, target, list, listingPageLength, func(page []api.FileInfo) error {
		for page = slices.DeleteFunc(page, func(file api.FileInfo) bool { return file.Kind == api.KindSymlink }); len(page) > 0; {
			states, err := r.Shards.ReadWebDAVStates(ctx, r.Caller.Scope, page)
			for index := 0; index < len(states) && err == nil; index++ {
				file := &page[index]
				r.prepareLeases(file, states[index])
				err = visit(member{
					Request: r, file: file, name: path.Base(file.Path), properties: states[index].Properties, leases: slices.Concat(states[index].Leases, inherited),
					href: formatHref(r.namespace, file.Path, file.Kind == api.KindDirectory),
				})
			}
			if err != nil {
				return err
			}
			page = page[len(states):]
		}
		return nil
	})
}

// propertyUpdate is the body of a PROPPATCH.
type propertyUpdate struct {
	XMLName      xml.Name `xml:"DAV: propertyupdate"`
	Instructions []struct {
		XMLName xml.Name
		Named   elementList `xml:"DAV: prop"`
	} `xml:",any"`
}

func (u *propertyUpdate) listChanges() (changes []*shard.Property) {
	for _, instruction := range u.Instructions {
		for _, named := range instruction.Named.Elements {
			switch change := (&shard.Property{Space: named.name.Space, Name: named.name.Local}); instruction.XMLName.Local {
			case "set":
				change.Element = &named.text
				changes = append(changes, change)
			case "remove":
				changes = append(changes, change)
			}
		}
	}
	return changes
}

func (r *Request) patchProperties(ctx context.Context) error {
	var update propertyUpdate
	if _, err := r.readXML(&update); err != nil {
		return err
	}
	changes := update.listChanges()
	if len(changes) == 0 || len(changes) > maxNamedProperties {
		return api.NewProblem(api.CodeInvalidRequest, "propertyupdate changes %d properties, expected 1 to %d", len(changes), maxNamedProperties)
	}
	target, err := r.describeExisting(ctx, r.path, true)
	if err != nil {
		return err
	}
	if err := cmp.Or(r.checkConditions(ctx, target), r.checkLeases(target, false)); err != nil {
		return err
	}
	var liveNames, deadNames string
	for _, change := range changes {
		if name := (xml.Name{Space: change.Space, Local: change.Name}); isLiveProperty(name) {
			liveNames += formatEmptyElement(name)
		} else {
			deadNames += formatEmptyElement(name)
		}
	}
	status := http.StatusFailedDependency
	if liveNames == "" {
		if err := r.updateState(ctx, target.File.FileID, &shard.WebDAVCommand{Properties: changes}); err != nil {
			return err
		}
		status = http.StatusOK
	}
	return r.streamXML(ctx, http.StatusMultiStatus, "multistatus", func(add func(string) error) error {
		return add(formatResponse(formatHref(r.namespace, r.path, target.isDirectory()), formatPropstat(http.StatusForbidden, liveNames)+formatPropstat(status, deadNames)))
	})
}
