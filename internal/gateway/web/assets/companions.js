import {createOperation, readNamespace} from './api.js';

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

const selectRules = (file) => COMPANION_RULES.filter(([suffix]) => file.kind === 'file' && file.path.endsWith(suffix));
const formatCompanionPath = ({path}, [suffix, companionSuffix]) => path.slice(0, path.length - suffix.length) + companionSuffix;

/** Returns the operations that give file the companions that it had in its revision past. */
export async function planCompanionRestore(namespace, file, past) {
  const operations = await Promise.all(selectRules(file).map(async (rule) => {
    const path = formatCompanionPath(file, rule);
    const [source, target] = await Promise.all([findFile(namespace, formatCompanionPath(past, rule), past.revision), findFile(namespace, path, file.seq)]);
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
    return [replacement || (isLog && target && createOperation('delete', target)), source && createOperation('delete', source)];
  }));
  return operationLists.flat().filter(Boolean);
}
