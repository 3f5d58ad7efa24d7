package masschange

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testHeader = "\x89PNG\r\n\x1a\n"

type rewriteFunc func(random *rand.Rand, previous []byte) []byte

func generateRandomBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// newCipher replaces stripeBytes of every periodBytes after offset, and appends footerBytes.
func newCipher(offset, stripeBytes, periodBytes, footerBytes int) rewriteFunc {
	return func(random *rand.Rand, previous []byte) []byte {
		data := slices.Clone(previous)
		for start := offset; start < len(data); start += periodBytes {
			copy(data[start:], generateRandomBytes(random, stripeBytes))
		}
		return append(data, generateRandomBytes(random, footerBytes)...)
	}
}

// rewriteUntilAlarm returns how many of 200 files pass before the alarm, and how many were read.
func rewriteUntilAlarm(seed uint64, generate, rewrite rewriteFunc) (passedCount, readCount int) {
	random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
	var monitor Monitor
	var alarm Alarm
	for ; passedCount < 200; passedCount++ {
		previous := generate(random, nil)
		current, name := rewrite(random, previous), fmt.Sprintf("%d.png", passedCount)
		monitor.ExamineRewrite(Rewrite{name, name, int64(len(current)), int64(len(previous)), func() (Sample, bool) {
			readCount++
			return Sample{previous, current, previous[:SampleHeaderBytes]}, true
		}}, now)
		if monitor.UpdateAlarm(&alarm, false, now); alarm.IsAlarmed() {
			break
		}
	}
	return passedCount, readCount
}

func generateCompressedFrame(random *rand.Rand, _ []byte) []byte {
	return append([]byte(testHeader), generateRandomBytes(random, 8000+random.IntN(200))...)
}

func generateBlackFrame(*rand.Rand, []byte) []byte {
	return append([]byte(testHeader), make([]byte, 128<<10)...)
}

func TestEncryptionRaisesTheAlarm(t *testing.T) {
	for name, cipher := range map[string]rewriteFunc{
		"whole file": newCipher(0, 128<<10, 1<<20, 256), "after the header": newCipher(64, 128<<10, 1<<20, 0),
		"one range": newCipher(4096, 1024, 1<<20, 134), "stripes": newCipher(16, 16, 32, 512),
	} {
		for seed := range uint64(5) {
			for _, generate := range []rewriteFunc{generateCompressedFrame, generateBlackFrame} {
				passedCount, _ := rewriteUntilAlarm(seed, generate, cipher)
				require.Equal(t, UnexaminedCount+AlarmCount-1, passedCount, "%s, seed %d", name, seed)
			}
		}
	}
}

func TestOrdinaryRewritesRaiseNoAlarmAndAreRarelyRead(t *testing.T) {
	generateBlob := func(random *rand.Rand, _ []byte) []byte { return generateRandomBytes(random, 4096) }
	for name, pair := range map[string][2]rewriteFunc{
		"compressed render": {generateCompressedFrame, generateCompressedFrame},
		"uncompressed render": {generateBlackFrame, func(_ *rand.Rand, previous []byte) []byte {
			return append([]byte(testHeader), bytes.Repeat([]byte("grey"), (len(previous)-len(testHeader))/4)...)
		}},
		"longer header": {generateCompressedFrame, func(_ *rand.Rand, previous []byte) []byte {
			return slices.Insert(slices.Clone(previous), len(testHeader), []byte("copyright")...)
		}},
		"checksum in the header": {generateCompressedFrame, newCipher(32, 16, 1<<20, 0)},
		"data without a format":  {generateBlob, generateBlob},
	} {
		for seed := range uint64(3) {
			passedCount, readCount := rewriteUntilAlarm(seed, pair[0], pair[1])
			require.Equal(t, 200, passedCount, "%s, seed %d", name, seed)
			require.Less(t, readCount, 10, "%s, seed %d", name, seed)
		}
	}
}

func TestAlarmEndsOnlyWithoutAHold(t *testing.T) {
	var monitor Monitor
	alarm, laterTime := Alarm{AlarmTime: 1}, time.Unix(1, 0).Add(2*Window)
	monitor.UpdateAlarm(&alarm, true, laterTime)
	require.True(t, alarm.IsAlarmed())
	monitor.UpdateAlarm(&alarm, false, laterTime)
	require.False(t, alarm.IsAlarmed())
}
