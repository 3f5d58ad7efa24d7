import {sendRequest} from './api.js';
import {createBadge, createElement, createHeading, createHint, createToolbar} from './dom.js';
import {formatSize, formatTime} from './format.js';
import {pollWhileVisible} from './watch.js';

const POLL_INTERVAL_MS = 2000;
const MAX_REPORT_AGE_MS = 8000;

const sumField = (items, field) => items.reduce((total, item) => total + item[field], 0);

const formatDuration = (seconds) => seconds < 120 ? `${Math.ceil(seconds)} s` : `${Math.round(seconds / 60)} min`;

const createProgress = (label, value, max) => createElement('progress', {value, max: max || 1, 'aria-label': label});

const createMetric = (title, value, ...details) =>
  createElement('section.card.stack', {}, createElement('h2.muted', {}, title), createElement('p.metric', {}, value), ...details);

function createCapacityMetric(nodes) {
  const storageNodes = nodes.filter((node) => node.role === 'storage' && node.state === 'up');
  const usedBytes = sumField(storageNodes, 'used_bytes');
  const capacityBytes = sumField(storageNodes, 'capacity_bytes');
  return createMetric('Capacity', `${formatSize(usedBytes)} used`, createProgress('Capacity used', usedBytes, capacityBytes),
    createHint(`of ${formatSize(capacityBytes)} on ${storageNodes.length} storage nodes, replicas included`));
}

function createRepairMetric({partitions, repair}) {
  const remainingTime = repair.remaining_s ? `, about ${Math.ceil(repair.remaining_s)} s left` : '';
  return createMetric('Repair', `${partitions.healthy} of ${partitions.total}`, createProgress('Healthy partitions', partitions.healthy, partitions.total),
    createHint(`partitions are healthy; ${partitions.reconciling} reconciling, ${partitions.degraded} degraded, ${partitions.critical} critical`),
    repair.starts_in_s > 0 && createHint(`Repair starts in about ${formatDuration(repair.starts_in_s)}, unless the storage node that is down returns.`),
    repair.is_suspended && createHint('So many nodes are down that repair waits for their return. Only partitions with one copy are repaired.'),
    repair.pending_blocks > 0 && createHint(`${formatSize(repair.pending_bytes)} to copy at ${formatSize(repair.bytes_per_s)}/s${remainingTime}`));
}

function createLatencyMetric(nodes) {
  const latencies = nodes.filter((node) => node.state === 'up' && node.save_latency).map((node) => node.save_latency);
  if (latencies.length === 0) return createMetric('Save latency', 'No saves', createHint('in the last minute'));
  const findMaximum = (field) => Math.max(...latencies.map((latency) => latency[field]));
  return createMetric('Save latency', `p99 ≤ ${findMaximum('p99_ms')} ms`,
    createHint(`p50 ≤ ${findMaximum('p50_ms')} ms, at the slowest gateway`), createHint(`Saves in the last minute: ${sumField(latencies, 'save_count')}`));
}

function createNodeRow(node) {
  const condition = (node.is_draining && 'draining') || (node.is_full && 'full');
  const usage = node.role === 'storage' && `${formatSize(node.used_bytes)} of ${formatSize(node.capacity_bytes)}`;
  return createToolbar(
    createElement('div', {}, createElement('p', {}, node.id), createHint(usage || node.role)),
    condition && createBadge(condition, 'warning'),
    createBadge(node.state, node.state === 'up' ? '' : 'error'));
}

function createDomainCards(nodes) {
  return [...new Set(nodes.map((node) => node.domain))].sort().map((domain) =>
    createElement('section.card.stack', {}, createElement('h3', {}, domain || 'No domain'), nodes.filter((node) => node.domain === domain).map(createNodeRow)));
}

/** The server's health covers the stored data. A gateway holds none, but its devices may be unable to save. */
function createHealthBadge({healthy, is_stale, nodes}) {
  if (!healthy) return createBadge(is_stale ? 'Last known state' : 'Not healthy', 'error');
  const downGateways = nodes.filter(({role, state}) => role === 'gateway' && state !== 'up');
  return downGateways.length > 0 ? createBadge(`Gateways down: ${downGateways.length}`, 'warning') : createBadge('Healthy');
}

export function createClusterView(_, signal) {
  const health = createElement('span');
  const report = createElement('div.stack');
  let expiryTimer;
  return {
    content: [createToolbar(createHeading('Cluster'), health), report],
    async refresh() {
      const requestTime = Date.now();
      const cluster = await sendRequest('GET', '/v1/cluster');
      health.replaceChildren(createHealthBadge(cluster));
      clearTimeout(expiryTimer);
      const markOutOfDate = () => health.replaceChildren(createBadge(`Out of date since ${formatTime(requestTime)}`, 'error'));
      expiryTimer = setTimeout(markOutOfDate, requestTime + MAX_REPORT_AGE_MS - Date.now());
      report.replaceChildren(
        ...cluster.alarms.map((alarm) => createElement('p.card.error', {}, `${alarm.kind}: ${alarm.message}`)),
        createElement('div.grid', {}, createCapacityMetric(cluster.nodes), createRepairMetric(cluster), createLatencyMetric(cluster.nodes)),
        createElement('h2', {}, 'Nodes by failure domain'),
        createElement('div.grid', {}, createDomainCards(cluster.nodes)));
    },
    subscribe: (refresh) => pollWhileVisible(signal, POLL_INTERVAL_MS, refresh),
  };
}
