package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// The sends under way hold no more than they are charged for, however many spaces their bodies came with.
func TestBugPaddedBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 24 << 20 // as with --memory 256MiB
		f := new(fake)
		c := config(t, f)
		c.Memory = admission.NewBudget(budget)
		h := gateway.New(c)

		var entries []string
		for id := range 15 {
			entries = append(entries, strings.Replace(entry("silent", fmt.Sprint(id)), `"cents":1`, `"cents":1`+strings.Repeat(" ", 1_000_000), 1))
		}
		for range 10 {
			go call(h, "POST /v1/batch", batchOf(entries...))
			synctest.Wait()
		}

		held := 0
		for _, s := range f.sends { // none has been answered
			held += cap(s.Body)
		}
		if held > budget {
			t.Errorf("the sends under way hold %d MiB, of a budget of %d MiB, and are charged %d KiB", held>>20, budget>>20, c.Memory.Used()>>10)
		}
		time.Sleep(api.DefaultTimeout)
	})
}
