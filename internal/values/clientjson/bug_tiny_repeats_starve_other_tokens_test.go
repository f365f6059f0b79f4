package clientjson

import (
	"reflect"
	"strings"
	"testing"
	"time"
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

func TestBugZeroFieldInALongListGets409(t *testing.T) {
	type line struct {
		Qty  int
		Due  time.Time
		Note string
	}
	first := `[` + strings.Repeat(`{"Qty":1},`, 20_000) + `{}]`
	again := strings.ReplaceAll(first, `1}`, `1,"Due":"0001-01-01T00:00:00Z","Note":""}`)
	if !Alike([]reflect.Type{reflect.TypeFor[[]line]()}, []byte(first), []byte(again)) {
		t.Error("a repeat that is much longer than the first is not compared with it")
	}
}
