package quarantine

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
	"github.com/keelhaul/keelhaul/test/must"
)

// startOn begins a process of a node. Each payment that it makes returns failure, which may be nil.
func startOn(dir string, failure error) *Quarantine {
	try := func(context.Context, string, []byte) (app.Result, error) { return app.Result{}, failure }
	return Open(Config{
		Env: env.System(slog.New(slog.DiscardHandler)), File: filepath.Join(dir, "quarantine"),
		Program: sandbox.Program{Services: app.Services{"bank": {Timeout: time.Second, Try: try}}},
	})
}

func TestCallsThatHaveBeenAnsweredSayNothingAgainstTheirProvider(t *testing.T) {
	for _, failure := range []error{nil, errors.New("the service is down")} { // whose answer may yet be fatal
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			q, peer := startOn(dir, failure), startOn(t.TempDir(), failure)
			for number := range uint64(5) {
				for range refuseDeaths {
					time.Sleep(4 * time.Second)
					q.Note(payment(number))
					q = startOn(dir, failure)
				}
				_, _ = q.Run(t.Context(), payment(number))
				select {
				case <-q.Proved():
					q.Warn(nil, nil)
				default:
				}
			}
			peer.merge(q.warning())
			q.Note(payment(50)) // one more kill
			for where, q := range map[string]*Quarantine{"the node": q, "a peer": peer, "the next process": startOn(dir, failure)} {
				if err := q.Vet(t.Context(), payment(99), time.Second); (err != nil) != (failure != nil) {
					t.Errorf("after calls that ended with %v, %s says of a new one: %v", failure, where, err)
				}
			}
		})
	}
}

func TestEachDeathCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer, deaths := startOn(t.TempDir(), nil), 0
		for range 2 { // nodes
			dir := t.TempDir()
			q := startOn(dir, nil)
			for range 2 {
				q.Note(payment(1))
				deaths++
				restored := t.TempDir()
				must.Do(t, os.CopyFS(restored, os.DirFS(dir)))
				q = startOn(dir, nil)
				peer.merge(q.firstWarning)
				peer.merge(startOn(restored, nil).firstWarning)
				if known := len(peer.history().Deaths); known != deaths {
					t.Fatalf("%d deaths count as %d", deaths, known)
				}
			}
		}
	})
}
