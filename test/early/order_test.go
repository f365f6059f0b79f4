package early_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestChainHoldsAcrossARepeatWhoseIDIsInItsBody(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.open()
		s.Must(client.Send(t.Context(), s.Client, "", "", eventOf("b")))
		entry := func(id, after string) string {
			return fmt.Sprintf(`{"type": "order", "message": "event", "after": %q, "body": %s}`, after, must.Get(json.Marshal(eventOf(id))))
		}
		batch := `{"sends": [` + entry("b", "a") + "," + entry("c", "b") + `]}`
		s.want(s.post("/v1/batch", `{"sends": [`+entry("c", "b")+","+entry("b", "a")+`]}`), "predecessor_missing")
		s.want(s.post("/v1/batch", batch), "predecessor_missing")
		s.Must(client.Send(t.Context(), s.Client, "", "", eventOf("a")))
		s.post("/v1/batch", batch)
		s.wantEvents("b", "a", "c")
	})
}

func TestInvalidEventsDoNotHoldUpTheirActor(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		s.open()
		began, valid := time.Now(), []string(nil)
		for i := range 100 {
			m := must.Get(client.Encode(s.Client, "", "", eventOf(fmt.Sprint(i))))
			if m.Ordering = client.InOrderNew; i%10 == 5 {
				m.Body = []byte(strings.Replace(string(m.Body), `"cents":0`, `"cents":"none"`, 1))
			} else {
				valid = append(valid, m.ID)
			}
			s.Must(s.Client.Go(context.Background(), m, func(_ client.Ack, err error) {
				if api.HasCode(err, client.CodeInvalid) != (i%10 == 5) {
					t.Errorf("event %d: %v", i, err)
				}
			}))
		}
		if s.Must(s.Client.Flush(t.Context())); time.Since(began) > 300*time.Millisecond {
			t.Errorf("ten invalid events held the rest up for %v", time.Since(began))
		}
		s.wantEvents(valid...)
	})
}

func TestSendIsAppliedOnlyInTheHistoryThatItNames(t *testing.T) {
	withShop(t, func(t *testing.T, s shop) {
		var cluster api.Cluster
		_, view := s.Nodes[0].Get("/v1/cluster")
		must.Do(t, json.Unmarshal([]byte(view), &cluster))
		for key := range 10 { // of which some are forwarded
			open := fmt.Sprintf("/v1/actors/order/%d/open", key)
			s.want(s.post(open, "{}", api.HeaderID, "1", api.HeaderHistory, "yesterday"), "400")
			s.want(s.post(open, "{}", api.HeaderID, "2", api.HeaderHistory, "0123456789abcdef"), "503", api.HeaderHistory)
			s.want(s.post(open, "{}", api.HeaderID, "3", api.HeaderHistory, cluster.History), `"position":1`)
		}
	})
}
