import {formatURL, sendRequest, sleep} from './api.js';

const MIN_REFRESH_INTERVAL_MS = 500;
const RECONNECT_DELAY_MS = 1000;
const POLL_INTERVAL_MS = 3000;
const HEARTBEAT_TIMEOUT_MS = 5000;
// Over HTTP/1.1, all tabs share six connections to a host, and each stream occupies one.
const MAX_HTTP1_STREAMS = 2;

/** Returns a function that schedules refresh. Calls never overlap, and a failed one is repeated. */
function throttleRefresh(refresh, signal) {
  let isRunning = false;
  let isPending = false;
  return async () => {
    isPending = true;
    if (isRunning) return;
    isRunning = true;
    while (isPending && !signal.aborted) {
      isPending = false;
      const startTime = performance.now();
      await refresh().catch((error) => { isPending ||= error.status === 0 || error.status >= 500; });
      await sleep(MIN_REFRESH_INTERVAL_MS + performance.now() - startTime);
    }
    isRunning = false;
  };
}

/** Resolves when the stream fails, misses its heartbeats or is aborted. */
function readStream(namespace, signal, onOpen, onEntries) {
  return new Promise((resolve) => {
    const source = new EventSource(formatURL('/v1/watch', {cursor: `${namespace.id}:${namespace.seq}:${namespace.history_id}`}));
    let timer;
    const closeStream = () => {
      clearTimeout(timer);
      signal.removeEventListener('abort', closeStream);
      source.close();
      resolve();
    };
    const resetTimer = () => {
      clearTimeout(timer);
      timer = setTimeout(closeStream, HEARTBEAT_TIMEOUT_MS);
    };
    resetTimer();
    signal.addEventListener('abort', closeStream);
    source.addEventListener('error', closeStream);
    source.addEventListener('open', onOpen);
    source.addEventListener('heartbeat', resetTimer);
    source.addEventListener('entries', resetTimer);
    source.addEventListener('entries', onEntries);
  });
}

/** Runs task and resolves to true, unless other tabs hold all the streams that the connections allow. */
async function runWithStreamSlot(task) {
  if (['h2', 'h3'].includes(performance.getEntriesByType('navigation')[0]?.nextHopProtocol)) return task().then(() => true);
  for (let index = 0; index < MAX_HTTP1_STREAMS; index++) {
    if (await navigator.locks.request(`stream-${index}`, {ifAvailable: true}, (lock) => lock && task().then(() => true))) return true;
  }
  return false;
}

/** Calls poll every intervalMs while the page is visible, and whenever the user returns to it, until signal aborts. */
export async function pollWhileVisible(signal, intervalMs, poll) {
  const pollOnce = () => poll().catch(() => {}); // The next call repeats it.
  addEventListener('focus', pollOnce, {signal});
  for (await sleep(intervalMs); !signal.aborted; await sleep(intervalMs)) {
    if (!document.hidden) await pollOnce();
  }
}

/** Resolves to the current state of namespace, or to null if that is unknown. It reloads the route if the role, history or archived state has changed. */
async function verifyNamespace(namespace, signal) {
  const current = await sendRequest('GET', `/v1/namespaces/${namespace.id}`).catch((error) => error.status === 404 ? {} : null);
  const hasChanged = current && ['role', 'history_id', 'archived'].some((field) => current[field] !== namespace[field]);
  if (!signal.aborted && hasChanged) dispatchEvent(new Event('route-invalidated'));
  return current;
}

/**
 * Calls refresh after every commit to namespace, until signal aborts. Each stream starts at the end
 * of the journal and triggers a refresh when it opens, so no commit is missed. A tab without a stream polls.
 * The journal has no roles, members or links, so the role is polled, and with isOutsideJournal so is refresh.
 */
export async function watchNamespace(namespace, signal, refresh, setConnected, isOutsideJournal) {
  const scheduleRefresh = throttleRefresh(refresh, signal);
  pollWhileVisible(signal, POLL_INTERVAL_MS, async () => {
    if (await verifyNamespace(namespace, signal) && isOutsideJournal) scheduleRefresh();
  });
  const handleOpen = () => {
    setConnected(true);
    scheduleRefresh();
  };
  let polledSeq;
  while (!signal.aborted) {
    const current = await verifyNamespace(namespace, signal);
    if (signal.aborted) return;
    const isPolling = current && !await runWithStreamSlot(async () => signal.aborted || readStream(current, signal, handleOpen, scheduleRefresh));
    if (isPolling && current.seq !== polledSeq) {
      polledSeq = current.seq;
      scheduleRefresh();
    }
    setConnected(Boolean(isPolling));
    await sleep(RECONNECT_DELAY_MS * (0.5 + Math.random()));
  }
}
