//go:build openbugs

package client_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestBugSlowCommitsOutlastAGoClientsAttempts(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		const commitMs = 1300
		var given [standin.Nodes]int
		w.Play(standin.Script{
			Request: func(node int, _ http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodPost {
					given[node], _ = strconv.Atoi(r.Header.Get(api.HeaderTimeout))
				}
				return false
			},
			Before: func(node int, _ *api.Send) *api.Error {
				if given[node] < commitMs {
					return standin.Hang
				}
				return nil
			},
		})
		var all []*sent
		for i := range 200 {
			all = append(all, w.send(w.Context(), keyOn(0, i), "a", client.InOrder))
		}
		for _, s := range all {
			s.want(nil).within(15 * time.Second)
		}
	})
}
