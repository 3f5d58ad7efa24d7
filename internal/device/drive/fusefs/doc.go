// Package fusefs serves backing directories through FUSE, each as one entry of the top directory. It runs in Linux.
//
// It passes each request to the backing directory, which a sync engine changes too, and reports it to that engine.
// It never contacts the server, and has no rule about bases, conflicts, packages or deletions.
//
// Invariants:
//
//  1. The path of a node is valid while Volume.pathLock is held. Every rename and removal holds it exclusively, and no node is forgotten meanwhile.
//  2. The bytes of a node change only through the mount, so the kernel may keep its pages. Another revision is another node.
//  3. Each handle has a descriptor of the backing file, even of a stub, so the engine's probes see it.
//  4. No byte of a stub is returned, and none is written. Hydration moves all handles of a node to the complete file at once.
//  5. The engine hashes a file only after the kernel has written its dirty pages, and never while one of those writes is lost.
//
// File locks are left to the kernel, and extended attributes are refused because sync does not store them.
package fusefs
