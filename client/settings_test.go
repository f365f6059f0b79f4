package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/must"
)

// refuseWithRequest refuses each request, and gives its address and its token as the cause.
type refuseWithRequest struct{}

func (refuseWithRequest) RoundTrip(r *http.Request) (*http.Response, error) {
	problem := must.Get(json.Marshal(map[string]any{"status": 403, "code": "forbidden", "detail": r.URL.String() + " " + r.Header.Get("Authorization") + "."}))
	return &http.Response{StatusCode: 403, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(string(problem))), Request: r}, nil
}

func TestSettingsAreReadAsTheyComeFromVariablesAndFiles(t *testing.T) {
	var cases struct {
		URLs, Tokens struct{ Understood, Refused []string }
	}
	must.Do(t, json.Unmarshal(must.Get(os.ReadFile("../clients/testdata/settings.json")), &cases))
	for i, urls := range cases.URLs.Understood {
		token := cases.Tokens.Understood[i%len(cases.Tokens.Understood)]
		c := must.Get(client.New(client.Config{URLs: []string{urls}, Token: token, Transport: refuseWithRequest{}}))
		if _, err := c.Read(t.Context(), "t", "k"); err == nil || !strings.Contains(err.Error(), "https://a:1/v1/actors/t/k Bearer keelhaul_X.") {
			t.Errorf("%q and %q give %v", urls, token, err)
		}
		c.Close()
	}
	refused := []client.Config{{URLs: []string{"a:1"}, AttemptTimeout: 2000}}
	for _, urls := range cases.URLs.Refused {
		refused = append(refused, client.Config{URLs: []string{urls}})
	}
	for _, token := range cases.Tokens.Refused {
		refused = append(refused, client.Config{URLs: []string{"a:1"}, Token: token})
	}
	for _, config := range refused {
		if _, err := client.New(config); err == nil || strings.Contains(err.Error(), "keelhaul_X") {
			t.Errorf("%+v gives %v", config, err)
		}
	}
}
