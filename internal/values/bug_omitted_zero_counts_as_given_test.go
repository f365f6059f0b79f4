//go:build openbugs

package values

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugOmittedZeroOfVersion11IsNoValue(t *testing.T) {
	type (
		Terms struct {
			Rate int `json:",omitempty"`
		}
		embedding struct{ *Terms }
		pointing  struct {
			Rate *int `json:",omitempty"`
		}
	)
	v, _ := app.CutValue(must.Get(must.Get(For(reflect.TypeFor[embedding]())).Encode(nil, &embedding{&Terms{}})))
	v.Fields = bytes.ReplaceAll(v.Fields, []byte{toOmitted}, []byte{1}) // as that version wrote it
	codec, read := must.Get(For(reflect.TypeFor[pointing]())), new(pointing)
	if given := must.Get(codec.Encode(nil, &pointing{new(0)})); !bytes.Equal(given, v.Bytes()) {
		t.Fatalf("the two pasts differ: %q and %q", given, v.Bytes())
	} else if codec.Decode(v.Bytes(), 0, read) == nil && read.Rate != nil {
		t.Error("an omitted 0 counts as given")
	}
}
