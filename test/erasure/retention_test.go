package erasure_test

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func (r *registry) restartAll() {
	for _, n := range r.Nodes {
		n.PowerOff()
	}
	for _, n := range r.Nodes {
		n.Start()
	}
	time.Sleep(10 * time.Second)
}

func (r *registry) replaceByBackup() {
	store, err := backup.OpenStore(r.t.TempDir())
	r.Must(err)
	r.ReplaceByBackup(store)
}

func TestTypeKeepsBodiesForItsOwnRetention(t *testing.T) {
	const turns, kept = 300, 30 * time.Second // more than one step takes
	inRegistry(t, func(r *registry) {
		erased := func(of string) (n int) {
			for _, turn := range get[api.History](r, of+"/history").Turns {
				if turn.Erased {
					n++
				}
			}
			return n
		}
		for i := range turns {
			r.tell(fmt.Sprint(i), tell{Name: "Ann", Note: secret("body")})
			r.want(http.StatusOK, http.MethodPost, fmt.Sprint("/v1/actors/person/", i, "/tell"), "1", tell{Note: secret("body")})
			r.want(http.StatusOK, http.MethodPost, fmt.Sprint("/v1/actors/shipment/", i, "/payment"), "1", map[string]int{"cents": 1})
		}
		r.want(http.StatusOK, http.MethodPost, "/v1/actors/person/bob/tell", "1", tell{Pester: "ann"})
		if time.Sleep(kept - time.Second); erased(ann) > 0 || len(get[api.StuckList](r, "/v1/refused").Messages) != 1 {
			r.t.Fatal("bodies or refusals have gone early")
		}
		r.tell("later", tell{Note: "later"})
		if time.Sleep(kept - time.Second); erased(ann) != turns+1 || erased("/v1/actors/shipment/7") > 0 {
			r.t.Fatalf("%d of Ann's %d old turns are erased, and %d of a shipment's", erased(ann), turns+1, erased("/v1/actors/shipment/7"))
		}
		if again := r.tell("0", tell{Name: "Ann", Note: secret("body")}); !strings.Contains(again, `"reply":"ok"`) {
			r.t.Errorf("a repeat gets %s", again)
		}
		r.wantState(turns+2, person{Name: "Ann"})
		feed := r.want(http.StatusOK, http.MethodPost, "/v1/feed", "", map[string]any{"types": []string{"person"}})
		if found := secretsIn(feed + r.want(http.StatusOK, http.MethodGet, "/v1/refused", "", nil)); len(found) > 0 {
			r.t.Errorf("the answers show %q", found)
		}
		r.restartAll() // for a purge before the partition expires
		time.Sleep(55 * time.Second)
		for _, n := range r.Nodes {
			if found := r.secretsInFiles(n, memcluster.Data, map[string]string{}); found["body"]+found["reason"] != "" {
				r.t.Errorf("%s still has %v", n.Config.Name, found)
			}
		}
	}, actor.ShortenRetention[person](kept))
}

// wantRepeat sends a plain message again, and checks whether it is known for a repeat.
func (r *registry) wantRepeat(id string, known bool) {
	r.t.Helper()
	if answer := r.tell(id, tell{}); strings.Contains(answer, `"duplicate":true`) != known {
		r.t.Fatalf("id %s gets %s", id, answer)
	}
}

func TestIDsAreForgottenOnlyOnceAnActorHasStayedEnded(t *testing.T) {
	const ids, kept, late = 300, 3 * time.Minute, 10 * time.Second // more than one visit takes
	for name, story := range map[string]func(*registry){
		"in time": func(r *registry) {
			time.Sleep(kept - time.Second)
			r.wantRepeat("0", true)
			r.restartAll()
			time.Sleep(late)
			for i := range ids {
				r.wantRepeat(fmt.Sprint(i), false)
			}
			r.wantState(2*ids+1, person{})
		},
		"a later turn cancels it": func(r *registry) {
			r.tell("later", tell{})
			time.Sleep(kept + late)
			r.wantRepeat("0", true)
		},
		"a second end counts anew": func(r *registry) {
			time.Sleep(time.Minute)
			r.erase("gdpr")
			time.Sleep(kept - time.Second)
			r.wantRepeat("0", true)
			time.Sleep(late)
			r.wantRepeat("0", false)
			r.erase("gdpr") // whose own id stays
			r.wantState(ids+3, person{})
		},
		"a restore counts anew": func(r *registry) {
			time.Sleep(time.Minute)
			r.replaceByBackup()
			time.Sleep(kept - time.Minute + late)
			r.wantRepeat("0", true)
			time.Sleep(time.Minute)
			r.wantRepeat("0", false)
		},
		"a message in doubt is not applied again": func(r *registry) {
			time.Sleep(kept + late)
			r.doubt = kept + late
			r.want(http.StatusGone, http.MethodPost, ann+"/tell", "0", tell{})
		},
		"a release without the line forgets nothing": func(r *registry) {
			types, err := actor.Registry(people())
			r.Must(err)
			for _, n := range r.Nodes {
				n.PowerOff()
				n.Config.Types = maps.Clone(n.Config.Types)
				maps.Copy(n.Config.Types, types)
				n.Start()
			}
			time.Sleep(kept + 2*late)
			r.wantRepeat("0", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRegistry(t, func(r *registry) {
				for i := range ids {
					r.tell(fmt.Sprint(i), tell{})
				}
				r.tell("end", tell{End: true})
				story(r)
			}, actor.KeepIDsAfterEnd[person](kept))
		})
	}
}

func TestIDsOutlastTheClustersRetentionWhateverATypeSays(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.tell("0", tell{})
		r.tell("end", tell{End: true})
		time.Sleep(shortRetention - time.Second)
		r.wantRepeat("0", true)
		time.Sleep(10 * time.Second)
		r.wantRepeat("0", false)
	}, actor.KeepIDsAfterEnd[person](time.Second))
}

func TestLargeSequelsBodyLeavesTheFilesWithItsTypesRetention(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.closed.Store(true)
		r.tell("1", tell{Call: true, Note: strings.Repeat(".", 2000)})
		time.Sleep(time.Second)
		for _, n := range r.Nodes { // which writes its buffers out
			r.Must(n.Stop())
			n.Start()
			time.Sleep(3 * time.Second)
		}
		r.closed.Store(false)
		time.Sleep(70 * time.Second)
		r.restartAll() // for a purge before the partition expires
		time.Sleep(55 * time.Second)
		for _, n := range r.Nodes {
			if found := r.secretsInFiles(n, memcluster.Data, map[string]string{}); found["sequel"] != "" {
				r.t.Errorf("%s still has %v", n.Config.Name, found)
			}
		}
	}, actor.ShortenRetention[person](30*time.Second))
}

// farewell erases its person.
type farewell struct{}

func (farewell) Apply(t *actor.Turn[person]) error {
	t.Erase()
	return nil
}

func TestHandlersErasureCountsOnceWhenOtherIDsAreForgotten(t *testing.T) {
	for name, parts := range map[string][]actor.Part[person]{
		"after the end":  {actor.On[farewell]("farewell"), actor.KeepIDsAfterEnd[person](time.Second)},
		"of its message": {actor.On[farewell]("farewell", actor.ForgetID)},
	} {
		t.Run(name, func(t *testing.T) {
			inRegistry(t, func(r *registry) {
				r.want(http.StatusOK, http.MethodPost, ann+"/farewell", "gdpr", farewell{})
				time.Sleep(2 * shortRetention)
				r.tell("back", tell{Name: "Ann"})
				r.want(http.StatusOK, http.MethodPost, ann+"/farewell", "gdpr", farewell{})
				r.wantState(2, person{Name: "Ann"})
			}, parts...)
		})
	}
}

func TestErasureOfVersion11CountsOnceWhenOtherIDsAreForgotten(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.want(http.StatusOK, http.MethodPost, ann+"/farewell", "gdpr", farewell{})
		r.tell("with a reply", tell{End: true})
		store := r.backUpAndStop()
		r.RestoreAsVersion11(store)
		for range 2 { // the next backup must still say which receipts are old
			r.tell(fmt.Sprint(time.Now()), tell{End: true})
			time.Sleep(2 * shortRetention)
			r.tell(fmt.Sprint(time.Now()), tell{Name: "Ann"})
			r.want(http.StatusOK, http.MethodPost, ann+"/farewell", "gdpr", farewell{})
			if read := r.want(http.StatusOK, http.MethodGet, ann, "", nil); !strings.Contains(read, "Ann") {
				t.Fatalf("the repeat has erased a later turn: %s", read)
			}
			r.Restore(r.backUpAndStop())
		}
		r.wantRepeat("with a reply", false)
	}, actor.On[farewell]("farewell"), actor.KeepIDsAfterEnd[person](time.Second))
}

// note has no reply.
type note struct{}

func (note) Apply(*actor.Turn[person]) error { return nil }

func TestIDWithoutAReplyIsForgottenIfItsReceiptWouldShowAnErasure(t *testing.T) {
	restart := func(r *registry) { r.restartAll() }
	for name, c := range map[string]struct {
		version       uint32
		before, after func(*registry)
	}{
		"through a failover": {journal.Version, restart, restart},
		"through a restore":  {journal.Version, restart, func(r *registry) { r.Restore(r.backUpAndStop()) }},
		"since an upgrade": {12, func(r *registry) {
			for _, n := range r.Nodes {
				n.Config.ClusterVersion = journal.Version
			}
			r.restartAll()
			time.Sleep(time.Minute)
		}, restart},
	} {
		t.Run(name, func(t *testing.T) {
			inRegistryAt(t, c.version, func(r *registry) {
				c.before(r)
				first := r.want(http.StatusOK, http.MethodPost, ann+"/note", "1", note{})
				c.after(r)
				r.tell("end", tell{End: true})
				time.Sleep(2 * shortRetention)
				again := r.want(http.StatusOK, http.MethodPost, ann+"/note", "1", note{})
				if !strings.Contains(again, `"position":3`) {
					t.Errorf("the id is kept: it got %s, and then %s", first, again)
				}
			}, actor.On[note]("note"), actor.KeepIDsAfterEnd[person](time.Second))
		})
	}
}

func (r *registry) backUpAndStop() backup.Store {
	store, err := backup.OpenStore(r.t.TempDir())
	r.Must(err)
	r.BackUpAndStop(store)
	return store
}

func TestSettledCopyStaysBarredWhenIDsAreForgotten(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.tell("end", tell{End: true})
		time.Sleep(shortRetention - time.Second)
		r.header = http.Header{api.HeaderAttempt: {api.Attempt{Sender: "s", Number: 2, Settle: true}.String()}}
		r.want(http.StatusInternalServerError, http.MethodPost, ann+"/tell", "1", tell{Panic: true})
		time.Sleep(15 * time.Second)
		r.header = http.Header{api.HeaderAttempt: {api.Attempt{Sender: "s", Number: 1}.String()}}
		r.want(http.StatusServiceUnavailable, http.MethodPost, ann+"/tell", "1", tell{Panic: true}) // so its handler has not run
	}, actor.KeepIDsAfterEnd[person](time.Second))
}

func TestRefusalsReasonExpiresWithItsTurn(t *testing.T) {
	const kept = 30 * time.Second
	inRegistry(t, func(r *registry) {
		shown := func(id string) bool {
			return len(secretsIn(r.want(http.StatusUnprocessableEntity, http.MethodPost, ann+"/tell", id, refused))) > 0
		}
		shown("old")
		time.Sleep(kept - time.Second)
		if !shown("old") || !shown("new") {
			r.t.Fatal("a reason has gone early")
		}
		if time.Sleep(kept - time.Second); shown("old") || !shown("new") {
			r.t.Fatalf("the old reason is shown: %v, and the new one: %v", shown("old"), shown("new"))
		}
		time.Sleep(kept)
		r.restartAll() // for a purge before the partition expires
		time.Sleep(55 * time.Second)
		for _, n := range r.Nodes {
			if found := r.secretsInFiles(n, memcluster.Data, map[string]string{}); len(found) > 0 {
				r.t.Errorf("%s still has %v", n.Config.Name, found)
			}
		}
	}, actor.ShortenRetention[person](kept))
}
