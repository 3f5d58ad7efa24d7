// @ts-check
// The files of one upload that are valid only together: a database and its logs, or the parts of a shapefile.

const LOG_SUFFIX = /(?<=[^/])(-wal|-journal|\.wal)$/;
const SHAPEFILE_SUFFIX = /(?<=[^/])\.(shx|dbf)$/;

/** Returns the path of the database whose log is at path, or path if it is not a log. */
export const removeLogSuffix = (/** @type {string} */ path) => path.replace(LOG_SUFFIX, '');

/**
 * Returns each of files with those that accompany it.
 * @template {{label: string}} LocalFile
 * @param {LocalFile[]} files
 */
export function groupFiles(files) {
  const groups = files.map((file) => [file]);
  const groupsByLabel = new Map(groups.map((group) => [group[0].label, group]));
  const getPrimaryLabel = (/** @type {string} */ label) => LOG_SUFFIX.test(label) ? removeLogSuffix(label) : label.replace(SHAPEFILE_SUFFIX, '.shp');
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
  return logSuffix ? primaryName + logSuffix : primaryName.replace(/\.shp$/, companionName.slice(-'.shp'.length));
}
