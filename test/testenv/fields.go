package testenv

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// RequireListedFields fails the test unless lists name each field of structure once. A list has names like "a b.c",
// between spaces. The fields of a nested structure are checked if any of them is listed.
func RequireListedFields(t testing.TB, structure reflect.Type, lists ...string) {
	t.Helper()
	names := strings.Fields(strings.Join(lists, " "))
	var visit func(prefix string, nested reflect.Type)
	visit = func(prefix string, nested reflect.Type) {
		for field := range nested.Fields() {
			name := prefix + field.Name
			if index := slices.Index(names, name); index >= 0 {
				names = slices.Delete(names, index, index+1)
			} else if slices.ContainsFunc(names, func(listed string) bool { return strings.HasPrefix(listed, name+".") }) {
				visit(name+".", field.Type)
			} else {
				t.Errorf("field %s of %s is in no list: put it in the snapshot, or list it as rebuilt", name, structure)
			}
		}
	}
	visit("", structure)
	if len(names) > 0 {
		t.Errorf("%s has no fields %v, or they are listed twice", structure, names)
	}
}
