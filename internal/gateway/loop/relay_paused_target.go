package loop

import (
	"slices"

	"github.com/ovgate/ovgate/internal/model"
)

func (s *relay) SelectUnpausedTargets() bool {
	present := *s.getTarget()
	var unpaused, paused []Target
	for _, target := range s.request.Plain.Observer.SelectTargets() {
		if target.Location.State == model.StatePaused || target.Location.VM == present.Location.VM {
			paused = append(paused, target)
		} else {
			unpaused = append(unpaused, target)
		}
	}
	if len(unpaused) > 0 {
		s.request.Targets = slices.Concat([]Target{present}, unpaused, paused)
	}
	return len(unpaused) > 0
}
