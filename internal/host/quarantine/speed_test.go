package quarantine

import "testing"

func BenchmarkNote(b *testing.B) {
	q, c := &Quarantine{recorder: newRecorder(make([]byte, fileBytes))}, call(1)
	for b.Loop() {
		c.Number++
		q.Note(c).End()
	}
}
