package accounts

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/crypto/argon2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/api"
)

// ShareLink.PasswordHash is a salt followed by the Argon2id key. Other parameters need another field.
const (
	passwordSaltBytes  = 16
	passwordKeyBytes   = 32
	argon2PassCount    = 2
	argon2MemoryKiB    = 19 << 10
	maxParallelHashes  = 2
	passwordQueueLimit = 5 * time.Second

	// A gateway accepts maxFailedAttempts wrong passwords for a link at once, and then one in each attemptInterval.
	maxFailedAttempts = 10
	attemptInterval   = time.Minute
	maxLimitedLinks   = 1 << 16
)

var (
	errWrongPassword   = api.NewProblem(api.CodePasswordRequired, "the password is wrong")
	errTooManyAttempts = api.NewProblem(api.CodeTooManyAttempts, "too many wrong passwords were tried for this link; retry in a minute")
	errHashingBusy     = api.NewProblem(api.CodeOverloaded, "too many passwords are being checked; retry later")
)

// LinkPasswords hashes and verifies the passwords of share links in bounded memory. It is safe for concurrent use.
type LinkPasswords struct {
	hashSlots *semaphore.Weighted
	attempts  *lru.Cache[string, *linkAttempts]
}

type linkAttempts struct {
	// slot admits one attempt at a time, so parallel guesses are counted and leave a hash slot to other links.
	slot     *semaphore.Weighted
	failures *rate.Limiter
}

// NewLinkPasswords returns the instance of one gateway.
func NewLinkPasswords() *LinkPasswords {
	attempts, _ := lru.New[string, *linkAttempts](maxLimitedLinks) // It fails only for a length below 1.
	return &LinkPasswords{hashSlots: semaphore.NewWeighted(maxParallelHashes), attempts: attempts}
}

func acquireSlot(ctx context.Context, slots *semaphore.Weighted) error {
	ctx, cancel := context.WithTimeout(ctx, passwordQueueLimit)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return errHashingBusy
	}
	return nil
}

func (p *LinkPasswords) deriveKey(ctx context.Context, password string, salt []byte) ([]byte, error) {
	if err := acquireSlot(ctx, p.hashSlots); err != nil {
		return nil, err
	}
	defer p.hashSlots.Release(1)
	return argon2.IDKey(norm.NFC.Bytes([]byte(password)), salt, argon2PassCount, argon2MemoryKiB, 1, passwordKeyBytes), nil
}

// HashPassword returns a value for ShareLink.PasswordHash.
func (p *LinkPasswords) HashPassword(ctx context.Context, password string) ([]byte, error) {
	salt := make([]byte, passwordSaltBytes)
	rand.Read(salt)
	key, err := p.deriveKey(ctx, password, salt)
	return append(salt, key...), err
}

// VerifyPassword returns nil if password is that of link, which has one. Only wrong passwords count toward the rate limit.
func (p *LinkPasswords) VerifyPassword(ctx context.Context, link *ShareLink, password string, now time.Time) error {
	attempts := &linkAttempts{semaphore.NewWeighted(1), rate.NewLimiter(rate.Every(attemptInterval), maxFailedAttempts)}
	if existing, exists, _ := p.attempts.PeekOrAdd(link.Id, attempts); exists {
		attempts = existing
	}
	if err := acquireSlot(ctx, attempts.slot); err != nil {
		return err
	}
	defer attempts.slot.Release(1)
	if attempts.failures.TokensAt(now) < 1 {
		return errTooManyAttempts
	}
	key, err := p.deriveKey(ctx, password, link.PasswordHash[:passwordSaltBytes])
	if err == nil && subtle.ConstantTimeCompare(key, link.PasswordHash[passwordSaltBytes:]) != 1 {
		attempts.failures.AllowN(now, 1)
		return errWrongPassword
	}
	return err
}

// bindTokenHash returns ShareLink.TokenHash. That of a link with a password or for uploads covers those fields,
// so a release that does not know them, or a record that has lost them, matches no token.
func bindTokenHash(tokenHash [sha256.Size]byte, link *ShareLink) []byte {
	if len(link.PasswordHash) > 0 || link.UploadLimitBytes != 0 {
		tokenHash = sha256.Sum256(fmt.Appendf(nil, "restricted link %x %x %d", tokenHash, link.PasswordHash, link.UploadLimitBytes))
	}
	return tokenHash[:]
}
