package archive_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestAnObjectThatIsSoundInItselfMayBeAnother(t *testing.T) {
	var b membucket.Bucket
	a := archive.In(&b)
	part := func(value string) archive.Object {
		w := a.NewBase(1, archive.Base{}, nil)
		must.Do(t, w.Add(t.Context(), api.Rows(nil).Append([]byte{0x20, 0, 0}, []byte(value))))
		return must.Get(a.Contents(t.Context(), must.Get(w.Finish(t.Context())))).Parts[0]
	}
	ours, theirs := part("ours"), part("next")
	must.Do(t, b.Put(t.Context(), ours.Name, b.Files()[theirs.Name]))
	err := a.Rows(t.Context(), ours, func(row api.Row) { t.Errorf("it gave %q", row.Value) })
	if !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("it ended with %v", err)
	}
}

// slowStore takes that long over each write.
type slowStore struct {
	objects.Store
	takes time.Duration
}

func (s slowStore) Put(ctx context.Context, name string, data []byte) error {
	if !wake.After(ctx, s.takes) {
		return ctx.Err()
	}
	return s.Store.Put(ctx, name, data)
}

func TestABaseOutlastsWritesThatGetNoAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		silent, takes, within time.Duration
		want                  error
	}{
		"a short silence": {silent: 3 * time.Second, within: 15 * time.Second},
		"a longer one":    {silent: 20 * time.Second, within: 45 * time.Second},
		"a slow link":     {takes: 110 * time.Second, within: 325 * time.Second},
		"no end to it":    {silent: time.Hour, within: 225 * time.Second, want: membucket.ErrAway},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var b membucket.Bucket
				b.Set(membucket.Weather{Silent: c.silent > 0})
				defer time.AfterFunc(c.silent, func() { b.Set(membucket.Weather{}) }).Stop()
				began := time.Now()
				w := archive.In(slowStore{b.Remote(nil), c.takes}).NewBase(1, archive.Base{}, nil)
				must.Do(t, w.Add(t.Context(), api.Rows(nil).Append([]byte{0x20, 0, 0}, []byte("row"))))
				_, err := w.Finish(t.Context())
				if took := time.Since(began); !errors.Is(err, c.want) || took > c.within {
					t.Errorf("it ended with %v after %v", err, took)
				}
			})
		})
	}
}
