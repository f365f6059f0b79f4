package early_test

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/early"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

//go:embed testdata/event.json
var event string

const order actor.Key[early.Order] = "eu/7"

const (
	hook  = "/v1/webhooks/order/event"
	keyed = "/v1/actors/order/eu%2F7/"
	bom   = "\ufeff"
)

type shop struct {
	*memcluster.Cluster
	t *testing.T
}

func withShop(t *testing.T, story func(*testing.T, shop)) {
	memcluster.Run(t, []actor.Definition{early.Orders}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		story(t, shop{c, t})
	})
}

// post takes headers as names and values, and returns the answer's status and body.
func (s shop) post(path, body string, headers ...string) string {
	request := must.Get(http.NewRequest(http.MethodPost, s.Nodes[1].URL+path, strings.NewReader(body)))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response := must.Get(s.HTTP.Do(request))
	defer response.Body.Close()
	return fmt.Sprint(response.StatusCode, " ", string(must.Get(io.ReadAll(response.Body))))
}

func (s shop) want(answer string, parts ...string) {
	s.t.Helper()
	for _, part := range parts {
		if !strings.Contains(answer, part) {
			s.t.Errorf("want %s in: %.600s", part, answer)
		}
	}
}

func (s shop) open() { s.Must(client.Send(s.t.Context(), s.Client, "open", order, early.Open{})) }

func (s shop) wantEvents(ids ...string) {
	s.t.Helper()
	if got := must.Get(client.Read(s.t.Context(), s.Client, order)).Events; !slices.Equal(got, ids) {
		s.t.Errorf("the order has the events %q, want %q", got, ids)
	}
}

func packed(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must.Get(io.WriteString(w, text))
	w.Close()
	return out.String()
}

func batchOf(body string) string {
	return `{"sends": [{"type": "order", "message": "event", "body": ` + body + `}]}`
}

func frameOf(body string) string {
	return string((&api.Send{Type: "order", Message: "event", Body: []byte(body)}).AppendFrame(api.BeginFrame(nil, 1)))
}

// doors send an event with neither id nor key, each in its own way, and return the code of its answer.
func (s shop) doors() map[string]func(body string) api.Code {
	codeOf := func(answer string) api.Code {
		_, rest, _ := strings.Cut(answer, `"code":"`)
		code, _, _ := strings.Cut(rest, `"`)
		return api.Code(code)
	}
	inGo := func(body string) api.Code {
		m, err := must.Get(s.Client.Webhook(s.t.Context(), "order", "event")).Message([]byte(body))
		if err == nil {
			_, err = s.Client.Send(s.t.Context(), m)
		}
		return codeOf(string(must.Get(json.Marshal(err))))
	}
	return map[string]func(string) api.Code{
		"webhook": func(b string) api.Code { return codeOf(s.post(hook, b, api.HeaderID, "the sender's own")) },
		"gzip":    func(b string) api.Code { return codeOf(s.post(hook, packed(b), "Content-Encoding", "gzip")) },
		"batch":   func(b string) api.Code { return codeOf(s.post("/v1/batch", bom+batchOf(b))) },
		"gzipped batch": func(b string) api.Code {
			return codeOf(s.post("/v1/batch", packed(batchOf(b)), "Content-Encoding", "GZIP"))
		},
		"frame":      func(b string) api.Code { return codeOf(s.post("/v1/batch", frameOf(b), "Content-Type", api.FrameType)) },
		"Go":         inGo,
		"gzip in Go": func(b string) api.Code { return inGo(packed(b)) },
	}
}

// ofSize is an event that is mostly markup.
func ofSize(id string, size int) string {
	head, tail := `{"id":"`+id+`","data":{"order":"eu/7","cents":1,"memo":"`, `"}}`
	return head + strings.Repeat("<", size-len(head)-len(tail)) + tail
}

func TestEveryDoorTakesTheSameBodies(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.open()
		for _, c := range []struct {
			body string
			want api.Code
		}{
			{event, ""},
			{strings.Replace(event, `"pending_webhooks": 2`, `"pending_webhooks": 1, "new": [{}]`, 1), ""},
			{strings.Replace(event, "900", "901", 1), api.CodeIDReused},
			{ofSize("full", api.MaxBodyBytes), ""},
			{ofSize("over", api.MaxBodyBytes+1), api.CodeTooLarge},
			{`{"id": null, "data": {"order": "eu/7"}}`, api.CodeInvalid},
			{`{"id": "a", "id": "b", "data": {"order": "eu/7"}}`, api.CodeInvalid},
			{`{"id": " a", "data": {"order": "eu/7"}}`, api.CodeInvalid},
			{`{"id": "a", "data": null}`, api.CodeInvalid},
			{`{"id": "a", "data": {"order": {"id": "eu/7"}}}`, api.CodeInvalid},
			{`{"id": "a", "data": {"order": "eu/7", "cents": "900"}}`, api.CodeInvalid},
		} {
			for door, send := range s.doors() {
				if got := send(c.body); got != c.want {
					t.Errorf("by %s, %.80s got %q, want %q", door, c.body, got, c.want)
				}
			}
		}
		s.want(s.post(keyed+"event", bom+event), `"duplicate":true`)
		s.want(s.post("/v1/batch", frameOf(bom+strings.Replace(event, "900", "1", 1)), "Content-Type", api.FrameType), "id_reused")
		s.Must(client.Send(t.Context(), s.Client, "", "", early.Event{ID: "evt_1", Data: early.Payment{Order: order, Cents: 900}}))
		s.wantEvents("evt_1", "full")
	})
}

func TestEnvelopeMustAgreeWithItsBody(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.open()
		s.want(s.post(keyed+"event", event, api.HeaderID, "random"), "400", "evt_1", "random")
		s.want(s.post("/v1/actors/order/other/event", event), "400", "eu/7", "other")
		s.want(s.post("/v1/webhooks/order/open", "{}", api.HeaderID, "1"), "400", "actor.KeyFrom")
		s.want(s.post("/v1/webhooks/order/$erase", "{}", api.HeaderID, "1"), "400")
		s.want(s.post("/v1/webhooks/order/evnt", event), "404", "unknown_message")
		s.want(s.post(keyed+"open", `{"more": 1}`, api.HeaderID, "1"), "400", "no place")
		s.wantEvents()
	})
}

func TestRetryFromBeforeIDFromGetsItsFirstAnswer(t *testing.T) {
	before := actor.Define("order", actor.On[early.Open]("open"), actor.On[early.Event]("event", actor.IgnoreUnknown))
	memcluster.Run(t, []actor.Definition{before}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`, `"replicas": 1`)
		s := shop{c, t}
		s.open()
		s.want(s.post(keyed+"event", event, api.HeaderID, "mine"), "200")
		n := c.Nodes[1]
		c.Must(n.Stop())
		n.Config.Types = must.Get(actor.Registry(early.Orders))
		n.Start()
		time.Sleep(10 * time.Second)
		s.want(s.post(keyed+"event", event, api.HeaderID, "mine"), `"duplicate":true`)
		s.want(s.post(keyed+"event", event, api.HeaderID, "another"), "400")
	})
}

func TestPackedBodyIsBoundedAndChecked(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.open()
		whole := packed(event)
		s.want(s.post("/v1/batch", strings.Repeat(packed(strings.Repeat(" ", 1<<20)), 2000), "Content-Encoding", "gzip"), "413", "unpacked")
		for _, bad := range []string{event, whole[:len(whole)-1], whole + "trailing garbage"} {
			s.want(s.post(hook, bad, "Content-Encoding", "gzip"), "400", "cannot be unpacked")
		}
		s.want(s.post(hook, whole, "Content-Encoding", "br"), "400", "use gzip")
		s.wantEvents()
	})
}

func TestMarkupThatFitsABodyFitsMail(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.open()
		e := early.Event{ID: "xml", Data: early.Payment{Order: order, Memo: strings.Repeat("<&>\u2028", api.MaxBodyBytes/6-20)}}
		s.Must(client.Send(t.Context(), s.Client, "1", actor.Key[early.Order]("desk"), early.Forward{Event: e}))
		time.Sleep(time.Second)
		s.wantEvents("xml")
	})
}
