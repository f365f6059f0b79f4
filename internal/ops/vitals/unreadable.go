package vitals

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// unreadable adds a finding for each place with values that their host's build cannot read.
func (d *diagnosis) unreadable() {
	sums, on, looking := d.Unreadable()
	for _, u := range sums {
		d.add("unreadable", api.Critical, on, fmt.Sprintf("Actors wait, since the build on %s cannot read %v.", list(on), u),
			"Nothing is lost. Deploy the release that wrote them, or one that reads them; `PROGRAM schema check --url URL` says whether a binary does.")
	}
	d.about("surveying", api.Warning, looking, "The build may be unable to read some stored values, which are still being counted, on %s.", "Look again in a moment.")
}
