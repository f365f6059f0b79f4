package gateway_test

import (
	"encoding/json"
	"reflect"
	"testing"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// A send is handed on and answered alike in either form.
func FuzzFramesFollowTheRulesOfJSON(f *testing.F) {
	for _, s := range [][6]string{
		{"shipment", "box", "payment", "2", "1", ` {"cents": "\u0031"}`},
		{"shipment", "fail:refused", "payment", "1", "", `{}`},
		{"shipment", "", "payment", "1", "", `{}`},
		{"shipment", "box", "payment", " 1", "", `{}`},
		{"shipment", "box", "payment", "1", "1", `{}`},
		{"shipment", "box", "nothing", "1", "", `{}`},
		{"nobody", "box", "payment", "1", "", `{}`},
		{"shipment", "box", "payment", "1", "", `{`},
		{"shipment", "box", "payment", "1", "", ``},
		{"shipment", "\xff", "payment", "1", "", `{}`},
	} {
		f.Add(s[0], s[1], s[2], s[3], s[4], s[5])
	}
	f.Fuzz(func(t *testing.T, typ, key, message, id, after, body string) {
		if key == "silent" || key == "early" || key == "slow" {
			return
		}
		s, byFrame, byJSON := api.Send{Type: typ, Key: key, Message: message, ID: id, After: after, Body: []byte(body)}, new(fake), new(fake)
		var got api.Result
		w := call(gateway.New(config(t, byFrame)), "POST /v1/batch", string(s.AppendFrame(api.BeginFrame(nil, 1))), "Content-Type", api.FrameType)
		if err := api.DecodeResults(w.Body.Bytes(), 1, func(_ int, ack api.Ack, err *api.Error) { got = api.Result{Ack: ack, Err: err} }); err != nil && failure(key) == nil {
			t.Fatalf("%q: %v", w.Body, err)
		}
		text, err := api.Encode(api.Batch{Sends: []api.Send{s}})
		if err != nil || !utf8.ValidString(typ+" "+key+" "+message+" "+id+" "+after) {
			if got.Err == nil || len(byFrame.sends) > 0 {
				t.Errorf("what JSON cannot say was taken: %+v", got)
			}
			return
		}
		var want api.BatchResults
		if err := json.Unmarshal(call(gateway.New(config(t, byJSON)), "POST /v1/batch", string(text)).Body.Bytes(), &want); err != nil {
			t.Fatal(err)
		}
		if r := want.Results[0]; !reflect.DeepEqual(got.Ack, r.Ack) || r.Err != nil && got.Err.Code != r.Err.Code || !reflect.DeepEqual(byFrame.sends, byJSON.sends) {
			t.Errorf("a frame gave %+v for %+v, and JSON %+v for %+v", got, byFrame.sends, r, byJSON.sends)
		}
	})
}
