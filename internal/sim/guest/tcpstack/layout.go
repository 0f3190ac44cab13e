package tcpstack

import (
	"fmt"
	"reflect"
	"slices"
	"unsafe"
)

// resolvePath returns the offset and type of the nested field of structType that path names.
// It runs at initialization, and panics if the linked gVisor version lacks the field.
func resolvePath(structType reflect.Type, path ...string) (uintptr, reflect.Type) {
	var offset uintptr
	for _, name := range path {
		found, ok := structType.FieldByName(name)
		if !ok || len(found.Index) != 1 {
			panic(fmt.Sprintf("gVisor's %s has no direct field %s", structType, name))
		}
		offset, structType = offset+found.Offset, found.Type
	}
	return offset, structType
}

func findType(structType reflect.Type, path ...string) reflect.Type {
	_, fieldType := resolvePath(structType, path...)
	return fieldType
}

// field is the offset of an unexported struct field that has the representation of T.
type field[T any] uintptr

// findField locates a field. T may be unsafe.Pointer for a pointer to an unexported type, a slice
// of those, or the underlying type of an unexported integer type.
func findField[T any](structType reflect.Type, path ...string) field[T] {
	offset, actual := resolvePath(structType, path...)
	if expected := reflect.TypeFor[T](); !hasRepresentation(actual, expected) {
		panic(fmt.Sprintf("field %v of gVisor's %s has type %s, expected %s", path, structType, actual, expected))
	}
	return field[T](offset)
}

func hasRepresentation(actual, expected reflect.Type) bool {
	switch expected.Kind() {
	case reflect.UnsafePointer:
		return actual.Kind() == reflect.Pointer
	case reflect.Slice:
		return actual.Kind() == reflect.Slice && hasRepresentation(actual.Elem(), expected.Elem())
	case reflect.Int:
		return actual.Kind() == reflect.Int
	}
	return actual == expected
}

// in returns the address of the field in object.
func (f field[T]) in(object unsafe.Pointer) *T { return (*T)(unsafe.Add(object, uintptr(f))) }

// embedded is the offset of a struct field of an unexported type.
type embedded uintptr

func findEmbedded(structType reflect.Type, path ...string) embedded {
	offset, _ := resolvePath(structType, path...)
	return embedded(offset)
}

// in returns the address of the field in object.
func (e embedded) in(object unsafe.Pointer) unsafe.Pointer { return unsafe.Add(object, uintptr(e)) }

type byteRange struct{ offset, size uintptr }

// scalarLayout lists the numbers and booleans of a struct type, those of nested structs included.
// They hold no pointer, so copying their bytes to another process of the same program is safe.
type scalarLayout struct {
	ranges []byteRange
	size   int
}

// newScalarLayout omits the fields that gVisor tags as not saved (locks and timers), and the fields
// named in excluded. It keeps the fields named in included despite their tag.
func newScalarLayout(structType reflect.Type, included, excluded []string) scalarLayout {
	var layout scalarLayout
	var visit func(valueType reflect.Type, offset uintptr)
	visit = func(valueType reflect.Type, offset uintptr) {
		switch kind := valueType.Kind(); {
		case kind == reflect.Struct:
			for member := range valueType.Fields() {
				saved := member.Tag.Get("state") != "nosave" || slices.Contains(included, member.Name)
				if saved && !slices.Contains(excluded, member.Name) {
					visit(member.Type, offset+member.Offset)
				}
			}
		case kind == reflect.Array:
			for index := range uintptr(valueType.Len()) {
				visit(valueType.Elem(), offset+index*valueType.Elem().Size())
			}
		case kind >= reflect.Bool && kind <= reflect.Float64:
			layout.addRange(offset, valueType.Size())
		}
	}
	visit(structType, 0)
	return layout
}

func (layout *scalarLayout) addRange(offset, size uintptr) {
	layout.size += int(size)
	if count := len(layout.ranges); count > 0 && layout.ranges[count-1].offset+layout.ranges[count-1].size == offset {
		layout.ranges[count-1].size += size
		return
	}
	layout.ranges = append(layout.ranges, byteRange{offset, size})
}

func (r byteRange) in(object unsafe.Pointer) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(object, r.offset)), r.size)
}

// save returns a copy of the scalars of object.
func (layout *scalarLayout) save(object unsafe.Pointer) []byte {
	scalars := make([]byte, 0, layout.size)
	for _, scalarRange := range layout.ranges {
		scalars = append(scalars, scalarRange.in(object)...)
	}
	return scalars
}

// load overwrites the scalars of object with the result of save.
func (layout *scalarLayout) load(object unsafe.Pointer, scalars []byte) {
	for _, scalarRange := range layout.ranges {
		scalars = scalars[copy(scalarRange.in(object), scalars):]
	}
}
