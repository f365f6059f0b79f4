package archive_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

func (s *story) refusesStart(status int, words, body string) {
	s.t.Helper()
	s.want(status, words, http.MethodPost, "/v1/archive/start", "", body)
}

// wantSilence checks that the cluster adds no record.
func (s *story) wantSilence() {
	s.t.Helper()
	time.Sleep(15 * time.Second)
	before := must.Get(s.archive.NewestNumber(s.t.Context()))
	s.charge(time.Minute)
	if after := must.Get(s.archive.NewestNumber(s.t.Context())); after != before {
		s.t.Errorf("record %d was followed by %d", before, after)
	}
}

func TestStartChangeStopAndStartAgain(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.refusesStart(http.StatusBadRequest, "absolute path", `{"place": "here"}`)
		s.refusesStart(http.StatusBadRequest, "keep must be from", `{"place": "/archive", "keep_ms": 5}`)
		s.refusesStart(http.StatusBadRequest, "cut-every must be from", `{"place": "/archive", "cut_every_ms": -1}`)
		s.bucket.Set(membucket.Weather{Silent: true})
		s.refusesStart(http.StatusConflict, membucket.ErrAway.Error(), `{"place": "/archive"}`)
		s.bucket.Set(membucket.Weather{})
		s.wantFinding("archive", "")

		s.start(`"keep_ms": 3600000`)
		s.charge(time.Second)
		first := s.cut()
		s.refusesStart(http.StatusConflict, "archive stop", `{"place": "/elsewhere"}`)
		s.start(`"cut_every_ms": 5000`)
		s.cut()
		a, b := s.cut(), s.cut()
		if b.Cut.From.Sub(a.Cut.From) != 5*time.Second || b.Schedule.Keep() != time.Hour ||
			sameGenerations(first, b) != 3 {
			s.t.Errorf("%+v was followed by %+v", a, b)
		}

		s.want(http.StatusOK, "/archive", http.MethodPost, "/v1/archive/stop", "", "{}")
		s.wantSilence()
		s.wantFinding("archive", "")
		s.start()
		if again := s.wantWhole(); again.Schedule != b.Schedule {
			s.t.Errorf("the schedule %+v became %+v", b.Schedule, again.Schedule)
		}
		s.rows(first)
	})
}

func TestAnArchiveNeedsItsClusterVersion(t *testing.T) {
	tell(t, func(n *memcluster.Node) { n.Config.ClusterVersion = 12 }, func(s *story) {
		s.refusesStart(http.StatusConflict, "upgrade every node", `{"place": "/archive"}`)
		if files := s.bucket.Files(); len(files) > 0 {
			s.t.Errorf("it has written %d files", len(files))
		}
	})
}

func TestNoOtherWritersArchiveIsAddedTo(t *testing.T) {
	for words, meddle := range map[string]func(*archive.Record){
		"has the archive of cluster": func(r *archive.Record) { r.Cluster++ },
		"has gone on in history":     func(r *archive.Record) { r.History++ },
		"handed over to cluster": func(r *archive.Record) {
			r.Seal, r.Seals = &archive.Seal{Successor: 7}, []uint64{r.Number}
		},
	} {
		t.Run(words, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				r := s.cut()
				r.Number, r.Previous, r.Segments = r.Number+1, r.Digest, nil
				meddle(r)
				s.Must(s.archive.Append(s.t.Context(), r))
				s.wantSilence()
				s.wantFinding("archive_behind", words)
				s.refusesStart(http.StatusConflict, words, `{"place": "/archive"}`)
				if newest := must.Get(s.archive.Newest(s.t.Context())); newest.Digest != r.Digest {
					s.t.Errorf("the newest record is %+v", newest)
				}
			})
		})
	}
}

// A folder that is not shared would leave each node's segments on its own disk.
func TestANodeThatSeesAnotherPlaceWritesNothingThere(t *testing.T) {
	var own membucket.Bucket
	tell(t, func(n *memcluster.Node) {
		if n.Config.Name == "n3" {
			n.Config.OpenStore = func(string) (objects.Store, error) { return &own, nil }
		}
	}, func(s *story) {
		s.start()
		s.charge(10 * time.Second)
		s.wantFinding("archive_behind", "is not the same on all nodes")
		if files := own.Files(); len(files) > 0 {
			s.t.Errorf("it has written %d files", len(files))
		}
	})
}

func TestAPlaceThatIsEmptiedIsNoticed(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.charge(3 * time.Second)
		empty := func() {
			for name := range s.bucket.Files() {
				s.Must(s.bucket.Delete(s.t.Context(), name))
			}
		}
		empty()
		s.wantSilence()
		s.wantFinding("archive_behind", "has been emptied")
		// The records of the seconds before it was noticed name bases that are gone.
		s.refusesStart(http.StatusConflict, "only the remains", `{"place": "/archive"}`)
		empty()
		s.start()
		s.wantWhole()
	})
}
