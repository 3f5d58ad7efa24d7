package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestCachedEditorIsValidOnlyWhileTheFeedProvesIt(t *testing.T) {
	key, startTime := editorKey{namespace: 7, user: "eric"}, time.Now()
	type delivery struct {
		batch shard.FeedBatch
		delay time.Duration
	}
	confirmed := shard.FeedBatch{IsConfirmed: true}
	for name, test := range map[string]struct {
		deliveries []delivery
		age        time.Duration
		isValid    bool
	}{
		"confirmed":          {[]delivery{{confirmed, 2 * time.Second}, {confirmed, 4 * time.Second}}, 6 * time.Second, true},
		"another namespace":  {[]delivery{{shard.FeedBatch{Removals: []shard.Removal{{Namespace: 8, User: "eric"}}}, 0}}, 0, true},
		"demoted":            {[]delivery{{shard.FeedBatch{Removals: []shard.Removal{{Namespace: 7, User: "eric", RemainsViewer: true}}}, 0}}, 0, false},
		"reset":              {[]delivery{{shard.FeedBatch{IsReset: true, IsConfirmed: true}, 0}}, 0, false},
		"unconfirmed":        {[]delivery{{shard.FeedBatch{}, maxFeedAge}}, maxFeedAge, false},
		"confirmed too late": {[]delivery{{confirmed, maxFeedAge}}, maxFeedAge, false},
	} {
		cache := newEditorCache()
		cache.applyFeedBatch(0, &confirmed, startTime)
		version, _ := cache.getVersion(0, key.namespace, startTime)
		for _, delivered := range test.deliveries {
			cache.applyFeedBatch(0, &delivered.batch, startTime.Add(delivered.delay))
		}
		cache.entries.Add(key, version) // The reply to the read arrives after the batches.
		assert.Equal(t, test.isValid, cache.hasEditor(0, key, startTime.Add(test.age)), name)
	}
}
