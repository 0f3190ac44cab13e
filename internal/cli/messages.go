package cli

import (
	"errors"

	"github.com/ovgate/ovgate/internal/util/logqueue"
)

// runWithQueuedMessages keeps the reader of stderr from stopping or ending the sessions of run.
func (app *application) runWithQueuedMessages(run func() error) error {
	queue := logqueue.New(app.Err)
	defer queue.Flush()
	app.Err = queue
	err := run()
	if _, isStatus := errors.AsType[exitStatus](err); err == nil || isStatus {
		return err
	}
	app.printError(err)
	return exitStatus(1)
}
