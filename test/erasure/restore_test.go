package erasure_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

// loseErasure restores a backup from before Ann was erased.
func (r *registry) loseErasure() {
	r.tell("1", tell{Name: "Ann"})
	store, err := backup.OpenStore(r.t.TempDir())
	r.Must(err)
	_, err = backup.Take(r.t.Context(), &backup.Cluster{URLs: []string{r.Nodes[0].URL}, HTTP: r.HTTP}, store, backup.Options{})
	r.Must(err)
	r.erase("gdpr")
	r.wantState(2, person{})
	for _, n := range r.Nodes {
		n.PowerOff()
	}
	r.RestoreHeld(store)
	time.Sleep(10 * time.Second)
}

func TestErasureThatARestoreHasLostCanBeSentAgain(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.loseErasure()
		r.wantState(1, person{Name: "Ann"})
		r.erase("gdpr")
		r.wantState(2, person{})
	})
}
