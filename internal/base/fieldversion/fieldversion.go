// Package fieldversion knows which cluster version added each protobuf field of a Raft entry.
//
// released.txt has a line "VERSION MESSAGE NUMBER" for each message of each released version, with its highest field
// number. A field with a higher number belongs to the version after the last released one, so a new field is gated
// without a declaration. New values of an existing field are not detected.
package fieldversion

import (
	_ "embed"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

//go:embed released.txt
var releasedText string

// getReleased returns the highest field number by version and message.
var getReleased = sync.OnceValue(func() map[uint32]map[protoreflect.FullName]protowire.Number {
	released := map[uint32]map[protoreflect.FullName]protowire.Number{}
	for line := range strings.Lines(releasedText) {
		var version uint32
		var name protoreflect.FullName
		var number protowire.Number
		if _, err := fmt.Sscan(line, &version, &name, &number); err != nil {
			panic(fmt.Sprintf("released.txt has the invalid line %q: %v", line, err))
		}
		if released[version] == nil {
			released[version] = map[protoreflect.FullName]protowire.Number{}
		}
		released[version][name] = number
	}
	return released
})

// FindLaterField returns the name of a field that is set in message and that version lacks, or "" if there is none.
// It is free for a version that released.txt does not list, which has every field.
func FindLaterField(message proto.Message, version uint32) (name string) {
	visitLaterFields(message.ProtoReflect(), getReleased()[version], func(_ protoreflect.Message, field protoreflect.FieldDescriptor) {
		name = string(field.FullName())
	})
	return name
}

// FindLaterEncodedField is FindLaterField for the encoding of a message of the type of empty. It does not allocate,
// and ignores fields that this release does not know and malformed input.
func FindLaterEncodedField(empty proto.Message, encoded []byte, version uint32) string {
	highestNumbers := getReleased()[version]
	if highestNumbers == nil {
		return ""
	}
	return scanEncoding(empty.ProtoReflect().Descriptor(), encoded, highestNumbers)
}

func scanEncoding(descriptor protoreflect.MessageDescriptor, encoded []byte, highestNumbers map[protoreflect.FullName]protowire.Number) string {
	highestNumber, fields := highestNumbers[descriptor.FullName()], descriptor.Fields()
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return ""
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		if valueLength < 0 {
			return ""
		}
		switch field := fields.ByNumber(number); {
		case field == nil:
		case number > highestNumber:
			return string(field.FullName())
		case field.Message() != nil && !field.IsMap() && wireType == protowire.BytesType:
			value, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if name := scanEncoding(field.Message(), value, highestNumbers); name != "" {
				return name
			}
		}
		encoded = encoded[tagLength+valueLength:]
	}
	return ""
}

// HideLaterFields turns the fields that version lacks into unknown fields, which is how a release of that version decodes them.
func HideLaterFields(message proto.Message, version uint32) {
	visitLaterFields(message.ProtoReflect(), getReleased()[version], func(parent protoreflect.Message, field protoreflect.FieldDescriptor) {
		holder := parent.New()
		holder.Set(field, parent.Get(field))
		encoded, _ := proto.Marshal(holder.Interface()) // The only error, invalid UTF-8, is deterministic.
		parent.Clear(field)
		parent.SetUnknown(append(parent.GetUnknown(), encoded...))
	})
}

// visitLaterFields calls visit for each set field above highestNumbers, in the order of the declarations.
func visitLaterFields(message protoreflect.Message, highestNumbers map[protoreflect.FullName]protowire.Number,
	visit func(parent protoreflect.Message, field protoreflect.FieldDescriptor)) {
	if highestNumbers == nil {
		return
	}
	highestNumber, fields := highestNumbers[message.Descriptor().FullName()], message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Number() <= highestNumber && (field.Message() == nil || field.IsMap()), !message.Has(field):
		case field.Number() > highestNumber:
			visit(message, field)
		case field.IsList():
			elements := message.Get(field).List()
			for elementIndex := range elements.Len() {
				visitLaterFields(elements.Get(elementIndex).Message(), highestNumbers, visit)
			}
		default:
			visitLaterFields(message.Get(field).Message(), highestNumbers, visit)
		}
	}
}
