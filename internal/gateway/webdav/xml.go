package webdav

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"

	"github.com/tessera-drive/tessera/api"
)

const (
	davSpace     = "DAV:"
	xmlSpace     = "http://www.w3.org/XML/1998/namespace"
	xmlnsSpace   = "http://www.w3.org/2000/xmlns/"
	maxXMLBytes  = 64 << 10
	xmlMediaType = "application/xml; charset=utf-8"
	// maxXMLNames bounds the elements and attributes of a body, and maxNamespaceBytes the total length of their namespaces.
	// Each decoded name gets its own copy of a namespace that the body declares once.
	maxXMLNames       = 4096
	maxNamespaceBytes = 128 << 10
)

// element is an XML element with all its content.
type element struct {
	name xml.Name
	// text is the whole element and inner its content. They declare every namespace that they use.
	text, inner string
}

// UnmarshalXML implements xml.Unmarshaler.
func (e *element) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	var output bytes.Buffer
	encoder, innerStart, innerEnd := xml.NewEncoder(&output), 0, 0
	var token xml.Token = start
	for depth := 0; ; {
		var err error
		switch typed := token.(type) {
		case xml.StartElement:
			if typed, err = normalizeStart(typed); err == nil {
				err = encoder.EncodeToken(typed)
			}
			depth++
		case xml.EndElement:
			depth, innerEnd, err = depth-1, output.Len(), encoder.EncodeToken(typed)
		case xml.CharData:
			err = encoder.EncodeToken(typed)
		}
		if err != nil {
			return err
		}
		_ = encoder.Flush() // A bytes.Buffer does not fail.
		if innerStart == 0 {
			innerStart = output.Len()
		}
		if output.Len() > maxXMLBytes {
			return fmt.Errorf("element %.100s exceeds %d bytes with its namespaces", start.Name.Local, maxXMLBytes)
		}
		if depth == 0 {
			e.name, e.text = start.Name, output.String()
			e.inner = e.text[innerStart:innerEnd]
			return nil
		}
		if token, err = decoder.Token(); err != nil {
			return err
		}
	}
}

// normalizeStart removes the namespace declarations, which xml.Encoder writes itself, except for the empty namespace.
// It refuses what xml.Decoder accepts and the parsers of clients do not.
func normalizeStart(start xml.StartElement) (xml.StartElement, error) {
	if slices.ContainsFunc(start.Attr, func(attribute xml.Attr) bool { return attribute.Name.Space == "xmlns" && attribute.Value == "" }) {
		return start, fmt.Errorf("element %.100s binds a prefix to the empty namespace", start.Name.Local)
	}
	start.Attr = slices.DeleteFunc(slices.Clone(start.Attr), func(attribute xml.Attr) bool {
		return attribute.Name.Space == "xmlns" || attribute.Name == xml.Name{Local: "xmlns"}
	})
	isSeen := map[xml.Name]bool{}
	for _, attribute := range start.Attr {
		if isSeen[attribute.Name] || !isValidName(attribute.Name) {
			return start, fmt.Errorf("attribute %.100s is repeated or has an invalid name", attribute.Name.Local)
		}
		isSeen[attribute.Name] = true
	}
	if !isValidName(start.Name) || start.Name.Space == xmlSpace {
		return start, fmt.Errorf("element %.100s has an invalid name", start.Name.Local)
	}
	if start.Name.Space == "" {
		start.Attr = append(start.Attr, xml.Attr{Name: xml.Name{Local: "xmlns"}})
	}
	return start, nil
}

// isValidName reports whether name can be written without a prefix. xml.Decoder checks only the prefixed form.
func isValidName(name xml.Name) bool {
	return !strings.Contains(name.Local, ":") && name.Space != xmlnsSpace && xml.Unmarshal([]byte("<"+name.Local+"/>"), new(struct{})) == nil
}

// elementList holds the children of an element.
type elementList struct {
	Elements []element `xml:",any"`
}

func newDecoder(body []byte) *xml.Decoder {
	decoder := xml.NewDecoder(bytes.NewReader(body))
	decoder.CharsetReader = charset.NewReaderLabel
	return decoder
}

// checkExpandedSize refuses a body that is too large once its namespaces are expanded. It leaves syntax errors to the decoding.
func checkExpandedSize(body []byte) error {
	decoder, nameCount, namespaceBytes := newDecoder(body), 0, 0
	for token, _ := decoder.Token(); token != nil; token, _ = decoder.Token() {
		start, isStart := token.(xml.StartElement)
		if !isStart {
			continue
		}
		nameCount, namespaceBytes = nameCount+1+len(start.Attr), namespaceBytes+len(start.Name.Space)
		for _, attribute := range start.Attr {
			namespaceBytes += len(attribute.Name.Space)
		}
		if nameCount > maxXMLNames || namespaceBytes > maxNamespaceBytes {
			return api.NewProblem(api.CodeTooLarge, "the request body has more than %d elements and attributes, or their namespaces exceed %d bytes in total", maxXMLNames, maxNamespaceBytes)
		}
	}
	return nil
}

// decodeXML leaves value unchanged if body is blank.
func decodeXML(body []byte, value any) (isPresent bool, err error) {
	if len(bytes.TrimSpace(body)) == 0 {
		return false, nil
	}
	if err := checkExpandedSize(body); err != nil {
		return false, err
	}
	if err := newDecoder(body).Decode(value); err != nil {
		return false, api.NewProblem(api.CodeInvalidRequest, "the request body is not valid for this method: %.300v", err)
	}
	return true, nil
}

func (r *Request) readXML(value any) (isPresent bool, err error) {
	body, err := r.Exchange.ReadBody(maxXMLBytes)
	if err != nil {
		return false, err
	}
	return decodeXML(body, value)
}

func escapeText(text string) string {
	var output bytes.Buffer
	_ = xml.EscapeText(&output, []byte(text)) // A bytes.Buffer does not fail.
	return output.String()
}

// formatElement returns an element of the DAV: namespace. inner is XML.
func formatElement(name, inner string) string {
	return "<D:" + name + ">" + inner + "</D:" + name + ">"
}

func formatEmptyElement(name xml.Name) string {
	return "<" + name.Local + ` xmlns="` + escapeText(name.Space) + `"/>`
}

// formatPropstat returns "" if properties is empty.
func formatPropstat(status int, properties string) string {
	if properties == "" {
		return ""
	}
	return formatElement("propstat", formatElement("prop", properties)+formatElement("status", fmt.Sprintf("HTTP/1.1 %d %s", status, http.StatusText(status))))
}

func formatResponse(href, propstats string) string {
	return formatElement("response", formatElement("href", escapeText(href))+propstats) + "\n"
}

// flushBytes is the size from which the body of a response is sent.
const flushBytes = 64 << 10

// streamXML sends a document whose root element has the parts that produce adds. An error within the
// first flushBytes becomes the response. A later one aborts the connection, so that no client accepts a partial listing.
func (r *Request) streamXML(ctx context.Context, status int, root string, produce func(add func(part string) error) error) error {
	header := r.Writer.Header()
	header.Set("Content-Type", xmlMediaType)
	header.Set("Cache-Control", "no-store")
	return r.Exchange.StreamBody(ctx, status, func(write func([]byte) error) error {
		buffer := []byte(xml.Header + "<D:" + root + ` xmlns:D="DAV:">`)
		err := produce(func(part string) (err error) {
			if buffer = append(buffer, part...); len(buffer) >= flushBytes {
				buffer, err = buffer[:0], write(buffer)
			}
			return err
		})
		if err != nil {
			return err
		}
		return write(append(buffer, "</D:"+root+">\n"...))
	})
}
