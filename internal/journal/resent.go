package journal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A forced recovery can make a sender forget turns whose mail has been applied. When a retry or a timer
// has it take one again, the mail comes under a new number, but with the same [app.Cause]. So a receiver
// keeps the digests of each sender's last mail, and holds on to them when that sender turns out to have been recovered.
const (
	rememberedMail = 8 // pieces from each sender
	mailDigestLen  = 16
)

// mailDigest is nil for mail that cannot be known again: that without a cause, and a question or its
// answer, for which the sender waits anew. Mail that says something else the second time is other mail.
func mailDigest(cause app.Cause, r *pb.Record) []byte {
	if len(cause) == 0 || r.Exchange != "" {
		return nil
	}
	d := digest(appendText(appendText(nil, string(cause.Own())), r.Message), app.Unmarked(r.Body))
	return binary.BigEndian.AppendUint64(be64(d[0]), d[1])
}

// remembered gives the digests that a count has once it has reached a number.
func remembered(count *pb.Count, number uint64) (recent, beforeRecovery []byte) {
	if number/epochNumbers == count.Last/epochNumbers {
		return count.Recent, count.BeforeRecovery
	}
	return nil, lastDigests(count.BeforeRecovery, count.Recent)
}

func lastDigests(earlier, later []byte) []byte {
	all := slices.Concat(earlier, later)
	return all[max(0, len(all)-rememberedMail*mailDigestLen):]
}

// Resent reports whether mail that is [Next] was consumed before, under a number that its sender has forgotten.
func (a *Actor) Resent(number uint64, cause app.Cause, r *pb.Record) (bool, error) {
	if number < epochNumbers {
		return false, nil
	}
	var count pb.Count
	if _, err := a.lookup(kindReceived, r.From, &count); err != nil {
		return false, err
	}
	_, before := remembered(&count, number)
	want := mailDigest(cause, r)
	for had := range slices.Chunk(before, mailDigestLen) {
		if bytes.Equal(had, want) {
			return true, nil
		}
	}
	return false, nil
}
