package security_test

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// gossips repeat what they are told in every way that a careless handler can.
var gossips = actor.Define("gossip", actor.On[whisper]("whisper"))

type gossip struct{ Heard indiscreet }

type whisper struct{ How, Secret string }

func (m whisper) Apply(t *actor.Turn[gossip]) error {
	switch m.How {
	case "panic":
		panic(m.Secret)
	case "panic with an error":
		panic(errors.New(m.Secret))
	case "refuse":
		return errors.New(m.Secret)
	case "spoil the state":
		t.State.Heard = indiscreet(m.Secret)
	case "panic in mail":
		actor.Send(t, actor.Key[gossip]("neighbour"), whisper{"panic", m.Secret})
	}
	return nil
}

type indiscreet string

func (s indiscreet) MarshalText() ([]byte, error) {
	if s != "" {
		return nil, errors.New(string(s))
	}
	return nil, nil
}

func (*indiscreet) UnmarshalText([]byte) error { return nil }

func TestNoSecretReachesALog(t *testing.T) {
	const secret = "TOPSECRET"
	run(t, true, func(w *world) {
		url := w.nodes[0].url + "/v1/actors/"
		for how, status := range map[string]int{"keep": 200, "panic": 500, "panic with an error": 500, "refuse": 422, "spoil the state": 500} {
			w.expect(w.admin, "POST "+url+"gossip/a/whisper", `{"How": "`+how+`", "Secret": "`+secret+`"}`, status)
			time.Sleep(15 * time.Second) // or the next complaint would be left out
		}
		w.expect(w.admin, "POST "+url+"gossip/a/whisper", `{"How": "panic in mail", "Secret": "`+secret+`"}`, 200)
		w.expect(w.admin, "POST "+url+"shipment/a/payment", `{"cents": "`+secret+`"}`, 400)
		w.expect(w.admin, "POST "+url+"shipment/a/payment", secret, 400)
		w.expect(api.Credentials{TLS: w.admin.TLS, Token: secret}, "POST "+url+"shipment/a/payment", secret, 401)
		for _, port := range []string{gossipPort, transportPort, apiPort, profilerPort} {
			w.request(stranger, "POST http://"+w.nodes[0].ip+port+"/"+secret, secret)
		}
		text, err := os.ReadFile(w.keys.Path(keys.ClusterFile))
		w.must(err)
		w.put(w.nodes[0], keys.ClusterFile, text[:len(text)-20])
		w.put(w.nodes[1], keys.TokensFile, text)
		w.put(w.nodes[2], keys.APIKeyFile, text)
		time.Sleep(time.Minute)

		log := w.log.String() // at every level
		for _, want := range []string{"panic with a string", "panic with a *errors.", "cannot encode the state", "parking", "cannot load the changed keys", "TLS handshake error"} {
			if !strings.Contains(log, want) {
				w.Errorf("nothing was logged about %q, so the test missed its aim", want)
			}
		}
		for _, leak := range append(regexp.MustCompile(`[\w+/]{20}`).FindAllString(string(text), -1), secret, w.admin.Token) {
			if i := strings.Index(log, leak); i >= 0 {
				w.Errorf("the log has a secret: %s", log[max(0, i-200):i+len(leak)])
			}
		}
	})
}
