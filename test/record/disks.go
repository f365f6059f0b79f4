package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
)

// place is where a shipment is kept, by one node's view.
type place struct {
	Shard    int
	Host     string
	Replicas []string
}

func placeOf(key string, via *node) (p place) {
	_ = json.Unmarshal(ask(via, "GET", "/v1/actors/shipment/"+key+"/placement", "", 2000).raw, &p)
	return p
}

// bareMajority picks the host of a busy shipment, and just enough followers to commit with it.
// One of them is to lose its last writes.
func bareMajority(r *rand.Rand) (key string, majority []*node, loser *node) {
	key, p := fmt.Sprint("s", 1+r.IntN(3)), place{}
	for tries := 0; p.Host == ""; tries++ {
		if p = placeOf(key, pick(all())); tries > 100 {
			must(fmt.Errorf("shipment/%s has no host", key))
		}
		sleep(0.1)
	}
	names := slices.DeleteFunc(p.Replicas, func(name string) bool { return name == p.Host })
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = append(names[:*replicas/2], p.Host)
	majority = slices.DeleteFunc(all(), func(n *node) bool { return !slices.Contains(names, n.name) })
	loser = majority[r.IntN(len(majority))]
	say("  %s hosts %s; only %v get its next turns, and %s loses them", p.Host, key, majority, loser)
	return key, majority, loser
}

func (n *node) copyDisk() { sh("rm -rf %s.old; cp -a %[1]s %[1]s.old", n.data()) }
func (n *node) reboot()   { sh("rm -rf %s/run/%s/*", *dir, n) } // its page is gone

// restoreDisk puts the copy in place. Where power can be lost it syncs the copy, or the next
// cut would take files that n had synced. It syncs nothing that n wrote itself.
func (n *node) restoreDisk() {
	if sh("rm -rf %s; mv %[1]s.old %[1]s", n.data()); *ownDisks {
		sh("find %s -exec sync {} +; sync %s", n.data(), n.disk())
	}
}

// files waits until n has opened its store, and lists what is in its data folder.
func (n *node) files() (paths []string) {
	for end := now() + 5000; now() < end && ask(n, "GET", "/v1/cluster?brief=true", "", 1000).Status != 200; {
		sleep(0.01)
	}
	_ = filepath.Walk(n.data(), func(path string, _ fs.FileInfo, _ error) error {
		paths = append(paths, path)
		return nil
	})
	return paths
}

// told checks that a node which waits says for whom, or what to do.
func told(n *node) {
	a := ask(n, "GET", "/readyz", "", 1000)
	say("  %s: %d %.400s", n, a.Status, a.raw)
	if a.Status == 503 && !regexp.MustCompile(`\bn\d+\b|keelhaul \w+|majority`).Match(a.raw) {
		violation("told", "%s waits, and says only %s", n, a.raw)
	}
}

// rewind has a bare majority commit behind a cut. One of them then reboots on the other side,
// with its disk as the cut began, while those who know better stay cut off. It may wait, and must not forget.
func rewind(hold float64, r *rand.Rand) {
	key, majority, v := bareMajority(r)
	rest := except(majority...)
	excuse()
	faults++
	v.signal(syscall.SIGSTOP)
	block(majority, rest, "")
	block(rest, majority, "")
	v.copyDisk()
	v.signal(syscall.SIGCONT)
	newSend(key).try(v, 500)
	sleep(r.Float64())
	v.kill()
	v.restoreDisk()
	v.reboot()
	witnesses := except(append(rest, v)...)
	// Each node's new rule replaces its old ones in one step, so that nothing gets across meanwhile.
	for _, n := range all() {
		n.rules = nil
	}
	block(witnesses, except(witnesses...), "")
	block(except(witnesses...), witnesses, "")
	out(true, witnesses...)
	v.start()
	sleep(hold)
	told(v)
}

// rewindCold has a bare majority commit for a moment, and then all lose power. One disk comes back without those
// turns. Its witnesses may not have saved what they heard, and pause as soon as they have cleared it.
func rewindCold(r *rand.Rand) {
	key, majority, v := bareMajority(r)
	rest := except(majority...)
	excuse()
	faults++
	each(rest, (*node).kill)
	v.signal(syscall.SIGSTOP)
	sleep(0.05)
	v.copyDisk()
	v.signal(syscall.SIGCONT)
	newSend(key).try(v, 1000)
	each(majority, (*node).kill)
	each(all(), (*node).reboot)
	v.restoreDisk()
	witnesses := except(append(rest, v)...)
	each(all(), (*node).start)
	for end := now() + 6000; now() < end && ask(v, "GET", "/readyz", "", 1000).Status != 200; {
		sleep(0.002)
	}
	for _, n := range witnesses {
		strike("pause", 0, n, r)
	}
	newSend(key).try(v, 6000)
	told(v)
	heal()
	vouchIfConvicted(v)
}

// vouchIfConvicted is the operator. If the old disk was found out, the others have lost the one witness that theirs
// are not old too, and must wait. It vouches only for those, once they have named that disk for 3 s, and never for v.
func vouchIfConvicted(v *node) {
	for _, n := range except(v) {
		waits := func() bool {
			return bytes.Contains(ask(n, "GET", "/readyz?caught_up=true", "", 1000).raw, []byte("it waits for the former disk of "+v.name+";"))
		}
		if !waits() {
			continue
		}
		if sleep(3); waits() {
			say("  vouch for %s: %d", n, ask(n, "POST", "/v1/cluster/vouch", "{}", 5000).Status)
		}
	}
}

// oldDisks starts several nodes at once on old copies. They may wait, and must not serve what is stale.
// Then their true disks are brought back, and all must be well again.
func oldDisks(victims []*node, reboot bool, hold float64) {
	say("  %v, with a reboot: %v", victims, reboot)
	excuse()
	faults++
	out(false, victims...)
	each(victims, func(n *node) { n.signal(syscall.SIGSTOP) })
	sleep(0.1)
	each(victims, (*node).copyDisk)
	heal()
	whole(60)
	sleep(2)
	each(victims, (*node).kill)
	each(victims, func(n *node) {
		sh("mv %s %[1]s.true", n.data())
		if n.restoreDisk(); reboot {
			n.reboot()
		}
		n.start()
	})
	sleep(hold)
	each(victims, told)
	each(victims, (*node).kill)
	each(victims, func(n *node) { sh("rm -rf %s; mv %[1]s.true %[1]s", n.data()) })
}

// killAfterMoves adds a node, or drains one if there are more than at the founding. Each time that a move is seen
// to have ended, it kills one node or all. Writes to the log are held for so many milliseconds, so that a kill loses them as a power cut would.
func killAfterMoves(v *node, slowMs int, hold float64, r *rand.Rand) (draining bool) {
	excuse()
	draining = len(all()) > *size
	if draining {
		v.act("drain")
	} else {
		add().start()
	}
	for end := now() + 1000*hold; now() < end; {
		var menders []func()
		for _, n := range all() {
			if out(false, n); slowMs > 0 {
				menders = append(menders, n.slowDisk("write", "enter", slowMs, n.files()...))
			}
		}
		moved := false
		for via, most := pick(except(v)), 0; !moved && now() < end; sleep(0.005) {
			var view struct{ Shards struct{ Total, Moving int } }
			if _ = json.Unmarshal(ask(via, "GET", "/v1/cluster", "", 1000).raw, &view); view.Shards.Total > 0 {
				moved, most = view.Shards.Moving < most, max(most, view.Shards.Moving)
			}
		}
		if victims := all(); moved {
			if r.IntN(3) == 0 {
				victims = victims[r.IntN(len(victims)):][:1]
			}
			faults++
			each(victims, (*node).kill)
			if r.IntN(2) == 0 {
				each(victims, (*node).reboot)
			}
			say("  kill %v after a move", victims)
		}
		for _, mend := range menders {
			mend()
		}
		heal()
	}
	return draining
}
