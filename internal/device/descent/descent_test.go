package descent

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

var (
	smallBlocks = block.Chunking{Chunker: block.Fixed, BlockSize: 1024}
	largeBlocks = block.Chunking{Chunker: block.Fixed, BlockSize: 4 << 20}
)

func compareData(t testing.TB, chunking block.Chunking, previous, revision, save []byte) Verdict {
	var versions []Version
	for _, data := range [][]byte{previous, revision, save} {
		version, err := NewVersion(data, chunking)
		require.NoError(t, err)
		versions = append(versions, version)
	}
	result, err := CompareVersions(versions[0], versions[1], versions[2])
	require.NoError(t, err)
	return result.Verdict
}

func encodeGzip(data []byte) []byte {
	var output bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&output, gzip.BestSpeed)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return output.Bytes()
}

func encodeZipMember(name string, data []byte) []byte {
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	member, _ := writer.Create(name)
	_, _ = member.Write(data)
	_ = writer.Close()
	return output.Bytes()
}

var encoders = map[string]func([]byte) []byte{
	"plain": func(data []byte) []byte { return data },
	"gzip":  encodeGzip,
	"zip":   func(data []byte) []byte { return encodeZipMember("content.xml", data) },
}

// clip is a record of a project. Most of its text is the same in each record, so isMuted changes no set of windows.
type clip struct {
	id, start uint64
	isMuted   bool
}

func encodeProject(saveCount int, clips []clip) []byte {
	output := fmt.Appendf(nil, "<project saves=\"%d\" application=\"an editor that counts its saves\">\n", saveCount)
	for _, current := range clips {
		output = fmt.Appendf(output, "<clip id=\"%016x\" start=\"%d\"><audio channels=\"stereo\" layout=\"default\" muted=\"%t\" gain=\"0.0\" balance=\"0.0\" solo=\"false\"/></clip>\n",
			current.id, current.start, current.isMuted)
	}
	return output
}

func createClips(random *rand.Rand, count int) (clips []clip) {
	for index := range count {
		clips = append(clips, clip{random.Uint64(), random.Uint64N(1e6), index%2 == 0})
	}
	return clips
}

// editClips makes one change within clips[index:index+4].
func editClips(random *rand.Rand, clips []clip, index int) []clip {
	clips = slices.Clone(clips)
	switch random.IntN(6) {
	case 0:
		clips[index].isMuted = !clips[index].isMuted
	case 1:
		clips[index].start++
	case 2:
		clips[index], clips[index+3] = clips[index+3], clips[index]
	case 3:
		return slices.Delete(clips, index, index+1+random.IntN(3))
	case 4:
		return slices.Insert(clips, index, clips[index+2])
	default:
		return slices.Insert(clips, index, createClips(random, 1+random.IntN(3))...)
	}
	return clips
}

func runSeeds(t *testing.T, run func(t *testing.T, random *rand.Rand, compare func(previous, revision, save []byte) Verdict)) {
	for name, encode := range encoders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(120) {
				chunking := []block.Chunking{smallBlocks, largeBlocks, {Chunker: block.ContentDefined, BlockSize: 1024}}[seed%3]
				run(t, rand.New(rand.NewPCG(seed, 0)), func(previous, revision, save []byte) Verdict {
					return compareData(t, chunking, encode(previous), encode(revision), encode(save))
				})
				require.False(t, t.Failed(), "seed %d", seed)
			}
		})
	}
}

func TestStaleSaveNeverContainsTheChange(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, compare func(previous, revision, save []byte) Verdict) {
		// One in ten projects is long enough for sampling. Both sides increment the counter, which is a change that they share.
		clips := createClips(random, 10+2000*(random.IntN(10)/9))
		revised, saved := editClips(random, clips, random.IntN(6)), editClips(random, clips, random.IntN(6))
		if !slices.Equal(revised, saved) && compare(encodeProject(1, clips), encodeProject(2, revised), encodeProject(2, saved)) == Contains {
			t.Errorf("the revision %v is taken for a part of the save %v", revised[:7], saved[:7])
		}
	})
}

func TestEditElsewhereContainsTheChange(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand, compare func(previous, revision, save []byte) Verdict) {
		clips := createClips(random, 60)
		revisedIndex, savedIndex := random.IntN(10), 40+random.IntN(10)
		if random.IntN(2) == 0 {
			revisedIndex, savedIndex = savedIndex, revisedIndex
		}
		revised := editClips(random, clips, revisedIndex)
		saved := slices.Clone(revised)
		saved[savedIndex].id ^= 1 << 32
		if verdict := compare(encodeProject(1, clips), encodeProject(1, revised), encodeProject(1, saved)); verdict != Contains {
			t.Errorf("the verdict is %d", verdict)
		}
	})
}

func TestVerdictsOfSingleCases(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	paragraphs := map[rune]string{}
	for _, name := range "abcdefxyz" {
		paragraphs[name] = fmt.Sprintf("%c%x%x%x%x%[1]c", name, random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
	}
	expand := func(names string) (data []byte) {
		for _, name := range names {
			data = append(data, paragraphs[name]...)
		}
		return data
	}
	for versions, expected := range map[string]Verdict{
		"abcd axcd axcy":         Contains,
		"abcd acd acy":           Contains,
		"abc abcx abcxy":         Contains,
		"abc abcx ybcxz":         Contains,
		"abcd abc ybc":           Contains,
		"abc abc xyz":            Contains,
		" abc abcd":              Contains,
		" abc abd":               Overlaps,
		"abcd axcd aycd":         Overlaps,
		"abcd ab abx":            Overlaps, // An append and a stale save leave the same bytes.
		"abcd  x":                Overlaps,
		"abcd axcd abcy":         Reverts,
		"abcd ab abcx":           Reverts,
		"abcdef xbcdyf xbcdef":   Lacks, // Both have changed the start.
		"abcdef xbcd xbcdef":     Lacks, // The save starts with the revision, which has also removed the end.
		"abcdef acdef acdebf":    Lacks, // The save has moved what the revision removed.
		"abcdef adbcef abcdefx":  Reverts,
		"abcdef axcdyf axcdef":   Lacks,
		"abcdef abcbdef abcdefx": Reverts,
	} {
		parts := strings.Split(versions, " ")
		require.Equal(t, expected, compareData(t, largeBlocks, expand(parts[0]), expand(parts[1]), expand(parts[2])), versions)
	}
}

func TestRenamedZipMemberIsAChange(t *testing.T) {
	text := encodeProject(1, createClips(rand.New(rand.NewPCG(1, 0)), 5))
	require.NotEqual(t, Contains, compareData(t, largeBlocks, encodeZipMember("a", text), encodeZipMember("b", text), encodeZipMember("a", append(text, 'x'))))
}

func TestZipBytesOutsideTheMembersAreCompared(t *testing.T) {
	clips := createClips(rand.New(rand.NewPCG(1, 0)), 20)
	for _, isTrailer := range []bool{false, true} {
		encode := func(metadata string, clips []clip) []byte {
			var output bytes.Buffer
			writer, header := zip.NewWriter(&output), &zip.FileHeader{Name: "content.xml", Method: zip.Deflate}
			if !isTrailer {
				header.Extra, metadata = append([]byte{0x7a, 0x7a, byte(len(metadata)), 0}, metadata...), ""
			}
			member, _ := writer.CreateHeader(header)
			_, _ = member.Write(encodeProject(1, clips))
			require.NoError(t, writer.Close())
			return append(output.Bytes(), metadata...)
		}
		require.NotEqual(t, Contains, compareData(t, largeBlocks, encode("draft", clips), encode("approved", clips), encode("draft", clips[:15])))
	}
}

// syntheticFile has one block of 4 MiB for each of seeds, which it generates on demand.
type syntheticFile struct {
	seeds    []uint64
	readSize *int64
}

func (f syntheticFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*f.readSize += int64(len(buffer))
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], f.seeds[offset>>22]<<22|uint64(offset)%(4<<20))
	return rand.NewChaCha8(seed).Read(buffer)
}

func TestLargeFilesAreReadOnlyWhereTheyDiffer(t *testing.T) {
	rewrite := func(seeds []uint64, start, end int) []uint64 {
		seeds = slices.Clone(seeds)
		for index := start; index < end; index++ {
			seeds[index] += uint64(10_000*end + index + 1)
		}
		return seeds
	}
	previous := rewrite(make([]uint64, 2000), 0, 2000)
	for name, current := range map[string]struct {
		revision, save []uint64
		expected       Verdict
		maxReadSize    int64
	}{
		"turn":             {rewrite(previous, 5, 6), rewrite(rewrite(previous, 5, 6), 900, 901), Contains, 24 << 20},
		"stale":            {rewrite(previous, 5, 6), rewrite(previous, 900, 901), Reverts, 24 << 20},
		"long turn":        {rewrite(previous, 5, 500), rewrite(rewrite(previous, 5, 500), 900, 1500), Contains, 0},
		"long stale save":  {rewrite(previous, 5, 500), rewrite(previous, 900, 1500), Reverts, 0},
		"repeated renders": {rewrite(previous, 1, 1998), rewrite(previous, 0, 1999), Overlaps, 0},
	} {
		var readSize int64
		describe := func(seeds []uint64) Version {
			version := Version{Source: syntheticFile{seeds, &readSize}}
			for _, seed := range seeds {
				version.Blocks = append(version.Blocks, block.Ref{Hash: block.Sum(binary.BigEndian.AppendUint64(nil, seed)), Size: 4 << 20})
			}
			return version
		}
		result, err := CompareVersions(describe(previous), describe(current.revision), describe(current.save))
		require.NoError(t, err, name)
		require.Equal(t, current.expected, result.Verdict, name)
		require.LessOrEqual(t, readSize, current.maxReadSize, name)
	}
}

func TestDecompressionIsBounded(t *testing.T) {
	stream := encodeGzip(make([]byte, 16<<20))
	createBomb := func(text string) []byte { return append(bytes.Repeat(stream, 200), encodeGzip([]byte(text))...) } // 3 GiB that declare a few bytes.
	previous, revision, save := createBomb("previous"), createBomb("revision"), createBomb("save")
	version, err := NewVersion(previous, largeBlocks)
	require.NoError(t, err)
	opened, err := openContainer(version)
	require.NoError(t, err)
	require.ErrorIs(t, opened.decode(io.Discard), ErrTooLarge)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NotEqual(t, Contains, compareData(t, largeBlocks, previous, revision, save))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20))
}

type failingSource struct{}

func (failingSource) ReadAt([]byte, int64) (int, error) { return 0, iotest.ErrTimeout }

func TestFailedOrShortReadIsNoEvidence(t *testing.T) {
	for _, source := range []io.ReaderAt{failingSource{}, strings.NewReader("")} {
		previous, _ := NewVersion([]byte("previous"), smallBlocks)
		revision, _ := NewVersion([]byte("revision"), smallBlocks)
		save, _ := NewVersion([]byte("save"), smallBlocks)
		previous.Source, revision.Source = source, source
		result, err := CompareVersions(previous, revision, save)
		require.Error(t, err)
		require.NotEqual(t, Contains, result.Verdict)
	}
}

// FuzzCompareVersions checks that a revision contains its own change, and that its previous version does not.
func FuzzCompareVersions(f *testing.F) {
	clips := createClips(rand.New(rand.NewPCG(1, 0)), 4)
	for _, encode := range encoders {
		f.Add(encode(encodeProject(1, clips)), encode(encodeProject(2, clips[1:])), encode(encodeProject(2, clips[:3])))
	}
	f.Fuzz(func(t *testing.T, previous, revision, save []byte) {
		compareData(t, smallBlocks, previous, revision, save)
		require.Equal(t, Contains, compareData(t, smallBlocks, previous, revision, revision))
		isContainer := bytes.HasPrefix(previous, gzipSignature) || bytes.HasPrefix(previous, zipSignature) // It may differ only in its encoding.
		if !isContainer && !bytes.Equal(previous, revision) {
			require.NotEqual(t, Contains, compareData(t, smallBlocks, previous, revision, previous))
		}
	})
}
