package journal_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// modelVersion is one content of a file. Its first revision saved it, and the others moved the file.
type modelVersion struct {
	blocks    block.List
	revisions []api.Seq
	time      time.Time
	isPurged  bool
}

type versionedFile struct {
	id         api.FileID
	directory  string
	isDeleted  bool
	conflictOf *versionedFile
	versions   []*modelVersion
	// markedSave is the revision that has an open mark on markedRevision, or 0.
	markedSave, markedRevision api.Seq
}

func (f *versionedFile) getLastVersion() *modelVersion { return f.versions[len(f.versions)-1] }

func (f *versionedFile) getRevision() api.Seq { return slices.Max(f.getLastVersion().revisions) }

// usageModel applies random operations to a fixture and to a naive model of versions, usage and the quota.
type usageModel struct {
	*fixture
	*rand.Rand
	files      []*versionedFile
	quotaBytes int64
	nameCount  int
	// These count the steps that the test exists for.
	purgedCount, refusedCount int
}

func (f *fixture) getAdministrator() shard.Scope {
	return shard.Scope{Namespace: f.owner.Namespace, User: "ada", Device: "ada-laptop", IsAdministrator: true}
}

func (m *usageModel) generateBlocks() (blocks block.List) {
	for range pickElement(m.Rand, 1, 1, 2, 3) {
		blocks = append(blocks, newBlocks(fmt.Sprint(m.IntN(40)), pickElement(m.Rand, 1, 1, 2, 2, 20, 40, 600))...)
	}
	return blocks
}

func (m *usageModel) generatePath(directory string) string {
	m.nameCount++
	return fmt.Sprint(directory, "/", m.nameCount)
}

func (m *usageModel) computeUsage(added block.List) (usage api.Usage) {
	isCurrent := map[block.Ref]bool{}
	for _, ref := range added {
		isCurrent[ref] = true
	}
	for _, file := range m.files {
		for _, version := range file.versions {
			for _, ref := range version.blocks {
				if !version.isPurged {
					isCurrent[ref] = isCurrent[ref] || version == file.getLastVersion() && !file.isDeleted
				}
			}
		}
		if !file.isDeleted {
			usage.FileCount++
		}
	}
	for ref, isCurrent := range isCurrent {
		if usage.TotalBytes += int64(ref.Size); isCurrent {
			usage.CurrentBytes += int64(ref.Size)
		}
	}
	usage.HistoricalBytes = usage.TotalBytes - usage.CurrentBytes
	return usage
}

// saveVersion reports whether the quota has accepted operation, which gives file the content blocks.
func (m *usageModel) saveVersion(file *versionedFile, operation api.Operation, blocks block.List) bool {
	before, after := m.computeUsage(nil).TotalBytes, m.computeUsage(blocks).TotalBytes
	result, err := m.tryCommit(m.owner, "", operation)
	if m.quotaBytes > 0 && after > before && after > m.quotaBytes {
		m.requireProblem(err, api.CodeQuotaExceeded)
		m.refusedCount++
		return false
	}
	require.NoError(m, err)
	if file.id == 0 {
		m.files = append(m.files, file)
	}
	file.id, file.isDeleted = result.Files[0].FileID, false
	file.versions = append(file.versions, &modelVersion{blocks: blocks, revisions: []api.Seq{result.Seq}, time: m.now})
	return true
}

func (m *usageModel) newPut(blocks block.List) api.Operation {
	if len(blocks) > block.PageLength || m.IntN(8) == 0 {
		return m.stagePages("", blocks)
	}
	return newPut("", 0, blocks)
}

func (m *usageModel) createFile(original *versionedFile) {
	blocks, file := m.generateBlocks(), &versionedFile{directory: pickElement(m.Rand, "a", "b"), conflictOf: original}
	operation := m.newPut(blocks)
	if operation.Path = m.generatePath(file.directory); original != nil {
		operation.ConflictOf = original.id
	}
	m.saveVersion(file, operation, blocks)
}

func (m *usageModel) overwriteFile(file *versionedFile) {
	blocks, base := m.generateBlocks(), file.getRevision()
	operation := m.newPut(blocks)
	if operation.FileID, operation.BaseRevision = file.id, base; file.markedSave == 0 && m.IntN(8) == 0 {
		operation.SupersededRevision = base
	}
	if m.saveVersion(file, operation, blocks) && operation.SupersededRevision != 0 {
		file.markedSave, file.markedRevision = file.getRevision(), base
	}
}

func (m *usageModel) restoreVersion(file *versionedFile) {
	source := pickElement(m.Rand, file.versions...)
	operation := api.Operation{Op: api.OpRestore, FileID: file.id, BaseRevision: file.getRevision(), SourceRevision: pickElement(m.Rand, source.revisions...)}
	if file.isDeleted {
		source = file.getLastVersion()
		operation.BaseRevision, operation.SourceRevision = 0, file.getRevision()
	}
	if source.isPurged {
		m.requireRefusal(api.CodePurged, operation)
	} else {
		require.True(m, m.saveVersion(file, operation, source.blocks))
	}
}

func (m *usageModel) changeFile(file *versionedFile) {
	operation, version := api.Operation{FileID: file.id, BaseRevision: file.getRevision()}, file.getLastVersion()
	switch choice := m.IntN(12); {
	case file.isDeleted || choice == 0:
		m.restoreVersion(file)
	case choice == 1:
		operation.Op, file.isDeleted, file.conflictOf = api.OpDelete, true, nil
		m.mustCommit(operation)
	case choice < 5:
		file.directory = pickElement(m.Rand, "a", "b")
		operation.Op, operation.Destination = api.OpMove, m.generatePath(file.directory)
		version.revisions = append(version.revisions, m.mustCommit(operation).Seq)
	case choice < 9 && file.markedSave != 0:
		operation.Op, operation.SupersededRevision, file.markedSave = api.OpResolve, file.markedRevision, 0
		m.mustCommit(operation)
	case choice < 9 && file.conflictOf != nil:
		operation.Op, file.conflictOf = api.OpResolve, nil
		version.revisions = append(version.revisions, m.mustCommit(operation).Seq)
	default:
		m.overwriteFile(file)
	}
}

func (m *usageModel) isPurgeable(file *versionedFile, index int, before time.Time) bool {
	version := file.versions[index]
	if version.isPurged || version == file.getLastVersion() || file.versions[index+1].time.After(before) || file.conflictOf != nil {
		return false
	}
	return !slices.ContainsFunc(m.files, func(other *versionedFile) bool {
		wasCurrentAtMark := version.revisions[0] < other.markedSave && other.markedSave <= file.versions[index+1].revisions[0]
		return other.conflictOf == file || wasCurrentAtMark || other == file && version.revisions[0] == other.markedSave
	})
}

// purgeSuperseded compares the plan with the model, and then asks for every revision, of which only the planned ones may be purged.
func (m *usageModel) purgeSuperseded() {
	before, directory := m.now.Add(-time.Duration(m.IntN(20))*time.Hour), pickElement(m.Rand, "", "a", "b")
	var expected, planned, requested, purged []api.Version
	for _, file := range m.files {
		for index, version := range file.versions {
			if directory != "" && directory != file.directory {
				continue
			}
			if m.isPurgeable(file, index, before) {
				expected, version.isPurged = append(expected, api.Version{FileID: file.id, Revision: version.revisions[0]}), true
			}
			for _, revision := range version.revisions {
				requested = append(requested, api.Version{FileID: file.id, Revision: revision})
			}
		}
	}
	for _, file := range m.collectPages(1+m.IntN(4), func(pagination shard.Pagination) (api.Listing, error) {
		return m.client.ListSuperseded(m.ctx, m.getAdministrator(), shard.Selector{Path: directory}, before, pagination)
	}) {
		planned = append(planned, api.Version{FileID: file.FileID, Revision: file.Revision})
	}
	require.Equal(m, expected, planned)
	m.Shuffle(len(requested), func(left, right int) { requested[left], requested[right] = requested[right], requested[left] })
	for versions := range slices.Chunk(requested, 1+m.IntN(api.MaxVersionsPerPurge)) {
		purged = append(purged, m.purgeVersions(before, versions...)...)
	}
	require.ElementsMatch(m, expected, purged)
	m.purgedCount += len(purged)
}

func (f *fixture) purgeVersions(before time.Time, versions ...api.Version) (purged []api.Version) {
	for hasMore := true; hasMore; {
		result, err := f.client.PurgeSuperseded(f.ctx, f.getAdministrator(), versions, before)
		require.NoError(f, err)
		purged, hasMore = append(purged, result.Purged...), result.HasMore
	}
	require.NoError(f, f.client.FinishPurges(f.ctx, 0))
	return purged
}

func (m *usageModel) purgeFile(index int) {
	_, err := m.client.PurgeByID(m.ctx, m.owner, "", m.files[index].id)
	require.NoError(m, err)
	require.NoError(m, m.client.FinishPurges(m.ctx, 0))
	m.files = slices.Delete(m.files, index, index+1)
}

func (f *fixture) setQuota(quotaBytes int64) {
	require.NoError(f, f.client.UpdateNamespace(f.ctx, f.getAdministrator(), api.UpdateNamespaceRequest{QuotaBytes: &quotaBytes}))
}

func (m *usageModel) applyRandomStep(stepIndex int) {
	m.now = m.now.Add(time.Hour)
	switch choice := m.IntN(30); {
	case len(m.files) < 3 || choice == 0:
		m.createFile(nil)
	case choice == 1:
		m.createFile(pickElement(m.Rand, m.files...))
	case choice < 5:
		m.purgeSuperseded()
	case choice == 5:
		m.purgeFile(m.IntN(len(m.files)))
	case choice == 6:
		m.stagePages("abandoned", m.generateBlocks())
	case choice == 7:
		require.NoError(m, m.client.ExpirePages(m.ctx, 0, m.now))
	case choice < 11 && stepIndex > 70:
		m.quotaBytes = pickElement(m.Rand, 0, 1+m.Int64N(m.computeUsage(nil).TotalBytes*2))
		m.setQuota(m.quotaBytes)
	case choice < 11 && stepIndex > 40: // One step of the count, between commits and purges.
		_, err := m.transport.Execute(m.ctx, 0, &journalpb.Command{
			Namespace: uint64(m.owner.Namespace), IsAdministrator: true, Action: &journalpb.Command_CountUsage{CountUsage: &journalpb.CountUsage{}},
		})
		require.NoError(m, err)
	default:
		m.changeFile(pickElement(m.Rand, m.files...))
	}
}

func (m *usageModel) requireUsageMatches() {
	expected := m.computeUsage(nil)
	expected.Namespace, expected.Name, expected.QuotaBytes = m.owner.Namespace, "project", m.quotaBytes
	actual, err := m.client.MeasureUsage(m.ctx, m.viewer)
	require.NoError(m, err)
	require.Equal(m, expected, actual)
	summary, err := m.client.GetSummary(m.ctx, m.viewer)
	require.NoError(m, err)
	if summary.StoredBytes != nil {
		require.Equal(m, expected.TotalBytes, *summary.StoredBytes)
	}
}

func (m *usageModel) requireVersionsMatch() {
	var keptBlocks block.List
	for _, file := range m.files {
		for _, version := range file.versions {
			for _, revision := range version.revisions {
				selector := shard.Selector{FileID: file.id, Seq: revision}
				described, err := m.client.StatFile(m.ctx, m.viewer, selector)
				require.NoError(m, err)
				require.Equal(m, version.blocks.ContentID(), described.ContentID)
				require.Equal(m, version.isPurged, described.IsContentPurged)
				if version.isPurged {
					_, _, err := m.client.OpenFile(m.ctx, m.viewer, selector)
					m.requireProblem(err, api.CodePurged)
				} else {
					require.True(m, slices.Equal(version.blocks, m.readBlocks(selector)), "content of %+v", selector)
					keptBlocks = append(keptBlocks, version.blocks...)
				}
			}
		}
	}
	require.NoError(m, m.client.ExpirePages(m.ctx, 0, m.now))
	require.Equal(m, newBlockSet(keptBlocks), m.listReferences())
}

func TestUsageQuotasAndSupersededPurgesMatchModel(t *testing.T) {
	var purgedCount, refusedCount int
	for seed := *firstSeed; seed < *firstSeed+*seedCount/8; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			m := &usageModel{fixture: newFixture(t), Rand: rand.New(rand.NewPCG(uint64(seed), 1))}
			m.mustCommit(api.Operation{Op: api.OpMkdir, Path: "a"}, api.Operation{Op: api.OpMkdir, Path: "b"})
			for stepIndex := range 140 {
				if m.applyRandomStep(stepIndex); stepIndex%10 == 9 {
					m.requireUsageMatches()
				}
			}
			m.requireVersionsMatch()
			purgedCount, refusedCount = purgedCount+m.purgedCount, refusedCount+m.refusedCount
		})
	}
	require.Positive(t, purgedCount)
	require.Positive(t, refusedCount)
}
