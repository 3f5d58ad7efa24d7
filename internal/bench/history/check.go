package history

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

type checker struct {
	*History
	// authors holds the commit that produced each journal entry, or nil.
	authors        []*Commit
	unknownCommits []*Commit
	violations     []Violation
}

func (c *checker) addViolation(promise Promise, format string, arguments ...any) {
	c.violations = append(c.violations, NewViolation(promise, format, arguments...))
}

// Check returns the violations of P3 to P6 that h shows.
func (h *History) Check() []Violation {
	c := &checker{History: h, authors: make([]*Commit, len(h.Journal))}
	c.unknownCommits = slices.DeleteFunc(slices.Clone(h.Commits), func(commit *Commit) bool { return commit.Outcome != Unknown })
	c.matchAcknowledgedCommits()
	c.replayJournal()
	c.checkRealTimeOrder()
	if len(c.violations) == 0 {
		c.checkLinearizability()
	}
	return c.violations
}

func (o *Operation) matchesChange(change api.Change) bool {
	isRemoval := o.Op == api.ChangeDelete || o.Op == api.ChangePurge
	return change.Op == o.Op &&
		(o.FileID == 0 || change.FileID == o.FileID) &&
		(o.Path == "" || change.Path == o.Path) &&
		(isRemoval || change.ContentID == o.ContentID) &&
		(o.ModifiedUnixNano == 0 || change.ModifiedTime.UnixNano() == o.ModifiedUnixNano)
}

func (c *Commit) matchesEntry(entry *api.JournalEntry) bool {
	return entry.Device == c.Device && slices.EqualFunc(c.Operations, entry.Changes,
		func(operation Operation, change api.Change) bool { return operation.matchesChange(change) })
}

// DescribeEntry returns a one-line summary of entry for a violation detail.
func DescribeEntry(entry *api.JournalEntry) string {
	var text strings.Builder
	fmt.Fprintf(&text, "{seq %d by device %s:", entry.Seq, entry.Device)
	for _, change := range entry.Changes[:min(len(entry.Changes), 3)] {
		fmt.Fprintf(&text, " %s %s (file %d)", change.Op, change.Path, change.FileID)
	}
	return text.String() + "}"
}

func (c *checker) matchAcknowledgedCommits() {
	for _, commit := range c.Commits {
		switch index := int(commit.Seq) - 1; {
		case commit.Outcome != Acknowledged:
		case index < 0 || index >= len(c.Journal):
			c.addViolation(DurableCommit, "seq %d was acknowledged at %v, but the journal ends at %d",
				commit.Seq, commit.End, len(c.Journal))
		case c.authors[index] != nil || !commit.matchesEntry(c.Journal[index]):
			c.addViolation(DurableCommit, "seq %d was acknowledged to device %s at %v for %+v, but the journal holds %s",
				commit.Seq, commit.Device, commit.End, commit.Operations[0], DescribeEntry(c.Journal[index]))
		default:
			c.authors[index] = commit
		}
	}
}

// matchUnknownCommit finds the author of an entry among the commits with an
// unknown outcome, each of which explains at most one entry. Two deletes of one
// file by one device look alike in the journal, so a current base is preferred.
func (c *checker) matchUnknownCommit(entry *api.JournalEntry, revisions map[api.FileID]api.Seq) *Commit {
	match := -1
	for index, commit := range c.unknownCommits {
		if commit.matchesEntry(entry) {
			match = index
			if !slices.ContainsFunc(commit.Operations, func(o Operation) bool { return o.Base != revisions[o.FileID] }) {
				break
			}
		}
	}
	if match < 0 {
		c.addViolation(RevisionRetention, "entry %s is a commit that was refused, applied twice or never sent", DescribeEntry(entry))
		return nil
	}
	author := c.unknownCommits[match]
	c.unknownCommits = slices.Delete(c.unknownCommits, match, match+1)
	return author
}

// getRevisionAfter returns the revision of a file after change, or 0 if it no longer exists.
func getRevisionAfter(seq api.Seq, change *api.Change) api.Seq {
	if change.Op == api.ChangeDelete || change.Op == api.ChangePurge {
		return 0
	}
	return seq
}

// replayJournal requires every entry to have an author whose base revisions were current.
func (c *checker) replayJournal() {
	revisions := map[api.FileID]api.Seq{}
	for index, entry := range c.Journal {
		if c.authors[index] == nil {
			c.authors[index] = c.matchUnknownCommit(entry, revisions)
		}
		for changeIndex := range entry.Changes {
			change := &entry.Changes[changeIndex]
			if author := c.authors[index]; author != nil && author.Operations[changeIndex].Base != revisions[change.FileID] {
				c.addViolation(BaseCheck, "seq %d applied %s to file %d with base revision %d, but the current revision was %d",
					entry.Seq, change.Op, change.FileID, author.Operations[changeIndex].Base, revisions[change.FileID])
			}
			revisions[change.FileID] = getRevisionAfter(entry.Seq, change)
		}
	}
}

// checkRealTimeOrder requires that no commit precedes one that was acknowledged before it started.
func (c *checker) checkRealTimeOrder() {
	latestIndex := -1 // The entry so far whose commit started last.
	for index, commit := range c.authors {
		switch {
		case commit == nil:
		case latestIndex < 0 || commit.Start > c.authors[latestIndex].Start:
			latestIndex = index
		case commit.Outcome == Acknowledged && commit.End < c.authors[latestIndex].Start:
			c.addViolation(TotalOrder, "seq %d was acknowledged at %v, before the commit of seq %d started at %v",
				commit.Seq, commit.End, latestIndex+1, c.authors[latestIndex].Start)
		}
	}
}

// AreEntriesEqual reports whether stored is the entry that was delivered,
// apart from tombstones of files for which isPurged returns true.
func AreEntriesEqual(delivered, stored *api.JournalEntry, isPurged func(api.FileID) bool) bool {
	return delivered.Seq == stored.Seq && delivered.User == stored.User && delivered.Device == stored.Device &&
		delivered.Time.Equal(stored.Time) &&
		slices.EqualFunc(delivered.Changes, stored.Changes, func(expected, actual api.Change) bool {
			if actual.Op == api.ChangePurge && actual.FileID == expected.FileID && isPurged(actual.FileID) {
				return true
			}
			expected.ModifiedTime, actual.ModifiedTime = expected.ModifiedTime.UTC(), actual.ModifiedTime.UTC()
			return reflect.DeepEqual(&expected, &actual)
		})
}
