package loop

import "github.com/ovgate/ovgate/internal/model"

func (s *relay) SelectUnpausedTargets() bool {
	present, targets := *s.getTarget(), s.request.Plain.Observer.SelectTargets()
	// A running backend that follows a paused one is unhealthy or has a silent host, so an attempt there would only delay the session.
	if len(targets) == 0 || targets[0].Location.State == model.StatePaused || targets[0].Location.VM == present.Location.VM {
		return false
	}
	s.request.Targets = append([]Target{present}, targets...)
	return true
}
