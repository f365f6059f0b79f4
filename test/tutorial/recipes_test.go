package tutorial_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

// bank is a payment provider that takes each idempotency key's money once.
type bank struct {
	mu    sync.Mutex
	seen  map[string]bool
	taken map[string]int
}

func (b *bank) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var debit struct {
		Account string
		Cents   int
	}
	if err := json.NewDecoder(r.Body).Decode(&debit); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if key := r.Header.Get("Idempotency-Key"); !b.seen[key] {
		b.seen[key] = true
		b.taken[debit.Account] += debit.Cents
	}
}

func (b *bank) hasTaken(want map[string]int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !maps.Equal(b.taken, want) {
		return fmt.Errorf("the bank has taken %v, want %v", b.taken, want)
	}
	return nil
}

func TestRecipes(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	books := &bank{seen: map[string]bool{}, taken: map[string]int{}}
	provider := httptest.NewServer(books)
	defer provider.Close()

	address := solo.IP() + ":7700"
	sh.must(fmt.Sprintf(`export PATH="%s:$PATH" KEELHAUL_URL=%s`, filepath.Dir(clustertest.Build(t, "cmd/keelhaul")), address))
	dev := sh.start(fmt.Sprintf("'%s' dev --payments-url %s --http %s", clustertest.Build(t, "examples/parcelwise"), provider.URL, address))
	eventually(t, func() error { return step{want: []string{"The cluster is ready at ..."}}.check(dev(), nil) })

	for _, b := range blocks(read(t, "docs/recipes.md")) {
		for _, s := range b.steps() {
			if strings.HasPrefix(s.command, "keelhaul get ") { // we type faster than mail arrives
				eventually(t, func() error { return s.check(sh.run(s.command)) })
			} else {
				must.Do(t, s.check(sh.run(s.command)))
			}
		}
	}
	eventually(t, func() error { return books.hasTaken(map[string]int{"acme": 900, "bolt": 500}) })
}
