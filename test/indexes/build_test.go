package indexes_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

func TestIndexIsAddedAndChangedByRollingDeploys(t *testing.T) {
	inYard(t, build{byKilos}, func(y *yard) {
		roll := func(b build) {
			for i, n := range y.Nodes {
				y.fill(200, i)
				y.want("kilos?", anyBox)
				if y.deploy(b, n); i < 2 {
					y.wantError(y.Nodes[0], "box/port?eq=NL", http.StatusServiceUnavailable, "finish the deploy")
				}
			}
		}
		roll(build{byKilos, byPort})
		y.want("port?eq=NLRTM", at("NLRTM"))
		cursor := get[api.IndexPage](y, "/v1/indexes/box/port?limit=1").Cursor
		roll(build{byKilos, byCountry})
		y.want("port?eq=NL", in("NL"))
		y.want("port?eq=NLRTM", at("nowhere"))
		y.wantError(y.Nodes[0], "box/port?cursor="+cursor, http.StatusGone, "another version")
	})
}

// release is deploy for a program that has been built anew.
func (y *yard) release(b build) {
	for _, n := range y.Nodes {
		n.Config.Executable++
		y.deploy(b, n)
	}
}

func TestIndexFollowsAFunctionThatChangesUnderOneVersion(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		y.fill(200, 0)
		y.release(build{actor.Index("port", 1, func(b box) (string, bool) { return b.Port[:2], true })})
		y.want("port?eq=NL", in("NL"))
		y.want("port?eq=at", at("at sea"))
		y.want("port?eq=NLRTM", at("nowhere"))
		y.release(build{byPort})
		y.want("port?eq=NLRTM", at("NLRTM"))
		y.want("port?eq=at", at("nowhere"))
	})
}

func TestIndexThatCannotBeCheckedHoldsUpNoOther(t *testing.T) {
	inYard(t, build{byPort, byKilos}, func(y *yard) {
		y.fill(200, 0)
		y.release(build{byKilos, actor.Index("port", 1, func(b box) (string, bool) {
			if b.Port == "DEHAM" {
				panic("no such port") // so the check never ends
			}
			return b.Port[:2], true
		})})
		y.wantError(y.Nodes[0], "box/port?eq=DEHAM", http.StatusServiceUnavailable, "no such port")
		y.want("kilos?", anyBox)
	})
}

func TestIndexThatWasFoundWrongWaitsUnderEveryLaterHost(t *testing.T) {
	inYard(t, build{byPort, byKilos}, func(y *yard) {
		var stuck atomic.Bool
		stuck.Store(true)
		changed := build{byKilos, actor.Index("port", 1, func(b box) (string, bool) {
			if b.Port == "DEHAM" && stuck.Load() {
				panic("no such port") // so their entries stay wrong, and all others are mended
			}
			return b.Port[:2], true
		})}
		y.fill(200, 0)
		y.release(changed)
		y.deploy(changed, y.Nodes...)
		y.wantError(y.Nodes[0], "box/port?eq=DEHAM", http.StatusServiceUnavailable, "no such port")
		y.want("kilos?", anyBox)
		stuck.Store(false)
		time.Sleep(30 * time.Second)
		y.want("port?eq=DE", in("DE"))
		stuck.Store(true) // so the next executable cannot tell that the entries are right
		y.release(changed)
		y.deploy(changed, y.Nodes...)
		y.wantError(y.Nodes[0], "box/port?eq=DE", http.StatusServiceUnavailable, "no such port")
		y.want("kilos?", anyBox)
		stuck.Store(false)
		time.Sleep(30 * time.Second)
		y.want("port?eq=DE", in("DE"))
	})
}

func TestNodeThatLacksAnIndexSaysToRetryWhileAHostHasIt(t *testing.T) {
	inYard(t, nil, func(y *yard) {
		old := y.Nodes[0]
		y.wantError(old, "box/port?eq=NLRTM", http.StatusNotFound, "has no index")
		y.deploy(build{byPort}, y.Nodes[1])
		y.wantError(old, "box/port?eq=NLRTM", http.StatusServiceUnavailable, "n2 runs a build that has")
		y.wantError(old, "box/prot?eq=NLRTM", http.StatusNotFound, "has no index")
		y.wantError(old, "box/%ff", http.StatusNotFound, "has no index")
		y.deploy(nil, y.Nodes[1])
		y.wantError(old, "box/port?eq=NLRTM", http.StatusNotFound, "has no index")
	})
}

func TestTurnsUnderAHostThatLacksTheIndexAreNotMissed(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		y.fill(200, 0)
		y.deploy(nil, y.Nodes[1])
		y.fill(250, 1)
		for key := range 40 {
			y.send(fmt.Sprint(key), put{End: true})
		}
		y.wantError(y.Nodes[0], "box/port?eq=NLRTM", http.StatusServiceUnavailable, "n2 runs a build that lacks")
		y.Nodes[1].Kill()
		time.Sleep(15 * time.Second)
		y.want("port?eq=NLRTM", at("NLRTM"))
	})
}

func TestBuildGoesOnThroughTurnsAndFailovers(t *testing.T) {
	inYard(t, build{byKilos}, func(y *yard) {
		var stuck atomic.Bool
		stuck.Store(true)
		picky := actor.Index("port", 1, func(b box) (string, bool) {
			if b.Port == "DEHAM" && stuck.Load() {
				panic("no such port")
			}
			return b.Port, true
		})
		y.fill(200, 0)
		y.deploy(build{byKilos, picky}, y.Nodes...)
		for _, n := range y.Nodes[1:] {
			y.wantError(y.Nodes[0], "box/port?eq=NLRTM", http.StatusServiceUnavailable, "no such port")
			y.want("kilos?", anyBox)
			y.send("2", put{Box: box{Port: "NLRTM"}}) // which mends a state that the function cannot take
			y.send("new"+n.IP, put{Box: box{Port: "NLRTM"}})
			n.Kill()
			n.Start()
			time.Sleep(15 * time.Second)
		}
		if list := get[api.IndexList](y, "/v1/indexes/box").Indexes; len(list) != 2 || !list[0].Ready || list[1].Ready || list[1].Detail == "" {
			t.Errorf("the indexes are listed as %+v", list)
		}
		stuck.Store(false)
		time.Sleep(30 * time.Second)
		y.want("port?eq=NLRTM", at("NLRTM"))
		y.want("port?eq=DEHAM", at("DEHAM"))
	})
}

func TestMigrationRebuildsAnIndex(t *testing.T) {
	inYard(t, build{byKilos}, func(y *yard) {
		y.fill(100, 0)
		y.deploy(build{byKilos, actor.Migrate(1, func(b box) (box, error) { return box{Kilos: -b.Kilos}, nil })}, y.Nodes...)
		y.want("kilos?lt=-60", func(b box) bool { return b.Kilos > 60 })
	})
}

func TestNeitherARestartNorARestoreRebuildsAnIndex(t *testing.T) {
	var runs atomic.Int64
	counted := build{actor.Index("port", 1, func(b box) (string, bool) { return b.Port, runs.Add(1) > 0 })}
	inYard(t, counted, func(y *yard) {
		y.deploy(nil, y.Nodes[1])
		y.fill(200, 0)
		y.deploy(counted, y.Nodes[1])
		before, store := runs.Load(), y.backUp()
		y.deploy(counted, y.Nodes...)
		y.restore(store)
		if y.want("port?eq=NLRTM", at("NLRTM")); runs.Load() != before {
			t.Errorf("the function has run %d more times", runs.Load()-before)
		}
		y.fill(200, 1)
		y.want("port?eq=NLRTM", at("NLRTM"))
	})
}

func TestIndexThatWasVoidInABackupIsRebuilt(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		y.fill(200, 0)
		y.deploy(nil, y.Nodes[1])
		y.fill(200, 1)
		y.Nodes[1].Config.Types = y.Nodes[0].Config.Types // from its next start
		y.restore(y.backUp())
		y.want("port?eq=NLRTM", at("NLRTM"))
	})
}

func (y *yard) backUp() backup.Store {
	store, err := backup.OpenStore(y.t.TempDir())
	y.Must(err)
	_, err = backup.Take(y.t.Context(), &backup.Cluster{URLs: []string{y.Nodes[0].URL}, HTTP: y.HTTP}, store, backup.Options{})
	y.Must(err)
	return store
}

func (y *yard) restore(store backup.Store) {
	for _, n := range y.Nodes {
		n.PowerOff()
	}
	y.Restore(store)
	time.Sleep(15 * time.Second)
}
