package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/env"
)

// The survivor has missed a recovery, and its clock is behind. Only the operator knows which tokens were given out.
func TestRecoveryExceedsATokenThatItIsTold(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		survivor := b.Nodes[0]
		survivor.PowerOff()
		b.Nodes[1].PowerOff()
		lost := b.recoverAlone(b.Nodes[2], "second")
		b.Nodes[2].PowerOff()
		survivor.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(-time.Hour) } }
		survivor.Start()
		time.Sleep(10 * time.Second)
		lastCopyAsk(b.Cluster, survivor, "POST", "/v1/cluster/vouch", "", "{}")
		time.Sleep(10 * time.Second)

		ask := func(want int, request string, args ...any) (plan api.Recovery) {
			t.Helper()
			status, body := lastCopyAsk(b.Cluster, survivor, "POST", "/v1/cluster/recover", "", fmt.Sprintf(request, args...))
			if status != want || json.Unmarshal(body, &plan) != nil {
				t.Fatalf("%s is answered with %d %s, want %d", request, status, body, want)
			}
			return plan
		}
		ask(http.StatusBadRequest, `{"tokens_above": %d}`, int64(1)<<60)
		plan := ask(http.StatusOK, `{"tokens_above": %d}`, lost)
		ask(http.StatusConflict, `{"confirm": %q}`, plan.Confirm)
		ask(http.StatusOK, `{"confirm": %q, "tokens_above": %d}`, plan.Confirm, lost)
		time.Sleep(10 * time.Second)

		var ack api.Ack
		_, body := lastCopyAsk(b.Cluster, survivor, "POST", "/v1/actors/shipment/1/payment", "third", `{"cents": 1}`)
		if json.Unmarshal(body, &ack) != nil || ack.Token <= lost {
			t.Errorf("the token %d has been given out, and now there is %s", lost, body)
		}
	})
}
