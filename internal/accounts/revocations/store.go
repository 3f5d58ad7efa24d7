package revocations

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// noHistoryID differs from every history's ID, so a gateway that starts with it repeats all its grants.
const noHistoryID = "none"

// record is one line of the file. It has Revoked, RepeatedHistoryID or Lineage.
type record struct {
	Revoked accounts.Grant `json:"revoked,omitzero"`
	// Digest is the computeDigest of a purge, which a damaged line must not turn into that of another file.
	Digest uint64 `json:"digest,omitempty"`
	// RepeatedHistoryID names the history in which all earlier revocations are in effect, or is noHistoryID.
	RepeatedHistoryID string `json:"repeated_history_id,omitempty"`
	// Lineage is the clustermap.RevocationLineage of the grants. It is the first line, and absent before any restore from a repository.
	Lineage string `json:"lineage,omitempty"`
}

// store holds the newest maxCountPerKind revoked grants of each kind, in memory and in the file at path.
type store struct {
	// id identifies the sequence of versions, which restarts with the process.
	id              uint64
	path            string
	maxCountPerKind int
	// appendableCount is the number of records until the next rewrite. Only flush uses it.
	// It is 0 at first and after an error, because the file may end with a partial line.
	appendableCount int

	mutex             sync.Mutex
	versionByGrant    map[accounts.Grant]uint64
	grantsByKind      map[accounts.GrantKind][]accounts.Grant // oldest first
	repeatedHistoryID string
	lineage           string
	// isLineageUnwritten makes the next flush rewrite the file.
	isLineageUnwritten bool
	unwritten          []record
	// version counts the added records.
	version uint64
}

// openStore skips damaged lines. The store is usable even with an error.
func openStore(path string, maxCountPerKind int) (*store, error) {
	s := &store{id: rand.Uint64(), path: path, maxCountPerKind: maxCountPerKind, versionByGrant: map[accounts.Grant]uint64{}, grantsByKind: map[accounts.GrantKind][]accounts.Grant{}}
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return s, nil
	}
	for line := range bytes.Lines(content) {
		var decoded record
		if lineError := json.Unmarshal(line, &decoded); lineError != nil {
			err = lineError
		} else if decoded.Revoked.Kind.IsPurge() && decoded.Digest != computeDigest(decoded.Revoked) {
			err = fmt.Errorf("the purge in the line %q does not have its digest", line)
		} else if decoded.Lineage != "" {
			s.lineage = decoded.Lineage
		} else {
			s.addRecord(decoded)
		}
	}
	s.unwritten = nil
	return s, err
}

// clone returns a store with the same grants, which must not be flushed.
func (s *store) clone() *store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cloned := &store{maxCountPerKind: s.maxCountPerKind, versionByGrant: maps.Clone(s.versionByGrant), grantsByKind: maps.Clone(s.grantsByKind), lineage: s.lineage, version: s.version}
	for kind, grants := range cloned.grantsByKind {
		cloned.grantsByKind[kind] = slices.Clip(grants)
	}
	return cloned
}

func (s *store) addRecord(added record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch grant := &added.Revoked; {
	case added.RepeatedHistoryID != "":
		if s.repeatedHistoryID == added.RepeatedHistoryID {
			return
		}
		s.repeatedHistoryID = added.RepeatedHistoryID
	case grant.Kind == "" || s.versionByGrant[*grant] != 0:
		return
	default:
		grant.User, grant.ID = strings.Clone(grant.User), strings.Clone(grant.ID) // They may alias a whole RPC reply.
		grants := append(s.grantsByKind[grant.Kind], *grant)
		if len(grants) > s.maxCountPerKind {
			delete(s.versionByGrant, grants[0])
			grants = grants[1:]
		}
		s.versionByGrant[*grant], s.grantsByKind[grant.Kind] = s.version+1, grants
	}
	s.unwritten = append(s.unwritten, added)
	s.version++
}

// enterLineage discards the grants of another lineage that do not outlast a restore point, unless they were repeated in historyID, which is a history of this one.
// An earlier release does not store the lineage. The empty lineage keeps all grants, because a metadata restore can return to it.
func (s *store) enterLineage(lineage, historyID string) (discardedCount int, hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lineage == "" || lineage == s.lineage {
		return 0, false
	}
	if s.repeatedHistoryID != historyID {
		discardedCount, s.repeatedHistoryID, s.unwritten = len(s.versionByGrant), "", nil
		maps.DeleteFunc(s.versionByGrant, func(grant accounts.Grant, _ uint64) bool { return !grant.Kind.OutlastsRestorePoint() })
		maps.DeleteFunc(s.grantsByKind, func(kind accounts.GrantKind, _ []accounts.Grant) bool { return !kind.OutlastsRestorePoint() })
		discardedCount -= len(s.versionByGrant)
	}
	s.lineage, s.isLineageUnwritten = lineage, true
	s.version++
	return discardedCount, true
}

func (s *store) containsGrant(grant accounts.Grant) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versionByGrant[grant] != 0
}

func (s *store) selectGrants(kind accounts.GrantKind, isSelected func(accounts.Grant) bool) (grants []accounts.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, grant := range s.grantsByKind[kind] {
		if isSelected(grant) {
			grants = append(grants, grant)
		}
	}
	return grants
}

func (s *store) hasRoom(kind accounts.GrantKind) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.grantsByKind[kind]) < s.maxCountPerKind
}

// listGrantsAfter returns the first maxCount grants that were added after cursor.
func (s *store) listGrantsAfter(cursor grantCursor, maxCount int) grantPage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cursor.StoreID != s.id {
		cursor.Version = 0
	}
	page := grantPage{Next: grantCursor{s.id, s.version}}
	for _, grants := range s.grantsByKind {
		start := sort.Search(len(grants), func(index int) bool { return s.versionByGrant[grants[index]] > cursor.Version })
		page.Grants = append(page.Grants, grants[start:min(len(grants), start+maxCount)]...)
	}
	slices.SortFunc(page.Grants, s.compareVersionsLocked)
	if len(page.Grants) >= maxCount {
		page.Grants, page.Next.Version = page.Grants[:maxCount], s.versionByGrant[page.Grants[maxCount-1]]
	}
	return page
}

func (s *store) getVersion() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version
}

func (s *store) listGrants() (grants []accounts.Grant, repeatedHistoryID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listGrantsLocked(), s.repeatedHistoryID
}

// listGrantsLocked returns the oldest first, which a rewrite of the file keeps.
func (s *store) listGrantsLocked() (grants []accounts.Grant) {
	for _, grantsOfKind := range s.grantsByKind {
		grants = append(grants, grantsOfKind...)
	}
	slices.SortFunc(grants, s.compareVersionsLocked)
	return grants
}

func (s *store) compareVersionsLocked(left, right accounts.Grant) int {
	return cmp.Compare(s.versionByGrant[left], s.versionByGrant[right])
}

// flush makes the records up to version durable. Calls must be sequential.
func (s *store) flush() (version uint64, err error) {
	s.mutex.Lock()
	records, version := s.unwritten, s.version
	if s.isLineageUnwritten {
		s.appendableCount = 0
	}
	s.unwritten, s.isLineageUnwritten = nil, false
	s.mutex.Unlock()
	if s.appendableCount -= len(records); s.appendableCount <= 0 {
		s.appendableCount, err = s.maxCountPerKind, s.rewriteFile()
	} else if len(records) > 0 {
		err = s.appendRecords(records)
	}
	if err != nil {
		s.appendableCount = 0
	}
	return version, err
}

func (s *store) rewriteFile() error {
	s.mutex.Lock()
	grants, repeatedHistoryID, lineage := s.listGrantsLocked(), s.repeatedHistoryID, s.lineage
	s.mutex.Unlock()
	var records []record
	if lineage != "" {
		records = append(records, record{Lineage: lineage})
	}
	for _, grant := range grants {
		records = append(records, record{Revoked: grant})
	}
	if repeatedHistoryID != "" {
		records = append(records, record{RepeatedHistoryID: repeatedHistoryID})
	}
	return atomicfile.WriteBytes(s.path, 0o600, encodeRecords(records))
}

func (s *store) appendRecords(records []record) error {
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeRecords(records))
	return errors.Join(err, file.Sync(), file.Close())
}

func encodeRecords(records []record) (content []byte) {
	for _, line := range records {
		if line.Revoked.Kind.IsPurge() {
			line.Digest = computeDigest(line.Revoked)
		}
		encoded, _ := json.Marshal(line) // Strings and integers always encode.
		content = append(append(content, encoded...), '\n')
	}
	return content
}
