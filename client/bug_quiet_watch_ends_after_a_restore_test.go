package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// Once a watch's last turn has outlived the retention, only the count of recoveries shows that its position still holds.
// The second stream is from a node of an earlier release, which gives no count. The third lasts through a recovery.
func TestBugQuietWatchEndsAfterARestore(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		var said []string
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, "/watch") {
				return false
			}
			if said = append(said, r.Header.Get(api.HeaderRecoveries)); len(said) == 1 {
				rw.Header().Set(api.HeaderRecoveries, "2")
			}
			fmt.Fprintf(rw, "id: %d\nevent: turn\ndata: {\"position\": %[1]d}\n\n", len(said))
			if len(said) == 3 {
				fmt.Fprint(rw, "id: 3\nrecoveries: 5\n\n")
			}
			return true
		}})
		for turn, err := range w.c.Watch(w.Context(), "shipment", "box", 1) {
			if err != nil || turn.Position == 4 {
				break
			}
		}
		if !slices.Equal(said, []string{"0", "2", "2", "5"}) {
			w.Errorf("the watch named the counts %q", said)
		}
	})
}
