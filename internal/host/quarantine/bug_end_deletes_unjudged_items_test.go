package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func TestARehearsalCanRenewItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(func()) sandbox.Program {
			return handling(func(in app.Input) error {
				for range 30 {
					if time.Sleep(time.Second); in.Renew() != nil {
						t.Error("it was not renewed")
					}
				}
				return nil
			})
		})
		c := call(1)
		c.Crashed, c.Input.Rows = true, new(app.Overlay)
		if !inNode(t, q, c) {
			t.Error("it has overrun")
		}
	})
}
