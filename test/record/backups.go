package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
)

type backup struct {
	place string
	began float64
}

var backups []backup // those that the command called good

func command(via *node, args ...string) (string, error) {
	cmd := exec.Command(*dir+"/keelhaul", args...)
	if cmd.Env = append(os.Environ(), "KEELHAUL_URL="+via.url()); *useTLS {
		cmd.Env = append(cmd.Env, "KEELHAUL_TOKEN="+token, "KEELHAUL_CA="+*dir+"/keys/ca.crt")
	}
	out, err := cmd.CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

// backUp takes a slow backup while something else goes on. It may fail.
func backUp(meanwhile func()) {
	b, done := backup{fmt.Sprintf("%s/backup-%.0f", *dir, now()), now()}, make(chan struct{})
	go func() {
		defer close(done)
		out, err := command(pick(all()), "backup", b.place, "--parallel", "1", "--node-rate", "4")
		if say("  backup: %v: %.200s", err, out[strings.LastIndex(out, "\n")+1:]); err == nil {
			backups = append(backups, b)
		}
	}()
	meanwhile()
	heal()
	<-done
}

// checkBackups restores the last two backups, with a kill in the middle, and holds them against the record.
func checkBackups(r *rand.Rand) {
	final := journals
	for _, b := range backups[max(len(backups)-2, 0):] {
		nodes := all()
		each(nodes, (*node).kill)
		each(nodes, func(n *node) { sh("rm -rf %s", n.data()); n.reboot(); n.start() })
		sleep(1)
		for try := 0; ; try++ {
			done := make(chan string)
			go func() {
				if out, err := command(nodes[0], "restore", b.place, "--nodes", fmt.Sprint(len(nodes)), "--shards", "9"); err != nil && !strings.Contains(out, "nothing was restored") {
					done <- out
				}
				close(done)
			}()
			if try == 0 {
				sleep(1 + 2*r.Float64())
				strike("restart", 0, nodes[r.IntN(len(nodes))], r)
			}
			if out, failed := <-done; !failed {
				break
			} else if sleep(1); try > 4 {
				violation("restore", "%s", out)
				return
			}
		}
		if !whole(60) {
			return
		}
		journals = map[string][]turn{}
		for i := 0; i < 10 && collect(slices.Collect(maps.Keys(final))); i++ {
			sleep(1)
		}
		checkRestored(b, final)
	}
	journals = final
}

func checkRestored(b backup, final map[string][]turn) {
	has, unpaired := map[string]bool{}, map[string]int{}
	for actor, turns := range journals {
		parted := false
		for i, t := range turns {
			if i >= len(final[actor]) || t.Token != final[actor][i].Token || t.ID != final[actor][i].ID || string(t.Body) != string(final[actor][i].Body) {
				parted = true
			}
			if has[t.ID] = true; parted && t.ID != "" {
				violation("restore", "%s: turn %+v is not of the old history", actor, t)
			}
			var body struct{ Cents int64 }
			if _ = json.Unmarshal(t.Body, &body); t.Message == "customs_fee" {
				unpaired[fmt.Sprint(actor, " ", body.Cents)]++
			} else if t.Message == "charge" {
				unpaired[fmt.Sprint(t.From, " ", body.Cents)]--
			}
		}
	}
	for _, s := range rec.sends {
		if s.Done > 0 && s.Done < b.began && !has[s.ID] {
			violation("restore", "%s was acknowledged before the backup began, and is not in it", s.ID)
		}
	}
	for fee, n := range unpaired {
		if n != 0 {
			violation("restore", "the fee %s has %d turns more than its charge", fee, n)
		}
	}
	say("restored %d messages and %d fees", len(has)-1, len(unpaired))
}
