package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openStamping(t *testing.T, files vfs.FS, trust func(*Disk)) *Disk {
	d := mustOpen(t, files)
	t.Cleanup(func() { _ = d.Close() })
	trust(d)
	return d
}

// stampAfter makes a sync after that long, and returns the disk's latest stamp.
func stampAfter(t *testing.T, d *Disk, wait time.Duration) Stamp {
	time.Sleep(wait)
	must(t, put(d, "row", nil))
	own, _ := d.Stamps(0)
	return own
}

func TestDiskDisownsOnlyTheStampsOfNumbersThatWereUsedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := powerCut(filled(t))
		original := openStamping(t, files, (*Disk).Trust)
		shared := stampAfter(t, original, 0)
		snapshot := powerCut(files)
		if again := stampAfter(t, original, time.Second); again != shared || shared.Syncs == 0 {
			t.Fatalf("the stamps of one moment are %v and %v", shared, again)
		}
		later := stampAfter(t, original, stampEvery)

		copied := openStamping(t, powerCut(snapshot), (*Disk).Trust)
		if copied.Disowns(later) {
			t.Error("a disk disowns a number that it has yet to use")
		}
		foreign := stampAfter(t, copied, time.Second)
		stampAfter(t, copied, 0)
		twin := stampAfter(t, copied, stampEvery)
		if twin.Syncs != later.Syncs+1 || !copied.Disowns(later) || !original.Disowns(foreign) || !original.Disowns(Stamp{later.Syncs, twin.Time}) {
			t.Errorf("one life owns to another's stamp: %v against %v and %v", later, foreign, twin)
		}

		rebooted := openStamping(t, powerCut(snapshot), (*Disk).TrustUnproven)
		stampAfter(t, rebooted, 0)
		if rebooted.Disowns(later) {
			t.Error("a disk that has rebooted disowns a sync that it has only lost")
		}

		original.HearStamp(7, twin)
		original.HearStamp(7, foreign)
		stampAfter(t, original, 0)
		restarted := openStamping(t, powerCut(files), (*Disk).Trust)
		if _, theirs := restarted.Stamps(7); theirs != twin || !restarted.Disowns(foreign) || restarted.Disowns(later) {
			t.Errorf("a restart has forgotten stamps, and has %v of the peer", theirs)
		}
		for _, d := range []*Disk{original, copied, rebooted, restarted} {
			if d.Disowns(shared) || d.Disowns(Stamp{}) {
				t.Error("a disk disowns a stamp from before the snapshot")
			}
		}
	})
}

func TestDiskOwnsToTheStampsThatItHasForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := powerCut(filled(t))
		d := openStamping(t, files, (*Disk).Trust)
		first := stampAfter(t, d, 0)
		b := d.DB.NewBatch()
		defer b.Close()
		for range stampsKept { // as so many syncs would, which take too long
			d.numbered++
			d.stamps.madeAt = time.Time{}
			d.stamps.stamp(b, d.numbered, time.Now)
		}
		must(t, d.Sync(b))
		for _, d := range []*Disk{d, openStamping(t, powerCut(files), (*Disk).Trust)} {
			if len(d.stamps.own) != stampsKept || d.Disowns(first) || !d.Disowns(Stamp{first.Syncs + 1, 1}) {
				t.Errorf("it has %d stamps, from %v on", len(d.stamps.own), d.stamps.own[0])
			}
		}
	})
}
