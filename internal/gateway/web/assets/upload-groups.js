// @ts-check
// The files of one upload that are valid only together: a database and its logs, the parts of a shapefile, or a package.

const LOG_SUFFIX = /(?<=[^/])(-wal|-journal|\.wal)$/;
const SHAPEFILE_SUFFIX = /(?<=[^/])\.(shx|dbf|SHX|DBF)$/;
export const SQLITE_LOG_MAGIC_NUMBERS = [0x377f0682, 0x377f0683, 0xd9d505f9];
// As in the Go package companions.
const PACKAGE_SUFFIX = /\.(fcpbundle|fcpxmld|imovielibrary|logicx|band|photoslibrary|cocatalog|lrlibrary|lrcat-data|key|pages|numbers|rtfd|scriv|sparsebundle|xcodeproj|app|git|hg|svn|jj|bzr)$/i;

/** Reports whether a directory called name is one document. */
export const isPackageName = (/** @type {string} */ name) => PACKAGE_SUFFIX.test(name);

/** Returns the path of the database whose log is at path, or path if it is not a log. */
export const removeLogSuffix = (/** @type {string} */ path) => path.replace(LOG_SUFFIX, '');

/** Reports whether file is a log. That of SQLite starts with a magic number, and that of DuckDB has none. */
export async function isDatabaseLog(/** @type {File} */ file) {
  if (!LOG_SUFFIX.test(file.name) || file.size < 4) return false;
  return file.name.endsWith('.wal') || SQLITE_LOG_MAGIC_NUMBERS.includes(new DataView(await file.slice(0, 4).arrayBuffer()).getUint32(0));
}

/**
 * Returns each of files with those that accompany it.
 * @template {{label: string}} LocalFile
 * @param {LocalFile[]} files
 */
export function groupFiles(files) {
  const groups = files.map((file) => [file]);
  const groupsByLabel = new Map(groups.map((group) => [group[0].label, group]));
  const getPrimaryLabel = (/** @type {string} */ label) => LOG_SUFFIX.test(label) ? removeLogSuffix(label) : label.replace(SHAPEFILE_SUFFIX, (suffix) => /[a-z]/.test(suffix) ? '.shp' : '.SHP');
  return groups.filter(([file]) => {
    const primaryLabel = getPrimaryLabel(file.label);
    return primaryLabel === file.label || getPrimaryLabel(primaryLabel) !== primaryLabel || !groupsByLabel.get(primaryLabel)?.push(file);
  });
}

/**
 * Returns the name that the file companionName needs in order to accompany primaryName.
 * @param {string} companionName
 * @param {string} primaryName
 */
export function renameCompanion(companionName, primaryName) {
  const logSuffix = companionName.match(LOG_SUFFIX)?.[0];
  return logSuffix ? primaryName + logSuffix : primaryName.replace(/\.shp$/i, companionName.slice(-'.shp'.length));
}
