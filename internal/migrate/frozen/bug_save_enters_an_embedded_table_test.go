package frozen

import "testing"

func TestBugSaveEntersAnEmbeddedTable(t *testing.T) {
	leavesTableAlone(t, &of[billWithATariff]{billWithATariff{lockedTariff: packageTariff, lines: []lineWithOptionalLimit{{}}}}, fillTariff(t))
}
