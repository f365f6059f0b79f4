package archive_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// link is a node's way to the bucket. It shows each write to a test, which may delay or fail it.
type link struct {
	objects.Store
	meddle func(ctx context.Context, name string, data []byte) error
}

func (l link) Put(ctx context.Context, name string, data []byte) error {
	if err := l.meddle(ctx, name, data); err != nil {
		return err
	}
	return l.Store.Put(ctx, name, data)
}

func (l link) Create(ctx context.Context, name string, data []byte) error {
	if err := l.meddle(ctx, name, data); err != nil {
		return err
	}
	return l.Store.Create(ctx, name, data)
}

// through puts a link before the stores of the nodes of those names.
func through(names string, meddle func(ctx context.Context, name string, data []byte) error) func(*memcluster.Node) {
	return func(n *memcluster.Node) {
		if open := n.Config.OpenStore; strings.Contains(names, n.Config.Name) {
			n.Config.OpenStore = func(place string) (objects.Store, error) {
				return link{must.Get(open(place)), meddle}, nil
			}
		}
	}
}

// One of the nodes is the recorder.
func TestOneNodesLinkKeyOrMountStopsNoCut(t *testing.T) {
	for fault, failure := range map[string]error{"link": nil, "key": fs.ErrPermission, "mount": archive.ErrNoMark} {
		for _, name := range []string{"n1", "n2", "n3"} {
			t.Run(name+"'s "+fault, func(t *testing.T) {
				var broken atomic.Bool
				tell(t, through(name, func(ctx context.Context, _ string, _ []byte) error {
					if !broken.Load() {
						return nil
					} else if failure != nil {
						return failure
					}
					<-ctx.Done()
					return membucket.ErrAway
				}), func(s *story) {
					s.start(`"base_every_ms": 20000`)
					s.cut()
					broken.Store(true)
					for range 60 {
						s.charge(time.Second)
						if age := time.Since(must.Get(s.archive.Newest(s.t.Context())).Cut.From); age > 8*time.Second {
							s.t.Fatalf("the newest cut is %v old", age)
						}
					}
					s.wantFinding("archive_link", "Node "+name+" says")
					if age := time.Since(s.wantWhole().OldestBase().Time); age > 30*time.Second {
						s.t.Errorf("a base is %v old", age)
					}
					broken.Store(false)
					s.charge(40 * time.Second)
					s.wantFinding("archive_link", "")
				})
			})
		}
	}
}

func TestABacklogCrossesASlowLink(t *testing.T) {
	for name, c := range map[string]struct{ bytesASecond, messages, bytes int }{
		"a full segment takes 21 s": {200_000, 150, 50_000},
		"one entry takes 25 s":      {10_000, 1, 400_000},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, through("n1 n2 n3", func(ctx context.Context, _ string, data []byte) error {
				wake.After(ctx, time.Duration(len(data))*time.Second/time.Duration(c.bytesASecond))
				return ctx.Err()
			}), func(s *story) {
				s.start()
				before := s.cut()
				for range c.messages {
					var note strings.Builder
					for note.Len() < c.bytes {
						note.WriteString(rand.Text())
					}
					s.send("shipment/1", "carrier_event", fmt.Sprintf(`{"code": "scan", "note": %q}`, &note))
				}
				time.Sleep(2 * time.Minute)
				if after := s.wantWhole(); sameGenerations(before, after) != 3 {
					s.t.Errorf("%+v became %+v", before.Generations, after.Generations)
				}
			})
		})
	}
}

func TestNoMoreIsShippedWhileRecordsAreRefused(t *testing.T) {
	var refused atomic.Bool
	tell(t, through("n1 n2 n3", func(_ context.Context, name string, _ []byte) error {
		if refused.Load() && strings.HasPrefix(name, "records/") {
			return errors.New("no records")
		}
		return nil
	}), func(s *story) {
		s.start()
		s.cut()
		refused.Store(true)
		s.charge(10 * time.Second)
		before := len(s.bucket.Files())
		s.charge(30 * time.Second)
		if after := len(s.bucket.Files()); after != before {
			s.t.Errorf("%d files became %d", before, after)
		}
		refused.Store(false)
		s.wantWhole()
	})
}

func TestACutHasNoSettingFromAfterItsTime(t *testing.T) {
	var stalled atomic.Bool
	tell(t, through("n1 n2 n3", func(ctx context.Context, _ string, _ []byte) error {
		for stalled.Load() && wake.After(ctx, 100*time.Millisecond) {
		}
		return ctx.Err()
	}), func(s *story) {
		s.start()
		was := must.Get(s.archive.Origin(s.t.Context(), s.cut())).RetentionMs
		stalled.Store(true)
		s.charge(7 * time.Second)
		mistake := time.Now()
		s.want(http.StatusOK, "", http.MethodPost, "/v1/cluster/settings", "", `{"retention_ms": 90000}`)
		time.Sleep(time.Second)
		stalled.Store(false)
		s.cut()
		cut := must.Get(s.archive.CutAt(s.t.Context(), mistake))
		if has := must.Get(s.archive.Origin(s.t.Context(), cut)).RetentionMs; has != was {
			s.t.Errorf("a cut from %v before the change has a retention of %d ms", mistake.Sub(cut.Cut.Until), has)
		}
	})
}
