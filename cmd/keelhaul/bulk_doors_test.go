package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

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

func TestExportBeginsAnewUnderAnotherToken(t *testing.T) {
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
	wantSaid(t, "import shipment payment --key-field box --id load"+admin, strings.Join(rows, "\n"), exitOK)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		if code, _, _ := runUntil(t, "get shipment/1"+limited, "", nil); code == exitOK {
			break
		}
	}
	export := "export shipment -o " + file
	if code, _, log := runUntil(t, export+" --rate 5"+limited, "", func() bool { _, err := os.Stat(file + ".resume"); return err == nil }); code != exitUnavailable {
		t.Fatalf("it exited %d: %s", code, log)
	}
	wantSaid(t, export+admin, "", exitOK, "1,000 exported")
}
