package disk
import "github.com/keelhaul/keelhaul/internal/off"


// FlushesLag reports whether the memtable or the log fills faster than it is flushed, so that writes may soon have to wait.
func (s *Store) FlushesLag() bool {
	return s.flusher != nil && (s.flusher.pressed() || !off.Pause && nearBrake(s.log))
}
