# Repair time against copysets

## Problem

With 1,600 disks and 4,096 partitions, a lost disk has seven or eight partitions of 730 GB. Each goes to one receiver, which takes 4.1 hours at 50 MB/s.
More partitions shorten that, but each distinct set of three disks is one more way to lose data.

## Simulation

`go test -run xxx -bench Copysets -benchtime 1x ./internal/cluster/placement` makes real tables for 400 machines in 20 racks with 3 PB, and plans the loss of five disks in turn.
Receivers write 50 MB/s and senders read 100 MB/s. The probabilities are formulas over the counted copysets. Independent losses assume 3% of disks a year and one bad bit in 10^15.
Correlated ones assume that 1% of the machines, and separately 1% of the disks, are destroyed at once every ten years. That rate is a guess; it scales the column but not the ranking within it.

Each cell has the median repair time in hours, then the independent and the correlated losses per million years.

| Partitions | Copysets | 1 disk per machine | 4 disks | 12 disks |
|--:|--:|---|---|---|
| 4,096 | 4,096 | 5.1; 38; 309 | 4.1; 30; 491 | 4.1; 30; 539 |
| 16,384 | 16,384 | 2.5; 19; 1,233 | 1.3; 9; 1,954 | 1.0; 8; 2,143 |
| 32,768 | 32,768 | 1.5; 11; 2,457 | 0.6; 5; 3,885 | 0.5; 4; 4,258 |
| 65,536 | 65,536 | 1.0; 8; 4,876 | 0.4; 3; 7,680 | 0.3; 2; 8,405 |
| **32,768** | **4,096** | 2.0; 15; 309 | **1.0; 8; 491** | 1.0; 8; 539 |
| 65,536 | 8,192 | 1.5; 11; 618 | 0.5; 4; 980 | 0.5; 4; 1,075 |

More independent partitions repair in an hour only at four times the probability of loss. Each such loss is smaller, but any loss is an incident.

## Options for sharing copysets

| Option | Result |
|---|---|
| Share only triples of machines, and vary the disks | Not built: it does not help against a bad batch of disks. |
| Group the first table, then balance single partitions | Not built: each repair and each growth would add copysets for good. Growth by 10% splits about one group on every disk. |
| Balance one primary partition of each eight, and move the others after it | Chosen. `TestRepairSpreadsACopysetAndMovesReuniteIt` shows that the count returns to its start after a loss, a drain and growth. |

The first version spread the replacements evenly and took 1.5 hours with four disks: some receivers were also among the 16 senders. Counting repair traffic as load gave 1.0.
The senders now set the time, so the worst of five disks took 2.0 hours: it shared two copysets with one peer.

## Costs

- Seven eighths of the repaired data is copied a second time, at the priority of a rebalance and with three copies throughout.
- Balance by weight is as coarse as with 4,096 partitions: with 4,800 disks the fullest has 17% more than the mean. Shedding moves single partitions, so it still evens out disks above 90%.
- The table is eight times as large, which a small cluster does not need. So the default is 32,768 only from 1,024 storage nodes on. Existing tables stay ungrouped, because grouping would move nearly everything.
