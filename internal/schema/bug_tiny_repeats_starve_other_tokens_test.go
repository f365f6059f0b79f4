package schema

import (
	"reflect"
	"strings"
	"testing"
)

// A request is admitted by its own size, so that must bound the work of comparing it with the first.
func TestBugTinyRepeatsStarveOtherTokens(t *testing.T) {
	type line struct{ Cents, Tax int }
	forms := []reflect.Type{reflect.TypeFor[struct{ Lines []line }]()}
	first := []byte(`{"Lines":[` + strings.Repeat(`{"Cents":1,"Tax":2},`, 50_000) + `{}]}`)
	again := []byte(`{"Lines":[{}]}`)
	if testing.AllocsPerRun(100, func() { Alike(forms, first, again) }) > 5 {
		t.Error("a body of a megabyte is read for the sake of a tiny one")
	}
}
