package revocations

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// record is one line of the file. It has one of its fields.
type record struct {
	Revoked accounts.Grant `json:"revoked,omitzero"`
	// Retained is a grant that stays in effect, because the repetition of its revocation was refused.
	Retained accounts.Grant `json:"retained,omitzero"`
	// RepeatedHistoryID names the history in which all earlier revocations are in effect.
	RepeatedHistoryID string `json:"repeated_history_id,omitempty"`
}

// store holds the newest maxCountPerKind revoked grants of each kind, in memory and in the file at path.
type store struct {
	path            string
	maxCountPerKind int
	// appendableCount is the number of records until the next rewrite. Only flush uses it.
	// It is 0 at first and after an error, because the file may end with a partial line.
	appendableCount int

	mutex             sync.Mutex
	isRevoked         map[accounts.Grant]bool
	grantsByKind      map[accounts.GrantKind][]accounts.Grant // oldest first
	repeatedHistoryID string
	unwritten         []record
	// version counts the added records.
	version uint64
}

// openStore skips damaged lines. The store is usable even with an error.
func openStore(path string, maxCountPerKind int) (*store, error) {
	s := &store{path: path, maxCountPerKind: maxCountPerKind, isRevoked: map[accounts.Grant]bool{}, grantsByKind: map[accounts.GrantKind][]accounts.Grant{}}
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return s, nil
	}
	for line := range bytes.Lines(content) {
		var decoded record
		if lineError := json.Unmarshal(line, &decoded); lineError != nil {
			err = lineError
		} else {
			s.addRecord(decoded)
		}
	}
	s.unwritten = nil
	return s, err
}

func (s *store) addRecord(added record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch grant := &added.Revoked; {
	case added.RepeatedHistoryID != "":
		s.repeatedHistoryID = added.RepeatedHistoryID
	case added.Retained.Kind != "":
		delete(s.isRevoked, added.Retained)
		s.grantsByKind[added.Retained.Kind] = slices.DeleteFunc(s.grantsByKind[added.Retained.Kind], func(stored accounts.Grant) bool { return stored == added.Retained })
	case s.isRevoked[*grant]:
		return
	default:
		grant.User, grant.ID = strings.Clone(grant.User), strings.Clone(grant.ID) // They may alias a whole RPC reply.
		grants := append(s.grantsByKind[grant.Kind], *grant)
		if len(grants) > s.maxCountPerKind {
			delete(s.isRevoked, grants[0])
			grants = grants[1:]
		}
		s.isRevoked[*grant], s.grantsByKind[grant.Kind] = true, grants
	}
	s.unwritten = append(s.unwritten, added)
	s.version++
}

func (s *store) containsGrant(grant accounts.Grant) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isRevoked[grant]
}

func (s *store) getVersion() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version
}

func (s *store) listGrants() (grants []accounts.Grant, repeatedHistoryID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, grantsOfKind := range s.grantsByKind {
		grants = append(grants, grantsOfKind...)
	}
	return grants, s.repeatedHistoryID
}

// flush makes the records up to version durable. Calls must be sequential.
func (s *store) flush() (version uint64, err error) {
	s.mutex.Lock()
	records, version := s.unwritten, s.version
	s.unwritten = nil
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
	grants, repeatedHistoryID := s.listGrants()
	var records []record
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
		encoded, _ := json.Marshal(line) // Strings and integers always encode.
		content = append(append(content, encoded...), '\n')
	}
	return content
}
