# The sync engine as packages, with a final planner and one commit queue

## Problem

[The first split](device-structure.md) gave the engine 18 components in one package, and judged that packages would export too much. It did not hold.
At 79 files and 11,602 lines, every component embedded `*syncedDirectory` and read the maps of the others. Six stored closures made cycles.
The executor replaced the planner's action in 13 cases, so the planner's tests said little about what would run. Eleven files called the server.
Each bug fix added a file, and its methods went to whichever type was nearest. Stubs, lazy listings and streaming would have added to all of that.

## Options

| Option | Result |
|---|---|
| One package, with explicit dependencies | The first step of the work, at 12,349 lines. Nothing keeps the next fix from reading another component's map. |
| One package for each concept | Chosen. The compiler hides each component's state, and `test/layout` checks the order. |
| A shared struct for the trees, state, clock and filesystem | Shorter, but it is `syncedDirectory` again, and it was the place to which state drifted. Not built. |
| A declared interface for every dependency | A component that uses ten methods of another would repeat its API. Only a dependency on one or two methods is an interface. |
| Queries through the commit queue too | Queries are synchronous and have no order. They have one package, `remote`, and commits have another. |
| A rewrite around messages | It cannot be checked against the old behaviour, and this code has lost data through regressions before. Not built. |

## How the cycles ended

| Cycle | Change |
|---|---|
| Downloads called the executor for the members of a package | They return `install.ErrPerEntry`, and the executor continues. |
| Uploads did the same, inside a separate batch | The executor passes a function to that one call. |
| Reading a file released conflict copies and former paths | `copies` lost its dependency on reads, and the former paths moved to `access`. |
| Descriptor events reached the usage monitor | The polling of writers moved to `access`. |
| Jobs completed into the classifier, which started them | A classification carries its own completion. |
| Lower components asked whether a node is busy or batched | `commits` precedes them, and `conditions` is built before `install`. |

## The planner

Those 13 decisions moved from the executor into `planner/exceptions.go`. `planner.Conditions` grew from 6 methods to 20, and there are 11 new kinds of action.
Checks that can only refuse, such as the ignore rules, stay in the executor: a refusal is a failed action, not another one.
Two decisions remain in `install`, because only the attempt reveals them. A package that cannot be linked is copied or updated entry by entry, and a directory that omitted entries keep on disk is renamed for its successor.

## Checking

The simulation can now write every disk operation, request, commit, log record and status of a test. With the concurrency inside transfer jobs set to 1, 2,560 of 2,575 tests gave the same trace in three runs of the old code.
The rest depend on the order of a map. Each step was compared with the old code on the stable tests, and the last comparison had 2,599 equal traces and no other.
On 250 new seeds, 6,006 of 6,013 traces were equal. Three differed only in the order of lines. The other four vary between runs of the old code too, and the new code gave none but the old code's variants.

One difference is intended. An entry that is both a held lost deletion and a returned entry shows the reason that blocks its upload, where status used to name the other.

## What failed

The engine was meant to end with fewer lines, and did not. It has 12,903 lines in 62 files, and `planner` and `tree` gained 565. 255 of the added lines are bug fixes that were made meanwhile.
The rest are import blocks, lists of dependencies, their wiring, accessors in place of field reads, and comments on what is now exported. The package `engine` itself has 1,036 lines, and its largest component has 1,717.

The guess that much logic was duplicated was wrong. Four loops over pages, three job starters, three header reads, three lookups by path and the lists of a status report became one each.
A search for runs of five similar lines then finds lists of fields and imports. The size comes from rules for particular applications and restores, so only a change of behaviour can reduce it.
