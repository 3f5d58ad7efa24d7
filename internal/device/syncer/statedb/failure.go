package statedb

import "github.com/tessera-drive/tessera/internal/device/localdb"

// GetFailure returns an error if the database is on a localdb.FailStopFS that has dropped a write, even one for which Save has returned nil.
func (d *Database) GetFailure() error {
	if filesystem, isFailStop := d.filesystem.(*localdb.FailStopFS); isFailStop {
		return filesystem.GetFailure()
	}
	return nil
}
