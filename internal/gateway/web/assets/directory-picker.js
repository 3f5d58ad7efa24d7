// @ts-check
// Presents the files of a picked directory as the entries of a drop. A picker reports no empty directory.

/** @typedef {{children: Map<string, PickedNode>, file?: File}} PickedNode */

/**
 * Returns the part of a FileSystemEntry that an upload uses.
 * @type {(parentPath: string, name: string, node: PickedNode) => FileSystemEntry}
 */
function createEntry(parentPath, name, {children, file}) {
  const fullPath = `${parentPath}/${name}`;
  function createReader() {
    const unread = [...children].map(([childName, child]) => createEntry(fullPath, childName, child));
    return {readEntries: (/** @type {(entries: FileSystemEntry[]) => void} */ receive) => receive(unread.splice(0))};
  }
  return /** @type {any} */ ({name, fullPath, isFile: Boolean(file), createReader, file: (/** @type {(file?: File) => void} */ receive) => receive(file)});
}

/** @param {File[]} files */
export function convertPickedFiles(files) {
  /** @type {PickedNode} */
  const root = {children: new Map()};
  for (const file of files) {
    let node = root;
    for (const name of file.webkitRelativePath.split('/')) {
      const child = node.children.get(name) ?? {children: new Map()};
      node.children.set(name, child);
      node = child;
    }
    node.file = file;
  }
  return [...root.children].map(([name, node]) => createEntry('', name, node));
}
