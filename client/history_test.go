package client_test

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestHistoryShortensAPageThatKeepsFailing(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		ids := numbered(20)
		w.chain("box", ids...)[len(ids)-1].want(nil)
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			limit, _ := strconv.Atoi(r.FormValue("limit"))
			if r.FormValue("from") == "" || limit > 0 && limit <= 3 {
				return false
			}
			http.Error(rw, `{"status": 503, "code": "unavailable"}`, http.StatusServiceUnavailable)
			return true
		}})
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		var got []string
		for turn, err := range w.c.History(ctx, "shipment", "box", 1) {
			if err != nil {
				w.Fatal(err)
			}
			got = append(got, turn.ID)
		}
		if !slices.Equal(got, ids) {
			w.Errorf("the history was %q", got)
		}
	})
}
