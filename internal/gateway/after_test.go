package gateway_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

func TestPredecessorsAreHardlyWaitedForWhileSendsAreShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(fake)
		c := config(t, f)
		c.Memory = admission.NewBudget(64 << 10)
		g := gateway.New(c)
		hurried := func() bool {
			call(g, "POST /v1/actors/shipment/a/payment", "{}", "Idempotency-Key", "2", "Keelhaul-After", "1")
			return f.sends[len(f.sends)-1].AfterRefusal
		}
		for by, batch := range map[string]string{
			"its host":    batchOf(entry("fail:overloaded", "1")),
			"the gateway": batchOf(entry("a", "1")) + strings.Repeat(" ", 64<<10),
		} {
			if hurried() {
				t.Error("hurried, with nothing shed lately")
			}
			if call(g, "POST /v1/batch", batch); !hurried() {
				t.Errorf("not hurried after a send was shed by %s", by)
			}
			time.Sleep(time.Second)
		}
	})
}
