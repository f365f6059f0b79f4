package clientjson

import "testing"

func TestBugAnotherNameForTheDefaultIsRefused(t *testing.T) {
	wantError(t, "it is decoded into an any", DecodeRequest([]byte(`{"Speed":"normal"}`), new(booking)), "")
}
