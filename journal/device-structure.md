# One conflict policy, and a sync engine in components

## Problem

Sync and the mount each had their own rules for conflicts, and the rules had drifted. A local move won over a colleague's deletion in sync and lost in the mount.
A lock file beside an open document shortened its delay only in sync. Conflict names, package guards and default delays were written twice.
`engine.Engine` had grown from 114 to about 240 methods, each of which could reach all state.

## Sharing with the mount

| Option | Result |
|---|---|
| Run the sync planner under the mount | It needs three complete trees, and the mount caches only what was visited. Not built. |
| One executor behind an interface for the disk and the overlay | Sync exchanges files and must survive a crash between renames. The mount only relinks changes. The interface would have had one method for each line of logic. Not built. |
| Share the decisions as pure functions | Chosen. |

`conflict` maps two changes to a resolution, and has the names, notices and guard operations. `saves` has the delays, `readbase` the base of a save, and `gitindex` the test for a staged change.
Each client describes its changes and executes the result. How it learns of reads stays its own: sync has inotify and no process, and the mount sees every open.

Giving the mount sync's rule for moves exposed a loop: a moved package that the server had deleted was copied again at every attempt. The move is now dropped once the copy exists.

## The engine

Separate packages would have exported most of the state, so the engine stays one package. Its methods were assigned to 18 components by the state that they change, and the calls between them were listed.
The first assignment had 16 pairs of components with a call against the intended order. Moving about 50 methods and 10 fields left two functions, `isBusy` and `advanceMembers`, by which lower components ask the executor.
They are fields of the shared `syncedDirectory`. No component has more than about 25 methods, and each names the components that it uses. No test changed.

The HTTP handler had the same growth, to 119 methods. Its endpoints are now six groups that cannot call each other; 34 methods of the request pipeline remain shared.
`control.Client` stays at about 50 methods. Most are one remote call each.
