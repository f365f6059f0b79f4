package pairs

import "testing"

func TestBugMovedStateFindsAFieldEmpty(t *testing.T) { replay(t, 1013882) }
