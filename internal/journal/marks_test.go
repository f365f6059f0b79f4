package journal

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// A turn that a restore has lost may be taken again by a release that marks the same JSON in another way.
func TestMarksChangeNoKey(t *testing.T) {
	causes := func(request, first, second string) []app.Cause {
		call := func(sequel string) app.Timer {
			return app.Timer{Message: "paid", Body: []byte(sequel), Call: &app.Call{Service: "bank", Request: []byte(request)}}
		}
		return timerCauses(&Turn{Cause: app.Cause("cause"), Output: app.Output{Timers: []app.Timer{call(first), call(second)}}})
	}
	bare := causes(`{"To":"ACME"}`, `"B"`, `"CCCC"`)
	if !reflect.DeepEqual(bare, causes(`{"To": "ACME"}`, `"B"`, ` "CCCC"`)) {
		t.Error("marks change the keys of calls")
	}
	if reflect.DeepEqual(causes(`"a\" b"`, "1", "2"), causes(`"a\"b"`, "1", "2")) {
		t.Error("a space within a string changes no key")
	}
	mail := func(body string) []byte {
		return likeness("a/a", "b/b", "fee", 1, []byte(body))
	}
	if !bytes.Equal(mail(`["ACME"]`), mail("[\t\"ACME\"]")) {
		t.Error("marks make mail other mail")
	}
}
