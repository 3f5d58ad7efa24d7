package nameindex

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// memorySource is a Source whose scans of names end early once err is set.
type memorySource struct {
	names   map[uint64]string
	journal [][]Assignment
	// assignedIDs is sorted.
	assignedIDs []uint64
	matches     []uint64
	cost        int
	err         error
}

func (s *memorySource) assignName(fileID uint64, name string) {
	if index, isAssigned := slices.BinarySearch(s.assignedIDs, fileID); !isAssigned {
		s.assignedIDs = slices.Insert(s.assignedIDs, index, fileID)
	}
	s.names[fileID], s.journal = name, append(s.journal, []Assignment{{fileID, name}})
}

func (s *memorySource) clone() *memorySource {
	return &memorySource{names: maps.Clone(s.names), journal: slices.Clip(s.journal), assignedIDs: slices.Clone(s.assignedIDs)}
}

func (s *memorySource) GetSeq() uint64 { return uint64(len(s.journal)) }
func (s *memorySource) GetCost() int   { return s.cost }
func (s *memorySource) Err() error     { return s.err }

func (s *memorySource) FindEndID(endID uint64) uint64 {
	if index, _ := slices.BinarySearch(s.assignedIDs, endID); index > 0 {
		return s.assignedIDs[index-1] + 1
	}
	return 0
}

// Each record costs recordCost, so that a small namespace takes several steps.
const recordCost = 100

func (s *memorySource) ScanNames(firstID, endID uint64) iter.Seq2[uint64, string] {
	return func(yield func(uint64, string) bool) {
		for _, fileID := range s.assignedIDs {
			if name, exists := s.names[fileID]; exists && firstID <= fileID && fileID < endID {
				if s.cost += recordCost; s.err != nil || !yield(fileID, name) {
					return
				}
			}
		}
	}
}

func (s *memorySource) ScanAssignments(afterSeq uint64) iter.Seq2[uint64, []Assignment] {
	return func(yield func(uint64, []Assignment) bool) {
		for seq := afterSeq; seq < s.GetSeq() && yield(seq+1, s.journal[seq]); seq++ {
			s.cost += recordCost
		}
	}
}

func (s *memorySource) AddMatch(fileID uint64, pattern Pattern) bool {
	isMatch := pattern.MatchesName(s.names[fileID])
	if isMatch {
		s.matches = append(s.matches, fileID)
	}
	return isMatch
}

func searchAll(t *testing.T, cache *Cache, key Key, source *memorySource, query string, limit int) []uint64 {
	pattern, err := ParsePattern(query)
	require.NoError(t, err)
	source.matches = nil
	for endID := uint64(StartID); endID > 0; {
		previousCount := len(source.matches)
		source.cost = 0
		endID = cache.Search(key, source, pattern, endID, limit)
		require.LessOrEqual(t, len(source.matches)-previousCount, limit)
		require.LessOrEqual(t, cache.GetSize(), cache.capacityBytes)
	}
	return source.matches
}

func TestSearchMatchesLinearScan(t *testing.T) {
	for _, capacityBytes := range []int64{0, 20_000, 1 << 20} {
		t.Run(fmt.Sprint("capacity=", capacityBytes), func(t *testing.T) {
			t.Parallel()
			random, cache := rand.New(rand.NewPCG(uint64(capacityBytes), 0)), NewCache(capacityBytes)
			sources := []*memorySource{{names: map[uint64]string{}}, {names: map[uint64]string{}}}
			for range 40 {
				namespace := random.IntN(len(sources))
				source := sources[namespace]
				for range []int{1, 10, 500}[random.IntN(3)] {
					fileID := source.FindEndID(StartID) + []uint64{0, 0, 0, 20}[random.IntN(4)]
					if random.IntN(1000) == 0 {
						fileID += 1 << 40
					} else if len(source.assignedIDs) > 0 && random.IntN(2) == 0 {
						fileID = source.assignedIDs[random.IntN(len(source.assignedIDs))]
					}
					if source.assignName(fileID, fmt.Sprintf("a%03d_c%03d.mov", random.IntN(30), random.IntN(1000))); random.IntN(8) == 0 {
						delete(source.names, fileID)
					}
				}
				if random.IntN(3) == 0 {
					refreshAll(cache, Key{Namespace: uint64(namespace)}, source)
				}
				words := []string{fmt.Sprintf("a%03d", random.IntN(30)), fmt.Sprint(random.IntN(100))}[:1+random.IntN(2)]
				var expectedIDs []uint64
				for _, fileID := range slices.Backward(source.assignedIDs) {
					if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(source.names[fileID], word) }) {
						expectedIDs = append(expectedIDs, fileID)
					}
				}
				require.Equal(t, expectedIDs, searchAll(t, cache, Key{Namespace: uint64(namespace)}, source, strings.Join(words, " "), 10+random.IntN(50)))
			}
		})
	}
}

func TestIndexExcludesOtherSnapshots(t *testing.T) {
	earlier := &memorySource{names: map[uint64]string{}}
	earlier.assignName(1, "draft")
	earlier.assignName(segmentLength, "newest")
	later := earlier.clone()
	later.assignName(1, "final")

	t.Run("an earlier snapshot", func(t *testing.T) {
		cache := NewCache(1 << 20)
		pattern, err := ParsePattern("newest")
		require.NoError(t, err)
		cache.Search(Key{}, later.clone(), pattern, StartID, 1) // It reads only the last segment.
		require.Equal(t, []uint64{1}, searchAll(t, cache, Key{}, earlier, "draft", 10))
		require.Equal(t, []uint64{1}, searchAll(t, cache, Key{}, later, "final", 10))
	})
	t.Run("a failed read", func(t *testing.T) {
		cache, failing := NewCache(1<<20), later.clone()
		failing.err = errors.New("injected storage error")
		searchAll(t, cache, Key{}, failing, "final", 10)
		require.Equal(t, []uint64{1}, searchAll(t, cache, Key{}, later, "final", 10))
	})
	t.Run("another history", func(t *testing.T) {
		cache, restored := NewCache(1<<20), earlier.clone()
		restored.assignName(1, "restored")
		searchAll(t, cache, Key{HistoryID: "first"}, later, "final", 10)
		require.Equal(t, []uint64{1}, searchAll(t, cache, Key{HistoryID: "second"}, restored, "restored", 10))
	})
}

func TestCachedSearchReadsNoNames(t *testing.T) {
	cache, source := NewCache(1<<20), &memorySource{names: map[uint64]string{}}
	source.assignName(1, "draft")
	searchAll(t, cache, Key{}, source, "draft", 10)
	require.Positive(t, source.cost)
	require.Equal(t, []uint64{1}, searchAll(t, cache, Key{}, source, "raf", 10))
	require.Zero(t, source.cost)
}

func refreshAll(cache *Cache, key Key, source *memorySource) (isLarge bool) {
	for endID := uint64(StartID); endID > 0; {
		source.cost = 0
		endID, isLarge = cache.Refresh(key, source, endID)
	}
	return isLarge
}

func TestRefreshLeavesNoWorkForASearch(t *testing.T) {
	cache, source := NewCache(1<<20), &memorySource{names: map[uint64]string{}}
	source.assignName(1, "draft")
	require.False(t, refreshAll(cache, Key{}, source))
	require.Zero(t, cache.GetSize(), "a namespace that was never searched has an index")
	searchAll(t, cache, Key{}, source, "draft", 10)
	require.False(t, refreshAll(cache, Key{}, source))

	for fileID := uint64(2); fileID < minLargeSegmentCount*segmentLength; fileID += 100 {
		source.assignName(fileID, "frame")
	}
	source.assignName(1, "final")
	require.True(t, refreshAll(cache, Key{}, source))
	require.Equal(t, []uint64{1}, searchAll(t, cache, Key{}, source, "final", 10))
	require.Zero(t, source.cost)
}

func TestPatternMatchesName(t *testing.T) {
	for _, testCase := range []struct {
		query, name string
		isMatch     bool
	}{
		{"c003", "A001_C003_0412.mov", true},
		{" MOV\u3000a001 ", "A001_C003_0412.mov", true},
		{"a001*.mov", "A001_C003_0412.mov", true},
		{"a001 c004", "A001_C003_0412.mov", false},
		{"caf\u00e9", "CAFE\u0301.psd", true},
		{"cafe", "Caf\u00e9.psd", true},
		{"STRASSE", "Straße.jpg", true},
		{"lodz", "Łódź.jpg", true},
		{"aero", "ÆRØ.jpg", true},
		{"da nang", "Đà Nẵng.jpg", true},
		{"isik", "Işık.jpg", true},
		{"director’s", "Director's cut.mov", true},
		{"director's", "Director’s cut.mov", true},
		{"2026-27", "2026–27.xlsx", true},
		{`"final poster"`, "Poster v3 FINAL.psd", true},
		{"“final poster”", "Poster v3 FINAL.psd", true},
		{"istanbul", "İSTANBUL.jpg", true},
		{"οδος", "ΟΔΌΣΗΜΟ", true},
		{"\uab70", "\u13a0", true},
		{"img1", "ＩＭＧ１.png", true},
		{"ガイド", "ｶﾞｲﾄﾞ.pdf", true},
		{"カイ", "カ\u3099イド.pdf", false},
		{"한글", "\u1112\u1161\u11ab\u1100\u1173\u11af.txt", true},
	} {
		pattern, err := ParsePattern(testCase.query)
		require.NoError(t, err)
		assert.Equal(t, testCase.isMatch, pattern.MatchesName(testCase.name), "%+v", testCase)
	}
}

func TestInvalidQueriesAreRefused(t *testing.T) {
	for _, query := range []string{"", " * ", "\u0301", "a/b", "a\x00", "\xff", strings.Repeat("a", api.MaxSearchQueryBytes+1)} {
		_, err := ParsePattern(query)
		assert.Equal(t, api.CodeInvalidRequest, api.GetCode(err), "query %q", query)
	}
}

func FuzzNameFindsItself(f *testing.F) {
	for _, name := range []string{"A001_C003.mov", "Cafe\u0301 ǅ ﬁ", "ｶﾞ * ᾳ"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if _, err := ParsePattern(name); err == nil {
			source := &memorySource{names: map[uint64]string{}}
			source.assignName(70, name)
			require.Equal(t, []uint64{70}, searchAll(t, NewCache(1<<20), Key{}, source, name, 10))
		}
	})
}
