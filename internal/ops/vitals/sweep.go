package vitals

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func (d *diagnosis) sweep() {
	r := d.Sweep()
	if r.Unreadable > 0 {
		d.add("unreadable_values", api.Warning, nil, fmt.Sprintf("The program cannot read %s that an earlier release stored.", count(int(r.Unreadable), "value")),
			"They are kept as they are, and what needs them waits. `keelhaul sweep` names them and says why; mend the program and deploy.")
	}
	if r.Waiting > 0 {
		d.add("sweep_waits", api.Warning, nil, fmt.Sprintf("The sweep of old values waits for %s.", count(int(r.Waiting), "value")),
			"`keelhaul sweep` says why. Until it ends, a deploy that changes a stored type needs a conversion.")
	} else if r.SlicesLeft > 0 {
		d.add("sweeping", api.Note, nil, fmt.Sprintf("Old values are being rewritten, with %s left.", count(int(r.SlicesLeft), "slice")),
			"It takes only spare time. Until it ends, a deploy that changes a stored type needs a conversion.")
	}
}
