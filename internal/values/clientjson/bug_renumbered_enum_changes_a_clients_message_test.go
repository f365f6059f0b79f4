//go:build openbugs

package clientjson

import (
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugRenumberedEnumChangesAClientsMessage(t *testing.T) {
	body := must.Get(EncodeRequest(modeAndNote{Note: "fragile"}))
	defer func(earlier []string) { bookingModes = earlier }(bookingModes)
	bookingModes = []string{"draft", "booked", "held"}
	var got modeAndNote
	if err := DecodeRequest(body, &got); err == nil && bookingModes[got.Mode] != "booked" {
		t.Errorf("the client sends booked, and the handler gets %s", bookingModes[got.Mode])
	}
}
