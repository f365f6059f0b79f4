package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/archive/replay"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/must"
)

// holds reports whether any segment or base has a text.
func (s *story) holds(text string) bool {
	decoder := must.Get(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	defer decoder.Close()
	for _, data := range s.bucket.Files() {
		if plain, _ := decoder.DecodeAll(data, nil); bytes.Contains(plain, []byte(text)) {
			return true
		}
	}
	return false
}

// The bucket's faults leave objects that no record names, and those must go too.
func TestAnErasureLeavesTheArchiveByPruning(t *testing.T) {
	const secret, keep, baseEvery = "Ann Example of Harbour Street", time.Minute, 20 * time.Second
	tell(t, nil, func(s *story) {
		s.start(`"keep_ms": 60000`, `"base_every_ms": 20000`)
		first := s.cut()
		s.bucket.Set(membucket.Weather{Rand: env.Seeded(1, 1), Fails: 0.3})
		for range 30 {
			s.send("shipment/ann", "carrier_event", `{"code": "scan", "note": "`+secret+`"}`)
			s.charge(time.Second)
		}
		s.bucket.Set(membucket.Weather{})
		s.want(http.StatusNoContent, "", http.MethodDelete, "/v1/actors/shipment/ann", "erase", "")
		erased := time.Now()
		for time.Since(erased) < keep+baseEvery+5*time.Second {
			if time.Since(erased) < keep && !s.holds(secret) {
				s.t.Fatalf("the data has left after %v", time.Since(erased))
			}
			s.charge(5 * time.Second)
			must.Get(s.archive.Prune(s.t.Context(), time.Now()))
			if r, err := s.archive.CutAt(s.t.Context(), time.Now().Add(-keep)); err == nil {
				s.rows(r)
			} else if time.Since(first.Cut.Until) > keep {
				s.t.Fatal(err)
			}
		}
		if s.holds(secret) {
			s.t.Error("the archive still has the data")
		}
		if _, err := s.archive.CutAt(s.t.Context(), erased); !errors.Is(err, archive.ErrNoCut) {
			s.t.Errorf("a cut that was pruned gives %v", err)
		}
		if status := must.Get(s.archive.Status(s.t.Context())); status.OldestData.Before(erased) {
			s.t.Errorf("the erasure was at %v, and the status is %+v", erased, status)
		}

		last := s.wantWhole()
		must.Get(s.archive.Prune(s.t.Context(), time.Now().Add(1000*time.Hour)))
		s.Must(s.rows(must.Get(s.archive.CutAt(s.t.Context(), archive.Latest))).Equal(s.rows(s.cut())))
		if _, err := s.archive.CutAt(s.t.Context(), last.Cut.From.Add(-time.Second)); !errors.Is(err,
			archive.ErrNoCut) {
			s.t.Errorf("a cut that was pruned gives %v", err)
		}
	})
}

func TestWhatCameAfterACutIsListed(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.charge(time.Second)
		s.want(http.StatusNoContent, "", http.MethodDelete, "/v1/actors/shipment/1", "early", "")
		cut := s.cut()
		s.want(http.StatusNoContent, "", http.MethodDelete, "/v1/actors/shipment/2", "late", "")
		s.send("account/a", "settle", "{}")
		time.Sleep(20 * time.Second) // in which the call is tried again
		calls := s.Nodes[0].Calls().Calls
		if len(calls) != 1 {
			s.t.Fatalf("the pending calls are %+v", calls)
		}
		var lost []string
		s.Must(replay.Lost(s.t.Context(), s.archive, cut, 2, func(e api.LostEffect) error {
			lost = append(lost, fmt.Sprintln(e.Actor, e.Erased, e.Service, e.Key, e.TimeMs >= cut.Cut.From.UnixMilli()))
			return nil
		}))
		slices.Sort(lost)
		want := fmt.Sprintln("account/a", false, calls[0].Service, calls[0].Key, true) + "shipment/2 true   true\n"
		if got := strings.Join(lost, ""); got != want {
			s.t.Errorf("got %q, want %q", got, want)
		}
	})
}
