package repository

import (
	"encoding/json"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/accounts"
)

// listVersionPurges returns the set of the hashes of the purges of superseded versions.
func listVersionPurges(list api.BackupRevocations) (map[block.Hash]bool, error) {
	purges := map[block.Hash]bool{}
	for _, encoded := range list.Revocations {
		var grant accounts.Grant
		if err := json.Unmarshal(encoded, &grant); err != nil {
			return nil, fmt.Errorf("decode a revocation: %w", err)
		}
		if grant.Kind == accounts.GrantVersions {
			purges[block.Sum(encoded)] = true
		}
	}
	return purges, nil
}

// checkVersionPurges fails if blocks were collected, and list has a purge of superseded versions that may have followed the export.
// The export may lack the saves that replaced those versions, which would be current in the point and have no content.
// The problem has api.CodeHistoryMismatch, for which backup.RunWithPlan exports the metadata again.
func (b *Backup) checkVersionPurges(list api.BackupRevocations) (err error) {
	earlier := b.versionPurges
	if b.versionPurges, err = listVersionPurges(list); err != nil || b.manifest.PurgedBlockCount == 0 {
		return err
	}
	for purge := range b.versionPurges {
		if !earlier[purge] {
			return api.NewProblem(api.CodeHistoryMismatch,
				"superseded versions were purged and %d blocks were collected during the backup; repeat it when the purge has ended", b.manifest.PurgedBlockCount)
		}
	}
	return nil
}
