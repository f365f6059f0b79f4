package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/files"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/early"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

func TestRowsKeepTheIDsAndKeysThatTheirEventsHaveAtOtherDoors(t *testing.T) {
	t.Parallel()
	url, stop := solo.Start(early.Orders)
	defer stop()
	at, rows := " --timeout 1m --url "+url, "id,data.order,ref\ne1,a,r\n"
	wantSaid(t, "send order/a open"+at, "", exitOK)
	wantSaid(t, "send order event -"+at, `{"id": "e1", "data": {"order": "a"}}`, exitOK)
	for _, flags := range []string{"--id load --ignore id,ref", "--id load --id-field id --ignore id,ref", "--id-field ref --ignore id", "--key-field ref --ignore data.order"} {
		wantSaid(t, "import order event "+flags+at, rows, exitFailed, "could count twice")
	}
	wantSaid(t, "import order event --ignore ref"+at, rows, exitOK, "0 applied, 1 applied before")
	wantSaid(t, "import order event --rename id=row,event=id --ignore id"+at, "id,event,data.order\n1,e1,a\n", exitOK, "0 applied, 1 applied before")
}

func TestExportBeginsAnewUnderOtherKeyPrefixes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Secure: true})
	file, token := filepath.Join(t.TempDir(), "out.jsonl"), filepath.Join(t.TempDir(), "token")
	at := " --timeout 1m --url " + c.Nodes[0].URL + " --ca " + string(c.Keys) + "/ca.crt --token-file "
	admin, limited := at+string(c.Keys)+"/admin.token", at+token
	must.Do(t, os.WriteFile(token, []byte(wantSaid(t, "token add "+string(c.Keys)+" ones --role read --key-prefix 1", "", exitOK)), 0o600))
	rows := []string{"box,cents"}
	for i := range 1000 {
		rows = append(rows, strconv.Itoa(i)+",5")
	}
	wantSaid(t, "import shipment payment --key-field box --id load"+admin, strings.Join(rows, "\n")+"\n", exitOK)
	awaitReach := func(key string) {
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
			if code, _, _ := runUntil(t, "get shipment/"+key+limited, "", nil); code == exitOK {
				break
			}
		}
	}
	awaitReach("1")
	export := "export shipment -o " + file
	cutShort := func() {
		if code, _, log := runUntil(t, export+" --rate 5"+limited, "", func() bool { _, err := os.Stat(file + ".resume"); return err == nil }); code != exitUnavailable {
			t.Fatalf("it exited %d: %s", code, log)
		}
	}
	cutShort()
	wantSaid(t, export+admin, "", exitOK, "1,000 exported")

	editPrefixes := func(from, to string) {
		path := string(c.Keys) + "/tokens.json"
		must.Do(t, files.Replace(path, []byte(strings.Replace(string(must.Get(os.ReadFile(path))), from, to, 1)), 0o600))
	}
	cutShort()
	editPrefixes(`"1"`, `"1", "2"`)
	awaitReach("2")
	wantSaid(t, export+limited, "", exitOK, "222 exported")

	edit := sync.OnceFunc(func() { editPrefixes(`"2"`, `"2", "3"`) })
	code, _, log := runUntil(t, export+" --rate 5"+limited, "", func() bool {
		if _, err := os.Stat(file + ".resume"); err == nil {
			edit()
		}
		return false
	})
	if code != exitFailed || !strings.Contains(log, "key prefixes") {
		t.Fatalf("with prefixes that changed while it ran, it exited %d: %s", code, log)
	}
	wantSaid(t, export+limited, "", exitOK, "333 exported")
}
