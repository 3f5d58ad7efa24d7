package inject

import (
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// IsAwaitingAlarm reports whether no alarm has named a node of some active fault.
func (i *Injector) IsAwaitingAlarm() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.ContainsFunc(i.active, func(fault *Fault) bool { return i.events[fault.eventIndex].AlarmAfterSeconds == nil })
}

// RecordAlarms notes, for each active fault, the first alarm that starts with the ID of one of its nodes.
func (i *Injector) RecordAlarms(alarms []api.Alarm) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, fault := range i.active {
		event := &i.events[fault.eventIndex]
		for _, alarm := range alarms {
			subject, _, _ := strings.Cut(alarm.Message, " ")
			if event.AlarmAfterSeconds == nil && slices.Contains(event.Nodes, strings.TrimRight(subject, ":,")) {
				event.Alarm, event.AlarmAfterSeconds = alarm.Message, new(time.Since(i.Origin).Seconds()-event.AtSeconds)
			}
		}
	}
}
