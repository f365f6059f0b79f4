package pairs

import "testing"

func TestBugNilElementIsReadAsZero(t *testing.T) { replay(t, 1010491, 1012063) }
