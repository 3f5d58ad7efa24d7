import {createOperation, formatNamespaceURL, readBytes, readNamespace} from './api.js';
import {SQLITE_LOG_MAGIC_NUMBERS} from './upload-groups.js';

const HEADER_SIZE = 16;

// The suffixes of a primary file and of a sibling that is valid only with it, as in the Go package companions.
const COMPANION_RULES = [['', '-wal'], ['', '-journal'], ['', '.wal'], ['.shp', '.shx'], ['.shp', '.dbf'], ['.SHP', '.SHX'], ['.SHP', '.DBF']];

/** Returns the path of the database whose log is at path, or path if it is not a log. */
export function getDatabasePath(path) {
  const rule = COMPANION_RULES.find(([suffix, companionSuffix]) => !suffix && path.endsWith(companionSuffix));
  return rule ? path.slice(0, -rule[1].length) : path;
}

async function findFile(namespace, path, revision) {
  const entry = await readNamespace(namespace, 'stat', {path, revision}).catch((error) => [400, 404, 410].includes(error.status) ? null : Promise.reject(error));
  return entry?.kind === 'file' ? entry : null;
}

/** Returns the first bytes of file, or null if it is absent, too short or lost. */
async function readHeader(namespace, file) {
  if (file?.kind !== 'file' || !(file.size >= 4)) return null;
  const {file_id, revision, content_id} = file;
  const end = Math.min(file.size, HEADER_SIZE);
  return readBytes(formatNamespaceURL(namespace, 'range', {file_id, revision, content_id, start: '0', end}), end)
    .catch((problem) => ['block_lost', 'not_found', 'purged'].includes(problem.code) ? null : Promise.reject(problem));
}

/** Reports whether the sibling that a rule names belongs to its primary file, like ConfirmCompanion in the Go package. */
async function confirmCompanion(namespace, [suffix, companionSuffix], primaryVersions, siblingVersions) {
  if (suffix) return true;
  const readHeaders = async (versions) => (await Promise.all(versions.map((version) => readHeader(namespace, version)))).filter(Boolean);
  const mayStartDatabase = (header) => /^(SQLite format 3\0|.{8}DUCK..\0\0)/s.test(String.fromCharCode(...header)) || (companionSuffix === '.wal' && header.includes(0));
  return (await readHeaders(primaryVersions)).some(mayStartDatabase) ||
    (await readHeaders(siblingVersions)).some((header) => SQLITE_LOG_MAGIC_NUMBERS.includes(new DataView(header.buffer).getUint32(0)));
}

const selectRules = (file) => COMPANION_RULES.filter(([suffix]) => file.kind === 'file' && file.path.endsWith(suffix));
const formatCompanionPath = ({path}, [suffix, companionSuffix]) => path.slice(0, path.length - suffix.length) + companionSuffix;

/** Returns the operations that give file the companions that it had in its revision past. */
export async function planCompanionRestore(namespace, file, past) {
  const operations = await Promise.all(selectRules(file).map(async (rule) => {
    const path = formatCompanionPath(file, rule);
    const [source, target] = await Promise.all([findFile(namespace, formatCompanionPath(past, rule), past.revision), findFile(namespace, path, file.seq)]);
    if (!(source || target) || !await confirmCompanion(namespace, rule, [past, file], [source, target])) return null;
    if (source) return {op: 'copy', path, base_revision: target?.revision ?? 0, source: source.path, source_revision: past.revision};
    return target && createOperation('delete', target);
  }));
  return operations.filter(Boolean);
}

/** Returns the operations that delete the companions of copy, such as a write-ahead log. With original, they first replace its companions. */
export async function planCompanions(namespace, copy, original) {
  const operationLists = await Promise.all(selectRules(copy).map(async (rule) => {
    const getCompanionPath = (file) => formatCompanionPath(file, rule);
    const [source, target] = await Promise.all([copy, original].map((file) => file && findFile(namespace, getCompanionPath(file))));
    const replacement = original && source && {op: 'copy', path: getCompanionPath(original), base_revision: target?.revision ?? 0, source_file_id: source.file_id};
    const isLog = !rule[0]; // A shapefile always needs its companions.
    const isObsolete = isLog && target && !source && await confirmCompanion(namespace, rule, [copy, original], [target]);
    return [replacement || (isObsolete && createOperation('delete', target)), source && createOperation('delete', source)];
  }));
  return operationLists.flat().filter(Boolean);
}
