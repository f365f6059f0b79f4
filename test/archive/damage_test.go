package archive_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/must"
)

// Each object in turn is removed, cut short, changed, and replaced by another of its kind. The
// cut must then come out as before, or else fail with an error that names that object, and leave no backup.
func TestNoDamagedMissingOrForeignObjectIsApplied(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.charge(time.Second)
		s.start()
		s.charge(3 * time.Second)
		cut := s.cut()
		sound, want := s.bucket.Clone(), s.rows(cut)
		files := sound.Files()
		names := slices.Sorted(maps.Keys(files))
		refused := map[string]int{}
		for i, name := range names {
			data := files[name]
			changed := bytes.Clone(data)
			changed[len(data)/2] ^= 1
			for how, damaged := range map[string][]byte{
				"removed": nil, "cut short": data[:len(data)-1], "changed": changed,
				"replaced": files[names[(i+1)%len(names)]],
			} {
				b := sound.Clone()
				if s.Must(b.Delete(s.t.Context(), name)); damaged != nil {
					s.Must(b.Put(s.t.Context(), name, damaged))
				}
				var to membucket.Bucket
				r, err := archive.In(b).Record(s.t.Context(), cut.Number)
				if err == nil {
					_, err = membucket.Extract(s.t.Context(), archive.In(b), r, &to)
				}
				if err == nil {
					err = to.Rows().Equal(want)
				} else if errors.Is(err, archive.ErrDamaged) && strings.Contains(err.Error(), name) &&
					len(to.Files()) == 0 {
					refused[strings.Split(name, "/")[0]]++
					err = nil
				}
				if err != nil {
					s.t.Errorf("%s was %s: %v", name, how, err)
				}
			}
		}
		if kinds := slices.Sorted(maps.Keys(refused)); !slices.Equal(kinds,
			[]string{"bases", "origins", "records", "segments"}) {
			s.t.Errorf("damage was noticed in %v", refused)
		}
	})
}

func TestAMissingBaseIsFoundWithoutARestore(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.charge(3 * time.Second)
		s.start()
		cut := s.cut()
		s.Must(s.archive.FindBases(s.t.Context(), cut))
		removed := 0
		for name := range s.bucket.Files() {
			if strings.HasPrefix(name, "bases/") || name == cut.Origin.Name {
				b := s.bucket.Clone()
				s.Must(b.Delete(s.t.Context(), name))
				if err := archive.In(b).FindBases(s.t.Context(), cut); err == nil || !strings.Contains(err.Error(), name) {
					s.t.Errorf("without %s it ended with %v", name, err)
				}
				removed++
			}
		}
		if removed != 7 {
			s.t.Errorf("%d files were removed in turn", removed)
		}
	})
}

// Each of these has sound checksums, as if it were from another archive of the same cluster, or written by a faulty
// node.
func TestRecordsThatDoNotFitTogetherAreRefused(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.charge(4 * time.Second)
		cut := s.cut()
		for words, meddle := range map[string]func(*archive.Record){
			"does not follow":          func(r *archive.Record) { r.Previous = r.Digest },
			"does not hold entries":    func(r *archive.Record) { r.Segments[0].Chunks[0].After.Sum++ },
			"before the cut":           func(r *archive.Record) { r.Segments = r.Segments[1:] },
			"does not go on from":      func(r *archive.Record) { r.Generations[0].Source.Base.At.Sum++ },
			"describe a whole cluster": func(r *archive.Record) { r.Generations = r.Generations[1:] },
		} {
			r := must.Get(s.archive.Record(s.t.Context(), cut.Number))
			meddle(r)
			_, err := membucket.Extract(s.t.Context(), s.archive, r, new(membucket.Bucket))
			if !errors.Is(err, archive.ErrDamaged) || !strings.Contains(err.Error(), words) {
				s.t.Errorf("want %q, got %v", words, err)
			}
		}
	})
}

func TestACutThatIsPrunedWhileItIsReadIsNotCalledDamaged(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start(`"keep_ms": 60000`, `"base_every_ms": 20000`)
		chosen := s.cut()
		s.charge(2 * time.Minute)
		must.Get(s.archive.Prune(s.t.Context(), time.Now()))
		_, err := membucket.Extract(s.t.Context(), s.archive, chosen, new(membucket.Bucket))
		if !errors.Is(err, archive.ErrNoCut) || errors.Is(err, archive.ErrDamaged) {
			s.t.Errorf("it ended with %v", err)
		}
	})
}
