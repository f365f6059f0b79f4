package pairs

import "testing"

// Two unexported numbers beneath JSON methods are both renamed, and one loses its pointer as the other gains one.
func TestBugTradedPointersPassForARename(t *testing.T) { replay(t, 189729) }
