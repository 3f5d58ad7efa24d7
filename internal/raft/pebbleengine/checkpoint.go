package pebbleengine

import "errors"

// WriteCheckpoint creates directory as a durable copy of the database, with every committed batch. Its tables are hard links.
func (e *Engine) WriteCheckpoint(directory string) error {
	if err := e.Flush(); err != nil {
		return err
	}
	if err := e.acquire(); err != nil {
		return err
	}
	defer e.users.Done()
	err := e.database.Checkpoint(directory)
	return errors.Join(err, e.getFailure()) // failStopFS hides write errors from Pebble.
}
