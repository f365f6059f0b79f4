package payments

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

type hangsUp struct{}

func (hangsUp) RoundTrip(*http.Request) (*http.Response, error) { return nil, io.EOF }

// A provider's error is logged. The second URL is malformed.
func TestBugExampleLogsItsPaymentKey(t *testing.T) {
	for _, url := range []string{"http://sk_live_1:@pay.example.com/charges", "http://sk_live_1:@pay example/charges"} {
		_, err := debit(t.Context(), &http.Client{Transport: hangsUp{}}, url, "key", freight.Debit{})
		if err == nil || strings.Contains(err.Error(), "sk_live") {
			t.Errorf("got %v", err)
		}
	}
}
