// Package usage measures the CPU time and memory of local processes, by role, from /proc.
package usage

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

const (
	sampleInterval = 500 * time.Millisecond
	ticksPerSecond = 100
)

type meter struct {
	filesystem procfs.FS
	// first is missing for a process that started after the measurement did.
	first, last map[int]procfs.ProcStat
	roleByPID   map[int]string
	roles       map[string]report.RoleUsage
}

// Measure samples the processes that listProcesses maps to roles until ctx
// ends. A process that dies counts up to its last sample. unrelatedCores is the
// machine's remaining CPU use. Without /proc the result is empty.
func Measure(ctx context.Context, listProcesses func() map[int]string) (roles map[string]report.RoleUsage, unrelatedCores float64) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, 0
	}
	m := &meter{
		filesystem: filesystem, first: map[int]procfs.ProcStat{}, last: map[int]procfs.ProcStat{},
		roleByPID: map[int]string{}, roles: map[string]report.RoleUsage{},
	}
	start, initialBusySeconds := time.Now(), m.readBusySeconds()
	m.sampleProcesses(listProcesses(), m.first)
	for ctx.Err() == nil {
		_ = wait.Sleep(ctx, sampleInterval)
		m.sampleProcesses(listProcesses(), m.last)
	}
	seconds := time.Since(start).Seconds()
	unrelatedCores = (m.readBusySeconds() - initialBusySeconds) / seconds
	for pid, last := range m.last {
		first, total := m.first[pid], m.roles[m.roleByPID[pid]]
		cores := (last.CPUTime() - first.CPUTime()) / seconds
		total.Cores += cores
		total.SystemCores += float64(last.STime-first.STime) / ticksPerSecond / seconds
		m.roles[m.roleByPID[pid]], unrelatedCores = total, unrelatedCores-cores
	}
	return m.roles, max(unrelatedCores, 0)
}

func (m *meter) sampleProcesses(processes map[int]string, samples map[int]procfs.ProcStat) {
	residentBytes, processCounts := map[string]int{}, map[string]int{}
	for pid, role := range processes {
		process, err := m.filesystem.Proc(pid)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			samples[pid], m.roleByPID[pid] = stat, role
			residentBytes[role] += stat.ResidentMemory()
			processCounts[role]++
		}
	}
	for role, byteCount := range residentBytes {
		total := m.roles[role]
		total.PeakResidentMiB = max(total.PeakResidentMiB, float64(byteCount)/(1<<20))
		total.ProcessCount = max(total.ProcessCount, processCounts[role])
		m.roles[role] = total
	}
}

func (m *meter) readBusySeconds() float64 {
	stat, err := m.filesystem.Stat()
	if err != nil {
		return 0
	}
	cpu := stat.CPUTotal
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
}
