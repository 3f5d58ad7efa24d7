// Package ticketkey holds the keys of the TLS 1.3 session tickets that gateways issue to devices.
//
// A gateway encrypts only with a random key of its own, and decrypts with the keys of all gateways.
// No key derives from another, so a leaked key decrypts no ticket that is issued after the next rotation.
// A ticket is the ID of its key followed by the result of tls.Config.EncryptTicket.
package ticketkey

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/ticketkey/ticketkeypb"
)

const (
	// RotationInterval is how long a gateway encrypts with one key.
	RotationInterval = 6 * time.Hour
	// keyLifetime adds the 7 days for which crypto/tls accepts a ticket.
	keyLifetime = RotationInterval + 7*24*time.Hour
	// maxKeyCount holds every unexpired key of 140 gateways. Beyond it, the oldest keys are dropped.
	maxKeyCount = 4096
	keyIDSize   = 8
)

type keyID [keyIDSize]byte

type key struct {
	id     keyID
	record *ticketkeypb.Key
	cipher *tls.Config
}

// Keyring is the set of keys of one gateway. It is safe for concurrent use.
type Keyring struct {
	certificateSecret []byte

	mu struct {
		sync.RWMutex
		encryptionKey *key
		keysByID      map[keyID]*key
	}
}

// NewKeyring returns a keyring with one new key. Keyrings decrypt each other's tickets only if they
// have the same certificateSecret, which may be empty and is never exported.
func NewKeyring(certificateSecret []byte) *Keyring {
	k := &Keyring{certificateSecret: certificateSecret}
	first := k.deriveKey(generateRecord())
	k.mu.encryptionKey, k.mu.keysByID = first, map[keyID]*key{first.id: first}
	return k
}

func generateRecord() *ticketkeypb.Key {
	record := &ticketkeypb.Key{Secret: make([]byte, sha256.Size), CreatedUnixMs: time.Now().UnixMilli()}
	rand.Read(record.Secret)
	return record
}

func computeKeyID(record *ticketkeypb.Key) keyID {
	digest := sha256.Sum256(slices.Concat([]byte("id\x00"), record.Secret))
	return keyID(digest[:])
}

func (k *Keyring) deriveKey(record *ticketkeypb.Key) *key {
	derived := &key{id: computeKeyID(record), record: record, cipher: new(tls.Config)}
	derived.cipher.SetSessionTicketKeys([][sha256.Size]byte{sha256.Sum256(slices.Concat([]byte("key\x00"), record.Secret, k.certificateSecret))})
	return derived
}

// isExpired also holds for a creation time far in the future, which a wrong clock can give.
func isExpired(record *ticketkeypb.Key) bool {
	return time.Since(time.UnixMilli(record.CreatedUnixMs)).Abs() > keyLifetime
}

// RotateKey adds a new key, calls distributeKeys, and only then starts to encrypt with that key.
func (k *Keyring) RotateKey(distributeKeys func()) {
	record := generateRecord()
	k.ImportKeys(&ticketkeypb.KeyList{Keys: []*ticketkeypb.Key{record}})
	distributeKeys()
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.deriveKey(record)
	k.mu.encryptionKey, k.mu.keysByID[next.id] = next, next
}

// ImportKeys adds keys for decryption and drops the expired ones.
func (k *Keyring) ImportKeys(list *ticketkeypb.KeyList) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, record := range list.Keys {
		if id := computeKeyID(record); k.mu.keysByID[id] == nil && len(record.Secret) == sha256.Size && !isExpired(record) {
			// The copy keeps the key from retaining the buffer of the whole list.
			k.mu.keysByID[id] = k.deriveKey(&ticketkeypb.Key{Secret: slices.Clone(record.Secret), CreatedUnixMs: record.CreatedUnixMs})
		}
	}
	for index, candidate := range k.listNewestFirstLocked() {
		if candidate != k.mu.encryptionKey && (index >= maxKeyCount || isExpired(candidate.record)) {
			delete(k.mu.keysByID, candidate.id)
		}
	}
}

// ExportKeys returns every key, including those of other gateways, which may no longer run.
func (k *Keyring) ExportKeys() *ticketkeypb.KeyList {
	k.mu.RLock()
	defer k.mu.RUnlock()
	list := &ticketkeypb.KeyList{}
	for _, exported := range k.listNewestFirstLocked() {
		list.Keys = append(list.Keys, exported.record)
	}
	return list
}

func (k *Keyring) listNewestFirstLocked() []*key {
	return slices.SortedFunc(maps.Values(k.mu.keysByID), func(a, b *key) int {
		return cmp.Or(cmp.Compare(b.record.CreatedUnixMs, a.record.CreatedUnixMs), slices.Compare(a.id[:], b.id[:]))
	})
}

// ConfigureServer makes server use the keyring for TLS 1.3. A TLS 1.2 ticket holds the traffic
// secret, so it keeps the rotating keys of crypto/tls, which never leave the process.
func (k *Keyring) ConfigureServer(server *tls.Config) {
	local := new(tls.Config)
	server.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		if state.Version < tls.VersionTLS13 {
			return local.EncryptTicket(state, session)
		}
		current := k.getEncryptionKey()
		encrypted, err := current.cipher.EncryptTicket(state, session)
		return slices.Concat(current.id[:], encrypted), err
	}
	server.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		if found := k.findDecryptionKey(ticket); found != nil && state.Version >= tls.VersionTLS13 {
			return found.cipher.DecryptTicket(ticket[keyIDSize:], state)
		}
		return local.DecryptTicket(ticket, state) // For a ticket of an unknown key, it selects a full handshake.
	}
}

func (k *Keyring) getEncryptionKey() *key {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.mu.encryptionKey
}

func (k *Keyring) findDecryptionKey(ticket []byte) *key {
	if len(ticket) < keyIDSize {
		return nil
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.mu.keysByID[keyID(ticket)]
}
