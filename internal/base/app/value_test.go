package app

import (
	"bytes"
	"testing"
)

func TestPartedValueIsJoinedToTheSameBytes(t *testing.T) {
	for _, json := range []string{"", `{"cents":900}`} {
		whole := Value{JSON: []byte(json), Fields: []byte{1, 2}, Schema: []byte("schema")}.Bytes()
		parted := Part(whole, []byte("ref"))
		if _, readable := CutValue(parted); readable || SchemaOf(parted) != nil || RefOf(whole) != nil || IsOld(whole) || IsOld(parted) {
			t.Errorf("%q and %q are not told apart", whole, parted)
		}
		if string(SchemaOf(whole)) != "schema" || string(RefOf(parted)) != "ref" || !bytes.Equal(Join(parted, SchemaOf(whole)), whole) {
			t.Errorf("%q is parted as %q", whole, parted)
		}
		if string(Unstamped(whole)) != json || string(Unstamped(parted)) != json {
			t.Errorf("the JSON of %q is not %q", whole, json)
		}
	}
	if IsOld(nil) || !IsOld([]byte("{}")) || !IsOld(Stamped([]byte("{}"), []byte("shape"))) {
		t.Error("an old value is not known as one")
	}
}
