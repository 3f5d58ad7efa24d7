package repository

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
)

// maxDamageRecordLength bounds the names in one damage record.
const maxDamageRecordLength = 100_000

// damageSet collects damaged objects. Its zero value is empty, and it is safe for concurrent use.
type damageSet struct {
	mutex  sync.Mutex
	byName map[string]*DamageError
}

func (s *damageSet) add(damage *DamageError) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byName == nil {
		s.byName = map[string]*DamageError{}
	}
	if s.byName[damage.Name] == nil {
		s.byName[damage.Name] = damage
	}
}

// absorb adds err and returns nil if it is a *DamageError. Otherwise it returns err.
func (s *damageSet) absorb(err error) error {
	if damage, isDamaged := errors.AsType[*DamageError](err); isDamaged {
		s.add(damage)
		return nil
	}
	return err
}

// damageRecord tells later backups to store the blocks of damaged packs again.
type damageRecord struct {
	// PointNumber is that of the newest restore point when the damage was found.
	PointNumber uint64   `json:"point_number"`
	Names       []string `json:"names"`
}

// readDamageRecords returns the PointNumber of each recorded name. It adds the records that are themselves damaged to damage.
func (r *Repository) readDamageRecords(ctx context.Context, damage *damageSet) (map[string]uint64, error) {
	objects, err := r.listObjects(ctx, damageDirectory)
	if err != nil {
		return nil, err
	}
	pointNumbers := map[string]uint64{}
	for _, stored := range objects {
		var record damageRecord
		if err := damage.absorb(r.readJSON(ctx, stored, &record)); err != nil {
			return nil, err
		}
		for _, name := range record.Names {
			pointNumbers[name] = max(pointNumbers[name], record.PointNumber)
		}
	}
	return pointNumbers, nil
}

func (r *Repository) writeDamageRecords(ctx context.Context, names []string, pointNumber uint64) error {
	for page := range slices.Chunk(names, maxDamageRecordLength) {
		if err := r.putJSON(ctx, newObjectID().getName(damageDirectory), damageRecord{pointNumber, page}); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repository) putJSON(ctx context.Context, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = r.putObject(ctx, name, encoded)
	}
	return err
}

func (r *Repository) readJSON(ctx context.Context, stored object, value any) error {
	encoded, err := r.readObject(ctx, stored)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return &DamageError{stored.Name, err}
	}
	return nil
}
